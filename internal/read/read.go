// Package read answers a client's read. Package version decides what to do; the Reader gathers its evidence and takes its steps.
package read

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/admission"
	"harborline.example/tidewater/internal/read/fetch/machine"
	"harborline.example/tidewater/internal/read/locate"
	"harborline.example/tidewater/internal/read/version"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/buffer"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/liveness"
)

// confirmWait is how long a box tries to make sure that a name doesn't exist. That takes a few round
// trips, but this much lets the ledger's regular lease renewal do it, should the request for an early one be lost.
const confirmWait = 1500 * time.Millisecond

// overtimeCheck is how often a step that has been given more time looks at whether the uplink is still choked.
const overtimeCheck = time.Second

// errOverdue ends a step that has used up its time.
var errOverdue = fmt.Errorf("no copy was reached in time: %w", locate.ErrUnreachable)

// A Catalog is what reading needs of the ledger. Only Confirm needs the voters, and no read of a name that the box knows calls it.
type Catalog interface {
	version.Catalog
	// Lookup finds the staged versions that records refer to.
	Lookup(object.Version) (object.Record, bool)
	// CaughtUp refuses while nothing may be answered from the catalogue, as after a start on an old disk.
	CaughtUp(context.Context) error
	Fresh(context.Context) bool
	// IsUnconfirmed reports whether a recovery, which no operator has confirmed, may have given up what followed a version.
	IsUnconfirmed(object.Version) bool
	// LastPeerAhead is when a box last showed that it was fresh, or ahead of this one.
	LastPeerAhead() time.Time
	// Rejoined is when the first did so again, after a cut.
	Rejoined() time.Time
	// Advertised is the furthest position that another box has lately offered.
	Advertised() object.Version
	// Excerpt is the last that a trusted box has sent about a topic, or nil. It does not block.
	Excerpt(object.Topic, object.Urgency) *object.Excerpt
	// ToldParts gives a page of a large version's parts, if a trusted box has sent it. AskForParts returns when one has, or won't.
	ToldParts(rec *object.Record, page int) []object.Record
	AskForParts(ctx context.Context, rec *object.Record, page int)
	// Overruling is the position of any excerpt that a read would go back from by a view, or zero. Nil is the box's own.
	Overruling(object.Topic, *object.Excerpt) object.Version
	// Shown is what any excerpts from beyond a position have said of a bucket.
	Shown(bucket string, beyond object.Version) object.Shown
	// IsAnswered reports whether a trusted box that is up to date has lately answered this one.
	IsAnswered() bool
	// Terms and Bucket are the box's own settings.
	Terms(object.Topic) object.Terms
	Bucket(name string) object.Bucket
	// Awake is how long the box has been running without a pause.
	Awake() time.Duration
	Confirm(ctx context.Context, enough func() bool) error
	Await(context.Context, object.Version) error
	// WithCatchUpTime is context.WithTimeout, but does not count the time that the box's disk takes over entries.
	WithCatchUpTime(context.Context, time.Duration) (context.Context, context.CancelFunc)
	// Changed returns a channel that is closed when the position next moves, or freshness is next confirmed.
	Changed() <-chan struct{}
	// Expedite keeps the ledger's entries from waiting for a batch, until done is called.
	Expedite() (done func())
}

// A Fetcher brings a version's bytes: the first, where they were, and the rest if there are any.
// It fails with locate.ErrUnreachable if no copy is in reach.
type Fetcher interface {
	Read(ctx context.Context, want locate.Want, patience time.Duration) (buffer.Bytes, api.Source, api.Body, error)
	// Follow asks for the next part of a read that has begun, and doesn't wait.
	Follow(ctx context.Context, want locate.Want, patience time.Duration) api.Body
	// Save has what the box keeps of a version synced, once a span of it has been read. It returns what to wait for, or nil.
	Save(object.Record, object.Span) <-chan struct{}
	// Backlog is about how long the uplink may keep a read that began at some time.
	Backlog(began time.Time) time.Duration
}

// Config is a Reader's parts.
type Config struct {
	Catalog Catalog
	Fetcher Fetcher
	Locator *locate.Locator
	Clock   *liveness.Clock
	Gate    *admission.Gate
}

// A Reader implements api.Reader.
type Reader struct {
	Config
	waiting  atomic.Int32 // reads that wait for the ledger
	held     heldReads
	interims *sleep.Queue
	vain     *vainSearches
	// deepSeeks and decoding have an element for each read that is doing so, and decoded counts bytes.
	deepSeeks, decoding chan struct{}
	decoded             *semaphore.Weighted
}

// New makes a Reader.
func New(cfg Config) *Reader {
	return &Reader{
		Config:   cfg,
		held:     heldReads{poked: make(chan struct{}, 1)},
		interims: sleep.NewQueue(interimEvery),
		vain:     newVainSearches(),

		deepSeeks: make(chan struct{}, maxDeepSeeks),
		decoding:  make(chan struct{}, maxDecoding),
		decoded:   semaphore.NewWeighted(maxDecodedBytes),
	}
}

