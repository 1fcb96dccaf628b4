//go:build linux

package main

import "strings"

// runawayIn is how long a service that runs away may keep its caller waiting, in seconds.
const runawayIn = 10

// judgeServices holds calls to what holds wherever they ran.
func (j *judge) judgeServices() {
	seen := map[[2]string]sighting{} // by caller and name
	callers := memories{}
	for _, op := range j.Ops {
		switch op.Kind {
		case "call":
			j.judgeForm(op)
			m := callers.of(op.Client)
			j.judgeCallRuns(op, m)
			if op.Ran != 0 {
				j.judgeCall(op)
				j.noteSighting(m, op, op.Status == statusNoFile)
				m.seen[serviceName] = max(m.seen[serviceName], op.Service)
				module := [2]string{op.Client, serviceName}
				file := [2]string{op.Client, op.Name}
				if !j.holds("forward-service", op.Service >= seen[module].number) {
					j.fail("forward-service", broken, op, "the service is v%d, and %s had called v%d", op.Service, op.Client, seen[module].number)
				}
				seen[module] = sighting{number: max(op.Service, seen[module].number)}
				seen[file] = j.judgeSighting("forward-service", op, op.Status == statusNoFile, seen[file])
			}
		case "escape":
			j.judgeForm(op)
			if op.hasBytes() && !j.holds("confined", op.Detail == "") {
				j.fail("confined", broken, op, "the service got out of its bucket")
			}
		case "runaway":
			j.judgeForm(op)
			j.judgeRunaway(op)
		}
	}
}

// judgeCallRuns owes a call its answer wherever reads would be owed both the service and its file.
func (j *judge) judgeCallRuns(op *Op, m *memory) {
	during := span{op.T0 - visibleIn, op.T1}
	if !j.isOwedAll(op, m, during, serviceName, op.Name) || j.holds("service", op.Ran != 0) {
		return
	}
	under := j.late(during)
	if op.Status == 503 && strings.Contains(op.Detail, "the service lists a folder") && !j.calm(during) && j.mayBeDeletedAfter(op, 0) {
		under = knownService
	}
	j.fail("service", under, op, "it was not run, though the service and its file had been in reach for 10 s")
}

func (j *judge) judgeCall(op *Op) {
	if v := j.version(serviceName, op.Service); !j.holds("service", v != nil && v.content == op.Ran) {
		j.fail("service", broken, op, "it ran content %d, and called that v%d", op.Ran, op.Service)
	}
	j.judgeCandour("service", op, serviceName, op.Service)
	if op.hasBytes() {
		j.judgeHanded("service", op)
		j.judgeCandour("service", op, op.Name, op.Version)
		return
	}
	// It found no file. That needs a deletion, and unless it is marked stale, one since each version that is 10 s old.
	var owed uint64
	for _, v := range j.versions[op.Name] {
		if !v.deleted && !op.Stale && v.acked <= op.T0-visibleIn {
			owed = v.number
		}
	}
	if !j.holds("service", j.mayBeDeletedAfter(op, owed)) {
		j.fail("service", broken, op, "it found no file, and the name has no deletion after v%d", owed)
	}
}

func (j *judge) judgeRunaway(op *Op) {
	during := span{op.T0 - visibleIn, op.T1}
	switch {
	case !j.holds("runaway", !op.acked()):
		j.fail("runaway", broken, op, "its output was passed on as an answer")
	case j.calm(during) && op.T1-op.T0 > runawayIn:
		j.fail("runaway", j.late(during), op, "it was not stopped in time")
	}
}

// judgeHanded requires the bytes that a service or a command handed over to be those of the version that it named.
func (j *judge) judgeHanded(rule string, op *Op) {
	v := j.version(op.Name, op.Version)
	if !j.holds(rule, op.Got > 0 && (v == nil || v.content == op.Got)) {
		j.fail(rule, broken, op, "this is content %d (-1 was never published), which is not that version's", op.Got)
	}
}

// judgeCandour requires a version to be marked stale, if a later one was acknowledged 10 s before.
func (j *judge) judgeCandour(rule string, op *Op, name string, number uint64) {
	for _, v := range j.versions[name] {
		if v.number > number && v.acked <= op.T0-visibleIn && !j.holds(rule, op.Stale) {
			j.fail(rule, broken, op, "v%d of %s is not marked stale, and v%d was acknowledged %.1f s before", number, name, v.number, op.T0-v.acked)
			return
		}
	}
}
