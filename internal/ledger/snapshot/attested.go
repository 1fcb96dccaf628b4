package snapshot

import (
	"context"
	"sync"
	"time"

	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

const (
	// realignEvery spaces the tries of a box that differs from the attested checkpoint.
	realignEvery = 2 * time.Second
	// uncomparedTime is how long a box that has passed the attested checkpoint unawares waits for the next, before it takes that one.
	uncomparedTime = 20 * time.Second
)

// nextRealignment fires when it is worth looking again whether this box needs the attested checkpoint.
func (s *Service) nextRealignment() <-chan time.Time {
	switch {
	case s.Replica.Differs():
		return time.After(realignEvery)
	case !s.Replica.IsAgreed():
		return time.After(uncomparedTime)
	}
	return nil
}

// realign takes the attested checkpoint from the first box that can give it, if this one needs it.
func (s *Service) realign(ctx context.Context) {
	attested := s.Replica.Catalog.Summary().Attestation()
	for _, box := range s.sourcesAndSpares() {
		if s.Replica.IsAgreed() || attested.Position == 0 {
			return
		}
		if err := s.realignFrom(ctx, box, attested.Manifest); err != nil {
			s.Log.Debug("could not take the attested checkpoint", "from", box, "err", err)
		}
	}
}

func (s *Service) realignFrom(ctx context.Context, box roster.Box, manifest tables.Hash) error {
	asking, cancel := context.WithTimeout(ctx, refetchTime)
	defer cancel()
	a, err := s.ask(asking, box, question{Manifest: manifest})
	if err != nil {
		return err
	}
	if a.Offer.Manifest.Hash() != manifest {
		return errNoSource
	}
	return s.takeInstead(ctx, box, a.Offer.Manifest)
}

// takeInstead gives up this box's catalogue for the one that follows from the voters' checkpoint, whose pages a box has.
func (s *Service) takeInstead(ctx context.Context, box roster.Box, m tables.Manifest) error {
	ctx, stop := peer.WhileAlive(ctx, s.Net, box)
	defer stop()
	s.preferred = s.pace.prefer
	o := offer{Manifest: m}
	if err := s.gather(ctx, box, o); err != nil {
		return err
	}
	if err := s.Replica.Realign(m); err != nil {
		return err
	}
	s.Log.Info("took the voters' catalogue", "from", box, "position", o.position())
	return nil
}

// giveManifest needs no seal, since the asker knows the hash.
func (s *Service) giveManifest(hash tables.Hash) answer {
	for _, m := range s.store.Saved() {
		if m.Hash() == hash {
			return answer{Offer: offer{Manifest: m}}
		}
	}
	return answer{}
}

// Survey gives the newest checkpoint of each of some trusted boxes that answers in time, and has one beyond a position.
func (s *Service) Survey(ctx context.Context, boxes []roster.Box, after object.Version) (found []tables.Manifest) {
	ctx, cancel := context.WithTimeout(ctx, holdTime)
	defer cancel()
	answers := make([]answer, len(boxes))
	var asking sync.WaitGroup
	for i, box := range boxes {
		asking.Go(func() { answers[i], _ = s.ask(ctx, box, question{After: after}) })
	}
	asking.Wait()
	for _, a := range answers {
		if a.Offer.position() > after {
			found = append(found, a.Offer.Manifest)
		}
	}
	return found
}
