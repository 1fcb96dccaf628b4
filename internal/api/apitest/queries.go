package apitest

import "harborline.example/tidewater/internal/object"

// ListWithQueries is List, which leaves nothing out.
func (b *Box) ListWithQueries(prefix, after string, limit int) []object.Record {
	return b.List(prefix, after, limit)
}
