package read

import (
	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/locate"
)

// encodings lists the variants that would answer a query with one version, best first: the client's, and then the plain bytes.
func encodings(q *api.Query, rec *object.Record) []object.Encoding {
	if q.Encoding != object.Plain && rec.Variant(q.Encoding) != 0 {
		return []object.Encoding{q.Encoding, object.Plain}
	}
	return []object.Encoding{object.Plain}
}

// variant finds the bytes that a query needs of one variant, which may be a staged version's, unless that has just been
// released. Nothing that finds or fetches bytes sees any other record.
func (r *Reader) variant(q *api.Query, rec *object.Record, e object.Encoding, want *locate.Want) (ok bool) {
	if v := rec.Variant(e); v == rec.Version {
		want.Record = *rec
		ok = true
	} else {
		want.Record, ok = r.Catalog.Lookup(v)
	}
	want.Span = spanOf(q, rec)
	if e != object.Plain && want.Span.Length > 0 {
		want.Span = object.Span{Length: want.Record.Size}
	}
	return ok
}

func spanOf(q *api.Query, rec *object.Record) object.Span {
	if q.Span == nil {
		return object.Span{Length: rec.Size}
	}
	return q.Span(*rec)
}
