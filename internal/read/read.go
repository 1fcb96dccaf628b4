// Package read answers a client's read. Package version decides what to do; the Reader gathers its evidence and takes its steps.
package read

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/admission"
	"harborline.example/tidewater/internal/read/locate"
	"harborline.example/tidewater/internal/read/version"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/liveness"
)

const (
	// confirmWait is how long a box tries to make sure that a name doesn't exist. That takes a few round
	// trips, but this much lets the ledger's regular lease renewal do it, should the request for an early one be lost.
	confirmWait = 1500 * time.Millisecond
	// retryPause is how often a patient read begins again.
	retryPause = 250 * time.Millisecond
)

// A Catalog is what reading needs of the ledger. Only Confirm needs the voters, and no read of a name that the box knows calls it.
type Catalog interface {
	version.Catalog
	// Lookup finds the staged versions that records refer to.
	Lookup(object.Version) (object.Record, bool)
	// CaughtUp refuses while nothing may be answered from the catalogue, as after a start on an old disk.
	CaughtUp(context.Context) error
	Fresh(context.Context) bool
	// LastPeerAhead is when a box last showed that it was fresh, or ahead of this one.
	LastPeerAhead() time.Time
	// Advertised is the furthest position that another box has lately offered.
	Advertised() object.Version
	// Awake is how long the box has been running without a pause.
	Awake() time.Duration
	Confirm(ctx context.Context, enough func() bool) error
	Await(context.Context, object.Version) error
}

// A Fetcher brings a version's bytes: the first, where they were, and the rest if there are any.
// It fails with locate.ErrUnreachable if no copy is in reach.
type Fetcher interface {
	Read(ctx context.Context, rec object.Record, span object.Span, patience time.Duration) ([]byte, api.Source, api.Body, error)
}

// A Reader implements api.Reader.
type Reader struct {
	Catalog Catalog
	Fetcher Fetcher
	Locator *locate.Locator
	Clock   *liveness.Clock
	Gate    *admission.Gate

	waiting atomic.Int32 // reads that wait for the ledger
}

// Open implements api.Reader.
func (r *Reader) Open(ctx context.Context, q api.Query) (answer api.Answer, err error) {
	for first, began := time.Now(), time.Now(); ; began = time.Now() {
		if err = r.try(ctx, &q, &answer, began); err != nil {
			answer = api.Answer{}
		}
		if err == nil || object.AsRefusal(err).Reason != object.NotNow || began.Sub(first) >= q.Patience {
			return answer, err
		}
		pause := retryPause
		if r.Gate.Limited() {
			pause = max(pause, time.Since(first)/2) // or those who are waiting would be most of the load
		}
		if !sleep.For(ctx, pause) {
			return answer, err
		}
	}
}

func (r *Reader) try(ctx context.Context, q *api.Query, answer *api.Answer, began time.Time) error {
	if err := r.Catalog.CaughtUp(ctx); err != nil {
		return err
	}
	e := version.Evidence{Fresh: r.Catalog.Fresh(ctx)}
	if !e.Fresh {
		e.Doubts = r.doubts(version.Doubts{Advertised: r.Catalog.Advertised(), Awake: r.Catalog.Awake() - time.Since(began)})
	}
	var searched time.Time
	for {
		switch step := version.Decide(bounds(*q), r.Catalog, e); step.Action {
		case version.Refuse:
			return step.Err
		case version.Serve:
			answer.Record, answer.Stale = step.Record, step.Stale
			if err := r.serve(ctx, q, answer, e.Fresh); !errors.Is(err, locate.ErrUnreachable) {
				return err
			}
			e.Missed, e.Misses, e.Search = max(e.Missed, step.Record.Version), e.Misses+1, nil
		case version.Seek:
			found, err := r.seek(ctx, *q, step.Record, began)
			if err != nil {
				return err
			}
			e.Search, searched = &found, time.Now()
		case version.Confirm:
			e.Asked, e.Confirmed = true, r.confirm(ctx, q.Name)
		case version.Await:
			r.await(ctx, step.Position, step.Within)
		case version.Wait:
			if err := r.wait(ctx); err != nil {
				return err
			}
			e.Fresh, e.Doubts = r.Catalog.Fresh(ctx), r.doubts(e.Doubts)
		}
		if ctx.Err() != nil {
			return object.Refuse(object.NotNow, "the read was called off")
		}
		if e.Waited = r.age(began); e.Search != nil {
			e.Search.Ago = time.Since(searched)
		}
	}
}

func bounds(q api.Query) version.Query {
	return version.Query{Name: q.Name, Version: q.Version, MinVersion: q.MinVersion, MinPosition: q.MinPosition}
}

func (r *Reader) age(t time.Time) version.Age {
	return version.Age{Wall: time.Since(t), Listened: r.Clock.Since(t)}
}

// doubts brings d up to date. A read waits only for what had been heard of when it began, or it might never catch up.
func (r *Reader) doubts(d version.Doubts) version.Doubts {
	d.Advertised, d.Starved, d.LastPeerAhead = min(d.Advertised, r.Catalog.Advertised()), r.Clock.Starved(), r.age(r.Catalog.LastPeerAhead())
	return d
}

// wait holds a read for a moment at a box that is behind, unless the box is flooded.
func (r *Reader) wait(ctx context.Context) error {
	defer r.waiting.Add(-1)
	err := r.Gate.MayWait(int(r.waiting.Add(1)))
	if err == nil {
		r.await(ctx, r.Catalog.Position()+1, liveness.Turn/2)
	}
	return err
}

func (r *Reader) await(ctx context.Context, position object.Version, within time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	if r.Catalog.Await(ctx, position) != nil {
		<-ctx.Done() // a ledger that has stopped fails at once
	}
}

// confirm reports whether the catalogue now has the name, or is sure that it had not been published when the read began.
func (r *Reader) confirm(ctx context.Context, name object.Name) bool {
	ctx, cancel := context.WithTimeout(ctx, confirmWait)
	defer cancel()
	var looked object.Version
	return r.Catalog.Confirm(ctx, func() (found bool) {
		if position := r.Catalog.Position(); position != looked {
			looked = position
			_, found = r.Catalog.Newest(name)
		}
		return found
	}) == nil
}

// seek asks about rec and the versions before it, all at once, down to one that is here.
func (r *Reader) seek(ctx context.Context, q api.Query, rec object.Record, began time.Time) (version.Search, error) {
	var wants []locate.Want
	versionOf := map[object.Version]object.Version{} // from a form's to the newest that has it
candidates:
	for rec := range version.Candidates(bounds(q), r.Catalog, rec) {
		for _, e := range encodings(&q, &rec) {
			var want locate.Want
			if !r.form(&q, &rec, e, &want) || versionOf[want.Record.Version] != 0 {
				continue
			}
			if versionOf[want.Record.Version] = rec.Version; q.Peek {
				want.Span.Length = min(want.Span.Length, 1)
			}
			if wants = append(wants, want); r.Locator.OnBox(want.Record, want.Span) || len(wants) == version.MaxCandidates {
				break candidates
			}
		}
	}
	if len(wants) == 0 {
		return version.Search{}, nil // it was released a moment ago
	}
	found, err := r.Locator.Search(ctx, wants, began.Add(-version.EvidenceLife))
	return version.Search{Found: versionOf[found.Version], Busy: found.Busy, Released: found.Released}, err
}
