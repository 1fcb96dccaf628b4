package read

import (
	"context"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/admission"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/liveness"
)

// A read takes a place before it waits for other boxes or for the ledger, and keeps it until its try
// ends. So its timers, questions and searches are bounded with it. A small hit takes none.

const (
	// maxAwaitingLedger reads may wait for the ledger, which is what a pause leaves at a busy box. One
	// that is short of CPU keeps maxAwaitingLedgerInOverload, since each wakes several times a second.
	maxAwaitingLedger           = 4096
	maxAwaitingLedgerInOverload = 64
	// When places run out, reads that have waited giveWayAfter for other boxes lose theirs. A newer read
	// may need only a site-mate, and a thin uplink serves the newest first. It is time enough to find a cut.
	giveWayAfter = 3 * time.Second
	// A read that has no place looks through mostFallbacks choices for one that is on the box.
	mostFallbacks = 64
	// Each that waits for the ledger rests restPerWaiter for each of the others before it looks for news,
	// so that a stream of entries wakes no more than 10,000 a second.
	restPerWaiter = 100 * time.Microsecond
)

// places are those that one try at a read has taken.
type places struct {
	// isOnBox is set while the choice that is being served needs no other box to begin.
	isOnBox bool
	// entered is what the gate has let in, if hasEntered.
	entered      admission.Read
	hasEntered   bool
	awaitsLedger bool
	// isInReserve is set once its place is one that it need not give up.
	isInReserve atomic.Bool
}

// enter passes the gate, unless a choice costs little more to serve than to refuse, or the read has a place already.
func (s *seeker) enter(ctx context.Context, q *api.Query, rec *object.Record, c *choice) error {
	first, end := c.needs.Span.Chunks()
	isCheap := s.isOnBox && (end-first <= 1 || q.Peek) && !c.later.needsOthers()
	if isCheap || s.hasEntered && (s.isOnBox || s.entered.Miss != admission.Start{}) {
		return nil
	}
	read := admission.Read{Bytes: min(c.span.Length, c.needs.Span.Length)}
	if q.Peek {
		read.Bytes = 0
	}
	if !s.isOnBox {
		read.Miss = admission.Start{Version: c.needs.Record.Version, Chunk: first}
		read.Fallback = admission.FallbackOf(rec)
	}
	return s.pass(ctx, read)
}

func (s *seeker) pass(ctx context.Context, read admission.Read) error {
	if err := s.Gate.Enter(ctx, read); err != nil {
		return err
	}
	s.entered = read
	s.hasEntered = true
	return nil
}

// enterReserve is for a read of a version that has found no place, or has given its own up. It refuses one that nothing else could answer.
func (s *seeker) enterReserve(ctx context.Context, q *api.Query, rec *object.Record) error {
	if admission.FallbackOf(rec) == admission.None {
		return s.Gate.Refuse(ctx)
	}
	s.Gate.Leave(s.entered)
	s.entered = admission.Read{}
	s.isInReserve.Store(true)
	return s.pass(ctx, admission.Read{Miss: admission.Start{Version: rec.Version}, Fallback: s.findFallback(q, rec)})
}

// findFallback gives a long history the benefit of the doubt.
func (s *seeker) findFallback(q *api.Query, rec *object.Record) admission.Fallback {
	looked := 0
	for c := range s.choices(*q, *rec) {
		looked++
		if looked > mostFallbacks || s.Locator.OnBox(c.needs.Record, c.needs.Span) {
			return admission.OnBox
		}
	}
	return admission.NotOnBox
}

// joinLedgersWaiters comes before each wait for the ledger.
func (s *seeker) joinLedgersWaiters(ctx context.Context) error {
	if s.awaitsLedger {
		return s.Gate.Resume(ctx)
	}
	s.awaitsLedger = true
	nth := s.waiting.Add(1)
	if nth > maxAwaitingLedger || nth > maxAwaitingLedgerInOverload && s.Gate.IsShortOfCPU() {
		return s.Gate.Refuse(ctx)
	}
	return s.Gate.Enter(ctx, admission.Read{})
}

// wait holds a read at a box that is behind. It returns when the ledger moves, or after a while,
// since the signs that the box is behind can also just expire.
func (s *seeker) wait(ctx context.Context, past object.Version) error {
	if err := s.joinLedgersWaiters(ctx); err != nil {
		return err
	}
	if others := s.waiting.Load() - maxAwaitingLedgerInOverload; others > 0 {
		sleep.For(ctx, time.Duration(others)*restPerWaiter)
	}
	s.await(ctx, past+1, 2*liveness.Turn)
	return nil
}

// leave gives up all of a try's places.
func (s *seeker) leave() {
	s.Gate.Leave(s.entered)
	if s.awaitsLedger {
		s.waiting.Add(-1)
	}
}
