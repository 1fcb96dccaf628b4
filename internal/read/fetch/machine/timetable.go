package machine

import (
	"slices"
	"time"
)

// A timetable has when a link should be busy with answers that have been asked for: stretches in order, with gaps between them.
// An answer comes a round trip after its request, so a near source can be fitted in ahead of a far one.
type timetable []stretch

type stretch struct{ from, to time.Duration }

// maxStretches is more than fit in the longest round trip.
const maxStretches = 256

// book adds bytes that reach the link at some time, and hold it for so long. Whatever they run into is put off.
func (t *timetable) book(at, wire, now time.Duration) {
	busy := slices.DeleteFunc(*t, func(s stretch) bool { return s.to <= now })
	i := 0
	for i < len(busy) && busy[i].to < at {
		i++
	}
	joined := stretch{from: at, to: at + wire}
	end := i
	for ; end < len(busy) && busy[end].from <= joined.to; end++ {
		wire += busy[end].to - busy[end].from
		joined.from = min(joined.from, busy[end].from)
		joined.to = joined.from + wire
	}
	busy = slices.Replace(busy, i, end, joined)
	*t = busy[:min(len(busy), maxStretches)]
}

// queue is how long the link stays busy after some time, with whatever bytes that came then, and held it for so long, would run into.
func (t timetable) queue(at, wire time.Duration) time.Duration {
	for _, s := range t {
		if s.to > at && s.from <= at+wire {
			return s.to - at
		}
	}
	return 0
}
