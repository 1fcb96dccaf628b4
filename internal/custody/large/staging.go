package large

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/api/caller"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	// renewalsPerLease leaves over four fifths of a lease for an outage.
	renewalsPerLease = 6
	// retryPause follows a write that the ledger has not answered.
	retryPause = time.Second
	// abortPatience is how long a refusal waits for its parts to be erased, so that a retry finds the room.
	abortPatience = 2 * time.Second
	// abortTime is how long the box goes on asking for that, before it leaves it to the lease.
	abortTime = 10 * time.Minute
)

// A staging implements api.Staging.
type staging struct {
	*Publisher
	terms object.Staging
	// origin is its parts', if the bytes are being fetched.
	origin *object.Origin

	stopRenewing context.CancelFunc
	isAbandoned  atomic.Bool
}

// Hold implements api.Stager.
func (p *Publisher) Hold(name object.Name, id object.StagingID, lease time.Duration) api.Staging {
	terms := multipart(name, id)
	terms.LeaseMs = lease.Milliseconds()
	return p.hold(terms, retryPause)
}

func multipart(name object.Name, id object.StagingID) object.Staging {
	return object.Staging{ID: id, Name: name, Kind: object.StagingMultipart}
}

// HasEnded implements api.Stager.
func (p *Publisher) HasEnded(ctx context.Context, name object.Name, id object.StagingID) bool {
	isOpen, err := p.isOpen(ctx, multipart(name, id))
	return !isOpen && err == nil
}

// Abort implements api.Stager.
func (p *Publisher) Abort(ctx context.Context, name object.Name, id object.StagingID) (wasOpen bool, _ error) {
	return p.abort(ctx, multipart(name, id))
}

func (p *Publisher) hold(terms object.Staging, firstRenewal time.Duration) *staging {
	ctx, cancel := context.WithCancel(context.Background())
	s := &staging{Publisher: p, terms: terms, stopRenewing: cancel}
	go func() {
		for pause := firstRenewal; sleep.For(ctx, pause); {
			pause = time.Duration(terms.LeaseMs) * time.Millisecond / renewalsPerLease
			if s.renew() != nil {
				pause = retryPause
			}
		}
	}()
	return s
}

// Open implements api.Staging.
func (s *staging) Open(ctx context.Context) error {
	if err := s.checkFormat(ctx); err != nil {
		return err
	}
	if err := s.cfg.Ledger.OpenStaging(ctx, s.terms); err != nil {
		return err
	}
	if s.isAbandoned.Load() { // and so may not have been aborted
		return api.ErrStagingEnded
	}
	return nil
}

// renew is never cut short, since the box's other writes would wait for it to be called off.
func (s *staging) renew() error {
	ctx := context.Background()
	isOpen, err := s.isOpen(ctx, s.terms)
	if !isOpen {
		return err
	}
	return s.cfg.Ledger.RenewStaging(ctx, s.terms)
}

// isOpen is false without an error only on the latest word.
func (p *Publisher) isOpen(ctx context.Context, terms object.Staging) (bool, error) {
	isKnown := func() bool {
		found, isOpen := p.cfg.Ledger.Staging(terms.Name.Bucket(), terms.ID)
		return isOpen && found.Name == terms.Name && found.Kind == terms.Kind
	}
	if isKnown() {
		return true, nil
	}
	if err := p.cfg.Ledger.CatchUp(ctx); err != nil {
		return false, err
	}
	return isKnown(), nil
}

// partAt describes one try at saving a part. Each has a label of its own, or one that commits late
// would replace the next. A part needs no MD5, so it says that it is multipart.
func (s *staging) partAt(place object.PartPlace) api.Upload {
	const tryLetters = 8
	slot := object.Slot{Staging: s.terms.ID, Label: place.String() + "-" + rand.Text()[:tryLetters]}
	return api.Upload{Name: s.terms.Name.Part(place), Staged: true, Slot: slot, Origin: s.origin, Parts: 1}
}

// Join implements api.Staging. The pieces came in any order, so the root is of the parts' own.
func (s *staging) Join(ctx context.Context, u *api.Upload, parts []object.Part) error {
	var files []object.Record
	for _, part := range parts {
		file, err := s.recordOf(ctx, part)
		if err != nil {
			return err
		}
		files = append(files, file)
	}
	return s.join(ctx, u, parts, object.RootOfParts(files))
}

func (s *staging) join(ctx context.Context, u *api.Upload, parts []object.Part, root object.Hash) error {
	u.Body = nil
	u.Size = 0
	for _, part := range parts {
		u.Size += part.Size
	}
	if u.Size > s.sizes.version || len(parts) > object.MaxParts {
		return s.errTooLarge()
	}
	parts, err := s.onFloor(ctx, parts)
	if err != nil {
		return err
	}
	u.Joined = &api.Joined{Manifest: object.ManifestOf(parts), Root: cmp.Or(u.KnownRoot, root)}
	if !u.Staged { // a deploy's file joins that deploy's staging, and this one ends at Abandon
		u.Slot = object.Slot{Staging: s.terms.ID}
	}
	return nil
}

// Copy implements api.Staging.
func (s *staging) Copy(ctx context.Context, part object.Part, to io.Writer) error {
	file, err := s.recordOf(ctx, part)
	if err != nil {
		return err
	}
	return s.cfg.Pull(ctx, file, to)
}

// recordOf checks the name and the hash, since a restore from images may have given the number to another file.
func (s *staging) recordOf(ctx context.Context, part object.Part) (object.Record, error) {
	file, _ := s.cfg.Ledger.Lookup(part.Version)
	hasItsBytes := file.Size == part.Size && file.Root == cmp.Or(part.Root, file.Root)
	if file.Name.IsPart() && file.Name.Whole() == s.terms.Name && hasItsBytes {
		return file, nil
	}
	if isOpen, err := s.isOpen(ctx, s.terms); !isOpen {
		return file, cmp.Or[error](err, api.ErrStagingEnded)
	}
	return file, object.Refuse(object.NotNow, "this box has no record of a part of %s; try again, or start the upload again", s.terms.Name)
}

// Abandon implements api.Staging.
func (s *staging) Abandon() {
	if s.isAbandoned.Swap(true) {
		return
	}
	s.stopRenewing()
	ctx, cancel := context.WithTimeout(caller.Itself(context.Background()), abortTime)
	go func() {
		defer cancel()
		for {
			if _, err := s.abort(ctx, s.terms); err == nil || !sleep.For(ctx, retryPause) {
				return
			}
		}
	}()
	sleep.For(ctx, abortPatience)
}

func (p *Publisher) abort(ctx context.Context, terms object.Staging) (wasOpen bool, _ error) {
	isOpen, err := p.isOpen(ctx, terms)
	if !isOpen {
		who, _ := caller.Of(ctx)
		return false, cmp.Or(err, who.Verify())
	}
	err = p.cfg.Ledger.AbortStaging(ctx, terms.Name.Bucket(), terms.ID)
	if hasEnded(err) {
		return false, nil
	}
	return err == nil, err
}

// partError is what a part's failure means for its version, which has not been proposed.
func partError(err error) error {
	if unanswered, ok := errors.AsType[*api.Unanswered](err); ok {
		return object.Refuse(object.NotNow, "a part could not be saved, so nothing was published; send it again (%v)", unanswered.Err)
	}
	return explainEnded(err)
}

func explainEnded(err error) error {
	if hasEnded(err) {
		return api.ErrStagingEnded
	}
	return err
}

func hasEnded(err error) bool { return err != nil && object.AsRefusal(err).Reason == object.NotFound }
