// Package read chooses the version that a client gets. It is the newest, unless that is out
// of reach; then it is the newest that can be served whole, marked stale; and it is never one
// older than the client has seen.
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
)

const (
	// catchUpWait is how long a read waits for the ledger to reach a version that its client
	// has seen. It leaves time to refuse before a client's patience, a second, runs out.
	catchUpWait = 700 * time.Millisecond
	// confirmWait is how long a box tries to make sure that a name doesn't exist. That takes a few round
	// trips, but this much lets the ledger's regular beat do it, should the request for an early one be lost.
	confirmWait = 1500 * time.Millisecond
	// maxFallbacks is how many older versions are sought at once. A long cut can hide more, so as many
	// again are sought among the maxLookBack before them, if their holders seem to be in reach.
	maxFallbacks = 16
	maxLookBack  = 1024
	// retryPause is how often a patient read looks again.
	retryPause = 250 * time.Millisecond
	// farAhead is more versions than can be published while a box that is cut off still
	// believes itself fresh. A version beyond it doesn't exist; one short of it might.
	farAhead = 100_000
)

// A Catalog is what reading needs of the ledger. Only Confirm needs the voters, and no read of a name that the box knows calls it.
type Catalog interface {
	// CaughtUp refuses while nothing may be answered from the catalogue, as after a start on an old disk.
	CaughtUp(context.Context) error
	// Forgotten is the version to give with a 404 for a name that has no record.
	Forgotten(object.Name) object.Version
	Fresh(context.Context) bool
	// Outdone is when a box last showed that it was fresh, or ahead of this one.
	Outdone() time.Time
	// Rumoured is the furthest position that another box has lately offered.
	Rumoured() object.Version
	// Awake is how long the box has been running without a pause.
	Awake() time.Duration
	Confirm(ctx context.Context, enough func() bool) error
	Position() object.Version
	Await(context.Context, object.Version) error
	Newest(object.Name) (object.Record, bool)
	Lookup(object.Version) (object.Record, bool)
}

// A Fetcher brings a version's bytes: the first, where they were, and the rest if there are any.
// It fails with locate.ErrUnreachable if no copy is in reach.
type Fetcher interface {
	Read(ctx context.Context, rec object.Record, span object.Span, patience time.Duration) ([]byte, api.Source, api.Body, error)
}

// A Reader implements door.Reader.
type Reader struct {
	Catalog Catalog
	Fetcher Fetcher
	Locator *locate.Locator
	Strain  *admission.Gauge

	listening atomic.Int32 // reads that wait for the box to hear, or to catch up
}

// Open implements door.Reader.
func (r *Reader) Open(ctx context.Context, q api.Query) (api.Answer, error) {
	answer, err := r.try(ctx, q)
	for waited := time.Duration(0); err != nil && waited < q.Patience && object.AsRefusal(err).Reason == object.NotNow; {
		began := time.Now()
		pause := retryPause
		if r.Strain.Gate.Limited() {
			pause = max(pause, waited/2) // or those who are waiting would be most of the load
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return answer, err
		}
		answer, err = r.try(ctx, q)
		waited += time.Since(began)
	}
	return answer, err
}

func (r *Reader) try(ctx context.Context, q api.Query) (api.Answer, error) {
	if err := r.Catalog.CaughtUp(ctx); err != nil {
		return api.Answer{}, err
	}
	if q.Version != 0 {
		return r.exact(ctx, q)
	}
	fresh := r.Catalog.Fresh(ctx)
	if !fresh && r.Strain.Starved() {
		var err error
		if fresh, err = r.freshOrCutOff(ctx); err != nil {
			return api.Answer{}, err
		}
	}
	if !fresh {
		if err := r.heedRumour(ctx); err != nil {
			return api.Answer{}, err
		}
		fresh = r.Catalog.Fresh(ctx)
	}
	if err := r.catchUp(ctx, max(q.MinVersion, q.MinPosition)); err != nil {
		return api.Answer{}, err
	}
	rec, ok := r.Catalog.Newest(q.Name)
	if !ok && fresh {
		fresh = r.confirm(ctx, q.Name)
		rec, ok = r.Catalog.Newest(q.Name)
	}
	switch {
	case !ok && !fresh:
		return api.Answer{}, object.Refuse(object.NotNow, "this box is out of touch, and can't tell whether %s exists", q.Name)
	case !ok:
		return api.Answer{}, &object.Refusal{Reason: object.NotFound, Detail: "nothing is published as " + string(q.Name), Version: r.Catalog.Forgotten(q.Name)}
	case rec.Version < q.MinVersion:
		return api.Answer{}, object.Refuse(object.NotNow, "%s has no version as new as %d", q.Name, q.MinVersion)
	case rec.Deleted:
		return api.Answer{}, deleted(rec)
	}
	return r.newestServable(ctx, q, rec, fresh)
}

