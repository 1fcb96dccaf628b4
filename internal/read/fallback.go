package read

import (
	"context"
	"errors"
	"slices"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/locate"
	"harborline.example/tidewater/internal/roster"
)

// newestServable works back from the newest version until one can be served.
func (r *Reader) newestServable(ctx context.Context, q api.Query, newest object.Record, fresh bool) (api.Answer, error) {
	rec, began := newest, time.Now()
	for range maxFallbacks {
		if answer, err := r.serveOrCutOff(ctx, q, rec, fresh, began); !errors.Is(err, locate.ErrUnreachable) {
			answer.Stale = !fresh || rec.Version != newest.Version
			return answer, err
		}
		if rec.Version == newest.Version && r.withdrawn(ctx, rec, fresh) {
			return r.try(ctx, q)
		}
		next, ok := r.newestInReach(ctx, q, rec, began)
		if !ok || ctx.Err() != nil { // a question that was called off says nothing of its holder
			break
		}
		rec = next
	}
	return api.Answer{}, unreachable(newest)
}

// withdrawn reports whether a version that can't be found has been released. Its holders may hear
// of that before this box does, and the version before must not be served in its place. So if they
// answer, and yet there is no copy, it waits for the news that they may have had.
func (r *Reader) withdrawn(ctx context.Context, rec object.Record, fresh bool) bool {
	answers := func(box roster.Box) bool { return !r.Locator.Net.Link(box).Suspect }
	ctx, cancel := context.WithTimeout(ctx, catchUpWait)
	defer cancel()
	for {
		position := r.Catalog.Position()
		if now, _ := r.Catalog.Newest(rec.Name); now.Version > rec.Version {
			_, kept := r.Catalog.Lookup(rec.Version)
			return !kept
		}
		if !fresh || !slices.ContainsFunc(rec.Holders, answers) || r.Catalog.Await(ctx, position+1) != nil {
			return false
		}
	}
}

// newestInReach is the version to try after failing to find rec: the newest that the client may be given, and that some box has to offer.
// It asks about all of them at once, down to one that is here: in turn, each that is behind a cut would cost seconds.
// The first is rec again, since the read may have joined a hunt that gave up on its holders before a cut healed.
func (r *Reader) newestInReach(ctx context.Context, q api.Query, rec object.Record, began time.Time) (object.Record, bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	candidates, answers := []object.Record{rec}, []chan bool{make(chan bool, 1)}
	go func(rec object.Record, answer chan<- bool) { answer <- r.Locator.HolderAnswers(rec, began) }(rec, answers[0])
	for here, back := false, 0; !here && len(candidates) <= 2*maxFallbacks && back < maxLookBack; back++ {
		older, ok := r.older(q, rec)
		if !ok {
			break
		}
		span, answer := spanOf(q, older), make(chan bool, 1)
		if here = span.Length == 0 || r.Locator.OnBox(older, span); here {
			answer <- true
		} else if back >= maxFallbacks && r.Locator.Doubtful(older) {
			rec = older
			continue
		} else {
			go func() { answer <- r.Locator.InSite(ctx, older, span) || r.Locator.Reachable(ctx, older, span) }()
		}
		rec, candidates, answers = older, append(candidates, older), append(answers, answer)
	}
	for i, answer := range answers {
		select {
		case inReach := <-answer:
			if inReach {
				return candidates[i], true
			}
		case <-ctx.Done():
			return object.Record{}, false
		}
	}
	return object.Record{}, false
}

// older is the version before rec, if the client may be given it. It follows the records' own
// links and stops at a gap, since the client may have seen the version that was released from it.
func (r *Reader) older(q api.Query, rec object.Record) (object.Record, bool) {
	if rec.Previous == 0 || rec.Previous < q.MinVersion || rec.Version <= q.MinPosition {
		return object.Record{}, false
	}
	older, ok := r.Catalog.Lookup(rec.Previous)
	return older, ok && !older.Deleted
}

// serveWhole is serve, but won't start on a version whose first bytes are here and whose last
// are behind a cut, when there is an older one to turn to. It asks about the last while it
// fetches the first, or a miss would take two round trips.
func (r *Reader) serveWhole(ctx context.Context, q api.Query, rec object.Record, fresh bool) (api.Answer, error) {
	if rec.Previous == 0 || rec.Chunks() < 2 {
		return r.serve(ctx, q, rec, fresh)
	}
	span := spanOf(q, rec)
	if first, end := span.Chunks(); span.Length == 0 || end-first < 2 || r.Locator.OnBox(rec, span) {
		return r.serve(ctx, q, rec, fresh)
	}
	older, ok := r.older(q, rec)
	if !ok {
		return r.serve(ctx, q, rec, fresh)
	}
	olderSpan, finishes := spanOf(q, older), make(chan bool, 1)
	reading, stop := context.WithCancel(ctx)
	go func(rec object.Record) {
		// Another site is asked only if there is a cut to be suspected, or an older version at hand to be lost.
		ok := fresh && !r.Locator.Doubtful(rec) && !r.Locator.InSite(ctx, older, olderSpan) ||
			r.Locator.InSite(ctx, rec, span) || r.Locator.Reachable(ctx, rec, span)
		if !ok {
			stop()
		}
		finishes <- ok
	}(rec)
	answer, err := r.serve(reading, q, rec, fresh)
	if !<-finishes {
		if answer.Rest != nil {
			answer.Rest.Close()
		}
		return api.Answer{}, locate.ErrUnreachable
	}
	if answer.Rest == nil {
		stop()
	} else {
		answer.Rest = stoppingBody{answer.Rest, stop}
	}
	return answer, err
}

// A stoppingBody ends its context when it is closed.
type stoppingBody struct {
	api.Body
	stop context.CancelFunc
}

func (b stoppingBody) Close() {
	b.Body.Close()
	b.stop()
}
