package snapshot

import (
	"context"
	"fmt"
	"time"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/replica"
)

// takeBackEvery is how long a box that has set its history aside waits for another box's, before each try at mending its own.
const takeBackEvery = 5 * time.Second

// nextTakeBack fires while there may be a history to take back.
func (s *Service) nextTakeBack() <-chan time.Time {
	if s.Replica.Position() >= s.Replica.Reached() {
		return nil
	}
	return time.After(takeBackEvery)
}

// takeBack mends a history that was set aside, and goes on from it. Every box may have set its own aside, each for another page, and then none has a snapshot to give.
func (s *Service) takeBack(ctx context.Context) {
	before := s.Replica.Position()
	aside, exists := s.Replica.FurthestAside()
	var err error
	if exists && before < catalog.CheckpointOf(aside.Manifest).Mark.Position {
		err = s.assemble(ctx, aside)
	}
	if err != nil {
		s.Log.Debug("could not mend the ledger that was set aside", "err", err)
		return
	}
	if exists {
		s.Replica.Replay(aside.Dir)
	}
	if !s.Replica.Lease.Within(replica.LeaseTime) {
		s.Replica.ReplayCutOff(s.Dir)
	}
	if s.Replica.Position() > before {
		s.Log.Info("took back the ledger that was set aside", "position", s.Replica.Position())
	}
}

// assemble adopts one of this box's own checkpoints, with each page that it lacks from whichever box has that.
func (s *Service) assemble(ctx context.Context, aside replica.Aside) error {
	for {
		missing, err := s.store.Expect(aside.Manifest)
		if err != nil {
			return err
		}
		if len(missing) == 0 {
			return s.Replica.Adopt(aside.Manifest)
		}
		for _, page := range missing {
			data := aside.Page(page) // its error may have passed
			if data == nil {
				data = s.fetchFromAny(ctx, page)
			}
			if data == nil {
				return fmt.Errorf("no box in reach has page %x", page[:8])
			}
			if err := s.store.Receive(page, data); err != nil {
				return err
			}
		}
	}
}
