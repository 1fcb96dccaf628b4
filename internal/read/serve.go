package read

import (
	"context"
	"errors"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/admission"
	"harborline.example/tidewater/internal/read/locate"
	"harborline.example/tidewater/internal/read/version"
)

// serve answers with a.Record, in the best of its variants that is in reach, or fails with locate.ErrUnreachable.
// Records are large, and every connection keeps the stack that a hit needs, so they go by pointer here.
func (r *Reader) serve(ctx context.Context, q *api.Query, a *api.Answer, fresh bool) (err error) {
	var want locate.Want
	for _, a.Encoding = range encodings(q, &a.Record) {
		if !r.variant(q, &a.Record, a.Encoding, &want) {
			continue
		}
		a.Span = want.Span
		a.Source = api.FromBox
		ctx := r.markMiss(ctx, q, &want)
		switch first, end := a.Span.Chunks(); {
		case a.Span.Length == 0:
			return nil
		case q.Peek:
			a.Source, err = r.peek(ctx, want.Record, object.Span{Offset: a.Span.Offset, Length: 1}, fresh)
		case a.Record.Previous != 0 && end-first > 1 && !r.Locator.OnBox(want.Record, a.Span):
			err = r.serveWhole(ctx, q, a, want.Record, fresh)
		default:
			err = r.begin(ctx, q, a, want.Record)
		}
		if !errors.Is(err, locate.ErrUnreachable) {
			return err
		}
	}
	return locate.ErrUnreachable
}

// begin fills in an answer's bytes.
func (r *Reader) begin(ctx context.Context, q *api.Query, a *api.Answer, rec object.Record) error {
	first, source, rest, err := r.Fetcher.Read(ctx, rec, a.Span, q.Patience)
	a.First = first.Data
	a.FirstRef = first.Ref
	a.Source = source
	a.Rest = rest
	return err
}

// markMiss tells a gate that has a limit which reads should give way. A miss of one chunk should not: once fetched,
// it needs no gate at all. Nor should a patient client's, which would only be tried again.
func (r *Reader) markMiss(ctx context.Context, q *api.Query, want *locate.Want) context.Context {
	first, end := want.Span.Chunks()
	if r.Gate.Limited() && end-first > 1 && q.Patience == 0 && !r.Locator.OnBox(want.Record, want.Span.Start()) {
		return admission.Miss(ctx)
	}
	return ctx
}

// serveWhole won't start on a version whose first bytes are here and whose last are behind a cut, since headers can't be taken
// back and there is an older one to turn to. It asks about the last while it fetches the first, or a miss would take two round trips.
func (r *Reader) serveWhole(ctx context.Context, q *api.Query, a *api.Answer, rec object.Record, fresh bool) (err error) {
	var older locate.Want
	if before, ok := version.Older(bounds(*q), r.Catalog, a.Record); !ok || !r.variant(q, &before, encodings(q, &before)[0], &older) {
		return r.begin(ctx, q, a, rec)
	}
	span := a.Span
	cutOff := make(chan bool, 1)
	asking, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		// Another site is asked only if there is a cut to be suspected, or an older version at hand to be lost.
		var err error
		if !fresh || r.Locator.AllHoldersSuspect(rec) || r.Locator.InSite(asking, older.Record, older.Span) {
			_, err = r.Locator.Find(asking, locate.Want{Record: rec, Span: span})
		}
		cutOff <- errors.Is(err, locate.ErrUnreachable)
	}()
	err = r.begin(ctx, q, a, rec)
	if err != nil || !<-cutOff {
		return err
	}
	discard(a)
	return locate.ErrUnreachable
}

// discard lets go of an answer's bytes, if it has any.
func discard(a *api.Answer) {
	if a.Rest != nil {
		a.Rest.Close()
	}
	a.First = nil
	a.FirstRef.Release()
	a.Rest = nil
}

// peek finds where a read's first bytes would come from, without moving them.
func (r *Reader) peek(ctx context.Context, rec object.Record, start object.Span, fresh bool) (api.Source, error) {
	switch {
	case r.Locator.OnBox(rec, start):
		return api.FromBox, nil
	case r.Locator.InSite(ctx, rec, start):
		return api.FromSite, nil
	case fresh && !r.Locator.AllHoldersSuspect(rec):
		return api.FromRemote, nil
	}
	_, err := r.Locator.Find(ctx, locate.Want{Record: rec, Span: start})
	return api.FromRemote, err
}
