// Package publish saves a new version: it streams the bytes to three boxes, which verify
// and sync them, and only then asks the ledger to commit the record.
package publish

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// Ledger is what a Publisher needs of *ledger.Ledger.
type Ledger interface {
	Roster() *roster.Roster
	AwaitFresh(context.Context) bool
	Usage(bucket string) (usedBytes, quotaBytes int64)
	SilentBoxes() []roster.Box
	Copysets() []object.Copyset
	CopysetOn([]roster.Box) object.CopysetID
	Watch(func(ledger.Change))
	Ticket(lifetime time.Duration) ledger.Ticket
	SignIntent(object.Record, ledger.Ticket) ([]byte, error)
	Outcome(object.UploadID, ledger.Ticket) (object.Record, ledger.UploadOutcome)
	Commit(context.Context, object.Record, object.Condition, ledger.Ticket) (object.Record, error)
	Delete(context.Context, object.Name, object.Condition) (object.Record, error)
	Erase(context.Context, object.Name, object.Version) (object.Record, error)
}

// Config is what a Publisher is made of.
type Config struct {
	Net    peer.Network
	Ledger Ledger
	// Orders may be nil.
	Orders StandingOrders
	// Distrusts, if set, says which boxes have claimed a copy that they could not show. Those are
	// asked last.
	Distrusts func(roster.Box) bool
}

// A Publisher implements api.Publisher. Its own box needs no room.
type Publisher struct {
	cfg      Config
	disks    disks
	families families
	retries  retryBudget
	backlog  backlog
	// saving has each *upload, by its id, for as long as it may send a holder more.
	saving  sync.Map
	uploads atomic.Int32 // how many of those are sending
	// windows has a *semaphore.Weighted for each box that has been sent anything.
	windows sync.Map
	// feats has the time.Time of each feat's last success.
	feats  sync.Map
	aborts chan struct{} // a token for each that is under way
	// spareChunks is what every chunkWindow shares.
	spareChunks chan struct{}
}

// New makes a Publisher. Call it before the network and the ledger run.
func New(cfg Config) *Publisher {
	p := &Publisher{cfg: cfg, aborts: make(chan struct{}, maxAborts)}
	p.disks = disks{floors: map[roster.Box]int64{}, receiptUnixMs: map[roster.Box]int64{}, faults: map[roster.Box]time.Time{}}
	p.spareChunks = make(chan struct{}, spareChunks)
	p.families.progress.Store(rand.Uint64()) // so that a restart does not go back to the same copysets
	cfg.Ledger.Watch(p.disks.observe)
	cfg.Net.Handle(peer.KindWanted, p.answerWanted)
	return p
}

// Publish implements api.Publisher.
func (p *Publisher) Publish(ctx context.Context, in api.Upload) (object.Record, error) {
	return p.PublishIf(ctx, in, func(object.Record) error { return nil })
}

// PublishIf is Publish, unless check refuses the saved draft. That has the boxes which took the
// bytes as its holders. The record's may be others, since their copyset can change hands before the
// commit.
func (p *Publisher) PublishIf(ctx context.Context, in api.Upload, check func(draft object.Record) error) (object.Record, error) {
	if in.Size > object.MaxBytes && in.Joined == nil {
		return object.Record{}, errTooLarge()
	}
	err := p.Check(ctx, in)
	if err != nil {
		return object.Record{}, err
	}
	u := p.newUpload(in)
	if in.Joined != nil {
		u.join()
	} else {
		err = u.save(ctx)
		p.families.notePublish(u.draft.Size)
	}
	if err == nil && in.Size < 0 {
		err = p.checkRoom(in, u.draft.Size)
	}
	in = u.in // it may have become a part's
	if err == nil {
		err = check(u.draft)
	}
	if err == nil && in.Permit != nil {
		err = in.Permit()
	}
	if err != nil {
		return object.Record{}, u.refuse(ctx, err)
	}
	u.draft.Copyset = p.cfg.Ledger.CopysetOn(u.draft.Holders) // so that the entry need not name them
	// Having come this far, finish: a commit that is abandoned leaves three copies unresolved until
	// the ticket ends.
	commit, cancel := context.WithTimeout(context.WithoutCancel(ctx), callTimeout)
	defer cancel()
	rec, err := p.cfg.Ledger.Commit(commit, u.draft, in.Condition, u.ticket)
	if err != nil && object.AsRefusal(err).Reason != object.NotNow {
		err = u.refuse(ctx, err)
	} else if err != nil {
		go u.abortCommit(context.WithoutCancel(ctx)) // the record may yet commit, so the holders keep the bytes until the ledger says
		err = &api.Unanswered{Err: err, Settle: u.settler()}
	}
	return rec, err
}

// awaitLeader keeps a box that can't commit from staging. The ledger's time stands
// still while it has no leader, so nothing staged meanwhile could be collected.
func (p *Publisher) awaitLeader(ctx context.Context) error {
	if !p.cfg.Net.Self().Trusted {
		return object.Refuse(object.Forbidden, "this box doesn't take publishes: use a trusted one")
	}
	if !p.cfg.Ledger.AwaitFresh(ctx) {
		return object.Refuse(object.NotNow, "this box can't reach the ledger's leader, so nothing was published: try again, or try another box")
	}
	return nil
}

// Delete implements api.Publisher.
func (p *Publisher) Delete(ctx context.Context, name object.Name, c object.Condition) (object.Record, error) {
	return p.cfg.Ledger.Delete(ctx, name, c)
}

// Erase implements api.Publisher. The holders free the bytes when they hear of it from the ledger.
func (p *Publisher) Erase(ctx context.Context, name object.Name, v object.Version) (object.Record, error) {
	return p.cfg.Ledger.Erase(ctx, name, v)
}

func errTooLarge() error {
	return object.Refuse(object.TooLarge, "an object may have at most %d bytes", object.MaxBytes)
}
