package origin

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"harborline.example/tidewater/internal/object"
)

// A revalidation is one attempt to get a verdict, which everyone who wants it shares until it lapses.
type revalidation struct {
	// patientUntil is when readers who have a copy stop waiting for it.
	patientUntil time.Time
	done         chan struct{}
	// Set before done is closed.
	until   time.Time
	verdict verdict
	err     error
	// confirmed is the latest verdict's version, which an earlier revalidation may have had, and how long that held.
	confirmed confirmation
	// isTaken is set once a verdict that is for one reader has gone to one.
	isTaken atomic.Bool
}

type confirmation struct {
	version object.Version
	until   time.Time
}

var errTaken = object.Refuse(object.NotNow, "the origin's answer was for another reader; try again")

// outcome is for a revalidation that is done.
func (in *revalidation) outcome() (verdict, error) {
	v := in.verdict
	if v.OneReaders != nil && in.isTaken.Swap(true) {
		return verdict{}, errTaken
	}
	v.For = time.Until(in.until)
	return v, in.err
}

func (in *revalidation) await(ctx context.Context) (verdict, error) {
	select {
	case <-in.done:
		return in.outcome()
	case <-ctx.Done():
		return verdict{}, object.Refuse(object.NotNow, "the read was called off")
	}
}

// awaitBriefly is await for a reader who has a copy to fall back on, and may have a deadline of its own.
func (in *revalidation) awaitBriefly(ctx context.Context, deadline time.Time) (verdict, error) {
	if deadline.IsZero() || in.patientUntil.Before(deadline) {
		deadline = in.patientUntil
	}
	select {
	case <-in.done:
		return in.outcome()
	default:
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	return in.await(ctx)
}

// revalidations merges the questions about each name, and remembers their answers.
type revalidations struct {
	mu      sync.Mutex
	open    map[question]*revalidation
	byGroup map[group]int // how many are open
	closed  *lru.Cache[question, *revalidation]
	// lastAlone numbers the questions that are not merged.
	lastAlone atomic.Uint64
}

// A group is the questions that share maxQuestions.
type group struct {
	bucket   string
	hasQuery bool
}

func newInquiries() *revalidations {
	closed, _ := lru.New[question, *revalidation](rememberedNames) // fails only for a size below one
	return &revalidations{open: map[question]*revalidation{}, byGroup: map[group]int{}, closed: closed}
}

// about finds the revalidation that is under way or still stands, or begins one. It outlives the reader who began it, so find must bound its own time.
func (s *revalidations) about(q question, newest object.Version, find func(context.Context, question) (verdict, error)) *revalidation {
	s.mu.Lock()
	defer s.mu.Unlock()
	if in := s.open[q]; in != nil {
		return in
	}
	last, asked := s.closed.Get(q)
	if asked && time.Now().Before(last.until) && (last.err != nil || last.verdict.Version == newest) {
		return last
	}
	in := &revalidation{done: make(chan struct{})}
	if !asked || last.err == nil { // an origin that is down, or beyond a cut, holds reads up once
		in.patientUntil = time.Now().Add(refreshWait)
	}
	of := group{bucket: q.name.Bucket(), hasQuery: q.name.HasQuery()}
	if s.byGroup[of] >= maxQuestions {
		in.err = errBusy(q.name)
		close(in.done)
		return in
	}
	s.open[q] = in
	s.byGroup[of]++
	go func() {
		v, err := find(context.Background(), q)
		if err != nil && v.For >= 0 { // a lifetime that came with it was the object's, and not the failure's
			v.For = retryAfter
		}
		if q.wantsCheck {
			v.For = min(v.For, briefly)
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		in.verdict = v
		in.until = time.Now().Add(v.For)
		in.err = err
		if err == nil {
			in.confirmed = confirmation{version: v.Version, until: in.until}
		} else if v.Confirmed != 0 {
			in.confirmed = confirmation{version: v.Confirmed, until: time.Now().Add(-v.Lapsed)}
		} else if asked {
			in.confirmed = last.confirmed
		}
		close(in.done)
		delete(s.open, q)
		s.byGroup[of]--
		if v.For > 0 && q.alone == 0 {
			s.closed.Add(q, in)
		}
	}()
	return in
}

// awaitOwn awaits a revalidation. If its verdict went to another reader, it asks again unmerged.
func (s *revalidations) awaitOwn(ctx context.Context, in *revalidation, q question, find func(context.Context, question) (verdict, error)) (verdict, error) {
	v, err := in.await(ctx)
	if !errors.Is(err, errTaken) {
		return v, err
	}
	q.alone = s.lastAlone.Add(1)
	return s.about(q, 0, find).await(ctx)
}

// confirmedUntil is when the origin's last word for a version lapsed, or zero if that is not remembered.
func (s *revalidations) confirmedUntil(q question, version object.Version) time.Time {
	last, asked := s.closed.Peek(q)
	if !asked || last.confirmed.version != version {
		return time.Time{}
	}
	return last.confirmed.until
}

func errBusy(name object.Name) error {
	return object.Refuse(object.NotNow, "the origin of %s has been asked for too much lately; try again", name.Bucket())
}
