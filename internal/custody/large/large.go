// Package large publishes versions of over object.MaxBytes. It cuts the body into parts as it comes,
// has each saved as a member of one staging, and then commits the list of them in one entry.
package large

import (
	"context"
	"crypto/md5"
	"crypto/rand"
	"io"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/sleep"
)

// requestLease is how long the parts of one request outlive its box. It is longer than partPatience.
const requestLease = 40 * time.Second

// Ledger is what a Publisher needs of *ledger.Ledger.
type Ledger interface {
	HasStagings() bool
	CatchUp(context.Context) error
	Newest(object.Name) (object.Record, bool)
	Lookup(object.Version) (object.Record, bool)
	Staging(bucket string, id object.StagingID) (object.Staging, bool)
	OpenStaging(context.Context, object.Staging) error
	RenewStaging(context.Context, object.Staging) error
	AbortStaging(ctx context.Context, bucket string, id object.StagingID) error
}

// Config is what a Publisher is made of.
type Config struct {
	// Files publishes whatever fits one file, and the record of a large version.
	Files  api.Publisher
	Ledger Ledger
	// Check refuses an upload that Files could not take in parts, before any is read.
	Check func(context.Context, api.Upload) error
	// Pull writes a file's verified bytes.
	Pull func(context.Context, object.Record, io.Writer) error
	// BelowFloor returns those of some files for which three boxes in two sites don't vouch.
	BelowFloor func(context.Context, []object.Version) map[object.Version]bool
}

// sizes are object's limits, except in tests.
type sizes struct{ file, part, version int64 }

// A Publisher implements api.Publisher and api.Stager.
type Publisher struct {
	api.Publisher
	cfg     Config
	sizes   sizes
	buffers *buffers
}

// New makes a Publisher.
func New(cfg Config) *Publisher {
	return newSized(cfg, sizes{file: object.MaxBytes, part: object.PartBytes, version: object.MaxVersionBytes})
}

func newSized(cfg Config, s sizes) *Publisher {
	return &Publisher{Publisher: cfg.Files, cfg: cfg, sizes: s, buffers: newBuffers(s.part)}
}

// FileBytes implements api.Stager.
func (p *Publisher) FileBytes() int64 { return p.sizes.file }

// Publish implements api.Publisher.
func (p *Publisher) Publish(ctx context.Context, u api.Upload) (object.Record, error) {
	switch {
	case u.Joined != nil:
		rec, err := p.cfg.Files.Publish(ctx, u)
		return rec, explainEnded(err)
	case u.IsEncoded || 0 <= u.Size && u.Size <= p.sizes.file:
		return p.cfg.Files.Publish(ctx, u)
	case u.Size < 0:
		return p.publishUnsized(ctx, u)
	}
	return p.publishSized(ctx, u)
}

func (p *Publisher) publishSized(ctx context.Context, u api.Upload) (object.Record, error) {
	if u.Size > p.sizes.version {
		return object.Record{}, p.errTooLarge()
	}
	if err := p.checkFormat(ctx); err != nil {
		return object.Record{}, err
	}
	if err := p.cfg.Check(ctx, u); err != nil {
		return object.Record{}, err
	}
	s, err := p.openFor(ctx, &u)
	if err != nil {
		return object.Record{}, err
	}
	defer s.Abandon()
	from := &source{body: u.Body, size: u.Size}
	return s.finish(ctx, u, from, api.Digests{MD5: md5.New()}, nil)
}

// publishUnsized sends a body of unknown length on as one file, as it must be if it ends in time.
// If it doesn't, that file becomes the first part.
func (p *Publisher) publishUnsized(ctx context.Context, u api.Upload) (object.Record, error) {
	from := &source{body: u.Body, size: -1}
	var s *staging
	var soFar api.Digests
	first := u
	first.Body = from.cut(p.sizes.file)
	first.Instead = func(d api.Digests) (_ *api.Upload, err error) {
		if from.hasEnded {
			return nil, nil
		}
		soFar = d
		s, err = p.openFor(ctx, &u)
		if err != nil {
			return nil, err
		}
		return new(s.partAt(object.PartPlace{})), nil
	}
	rec, err := p.cfg.Files.Publish(ctx, first)
	if s == nil {
		return rec, err
	}
	defer s.Abandon()
	if err != nil {
		return object.Record{}, partError(err)
	}
	return s.finish(ctx, u, from, soFar, []object.Part{object.PartOf(&rec)})
}

// openFor opens the staging of one request.
func (p *Publisher) openFor(ctx context.Context, u *api.Upload) (*staging, error) {
	if err := p.checkCondition(ctx, u); err != nil {
		return nil, err
	}
	terms := object.Staging{ID: object.StagingID(rand.Text()), Name: u.Name, Kind: object.StagingPut, LeaseMs: requestLease.Milliseconds()}
	s := p.hold(terms, requestLease/renewalsPerLease)
	if u.Origin != nil {
		s.origin = &object.Origin{Server: u.Origin.Server}
	}
	if err := s.Open(ctx); err != nil {
		s.stopRenewing() // if it was opened, it is empty, and its lease ends it
		return nil, err
	}
	return s, nil
}

// checkCondition spares an upload whose condition fails already. The commit tests it again.
func (p *Publisher) checkCondition(ctx context.Context, u *api.Upload) error {
	holds := func() bool {
		newest, _ := p.cfg.Ledger.Newest(u.Name)
		return u.Condition.Holds(newest)
	}
	if holds() {
		return nil
	}
	if err := p.cfg.Ledger.CatchUp(ctx); err != nil || holds() {
		return err
	}
	return object.Refuse(object.ConditionFailed, "the newest version of %s is not what the request requires", u.Name)
}

// finish saves the rest of a request's body, and commits all of it. soFar is of the parts that have
// been saved.
func (s *staging) finish(ctx context.Context, u api.Upload, from *source, soFar api.Digests, saved []object.Part) (object.Record, error) {
	root := object.NewRootHash(soFar.Chunks)
	from.hashes = []io.Writer{soFar.MD5, root}
	rest, err := s.saveAll(ctx, 0, from, s.buffers)
	if err == nil {
		err = s.join(ctx, &u, append(saved, rest...), root.Root())
	}
	if err != nil {
		return object.Record{}, err
	}
	if u.Parts == 0 {
		u.PartsMD5 = [md5.Size]byte(soFar.MD5.Sum(nil))
	}
	s.awaitLeader(ctx, u)
	return s.Publish(ctx, u)
}

// awaitLeader keeps an election from refusing a commit whose bytes may have taken hours to come.
func (p *Publisher) awaitLeader(ctx context.Context, u api.Upload) {
	for began := time.Now(); p.cfg.Check(ctx, u) != nil; {
		if time.Since(began) >= partPatience || !sleep.For(ctx, retryPause) {
			return
		}
	}
}

// checkFormat refuses only on the latest word, since a box that has just started may not have that.
func (p *Publisher) checkFormat(ctx context.Context) error {
	if p.cfg.Ledger.HasStagings() {
		return nil
	}
	if err := p.cfg.Ledger.CatchUp(ctx); err != nil || p.cfg.Ledger.HasStagings() {
		return err
	}
	return object.Refuse(object.TooLarge, "an object may have at most %d bytes until every box has been upgraded: see tidewater status", p.sizes.file)
}

func (p *Publisher) errTooLarge() error {
	return object.Refuse(object.TooLarge, "an object may have at most %d bytes", p.sizes.version)
}
