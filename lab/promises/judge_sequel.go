//go:build linux

package main

import "slices"

// judgeSequel holds the record of a recovery that gives versions up. It relies on the faults: the box that recovery was forced on
// heard nothing after the cut, and everything before that.
func (j *judge) judgeSequel() {
	if j.Sequel == nil {
		return
	}
	j.Sequel.Setup = j.Setup
	j.Sequel.Stalls = slices.Concat(j.Stalls, j.Sequel.Stalls)
	s := &judge{history: newHistory(j.Sequel), checked: j.checked}
	s.judgeBoxes()
	s.judgeOrder()
	s.judgeCustody()
	if i := slices.IndexFunc(s.Faults, func(f *Fault) bool { return f.Kind == "recovery" }); i >= 0 && len(s.cuts) > 0 {
		givenUp := span{s.cuts[0].from, s.Faults[i].T1}
		s.judgeReadsAcross(givenUp)
		s.judgeFound(givenUp)
	}
	j.violations = append(j.violations, s.violations...)
}

func (j *judge) judgeReadsAcross(givenUp span) {
	clients := memories{}
	for _, op := range j.Ops {
		if !op.isRead() {
			continue
		}
		j.judgeForm(op)
		if op.Want != 0 {
			if !j.holds("kept", op.hasBytes() && op.Whole && op.Got == op.Want) {
				j.fail("kept", broken, op, "v%d is from before the recovery's position, and can't be read", op.Exact)
			}
			continue
		}
		j.judgeBytes(op, nil)
		if op.Final {
			j.judgeEpoch(op, givenUp)
			continue
		}
		j.judgeForward(op, clients.of(op.Client))
	}
}

// judgeEpoch requires the newest version that was not given up, or 404 if there is none.
func (j *judge) judgeEpoch(op *Op, givenUp span) {
	var newest uint64
	for _, v := range j.versions[op.Name] {
		if v.writer != nil && !givenUp.overlaps(span{v.began(), v.began()}) {
			newest = v.number
		}
	}
	if number, ok := shows(op); !j.holds("epoch", ok && number == newest) {
		j.fail("epoch", broken, op, "the new epoch's newest is v%d (0 is none)", newest)
	}
}

func (j *judge) judgeFound(givenUp span) {
	for _, op := range j.Ops {
		if op.Kind != "put" || !op.acked() || !givenUp.overlaps(span{op.T0, op.T0}) {
			continue
		}
		if !j.holds("found", slices.ContainsFunc(j.Copies, func(c *Copy) bool { return c.What == "found" && c.Content == op.Sent })) {
			j.fail("found", broken, op, "it was given up, and lost+found lacks it under its name")
		}
	}
}
