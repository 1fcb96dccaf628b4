package snapshot

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/sleep"
)

// errOvertaken means that entries have come after all, so that no snapshot may be needed.
var errOvertaken = errors.New("the replica has moved on without a snapshot")

// catchUp gets this box past a position that no log continues from, or finds that it can't for now.
func (s *Service) catchUp(ctx context.Context, stuck object.Version) {
	if s.Replica.Position() != stuck {
		return
	}
	s.busy.Store(true)
	defer s.busy.Store(false)
	for {
		err := s.take(ctx, stuck)
		if err == nil || errors.Is(err, errOvertaken) || ctx.Err() != nil {
			s.resetPace()
			return
		}
		s.Log.Debug("could not take a snapshot", "err", err)
		if errors.Is(err, errNoSource) {
			s.Unobtainable()
		}
		// Whoever next says that this box needs a snapshot is a new source, and has it wanted again.
		if !isGone(err) || !sleep.For(ctx, askGap) {
			return
		}
	}
}

// take replaces the catalogue with one snapshot. The pages that it gets stay in the spool, whatever happens.
func (s *Service) take(ctx context.Context, stuck object.Version) (err error) {
	// Others go on offering a snapshot until its maker tells them that a page is gone, and they can't ask one who is asking them.
	after := max(stuck, s.lostOwn)
	s.lostOwn = 0
	a, err := s.await(ctx, s.begin(question{After: after}), stuck)
	if err != nil {
		return err
	}
	m := a.Manifest
	defer func() {
		if err != nil && m.Maker == s.Net.Self().Box {
			s.lostOwn = m.Mark.Position
		}
	}()
	s.target.Store(uint64(m.Mark.Position))
	defer s.target.Store(0)

	arriving, err := s.Replica.Catalog.BeginImport()
	if err != nil {
		return s.Replica.Missed(m.Mark.Position, err)
	}
	defer arriving.Discard()
	var window []*transfer
	for i := range m.Pages {
		for next := i + len(window); next < min(len(m.Pages), i+s.window()); next++ {
			window = append(window, s.begin(question{Page: m.Pages[next], Maker: m.Maker}))
		}
		a, err := s.await(ctx, window[0], stuck)
		if err != nil {
			return err
		}
		s.noteArrival(window[0])
		window[0] = nil // or the slice's array would keep the page
		window = window[1:]
		s.Receiving(m.Mark.Position)
		if err := arriving.Add(a.Page); err != nil {
			return s.Replica.Missed(m.Mark.Position, err)
		}
	}
	s.Log.Info("took a snapshot of the catalogue", "made_by", m.Maker, "position", m.Mark.Position, "pages", len(m.Pages))
	return s.Replica.Missed(m.Mark.Position, s.Replica.Adopt(arriving, m.Mark.Position))
}

// await returns a transfer's result, unless the replica gets past a position first.
func (s *Service) await(ctx context.Context, t *transfer, stuck object.Version) (answer, error) {
	for {
		moved := s.Replica.Moved.Next()
		if s.Replica.Position() != stuck {
			return answer{}, errOvertaken
		}
		select {
		case <-t.done:
			return t.result, t.err
		case <-moved:
		case <-ctx.Done():
			return answer{}, ctx.Err()
		}
	}
}

func (s *Service) window() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.pace.window
}

// noteArrival shows the pace a page that is about to be used.
func (s *Service) noteArrival(t *transfer) {
	if t.began.IsZero() {
		return
	}
	spares := s.Spares()
	s.mu.Lock()
	defer s.mu.Unlock()
	source := cmp.Or(t.source, s.sources.last) // it has none of its own if it waited for another's
	a := arrival{source: source, bytes: len(t.result.Page), asked: t.began, came: t.ended}
	members := s.Replica.Catalog.Roster()
	if member, _ := members.Lookup(source); member.Site == s.Net.Self().Site {
		a.mates = len(members.In(member.Site))
	}
	for _, box := range spares {
		if box != source && box != s.Net.Self().Box && !s.Net.Link(box).Suspect {
			a.spare = box
			break
		}
	}
	s.pace.note(a, time.Now())
}

func (s *Service) resetPace() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pace = newPace(rand.Float64())
	s.sources.timeouts = 0
}
