package judge

import (
	"net/http"
	"slices"
	"strings"
)

// toldAbsent reports whether a service said that its file isn't there. That answer has no version.
func (r *Read) toldAbsent() bool { return r.Method == Call && r.Status == http.StatusNotFound }

// lastDeletion is the highest version that a deletion of a read's name may have had by the read's end, or zero if there was none.
func (j *judge) lastDeletion(r *Read) (version uint64) {
	for _, w := range j.writes[r.Name] {
		switch {
		case !j.mayDelete(w, 1) || w.From > r.To:
		case w.Acknowledged():
			version = max(version, w.Version)
		default:
			return unknownVersion
		}
	}
	return version
}

// serviceOutOfReach reports whether a fault may have kept a call's box from the service itself.
func (j *judge) serviceOutOfReach(r *Read, during Span) bool {
	if r.Method != Call || j.calm(during) {
		return false
	}
	bucket, _, _ := strings.Cut(r.Name, "/")
	for name, writes := range j.writes {
		if strings.HasPrefix(name, bucket+"/") && strings.HasSuffix(name, ".wasm") {
			return !slices.ContainsFunc(writes, func(w *Write) bool { return w.Acknowledged() && j.heard(r, w) && j.copyWithin(r.Box, w, during) })
		}
	}
	return j.mayHideAFloor(during) // the record doesn't say where its copies are
}

// mayHideAFloor reports whether there was a cut, or enough boxes to hold a whole floor were out, or had ever lost their disks.
func (j *judge) mayHideAFloor(during Span) bool {
	out := map[string]bool{}
	for _, o := range j.Outages {
		if o.Sites != nil && o.overlaps(during) {
			return true
		}
		if o.Box != "" && (o.overlaps(during) || o.LosesDisk && o.From <= during.To) {
			out[o.Box] = true
		}
	}
	return len(out) >= FloorBoxes
}
