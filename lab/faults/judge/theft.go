package judge

import (
	"net/http"
	"slices"
)

// A Theft is a box that lied for a while. The judge allows it what docs/SECURITY.md does, and no more.
type Theft struct {
	Box string
	Span
	// Entrusted are the versions that it held when it was stolen, or that an honest box then asked it to hold.
	Entrusted []uint64
}

// withThief adds the thief to the boxes that have a version, if it was entrusted with it. It may cost that one copy.
func (j *judge) withThief(w *Write, boxes []string) []string {
	if slices.Contains(j.Theft.Entrusted, w.Version) {
		return append(boxes, j.Theft.Box)
	}
	return boxes
}

// thiefMayDelay reports whether a read is excused from the promises about time: if it was in the thief's own site, or was
// refused in a site that was cut off with the thief, which can then claim to be ahead or to have a copy. No read is excused from being exact, going forward, or being marked if it is stale.
func (j *judge) thiefMayDelay(r *Read) bool {
	during := Span{r.From - VisibleIn, r.To}
	if j.Theft.Box == "" || !j.Theft.overlaps(during) {
		return false
	}
	if SiteOf(r.Box) == SiteOf(j.Theft.Box) {
		return true
	}
	cutOffTogether := func(o Outage) bool {
		return o.overlaps(during) && slices.Contains(o.Sites, SiteOf(r.Box)) && slices.Contains(o.Sites, SiteOf(j.Theft.Box))
	}
	return r.Status == http.StatusServiceUnavailable && slices.ContainsFunc(j.Outages, cutOffTogether)
}
