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

// besideThief reports whether a read was in the thief's own site, while it lied.
func (j *judge) besideThief(r *Read) bool {
	return j.Theft.Box != "" && j.Theft.overlaps(Span{r.From - VisibleIn, r.To}) && SiteOf(r.Box) == SiteOf(j.Theft.Box)
}

// thiefMayHide reports whether the thief may be why a read did not get a version that was due. In a site that is cut off with it,
// it can claim to be ahead or to have a copy, and so have a read refused. To a site-mate that has no floor copy of its own, it can
// say that the others are missing, and so have a read refused, broken off or given an older version that is marked stale.
// It can't make a read hang, or hide a deletion, and no read is excused from being exact or going forward.
func (j *judge) thiefMayHide(r *Read, due *Write) bool {
	during := Span{r.From - VisibleIn, r.To}
	if j.Theft.Box == "" || !j.Theft.overlaps(during) {
		return false
	}
	refused := r.Status == http.StatusServiceUnavailable
	cutOffTogether := func(o Outage) bool {
		return o.overlaps(during) && slices.Contains(o.Sites, SiteOf(r.Box)) && slices.Contains(o.Sites, SiteOf(j.Theft.Box))
	}
	if refused && slices.ContainsFunc(j.Outages, cutOffTogether) {
		return true
	}
	hasItsOwn := slices.ContainsFunc(j.holdings[due], func(h Holding) bool {
		return h.Box == r.Box && h.Certain.has(during.From) && h.Certain.has(during.To)
	})
	fellShort := refused || r.Broken || r.served() && r.Stale && r.Version < due.Version
	return j.besideThief(r) && due.Kind == Put && !hasItsOwn && fellShort
}