// confirm reports whether the catalogue now has the name, or is sure that it had not been published when the read began.
// A link is often followed as soon as its publish is acknowledged, a box may be cut off and not know it yet, and nobody retries a 404.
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

func (r *Reader) exact(ctx context.Context, q api.Query) (api.Answer, error) {
	if q.Version < q.MinVersion {
		return api.Answer{}, object.Refuse(object.NotNow, "version %d is older than the least asked for, %d", q.Version, q.MinVersion)
	}
	fresh := r.Catalog.Fresh(ctx)
	if !fresh || q.Version < r.Catalog.Position()+farAhead {
		if err := r.catchUp(ctx, q.Version); err != nil {
			return api.Answer{}, err
		}
	}
	rec, ok := r.Catalog.Lookup(q.Version)
	switch {
	case !ok || rec.Name != q.Name:
		return api.Answer{}, object.Refuse(object.NotFound, "%s has no version %d", q.Name, q.Version)
	case rec.Deleted:
		return api.Answer{}, deleted(rec)
	}
	began := time.Now()
	answer, err := r.serve(ctx, q, rec, fresh)
	if errors.Is(err, locate.ErrUnreachable) && r.Locator.HolderAnswers(rec, began) {
		answer, err = r.serve(ctx, q, rec, fresh)
	}
	if errors.Is(err, locate.ErrUnreachable) {
		err = unreachable(rec)
	}
	return answer, err
}

// serve answers with one version, or fails with locate.ErrUnreachable.
func (r *Reader) serve(ctx context.Context, q api.Query, rec object.Record, fresh bool) (api.Answer, error) {
	answer := api.Answer{Record: rec, Span: spanOf(q, rec), Source: api.FromBox}
	if answer.Span.Length == 0 {
		return answer, nil
	}
	if q.Peek {
		return r.peek(ctx, answer, fresh)
	}
	first, source, rest, err := r.Fetcher.Read(ctx, rec, answer.Span, q.Patience)
	answer.First, answer.Source = first, source
	if rest != nil {
		answer.Rest = rest
	}
	return answer, err
}

// peek finds where a read's first bytes would come from, without moving them.
func (r *Reader) peek(ctx context.Context, answer api.Answer, fresh bool) (api.Answer, error) {
	rec, start := answer.Record, object.Span{Offset: answer.Span.Offset, Length: 1}
	switch {
	case r.Locator.OnBox(rec, start):
	case r.Locator.InSite(ctx, rec, start):
		answer.Source = api.FromSite
	case fresh && !r.Locator.Doubtful(rec) || r.Locator.Reachable(ctx, rec, start):
		answer.Source = api.FromRemote
	default:
		return api.Answer{}, locate.ErrUnreachable
	}
	return answer, nil
}

func (r *Reader) catchUp(ctx context.Context, position object.Version) error {
	if position <= r.Catalog.Position() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, catchUpWait)
	defer cancel()
	if r.Catalog.Await(ctx, position) != nil {
		return object.Refuse(object.NotNow, "this box has not yet heard of version %d; try again, or try another box", position)
	}
	return nil
}

func spanOf(q api.Query, rec object.Record) object.Span {
	if q.Span == nil {
		return object.Span{Length: rec.Size}
	}
	return q.Span(rec)
}

func deleted(rec object.Record) error {
	return &object.Refusal{Reason: object.NotFound, Detail: string(rec.Name) + " was deleted", Version: rec.Version}
}

func unreachable(rec object.Record) error {
	return object.Refuse(object.NotNow, "no copy of %s version %d can be reached from this box; try again, or try another box", rec.Name, rec.Version)
}
