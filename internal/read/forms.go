package read

import (
	"iter"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/locate"
)

// forms yields the bytes that would answer a query with one version, best first: those in the client's encoding,
// and then the plain ones. Either may be a staged version's. Nothing that finds or fetches bytes sees any other record.
func (r *Reader) forms(q *api.Query, rec *object.Record) iter.Seq2[object.Encoding, locate.Want] {
	return func(yield func(object.Encoding, locate.Want) bool) {
		span := spanOf(q, rec)
		if q.Encoding != object.Plain && rec.Form(q.Encoding) != 0 {
			if form, ok := r.Catalog.Lookup(rec.Form(q.Encoding)); ok {
				want := locate.Want{Record: form}
				if span.Length > 0 {
					want.Span.Length = form.Size
				}
				if !yield(q.Encoding, want) {
					return
				}
			}
		}
		want, ok := locate.Want{Record: *rec, Span: span}, true
		if rec.Stored != 0 {
			want.Record, ok = r.Catalog.Lookup(rec.Stored)
		}
		if ok {
			yield(object.Plain, want)
		}
	}
}

func spanOf(q *api.Query, rec *object.Record) object.Span {
	if q.Span == nil {
		return object.Span{Length: rec.Size}
	}
	return q.Span(*rec)
}
