//go:build linux

package main

import (
	"math"
	"net/http"
	"slices"
)

// unlistedIn is how long a box that has stopped may still be named as ready, in seconds.
const unlistedIn = 5

// judgeSteering holds what boxes say of who is ready.
func (j *judge) judgeSteering() {
	for _, op := range j.Ops {
		if during := (span{op.ReadyAt, op.T1}); op.ReadyAt != 0 && j.running(op.Box, during) && !j.holds("ready", op.Status == 404 && op.Version != 0) {
			j.fail("ready", j.late(during), op, "it had just said that it was ready, and this name was deleted before the load began")
		}
		if op.Kind != "boxes" {
			continue
		}
		during := span{op.T0 - unlistedIn, op.T1}
		for _, box := range op.Boxes {
			if !j.holds("ready", !j.wasDown(box, during)) {
				j.fail("ready", j.late(during), op, "it names %s, which had been down for %d s", box, unlistedIn)
			}
		}
	}
}

// wasDown is whether a box was surely dead or paused for all of that time.
func (j *judge) wasDown(box string, during span) bool {
	return slices.ContainsFunc(j.down[box], func(down span) bool { return down.from <= during.from && during.to < down.to }) &&
		!slices.ContainsFunc(j.Faults, func(f *Fault) bool { return f.Box == box && during.overlaps(span{f.T0, f.T1}) })
}

// judgeRules holds the visits to a site to the releases that their redirects, headers and 404.html are of.
func (j *judge) judgeRules() {
	releases := slices.DeleteFunc(slices.Clone(j.Ops), func(op *Op) bool { return op.Kind != "rules" })
	seen := map[string]uint64{} // by visitor
	for _, op := range j.Ops {
		if op.Kind != "visit" {
			continue
		}
		during := span{op.T0 - visibleIn, op.T1}
		if op.Rules == 0 {
			if op.Status == http.StatusOK || op.Status == http.StatusFound || j.calm(during) && j.running(op.Box, during) {
				j.fail("rules", j.late(during), op, "it has nothing of any release's rules")
			}
			continue
		}
		number := latestWith(releases, op.Rules, op.T1)
		overdue := slices.ContainsFunc(releases, func(r *Op) bool { return r.acked() && r.Version > number && r.T1 <= during.from })
		j.checked["rules"]++
		switch {
		case number == 0 || op.hasBytes() && op.Got != op.Rules:
			j.fail("rules", broken, op, "it has the rules of content %d, which is not its release's index", op.Rules)
		case overdue && !op.Stale:
			j.fail("rules", broken, op, "it has the rules of release %d, unmarked, 10 s after that was replaced", number)
		case op.Status != http.StatusNotFound && number < seen[op.Client]:
			j.fail("rules", broken, op, "it has the rules of release %d, and %s had seen release %d", number, op.Client, seen[op.Client])
		}
		if op.hasBytes() {
			seen[op.Client] = max(seen[op.Client], op.Version)
		}
	}
}

// latestWith is the highest that a release with that stamp can have been by then, since a rollback brings a stamp back. It is 0 if there was none.
func latestWith(releases []*Op, stamp int, by float64) (number uint64) {
	for _, r := range releases {
		switch {
		case r.Rules != stamp || r.T0 > by:
		case r.acked():
			number = max(number, r.Version)
		default:
			return math.MaxUint64
		}
	}
	return number
}
