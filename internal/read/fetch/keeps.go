package fetch

import "harborline.example/tidewater/internal/object"

// Keeps reports whether a version's first chunk is in a copy on this box, and not in memory alone.
func (f *Fetcher) Keeps(rec *object.Record) bool { return f.Cache.InCopy(*rec, 0) }
