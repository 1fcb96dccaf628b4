package check

import (
	"fmt"
	"slices"
	"time"

	"harborline.example/tidewater/lab/bench/history"
	"harborline.example/tidewater/lab/bench/outage"
	"harborline.example/tidewater/lab/bench/workload"
)

// A holding is one box's intact floor copy of one version, from its coming to its going.
//
// The audit knows each end only to within two scans. The floor is broken only if it is broken even
// counting every copy that may have been there, so a move is never mistaken for a loss.
type holding struct {
	box               string
	possible, certain outage.Span
	// ending is empty while the copy lasts.
	ending history.Change
	// metAt is when a read first met the copy after the lab had corrupted it.
	metAt time.Duration
	// excusedUntil is how long a copy that the lab destroyed still counts, since its loss is not the system's fault.
	excusedUntil time.Duration
}

// handoverGrace keeps a destroyed copy counted for a moment even if the floor is whole without it:
// a holder that had just counted it as a witness may rightly let its own copy go.
const handoverGrace = 10 * time.Second

func (h *holding) destroyed() bool {
	return h.ending == history.Erased || h.ending == history.Corrupted
}

func (c *checker) learnSighting(s history.Sighting) {
	if s.Change == history.Found {
		c.copies[s.Content] = append(c.copies[s.Content], &holding{box: s.Box, metAt: outage.Forever,
			possible: outage.Span{From: s.After - c.skew, To: outage.Forever}, certain: outage.Span{From: s.By, To: outage.Forever}})
		return
	}
	for _, h := range c.copies[s.Content] {
		if h.box == s.Box && h.ending == "" {
			h.ending = s.Change
			h.certain.To = s.After
			h.possible.To = s.By + c.skew
		}
	}
}

// learnRead notes the reads that start a corrupt copy's deadline, and the closing reads that failed.
func (c *checker) learnRead(row history.Row) {
	p := c.publishes[row.Publish]
	if p == nil {
		return
	} else if row.Phase == history.Closing && row.Outcome != history.OK {
		p.unreadable = fmt.Sprintf("%s at %s: %s", row.Outcome, row.Box, row.Note)
	}
	if row.Outcome != history.OK || row.Range != "" || row.FirstFrom != row.AnsweredBy || !p.corrupted {
		return
	}
	for _, h := range c.copies[p.fingerprint] {
		if h.ending == history.Corrupted && h.box == row.AnsweredBy && h.possible.To < row.Due {
			h.metAt = min(h.metAt, row.End())
		}
	}
}

// checkFloors is the first promise and the fifth.
func (c *checker) checkFloors() {
	destroyed := 0
	for _, p := range c.inOrder {
		if !p.acked {
			continue
		} else if !c.checkFloor(p) {
			destroyed++
		} else if p.unreadable != "" {
			c.violate(Saved, "%s can't be read after the run, with every box up (%s)", p, p.unreadable)
		}
	}
	if destroyed > 0 {
		c.Notes = append(c.Notes, fmt.Sprintf("the workload's own faults destroyed every floor copy of %d versions", destroyed))
	}
}

// checkFloor follows one version from its acknowledgement. It returns false if the lab itself destroyed every copy.
func (c *checker) checkFloor(p *publish) (survived bool) {
	copies := c.copies[p.fingerprint]
	if early := holders(copies, func(h *holding) bool { return h.certain.From < 0 && h.certain.To >= 0 }); len(early) > FloorBoxes && p.fingerprint.Size >= 8 {
		c.violate(DiskRoom, "%s had %d floor copies when the clock started", p, len(early))
	}
	// The count can fall only at these moments.
	moments := []time.Duration{p.span.To}
	for _, h := range copies {
		if h.destroyed() {
			h.excusedUntil = c.excuse(h, copies)
		}
		moments = append(moments, h.possible.To+1, h.excusedUntil+1)
	}
	slices.Sort(moments)
	for _, t := range moments {
		if t < p.span.To || t > c.end {
			continue
		}
		real := holders(copies, func(h *holding) bool { return h.possible.From <= t && t <= h.possible.To })
		if MeetsFloor(real) {
			continue
		}
		counted := func(t time.Duration) []string {
			return holders(copies, func(h *holding) bool {
				return h.possible.From <= t && (t <= h.possible.To || h.destroyed() && t <= h.excusedUntil)
			})
		}
		switch expired := slices.IndexFunc(copies, func(h *holding) bool { return h.destroyed() && h.excusedUntil+1 == t }); {
		case MeetsFloor(counted(t)) && len(real) == 0:
			return false
		case MeetsFloor(counted(t)):
			continue
		case t == p.span.To:
			c.violate(Saved, "%s was acknowledged at %s, with intact floor copies only on %v", p, seconds(t), real)
		case expired >= 0:
			h := copies[expired]
			c.violate(Saved, "%s was %s on %s at %s, and by %s had intact floor copies only on %v",
				p, h.ending, h.box, seconds(h.possible.To), seconds(t), real)
		default:
			c.violate(Durable, "%s fell below its floor at %s, with intact floor copies only on %v", p, seconds(t), real)
		}
		break
	}
	return true
}

// excuse is how long a copy that the lab destroyed goes on counting: until the floor is whole again without it,
// or the deadline for that passes. The deadline needs 60 s with no cut, and with the box and the other holders running.
func (c *checker) excuse(lost *holding, copies []*holding) time.Duration {
	obstacles := c.outages.Cuts()
	for _, h := range copies {
		if h.possible.From <= lost.possible.To && h.possible.To >= lost.possible.To {
			obstacles = append(obstacles, c.outages.Down(h.box)...)
		}
	}
	calm := outage.Span{From: lost.possible.To}
	if lost.ending == history.Corrupted {
		calm.From = lost.metAt
	}
	for {
		calm.To = calm.From + RepairedWithin
		i := slices.IndexFunc(obstacles, calm.Overlaps)
		if i < 0 {
			break
		}
		calm.From = obstacles[i].To + 1
	}
	until := calm.To
	for _, h := range copies {
		t := max(h.certain.From, lost.possible.To+handoverGrace)
		if t < until && MeetsFloor(holders(copies, func(h *holding) bool { return h.certain.From <= t && t <= h.certain.To })) {
			until = t
		}
	}
	return until
}

// holders lists the boxes of the copies that count, each once.
func holders(copies []*holding, counts func(*holding) bool) []string {
	var boxes []string
	for _, h := range copies {
		if counts(h) && !slices.Contains(boxes, h.box) {
			boxes = append(boxes, h.box)
		}
	}
	return boxes
}

// MeetsFloor reports whether these different boxes are enough to hold a version.
func MeetsFloor(boxes []string) bool {
	return len(boxes) >= FloorBoxes &&
		slices.ContainsFunc(boxes, func(box string) bool { return workload.SiteOf(box) != workload.SiteOf(boxes[0]) })
}
