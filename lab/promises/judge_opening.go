//go:build linux

package main

import (
	"math"
	"slices"
)

// The opening's deadlines, in seconds. The first five are promised, and the others this check's own.
const (
	harmlessFor    = 20 // an outage that causes no copying
	fooledFor      = 9  // by a thief who says that there is no news
	cloneDrawnIn   = 20
	serviceDrawnIn = 30
	floorDrawnIn   = 60
	silentFor      = 30 + repairedIn // the grace, and then a repair
	rescuedIn      = 30 + repairedIn // for the demand copy's audit to come round twice, and then a repair
)

// floodedBytes is the most memory that a flooded box may have: the 100 MB of a busy one, and the 80 MiB of its riders' port,
// twice over for garbage that has yet to be collected.
const floodedBytes = 100_000_000 + 2*80<<20

// judgeOpening relies on the load: there is none but what each of these faults brings.
func (j *judge) judgeOpening() {
	for _, op := range j.Ops {
		switch op.Kind {
		case "syncs":
			if !j.holds("synced", j.isFloor(op.Boxes) && j.isFloor(op.Logged)) {
				j.fail("synced", broken, op, "by its acknowledgement, its bytes had been synced on %v, and a record after them on %v", op.Boxes, op.Logged)
			}
		case "order-syncs":
			if !j.holds("synced", j.isFloor(op.Logged)) {
				j.fail("synced", broken, op, "by its acknowledgement, a record had been synced only on %v", op.Logged)
			}
		case "ride":
			if !j.holds("bounded", op.hasBytes() && op.Whole && op.Got > 0) {
				j.fail("bounded", j.late(span{op.T0, op.T1}), op, "strangers turned out a rider, or broke off one who was making progress")
			}
		}
	}
	for _, f := range j.Faults {
		switch f.Kind {
		case "flood":
			if f.Used == 0 {
				j.failAt("bounded", broken, f.T0, "the memory of %s could not be read in a flood", f.Box)
			} else if !j.holds("bounded", f.Used <= floodedBytes) {
				j.failAt("bounded", broken, f.T0, "%s took %s to %d MB", f.Note, f.Box, f.Used/1e6)
			}
		case "outage":
			if !slices.ContainsFunc(j.down[f.Box], func(s span) bool { return s.overlaps(span{f.T0, f.T1}) && s.to-s.from >= harmlessFor }) {
				j.judgeNoCopying(f, f.T1)
			}
		case "silence":
			j.judgeNoCopying(f, f.T0+harmlessFor)
			j.judgeReplaced("replaced", f, "which has been silent")
		case "demand":
			j.judgeDemand(f)
		case "rescue":
			j.judgeRescue(f)
		case "lie":
			j.judgeLie(f)
		}
	}
}

// judgeNoCopying allows no new copy, until then, of what a box had when it went down.
func (j *judge) judgeNoCopying(f *Fault, until float64) {
	for content, copies := range j.copies {
		if !slices.ContainsFunc(copies, func(c *floorCopy) bool { return c.box == f.Box && c.overlaps(span{f.T0, f.T0}) }) {
			continue
		}
		i := slices.IndexFunc(copies, func(c *floorCopy) bool { return f.T0 < c.from && c.from < until })
		if !j.holds("unhurried", i < 0) {
			j.failAt("unhurried", j.late(span{f.T0, until}), copies[i].from, "%s copied content %d, %.0f s after %s went down", copies[i].box, content, copies[i].from-f.T0, f.Box)
		}
	}
}

func (j *judge) judgeDemand(f *Fault) {
	site := f.Sites[0]
	require := func(what string, within float64, came bool) {
		if !j.holds("drawn", came) {
			j.failAt("drawn", j.late(span{f.T0, f.T0 + within}), f.T0, "steady demand from %s drew no %s of %s in %.0f s", site, what, f.Note, within)
		}
	}
	servedThere := func(within float64) bool {
		return slices.ContainsFunc(j.Ops, func(op *Op) bool {
			return op.Name == f.Note && j.Setup.Sites[op.Box] == site && op.isNear() && f.T0 <= op.T0 && op.T0 <= f.T0+within
		})
	}
	if f.Note == serviceName {
		require("running copy", serviceDrawnIn, servedThere(serviceDrawnIn))
		return
	}
	require("clone", cloneDrawnIn, servedThere(cloneDrawnIn))
	require("floor copy", floorDrawnIn, slices.ContainsFunc(j.copies[j.asOf(f.Note, math.MaxUint64).content], func(c *floorCopy) bool {
		return j.Setup.Sites[c.box] == site && c.overlaps(span{f.T0, f.T0 + floorDrawnIn})
	}))
}

func (j *judge) judgeRescue(f *Fault) {
	var holders []string
	for _, its := range j.holdersAt(j.asOf(f.Note, math.MaxUint64).content, f.T1) {
		holders = its
	}
	if !j.holds("rescued", j.isFloor(holders)) {
		j.failAt("rescued", j.late(span{f.T0, f.T1}), f.T0, "%s was read at %s for %.0f s after all its floor copies rotted, and is only on %v", f.Note, f.Box, f.T1-f.T0, holders)
	}
}

// judgeLie holds the reads that were made beside a thief to a second less than candid does.
func (j *judge) judgeLie(f *Fault) {
	for _, op := range j.Ops {
		if !op.isRead() || op.T0 < f.T0 || op.T0 > f.T1 || !slices.Contains(f.Sites, j.Setup.Sites[op.Box]) {
			continue
		}
		number, isAnswered := shows(op)
		i := slices.IndexFunc(j.versions[op.Name], func(v *version) bool { return v.number > number })
		if i < 0 {
			continue
		}
		age := op.T0 - j.versions[op.Name][i].acked
		switch {
		case number == 0 && age > 0 && !j.holds("unfooled", !isAnswered):
			j.fail("unfooled", broken, op, "it was published %.1f s before, and %s was lying", age, f.Box)
		case number != 0 && age > fooledFor && !j.holds("unfooled", op.Stale):
			j.fail("unfooled", broken, op, "it was superseded %.1f s before, and %s was lying", age, f.Box)
		}
	}
}
