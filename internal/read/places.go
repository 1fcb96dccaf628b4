package read

import (
	"context"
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
}

// enter passes the gate, unless a choice costs little more to serve than to refuse, or the read has a place already.
func (s *seeker) enter(ctx context.Context, q *api.Query, c *choice) error {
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
	}
	if err := s.Gate.Enter(ctx, read); err != nil {
		return err
	}
	s.entered = read
	s.hasEntered = true
	return nil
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
