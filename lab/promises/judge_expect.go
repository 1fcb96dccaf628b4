//go:build linux

package main

import (
	"slices"
	"strings"
)

// filledIn is how long a site is given to fetch what is expected, with no fault, in seconds. It is this check's own deadline.
const filledIn = 30

// judgeExpectations holds a site that was said to be whole to that word, whatever is then cut off from it.
func (j *judge) judgeExpectations() {
	confirmed := map[string][]*Op{} // by site
	for _, op := range j.Ops {
		switch {
		case op.Kind == "expect":
			if op.acked() {
				confirmed[op.Site] = append(confirmed[op.Site], op)
			}
			during := span{op.T0 - filledIn, op.T1}
			if j.calm(during) && !j.anyFull(during) && j.isSiteRunning(op.Site, during) && !j.holds("filled", op.acked()) {
				j.fail("filled", j.late(during), op, "%s was not whole, with no fault for %d s", op.Site, filledIn)
			}
		case op.isRead() && op.Exact == 0 && strings.HasPrefix(op.Name, expectedPrefix):
			for _, word := range slices.Backward(confirmed[j.Setup.Sites[op.Box]]) {
				if word.T1 < op.T0 {
					j.judgeExpected(op, word)
					break
				}
			}
		}
	}
}

// judgeExpected needs all of the site's boxes, since it has one copy between them, and no harm to their disks since that word.
func (j *judge) judgeExpected(read, word *Op) {
	during := span{read.T0 - visibleIn, min(read.T1, read.T0+answeredIn)}
	if !j.isSiteRunning(word.Site, during) || j.wasSiteHarmed(word.Site, span{word.T0, read.T1}) {
		return
	}
	for _, v := range slices.Backward(j.versions[read.Name]) {
		if v.acked >= word.T0 {
			continue
		}
		if len(j.holdersInReach(read.Box, v.content, during)) == 0 {
			j.checked["expected-alone"]++
		}
		if !j.holds("expected", read.hasBytes() && read.Version >= v.number && (read.Whole || read.Version > v.number)) {
			j.fail("expected", j.late(during), read, "%s was said to have v%d, %.0f s before", word.Site, v.number, read.T0-word.T1)
		}
		return
	}
}

func (j *judge) isSiteRunning(site string, during span) bool {
	for box, its := range j.Setup.Sites {
		if its == site && !j.running(box, during) {
			return false
		}
	}
	return true
}

// wasSiteHarmed is whether a disk there was lost, full or rotten in that time. Rot lasts until the box has started again, and hashed what it has.
func (j *judge) wasSiteHarmed(site string, during span) bool {
	return slices.ContainsFunc(j.Faults, func(f *Fault) bool {
		if j.Setup.Sites[f.Box] != site || !slices.Contains([]string{"wipe", "old", "rot", "full"}, f.Kind) {
			return false
		}
		harm := span{f.T0, f.T1}
		if f.Kind == "rot" {
			harm.to = never
			if i := slices.IndexFunc(j.down[f.Box], func(down span) bool { return down.from > f.T0 }); i >= 0 {
				harm.to = j.down[f.Box][i].to
			}
		}
		return harm.overlaps(during)
	})
}

// judgeHTTP3 requires a box to take QUIC at a host name that offers it. All other rules hold for what came over it.
func (j *judge) judgeHTTP3() {
	for _, op := range j.Ops {
		during := span{op.T0 - visibleIn, op.T1}
		if op.AtHost && op.Status != 0 && j.skew(op.Box, op.T0) == 0 && j.calm(during) && j.running(op.Box, during) && !j.holds("http3", op.HTTP3) {
			j.fail("http3", j.late(during), op, "with no fault for 10 s, the client had to fall back to TCP")
		}
	}
}