// Open implements api.Reader.
func (r *Reader) Open(ctx context.Context, q api.Query) (answer api.Answer, err error) {
	if q.Patience > 0 {
		err = r.hold(ctx, &q, &answer)
	} else {
		err = r.try(ctx, &q, &answer)
	}
	if err == nil {
		return answer, nil
	}
	if why, ok := errors.AsType[*setback](err); ok {
		err = why.error
	}
	return api.Answer{}, err
}

// try takes a read's steps, once.
func (r *Reader) try(ctx context.Context, q *api.Query, answer *api.Answer) error {
	began := time.Now()
	unfit := r.Catalog.CaughtUp(ctx)
	if unfit != nil && !errors.Is(unfit, object.ErrSyncHangs) {
		return &setback{error: unfit, lacksEntries: true, position: r.Catalog.Position()}
	}
	judgedAt := r.Catalog.Position() // as freshness was last judged
	hasJudgedAgain := false
	e := version.Evidence{Fresh: unfit == nil && r.Catalog.Fresh(ctx), SyncHangs: unfit != nil, Spent: q.Spent}
	if !e.Fresh {
		e.LagSigns = r.lagSigns(version.LagSigns{Advertised: r.Catalog.Advertised(), Awake: r.Catalog.Awake() - time.Since(began)})
	}
	var searched time.Time
	choices := seeker{Reader: r, began: began}
	defer choices.leave()
	defer choices.recallScout()
	for {
		if err := choices.chooseView(q, &e); err != nil {
			return err
		}
		e.LinkPatience = r.Locator.Patience()
		switch step := version.Decide(bounds(*q), choices.known, e); step.Action {
		case version.Refuse:
			// The box may have caught up between that judgement and this decision.
			if !e.Fresh && !hasJudgedAgain && r.Catalog.Position() != judgedAt && r.isFreshNow() {
				hasJudgedAgain = true
				e.Fresh = true
				continue
			}
			// A recovery may have given up the first publish of a name that has no record.
			if absence := object.AsRefusal(step.Err); q.Version == 0 && absence.Reason == object.NotFound {
				newest, _ := choices.known.Newest(q.Name)
				absence.Stale = absence.Stale || r.Catalog.IsUnconfirmed(newest.Version)
			}
			step.Position = min(step.Position, r.Catalog.Position()) // news is what moves the box's own
			return refusal(step, choices.finding.Silent)
		case version.Serve:
			if !e.Fresh && e.Misses > 0 && choices.mayBeErased(&step.Record) {
				return &setback{error: object.ErrTooFarBehind, lacksEntries: true, position: r.Catalog.Position()}
			}
			missed, err := choices.answer(ctx, q, answer, &step, &e)
			if err == admission.ErrNoRoom {
				err = choices.enterReserve(ctx, q, &step.Record)
				missed = err == nil
			}
			if !missed {
				return err
			}
		case version.Seek:
			e.Sought = true
			sought := time.Now()
			err := choices.within(ctx, began, step.Within, func(ctx context.Context) error { return choices.seekAfterScout(ctx, *q, step.Record) })
			if err == admission.ErrNoRoom {
				if refusal := choices.enterReserve(ctx, q, &step.Record); refusal != nil {
					return refusal
				}
				e.Sought = false // the search was cut short
			}
			if err == nil {
				e.Search = choices.result()
				e.Search.Took = time.Since(sought)
			}
			e.OnBox = versionOf(choices.onBox)
			searched = time.Now()
		case version.Confirm:
			if err := choices.joinLedgersWaiters(ctx); err != nil {
				return err
			}
			e.Asked = true
			e.Confirmed = r.confirm(ctx, q.Name)
		case version.Await:
			if err := choices.joinLedgersWaiters(ctx); err != nil {
				return err
			}
			r.catchUp(ctx, step, e.TimeLeft())
		case version.Wait:
			if err := choices.wait(ctx, min(step.Position, r.Catalog.Position())); err != nil {
				return err
			}
			judgedAt = r.Catalog.Position()
			e.Fresh = r.Catalog.Fresh(ctx)
			e.LagSigns = r.lagSigns(e.LagSigns)
		}
		if ctx.Err() != nil {
			return object.Refuse(object.NotNow, "the read was called off")
		}
		e.Waited = r.age(began)
		e.Backlog = r.Fetcher.Backlog(began)
		if e.Search != nil {
			e.Search.Ago = time.Since(searched)
		}
	}
}

