package snapshot

import (
	"context"
	"errors"
	"fmt"
	"time"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

var (
	// errOvertaken means that entries have come after all, so that no snapshot may be needed.
	errOvertaken = errors.New("the replica has moved on without a snapshot")
	errStalled   = errors.New("the source has given nothing for too long")
	// errSwitching means that the pace has picked another source, through no failure of this one's.
	errSwitching = errors.New("another source is to be tried")
)

// An ownError is this box's failure, and no source's.
type ownError struct{ error }

// catchUp gets this box past a position that no log continues from, or finds that it can't for now.
func (s *Service) catchUp(ctx context.Context, stuck object.Version) {
	if s.Replica.Position() != stuck {
		return
	}
	s.busy.Store(true)
	defer s.busy.Store(false)
	defer s.progressed.Raise()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		_ = s.Replica.Await(ctx, stuck+1) // it fails only once ctx has ended
		cancel(errOvertaken)
	}()
	after := stuck
	if s.Replica.IsProvisional() { // its positions are not the network's
		after = 0
	}
	err := s.take(ctx, after)
	if err != nil {
		s.Log.Debug("could not take a snapshot", "err", err)
		s.gaveUpAt.Store(new(time.Now()))
	}
	if errors.Is(err, errNoSource) {
		s.Unobtainable()
	}
}

// take replaces the catalogue with a checkpoint beyond a position, from each source in turn. The pages that it gets stay, whatever happens.
func (s *Service) take(ctx context.Context, after object.Version) error {
	defer s.target.Store(nil)
	defer s.source.Store(new(roster.Box))
	var tried []roster.Box
	for ctx.Err() == nil {
		box := s.choose(tried)
		if box == "" {
			return errNoSource
		}
		s.source.Store(&box)
		s.preferred = s.pace.prefer
		err := s.takeFrom(ctx, box, after)
		if _, isOwn := errors.AsType[ownError](err); err == nil || isOwn {
			return err
		}
		if errors.Is(err, errStalled) {
			s.timeouts++
			s.pace.window = 1
		}
		if !errors.Is(err, errSwitching) {
			s.Log.Debug("a source of snapshots failed", "box", box, "err", err)
			s.failed[box] = time.Now()
			tried = append(tried, box)
		}
	}
	return context.Cause(ctx)
}

// takeFrom takes a box's checkpoint. If the box moves on meanwhile, and drops a page of that, it takes the next.
func (s *Service) takeFrom(ctx context.Context, box roster.Box, after object.Version) error {
	ctx, stop := peer.WhileAlive(ctx, s.Net, box)
	defer stop()
	for {
		o, err := s.askForOffer(ctx, box, after)
		if err != nil {
			return err
		}
		s.target.Store(&o)
		s.progressed.Raise()
		err = s.gather(ctx, box, o)
		if err == nil {
			return s.adopt(o, box)
		}
		if refusal, refused := errors.AsType[*object.Refusal](err); !refused || refusal.Reason != object.NotFound {
			return err
		}
		after = o.position()
	}
}

func (s *Service) askForOffer(ctx context.Context, box roster.Box, after object.Version) (offer, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, s.patience(), errStalled)
	defer cancel()
	a, err := s.ask(ctx, box, question{After: after, Follows: box == s.Parent()})
	o := a.Offer
	origin := s.Replica.Origin()
	switch {
	case err != nil:
		return o, err
	case o.position() <= after:
		return o, fmt.Errorf("the checkpoint at %d is not beyond %d", o.position(), after)
	case !s.Replica.Signer.Verify(statementOf(o.Manifest), o.Seal):
		return o, fmt.Errorf("no trusted box signed the checkpoint at %d", o.position())
	case !catalog.CheckpointOf(o.Manifest).MayBeOf(origin):
		return o, fmt.Errorf("the checkpoint at %d is of another ledger", o.position())
	case catalog.CheckpointOf(o.Manifest).Origin == 0 && s.Replica.IsProvisional():
		return o, fmt.Errorf("the checkpoint at %d is from before the network had three voters", o.position())
	}
	return o, nil
}

// gather fetches the pages of an offer that this box lacks.
func (s *Service) gather(ctx context.Context, box roster.Box, o offer) error {
	for {
		missing, err := s.store.Expect(o.Manifest)
		if err != nil || len(missing) == 0 {
			return s.missed(o, err)
		}
		if o.position() > s.furthest && s.store.ExpectOnly(o.Manifest) { // an older offer may be a thief's, and must cost no pages
			s.furthest = o.position()
		}
		if err := s.fetchPages(ctx, box, o, missing); err != nil {
			return err
		}
	}
}

func (s *Service) adopt(o offer, from roster.Box) error {
	s.seals.keep(o)
	if err := s.Replica.Adopt(o.Manifest); err != nil {
		return s.missed(o, err)
	}
	s.Log.Info("took a snapshot of the catalogue", "from", from, "position", o.position())
	return nil
}

// missed tells the replica of an error of this box's own, if there is one.
func (s *Service) missed(o offer, err error) error {
	if err == nil {
		return nil
	}
	return ownError{s.Replica.Missed(o.position(), err)}
}
