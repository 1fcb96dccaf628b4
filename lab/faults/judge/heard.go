package judge

import (
	"slices"
	"time"
)

// heard reports whether a read's box has reached a write's for 10 s on end, since the write and since it last lost its disk.
// If the write's box had lost its own disk by then, it must first have had a way to hear of the write again.
func (j *judge) heard(r *Read, w *Write) bool {
	from := w.To
	for _, o := range j.Outages {
		if o.Box == r.Box && o.LosesDisk && o.From < r.From {
			from = max(from, o.To+time.Nanosecond)
		}
	}
	from = j.firstSpell(r.Box, w.Box, from)
	for _, o := range j.Outages {
		if o.Box == w.Box && o.LosesDisk && w.From < o.From && o.From <= from && from < r.From {
			from = j.firstSpell(r.Box, w.Box, max(from, j.reminded(w, o)))
		}
	}
	return from <= r.From-VisibleIn
}

// reminded is when a write's box, after a loss of its disk, began 10 s in reach of a box that had had 10 s
// to hear of the write from it, or when it had begun such a spell with each of a majority, if that is sooner.
func (j *judge) reminded(w *Write, loss Outage) time.Duration {
	soonest := Forever
	var spells []time.Duration
	for box := range j.boxes {
		spell := j.firstSpell(w.Box, box, loss.To)
		forgot := func(o Outage) bool { return o.Box == box && o.LosesDisk && w.From < o.From && o.From <= spell }
		spells = append(spells, spell)
		if j.firstSpell(box, w.Box, w.To) < loss.From && !slices.ContainsFunc(j.Outages, forgot) {
			soonest = min(soonest, spell)
		}
	}
	slices.Sort(spells)
	return min(soonest, spells[len(spells)/2])
}

// firstSpell is when two boxes first began to reach each other for 10 s on end, from some moment on.
func (j *judge) firstSpell(a, b string, from time.Duration) time.Duration {
	for from < Forever {
		obstacles := j.obstacles(a, b, Span{from, from + VisibleIn})
		if obstacles == nil {
			return from
		}
		from = obstacles[0].To + time.Nanosecond
	}
	return Forever
}
