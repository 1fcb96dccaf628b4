package catalog

import "harborline.example/tidewater/internal/object"

// A tool that mirrors by date passes over a source that is no newer than its copy. So the ledger dates every version
// that replaces a copy's source after that copy, whichever of the two is committed first.

// copiedKey is the setting that has the date of a version's latest copy. It goes with the version, as its tags do.
func copiedKey(r *object.Record) string { return r.TagsKey() + "/copied" }

// date gives a record its date, after its name's newest.
func (s *step) date(r, previous object.Record) object.Record {
	from := r.Copied
	r.Copied = nil
	switch {
	case s.Format < Format4 || r.Staged:
		return r
	case s.Format < Format5:
		return r.DatedAfter(previous).WithFormat4Window(previous)
	case from == nil:
		return s.datedAfterCopies(r, previous)
	}
	source, exists := before(&s.View, from.Name, anyVersion)
	r.BeganUnixMs = 0
	if exists && source.Version != from.Version && !source.Deleted {
		r.BeganUnixMs = source.DateUnixMs() - 1
	}
	r = s.datedAfterCopies(r, previous)
	if exists && source.Version == from.Version {
		copiedMs, _ := get[int64](&s.View, settings, copiedKey(&source))
		s.Put(settings, copiedKey(&source), encodeRow(max(copiedMs, r.DateUnixMs())))
		s.lacksTags = false
	}
	return r
}

func (s *step) datedAfterCopies(r, previous object.Record) object.Record {
	isBackdated := r.BeganUnixMs != 0
	r = r.DatedAfter(previous)
	if !isBackdated || previous.Version == 0 {
		return r
	}
	copiedMs, _ := get[int64](&s.View, settings, copiedKey(&previous))
	if copiedMs >= r.DateUnixMs() {
		// No later than is needed, since a sync from a disk misses a change that was made before this date. Some tools go by whole seconds.
		const secondMs = 1000
		r.Dating.AheadMs = max(copiedMs+1, min(copiedMs+secondMs, r.PublishedUnixMs)) - r.PublishedUnixMs
	}
	return r
}
