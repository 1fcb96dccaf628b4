package machine

import "time"

// Guesses keep to a share of the uplink's speed, but only bulk that is asked for together measures that. A chunk by
// itself comes at the pace of its connection, which may be a third of it. So a long fill, which is never allowed to prove
// more, feels its way instead: it goes a little faster for each chunk that meets no queue, and much slower for each that does.

const (
	// At these steps about one chunk in sixteen meets a queue.
	headroomRise = 1.02
	headroomFall = 0.75
	mostHeadroom = 8
	// A chunk has met a queue if it takes noticedQueue longer than one by itself usually does.
	noticedQueue = ownQueue / 2
)

// headroom is how many times faster than its measured speed the uplink has seemed to guesses.
type headroom float64

func (h headroom) times() float64 { return max(1, float64(h)) }

// note takes how much longer than usual a guess took. The link is only shown to have room if more were waiting for their turn.
func (h *headroom) note(late time.Duration, wereMoreWaiting bool) {
	switch {
	case late > noticedQueue:
		*h = headroom(h.times() * headroomFall)
	case wereMoreWaiting:
		*h = headroom(min(h.times()*headroomRise, mostHeadroom))
	default:
		*h = headroom(h.times() / headroomRise)
	}
}

// guessGain is the headroom, unless an operator has said how fast the link may be used.
func (u *uplink) guessGain() float64 {
	if u.isLimited {
		return 1
	}
	return u.headroom.times()
}
