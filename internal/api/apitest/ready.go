package apitest

import (
	"fmt"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/buffer"
)

// SettingsStamp changes with any bucket's settings.
func (b *Box) SettingsStamp() any {
	b.mu.Lock()
	defer b.mu.Unlock()
	return fmt.Sprint(b.buckets, b.freed)
}

// Lookup finds an unreleased version.
func (b *Box) Lookup(v object.Version) (object.Record, bool) {
	return b.last(func(r *object.Record) bool { return r.Version == v })
}

// Hit gives some of a version's bytes.
func (b *Box) Hit(rec *object.Record, span object.Span) (buffer.Bytes, bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return buffer.Bytes{Data: b.bytes[rec.Version][span.Offset:span.End()]}, true
}

// Has implements web.Hits.
func (b *Box) Has(*object.Record, object.Span) bool { return true }

// Keeps implements web.Hits.
func (b *Box) Keeps(*object.Record) bool { return true }
