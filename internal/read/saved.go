package read

import (
	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

// A box that lost its copy of a version in a restart, and was cut off, would go back to the version before. So an answer that has such
// a predecessor ends only once whatever the box keeps of it has been synced.

// endOnceSaved holds back the last bytes of an answer that has begun, and that needs a span of a stored version.
func (r *Reader) endOnceSaved(a *api.Answer, stored *object.Record, span object.Span) {
	switch {
	case a.Record.Previous == 0:
	case a.Rest == nil:
		r.awaitSaved(*stored, span)
	default:
		a.Rest = &savedBody{Body: a.Rest, reader: r, stored: *stored, span: span, leftBytes: a.Span.Length - int64(len(a.First))}
	}
}

// awaitSaved is brief, whatever the disk does.
func (r *Reader) awaitSaved(stored object.Record, span object.Span) {
	if saved := r.Fetcher.Save(stored, span); saved != nil {
		<-saved
	}
}

type savedBody struct {
	api.Body
	reader    *Reader
	stored    object.Record
	span      object.Span
	leftBytes int64
}

func (b *savedBody) Next() ([]byte, error) {
	data, err := b.Body.Next()
	b.leftBytes -= int64(len(data))
	if len(data) > 0 && b.leftBytes <= 0 {
		b.reader.awaitSaved(b.stored, b.span)
	}
	return data, err
}
