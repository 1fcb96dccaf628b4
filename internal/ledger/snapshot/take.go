package snapshot

import (
	"context"
	"errors"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/sleep"
)

// pagesInFlight keeps a far link busy: 2 MB a round trip is 200 Mbit/s at 80 ms.
const pagesInFlight = 16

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
func (s *Service) take(ctx context.Context, stuck object.Version) error {
	a, err := s.await(ctx, s.begin(question{After: stuck}), stuck)
	if err != nil {
		return err
	}
	m := a.Manifest
	s.target.Store(uint64(m.Mark.Position))
	defer s.target.Store(0)

	arriving, err := s.Replica.Catalog.BeginImport()
	if err != nil {
		return s.Replica.Missed(m.Mark.Position, err)
	}
	defer arriving.Discard()
	var window []*transfer
	for i := range m.Pages {
		for next := i + len(window); next < min(len(m.Pages), i+pagesInFlight); next++ {
			window = append(window, s.begin(question{Page: m.Pages[next], Maker: m.Maker}))
		}
		a, err := s.await(ctx, window[0], stuck)
		if err != nil {
			return err
		}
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