// answer takes a step to serve. If that misses, it adds what it has learnt to the evidence.
func (s *seeker) answer(ctx context.Context, q *api.Query, a *api.Answer, step *version.Step, e *version.Evidence) (missed bool, err error) {
	a.Record = step.Record
	a.Stale = step.Stale || q.Version == 0 && s.Catalog.IsUnconfirmed(step.Record.Version)
	a.Private = s.excerpt != nil && s.excerpt.IsPrivate(q.Name)
	if e.ByExcerpt && step.Record.IsLarge() && !s.learnParts(ctx, q, &step.Record, step.Within) && s.Catalog.IsAnswered() {
		return false, &setback{error: object.ErrTooFarBehind, lacksEntries: true, position: s.Catalog.Position()}
	}
	var c choice
	err = locate.ErrUnreachable
	if s.choose(&c, q, step) {
		err = s.serve(ctx, q, a, &c, e.Fresh, step.Within)
	}
	if err != nil {
		discard(a) // which may have begun just too late
	}
	if !isMiss(err) {
		return false, err
	}
	s.best = nil
	e.Backlog = s.Fetcher.Backlog(s.began)
	e.HoldersInTouch = s.Locator.HoldersInTouch(c.needs.Record)
	if e.Miss(*step, isStall(err)) {
		s.stalled = append(s.stalled, c.needs.Record.Version)
	}
	if step.LastResort {
		// That copy has proved rotten, but the box may have another.
		e.OnBox = s.nextOnBox(*q, step.Record)
	}
	return true, nil
}

// isMiss reports whether a fetch failed for want of a copy, and isStall whether copies were in reach, and did not come.
func isMiss(err error) bool { return isStall(err) || errors.Is(err, locate.ErrUnreachable) }

func isStall(err error) bool {
	return errors.Is(err, errOverdue) || errors.Is(err, machine.ErrWithheld)
}

// within calls a step off if it has not returned once the box has listened for so long, and the read has no time left: it gains
// some if the uplink chokes meanwhile. Unlike a deadline, that spares the rest of an answer that has begun.
// A step that has taken giveWayAfter ends sooner with admission.ErrNoRoom, if its place is needed.
func (s *seeker) within(ctx context.Context, began time.Time, limit time.Duration, step func(context.Context) error) error {
	stepping, callOff := context.WithCancelCause(ctx)
	stepBegan := time.Now()
	var isOver, gaveWay atomic.Bool // isOver is set by the step's return or its being called off, whichever is first
	var check func()
	check = func() {
		left := limit - s.Clock.Since(stepBegan)
		if left <= 0 {
			left = s.timing(began).TimeLeft()
		}
		gaveWay.Store(left > 0 && !s.isInReserve.Load() && s.Gate.NeedsPlaces())
		if left > 0 && !gaveWay.Load() && !isOver.Load() {
			s.Clock.AfterFunc(min(left, overtimeCheck), check)
		} else if isOver.CompareAndSwap(false, true) {
			callOff(errOverdue)
		}
	}
	stop := s.Clock.AfterFunc(min(limit, giveWayAfter), check)
	err := step(stepping)
	stop()
	switch {
	case isOver.CompareAndSwap(false, true):
		return err
	case gaveWay.Load():
		return admission.ErrNoRoom
	}
	return errOverdue
}

// timing is the evidence that says how long a read has.
func (r *Reader) timing(began time.Time) version.Evidence {
	return version.Evidence{Waited: r.age(began), LinkPatience: r.Locator.Patience(), Backlog: r.Fetcher.Backlog(began)}
}

// refusal is a step's error, with what would have to change for the read to get further.
func refusal(step version.Step, silent []roster.Box) error {
	switch step.Lacks {
	case version.LacksEntries:
		return &setback{error: step.Err, lacksEntries: true, position: step.Position}
	case version.LacksCopy:
		return &setback{error: step.Err, silent: silent}
	}
	return step.Err
}

func bounds(q api.Query) version.Query {
	return version.Query{Name: q.Name, Version: q.Version, MinVersion: q.MinVersion, MinPosition: q.MinPosition, SawLost: q.SawLost, OnlySettings: q.OnlySettings}
}

func (r *Reader) age(t time.Time) version.Age {
	return version.Age{Wall: time.Since(t), Listened: r.Clock.Since(t)}
}

// lagSigns brings d up to date. A read waits only for what had been heard of when it began, or it might never catch up.
func (r *Reader) lagSigns(d version.LagSigns) version.LagSigns {
	d.Advertised = min(d.Advertised, r.Catalog.Advertised())
	d.JustRejoined = time.Since(r.Catalog.Rejoined()) < version.RejoinGrace
	d.Starved = r.Clock.Starved()
	d.LastPeerAhead = r.age(r.Catalog.LastPeerAhead())
	return d
}

// catchUp takes a step to await entries. A slow disk may prolong that, by no more than the read has left.
func (r *Reader) catchUp(ctx context.Context, step version.Step, timeLeft time.Duration) {
	ctx, cancel := r.Catalog.WithCatchUpTime(ctx, step.Within)
	defer cancel()
	r.await(ctx, step.Position, max(step.Within, timeLeft))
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
	ctx, cancel := r.Catalog.WithCatchUpTime(ctx, confirmWait)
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
