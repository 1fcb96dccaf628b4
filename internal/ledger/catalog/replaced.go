package catalog

import "harborline.example/tidewater/internal/object"

// A rule keeps a version for a period after it was replaced, and its successor's record says when that was. If a publisher
// releases the successor, the version takes that time over: in a row of its own, and as a second event on its bucket's timeline.

// A replacement is what is left of a version's successor.
type replacement struct {
	_    struct{} `cbor:",toarray"`
	AtMs int64
	// IsDeletion is set if the successor was one, which an expiry does not go by.
	IsDeletion bool
}

// replacementKey is in the timelines table, beside the bucket's two timelines.
func replacementKey(name object.Name, v object.Version) string {
	return name.Bucket() + "\x00r" + nameKey(name, v)
}

func (r replacement) eventKey(of *object.Record) string {
	return publishes.prefix(of.Name.Bucket()) + string(eventOf(of, r.AtMs, true))
}

// noteReplaced comes before a publisher's erasure of a record.
func (s *step) noteReplaced(successor *object.Record) {
	if s.Format < Format5 {
		return
	}
	previous, exists := before(&s.View, successor.Name, successor.Version)
	key := replacementKey(successor.Name, previous.Version)
	if !exists || s.Get(timelines, key) != nil {
		return
	}
	r := replacement{AtMs: successor.ElapsedMs, IsDeletion: successor.Deleted}
	s.Put(timelines, key, encodeRow(r))
	s.Put(timelines, r.eventKey(&previous), []byte(present))
}

// dropReplacement comes with the removal of a record.
func (s *step) dropReplacement(of *object.Record) {
	key := replacementKey(of.Name, of.Version)
	if r, exists := get[replacement](&s.View, timelines, key); exists {
		s.Delete(timelines, key)
		s.Delete(timelines, r.eventKey(of))
	}
}

// replacementOf finds what is left of a version's successor, if that came at least a period ago.
func (w *sweep) replacementOf(name object.Name, v object.Version, periodMs int64) (_ replacement, hasPassed bool) {
	r, exists := get[replacement](&w.View, timelines, replacementKey(name, v))
	return r, exists && w.hasPassed(r.AtMs, periodMs)
}
