//go:build linux

package main

import "slices"

// judgeVenues holds metered sites, riders' ranges and top to their word.
func (j *judge) judgeVenues() {
	for _, f := range j.Faults {
		if f.Kind == "metered" {
			j.judgeMetered(f)
		}
	}
	for _, op := range j.Ops {
		switch {
		case op.Kind == "top":
			j.judgeCount(op)
		case op.RiderOf != "":
			j.judgeRidersSite(op)
		}
	}
}

func (j *judge) judgeMetered(f *Fault) {
	for _, c := range j.Copies {
		put := j.puts[c.Content]
		if c.What != "made" || put == nil || put.T0 < f.T0+visibleIn || c.T > f.T1 {
			continue
		}
		during := span{put.T0 - visibleIn, c.T}
		if j.calm(during) && !j.anyFull(during) && !j.holds("metered", !slices.Contains(f.Sites, j.Setup.Sites[c.Box])) {
			j.fail("metered", j.late(during), put, "%s took a floor copy, %.0f s after its site became metered", c.Box, c.T-f.T0)
		}
	}
}

func (j *judge) judgeRidersSite(op *Op) {
	during := span{op.T0 - visibleIn, op.T1}
	hasBox := false
	for box, site := range j.Setup.Sites {
		hasBox = hasBox || site == op.RiderOf && j.running(box, during)
	}
	if hasBox && j.calm(during) && j.running(op.Box, during) && !j.holds("steered", len(op.Boxes) > 0 && j.Setup.Sites[op.Boxes[0]] == op.RiderOf) {
		j.fail("steered", j.late(during), op, "a rider of %s was given %v", op.RiderOf, op.Boxes)
	}
}

// judgeCount relies on the load: only one client reads the bucket.
func (j *judge) judgeCount(op *Op) {
	took := span{op.T0, op.T1}
	if during := (span{op.T0 - visibleIn, op.T1}); j.calm(during) && !j.holds("counted", len(op.Boxes) == 0) {
		j.fail("counted", j.late(during), op, "with no fault for 10 s, it lacks %v", op.Boxes)
	}
	if len(op.Boxes) == 0 && len(j.downDuring(took)) == 0 && !j.holds("counted", op.Counted == op.Reads) {
		j.fail("counted", broken, op, "%d reads were served, and the count grew by %d", op.Reads, op.Counted)
	}
	for box := range j.Setup.Sites {
		if j.wasDown(box, took) && !j.hasLeft(box, op.T1) && !j.holds("counted", slices.Contains(op.Boxes, box)) {
			j.fail("counted", broken, op, "%s was down, and is not named as silent", box)
		}
	}
}
