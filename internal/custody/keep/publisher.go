package keep

import (
	"context"
	"io"
	"time"

	"harborline.example/tidewater/internal/api"
	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
)

const (
	// syncPatience is how long a committed publish waits for this box's own copy to be synced, and discardPatience how long any waits to be rid of that.
	syncPatience    = 10 * time.Second
	discardPatience = 100 * time.Millisecond
	// A box with no room sends up to carriedBytes to another keeper itself, which fit one message. To fetch them from the holders
	// that keeper would first have to wait for those to hear of the record.
	carriedBytes = 12 * object.ChunkBytes
)

// Publisher wraps one so that it acknowledges a version only once a trusted box has it, unless none in reach has room.
//
// The bytes pass through this box anyway. So it writes them to its own disk while the holders write theirs, and no link carries them again.
func (k *Keeper) Publisher(floor api.Publisher) api.Publisher {
	return publisher{Publisher: floor, k: k}
}

type publisher struct {
	api.Publisher
	k *Keeper
}

// Publish implements api.Publisher.
func (p publisher) Publish(ctx context.Context, in api.Upload) (object.Record, error) {
	k := p.k
	if !k.isNeeded() || in.IsEncoded || in.Size == 0 {
		return p.Publisher.Publish(ctx, in)
	}
	body := &tee{k: k, in: in.Body, size: in.Size}
	defer body.discard()
	in.Body = body
	rec, err := p.Publisher.Publish(ctx, in)
	if err != nil || rec.Size == 0 || len(custody.TrustedAmong(rec.Holders, k.cfg.Ledger.Roster())) > 0 {
		return rec, err
	}
	isHung := !body.awaitSync(syncPatience)
	if !isHung && body.stage != nil && k.install(body.stage, rec) == nil {
		return rec, nil
	}
	if isHung || k.isWithheld(ctx, rec, body.whole(rec.Size)) {
		// The record is committed, so there is nothing to settle.
		return rec, &api.Unanswered{Err: api.ErrWithheld(rec.Version), Settle: func(context.Context) error { return nil }}
	}
	return rec, nil
}

// A tee stages a kept copy of what is read through it. A stage that fails is no concern of the reader's.
type tee struct {
	k     *Keeper
	in    io.Reader
	size  int64
	stage *stage // is begun by the first read, if there is room
	// synced is nil until the sync begins, which runs while the holders do theirs and the ledger commits.
	synced       chan struct{}
	begun, ended bool
	// carried has the bytes so far, if there was no room for them here and they are few.
	carried    []byte
	isCarrying bool
}

// whole gives the bytes that were carried, if they are all of them.
func (t *tee) whole(size int64) []byte {
	if int64(len(t.carried)) != size {
		return nil
	}
	return t.carried
}

func (t *tee) begin() {
	t.begun = true
	if t.k.room() > 0 {
		t.stage = t.k.shelf.stage(max(t.size, 0))
	}
	t.isCarrying = (t.stage == nil || t.stage.err != nil) && t.size <= carriedBytes
}

func (t *tee) Read(p []byte) (int, error) {
	if !t.begun {
		t.begin()
	}
	n, err := t.in.Read(p)
	t.isCarrying = t.isCarrying && len(t.carried)+n <= carriedBytes
	if t.isCarrying {
		t.carried = append(t.carried, p[:n]...)
	}
	if t.stage == nil || t.ended {
		return n, err
	}
	_, _ = t.stage.Write(p[:n]) // the stage remembers its failure
	t.ended = err == io.EOF
	if t.ended {
		t.synced = make(chan struct{})
		go func() {
			defer close(t.synced)
			t.stage.finish()
		}()
	}
	return n, err
}

// awaitSync reports false if a sync is still under way after some time.
func (t *tee) awaitSync(patience time.Duration) bool {
	if t.synced == nil {
		return true
	}
	select {
	case <-t.synced:
		return true
	case <-time.After(patience):
		return false
	}
}

// discard doesn't keep the publisher from its answer if the disk hangs.
func (t *tee) discard() {
	switch {
	case t.stage == nil:
	case t.awaitSync(discardPatience):
		t.stage.discard()
	default:
		go func() {
			<-t.synced
			t.stage.discard()
		}()
	}
}
