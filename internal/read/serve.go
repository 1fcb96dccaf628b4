package read

import (
	"context"
	"errors"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/locate"
	"harborline.example/tidewater/internal/read/version"
)

// serve answers with one version, in the best of its forms that is in reach, or fails with locate.ErrUnreachable.
func (r *Reader) serve(ctx context.Context, q api.Query, rec object.Record, fresh bool) (api.Answer, error) {
	for encoding, want := range r.forms(&q, &rec) {
		a := api.Answer{Record: rec, Encoding: encoding, Span: want.Span, Source: api.FromBox}
		if err := r.fill(ctx, &q, &a, &want.Record, fresh); !errors.Is(err, locate.ErrUnreachable) {
			return a, err
		}
	}
	return api.Answer{}, locate.ErrUnreachable
}

// fill gives an answer its bytes, from one form.
func (r *Reader) fill(ctx context.Context, q *api.Query, a *api.Answer, form *object.Record, fresh bool) (err error) {
	if a.Span.Length == 0 {
		return nil
	} else if q.Peek {
		a.Source, err = r.peek(ctx, *form, object.Span{Offset: a.Span.Offset, Length: 1}, fresh)
		return err
	}
	if first, end := a.Span.Chunks(); a.Record.Previous != 0 && end-first > 1 && !r.Locator.OnBox(*form, a.Span) {
		if older, ok := version.Older(bounds(*q), r.Catalog, a.Record); ok {
			for _, want := range r.forms(q, &older) {
				*a, err = r.serveWhole(ctx, *q, *a, *form, want, fresh)
				return err
			}
		}
	}
	a.First, a.Source, a.Rest, err = r.Fetcher.Read(ctx, *form, a.Span, q.Patience)
	return err
}

// serveWhole won't start on a version whose first bytes are here and whose last are behind a cut, since headers can't be taken
// back and there is an older one to turn to. It asks about the last while it fetches the first, or a miss would take two round trips.
func (r *Reader) serveWhole(ctx context.Context, q api.Query, a api.Answer, rec object.Record, older locate.Want, fresh bool) (_ api.Answer, err error) {
	span, cutOff := a.Span, make(chan bool, 1)
	asking, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		// Another site is asked only if there is a cut to be suspected, or an older version at hand to be lost.
		var err error
		if !fresh || r.Locator.Doubtful(rec) || r.Locator.InSite(asking, older.Record, older.Span) {
			_, err = r.Locator.Find(asking, rec, span)
		}
		cutOff <- errors.Is(err, locate.ErrUnreachable)
	}()
	if a.First, a.Source, a.Rest, err = r.Fetcher.Read(ctx, rec, span, q.Patience); err != nil || !<-cutOff {
		return a, err
	}
	if a.Rest != nil {
		a.Rest.Close()
	}
	return api.Answer{}, locate.ErrUnreachable
}

// peek finds where a read's first bytes would come from, without moving them.
func (r *Reader) peek(ctx context.Context, rec object.Record, start object.Span, fresh bool) (api.Source, error) {
	switch {
	case r.Locator.OnBox(rec, start):
		return api.FromBox, nil
	case r.Locator.InSite(ctx, rec, start):
		return api.FromSite, nil
	case fresh && !r.Locator.Doubtful(rec):
		return api.FromRemote, nil
	}
	_, err := r.Locator.Find(ctx, rec, start)
	return api.FromRemote, err
}
