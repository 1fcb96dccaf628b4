package peer

import (
	"time"

	"harborline.example/tidewater/internal/roster"
)

// SlowLast returns the candidates for a role in their given order, but for those that are Slow, which follow all the rest.
func SlowLast[T roster.Box | roster.Member](net Network, candidates []T) []T {
	return putLast(net, candidates, func(l Link) bool { return l.Slow })
}

// LateLast is SlowLast for one piece of work, for which a box that is Late is passed over too.
func LateLast[T roster.Box | roster.Member](net Network, candidates []T) []T {
	return putLast(net, candidates, func(l Link) bool { return l.Slow || l.Late })
}

func putLast[T roster.Box | roster.Member](net Network, candidates []T, isLast func(Link) bool) []T {
	ordered := make([]T, 0, len(candidates))
	var slow []T
	for _, candidate := range candidates {
		box, isName := any(candidate).(roster.Box)
		if !isName {
			box = any(candidate).(roster.Member).Box
		}
		if isLast(net.Link(box)) {
			slow = append(slow, candidate)
		} else {
			ordered = append(ordered, candidate)
		}
	}
	return append(ordered, slow...)
}

// allowedTrips are those of a request that needs a new connection, or whose handler must itself ask another box.
const allowedTrips = 4

// Allow is the time to give a call, which would get so long if round trips took none. It follows those that the box's answers
// have lately taken, so a late link or a starved box costs only time. A suspect gets no more.
func Allow(net Network, to roster.Member, usual time.Duration) time.Duration {
	link := net.Link(to.Box)
	if link.Suspect {
		return usual
	}
	rtt, _ := net.RTT(to.Site)
	return usual + allowedTrips*(rtt+link.Detour+link.Service)
}
