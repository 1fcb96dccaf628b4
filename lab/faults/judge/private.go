package judge

import (
	"net/http"
	"slices"
	"strings"
)

// A Pass is what some visitors show to one bucket: a link, or nothing at all.
type Pass struct {
	What string
	// End is the change after which it opens nothing: the bucket made private, or a token revoked. An expiry has no Box.
	// Its From is Forever while nobody has tried that, and its To until it is acknowledged.
	End Write
	// Closed is when the bucket was acknowledged to be private, or Forever.
	Closed Span
}

// private: a pass that has ended gets nothing that was published since, at any box, and nothing at all at a box that has heard.
// Until then it reads as anyone would in a public bucket. No secret is given to a shared cache.
func (j *judge) private(v *Visit) {
	p := j.Passes[v.Pass-1]
	denied := v.Status == http.StatusUnauthorized || v.Status == http.StatusForbidden
	if v.To < p.End.From {
		j.require(Private, !denied, v.From, "%v was denied, though it had %s", v, p.What)
		if v.Door != "host" || v.served() || j.knowsHost(v) {
			j.owed(v)
		}
	}
	for i, w := range j.writes[v.Name] {
		shown := v.served() && w.Version != 0 && v.Version == w.Version || v.Content > 0 && &j.Writes[v.Content-1] == j.writes[v.Name][i]
		if w.From > p.End.To && w.From < v.To {
			j.require(Private, !shown, v.From, "%v, with %s that ended at %v, was shown %v", v, p.What, p.End.Span, w)
		}
		if shown && w.From > p.Closed.To && v.Status != http.StatusRequestedRangeNotSatisfiable {
			j.require(Private, strings.HasPrefix(v.CacheControl, "private"), v.From, "%v may be cached: %q", v, v.CacheControl)
		}
	}
	if p.End.To+VisibleIn > v.From || v.Status == 0 {
		return
	}
	if p.End.Box != "" && j.heard(&v.Read, &p.End) || j.calm(Span{v.From - 2*VisibleIn, v.To}) {
		j.require(Private, (denied || v.Status == http.StatusServiceUnavailable) && v.Version == 0 && v.ETag == "", v.From,
			"%v, with %s that ended at %v, was told something", v, p.What, p.End.Span)
	}
}

// knowsHost reports whether a visit's box must have heard of its bucket's host name, which is set before anything is published there.
func (j *judge) knowsHost(v *Visit) bool {
	return slices.ContainsFunc(j.writes[v.Name], func(w *Write) bool { return w.Acknowledged() && j.heard(&v.Read, w) })
}
