package peer

import "harborline.example/tidewater/internal/roster"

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
