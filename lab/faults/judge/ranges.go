package judge

import (
	"net/http"
	"slices"
	"strings"
)

// isBareLaterRange reports whether an S3 tool would join a read's bytes to others, whatever their version.
func (r *Read) isBareLaterRange() bool {
	return r.S3 && r.Pinned == 0 && r.Range != "" && !strings.HasPrefix(r.Range, "bytes=0-")
}

// mightJoin reports whether a bare later range was refused because the version due might not have gone with the rest of its download.
func (j *judge) mightJoin(r *Read, due *Write, during Span) bool {
	hidesNewer := r.Status == http.StatusServiceUnavailable && !j.calm(during) && j.mayBeReplacedBy(r, due.Version)
	return r.isBareLaterRange() && hidesNewer
}

// followsStaleStart reports whether a bare later range got 412 at a box that had given the start of an earlier
// version, marked stale, and no fresh start since. The box can't tell the clients apart, since they have one address.
func (j *judge) followsStaleStart(r *Read) bool {
	if !r.isBareLaterRange() || r.Status != http.StatusPreconditionFailed {
		return false
	}
	reads := slices.Clone(j.Reads)
	for _, v := range j.Visits {
		reads = append(reads, v.Read)
	}
	starts := slices.DeleteFunc(reads, func(s Read) bool {
		return !s.S3 || s.Box != r.Box || s.Name != r.Name || s.Pinned != 0 || s.isBareLaterRange() || s.From > r.To
	})
	return slices.ContainsFunc(starts, func(s Read) bool {
		beginsAgain := func(f Read) bool { return f.Status/100 == 2 && !f.Stale && f.From > s.To && f.To < r.From }
		mayBeStale := s.Stale || s.Status == 0 && !j.calm(s.Span)
		return mayBeStale && j.mayBeReplacedBy(r, s.Version) && !slices.ContainsFunc(starts, beginsAgain)
	})
}

// mayBeReplacedBy reports whether a put may have replaced a version of a read's name before the read ended.
func (j *judge) mayBeReplacedBy(r *Read, version uint64) bool {
	return slices.ContainsFunc(j.writes[r.Name], func(w *Write) bool {
		return w.Kind == Put && !w.Refused() && w.From <= r.To && (w.Version == 0 || w.Version > version)
	})
}
