package fetch

import (
	"harborline.example/tidewater/internal/object"
)

// Save is Cache.Save for a version of which a reader has just been given a span.
func (f *Fetcher) Save(rec object.Record, span object.Span) (saved <-chan struct{}) {
	_, end := span.Chunks()
	if !f.Cache.Has(rec, max(end-1, 0)) {
		// A chunk goes to its reader just before it goes to the cache, both under this lock.
		f.mu.Lock()
		defer f.mu.Unlock()
	}
	return f.Cache.Save(rec.Version)
}
