package judge

import "slices"

// obstaclesToMeeting are what stands between two boxes behind different NATs, which can talk only through a box
// that takes connections. If any such box reaches both there are none. Otherwise they are those of the first to be free of one.
func (j *judge) obstaclesToMeeting(a, b string, during Span) (soonest []Span) {
	if SiteOf(a) == SiteOf(b) || !j.isBehindNAT(a) || !j.isBehindNAT(b) {
		return nil
	}
	for _, between := range j.Routed {
		found := slices.Concat(j.obstacles(a, between, during), j.obstacles(between, b, during))
		if len(found) == 0 {
			return nil
		}
		if soonest == nil || found[0].To < soonest[0].To {
			soonest = found
		}
	}
	return soonest
}

func (j *judge) isBehindNAT(box string) bool {
	return j.Routed != nil && !slices.Contains(j.Routed, box)
}
