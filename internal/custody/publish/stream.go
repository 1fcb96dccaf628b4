package publish

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sync/errgroup"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

const (
	// assumedBytes is the room looked for when the client gave no length: the largest clip.
	assumedBytes = 50_000_000
	// A late seal is awaited for as long as a stand-in would take at standInBytesPerS, so that at worst the wait is doubled.
	standInBytesPerS = 10 << 20
)

// A source yields the chunks of a body that has ended.
type source func(ctx context.Context, index int) ([]byte, error)

// stream sends head and the rest of the body to a copyset, and returns the floor that has sealed it.
func (u *upload) stream(ctx context.Context, head [][]byte) ([]roster.Member, error) {
	opening := &opening{upload: u, head: head}
	holders, err := u.gather(ctx, u.roomNeeded(), step{run: opening.sendTo, bytes: racedChunks * object.ChunkBytes, grace: writeGrace}).finish()
	if err != nil {
		return nil, err
	}
	if err := u.fanOut(ctx, holders, opening); err != nil {
		return nil, err
	}
	holders = u.surviving(holders)
	if len(holders) > 0 {
		if err := u.completeDraft(); err != nil {
			return nil, err
		}
		if floor, err := u.sealOn(ctx, holders); err != errNoneSealed {
			return floor, err
		}
	}
	if full, _ := u.failures(); u.body.declared < 0 && len(full) >= custody.FloorBoxes {
		return nil, object.Refuse(object.NoRoom, "the three emptiest boxes filled up after %d bytes: %s", u.body.read, u.adviceOnRoom())
	}
	return nil, object.Refuse(object.NotNow, "all three holders failed during the upload, so nothing was published: try again")
}

var errNoneSealed = errors.New("no holder has sealed the upload")

// sealOn has holders seal what they were sent. One that fails or straggles gets a stand-in, which is filled from those that have sealed.
func (u *upload) sealOn(ctx context.Context, holders []roster.Member) ([]roster.Member, error) {
	var sealed sync.Map
	seal := func(ctx context.Context, to roster.Member) error {
		err := u.send(ctx, to.Box, u.sealPiece(nil))
		if err == nil {
			sealed.Store(to.Box, true)
		}
		return err
	}
	g := u.gather(ctx, u.draft.Size, u.fillFrom(u.readBackFrom(&sealed)))
	copyTime := time.Duration(u.draft.Size) * time.Second / standInBytesPerS
	seals := &race{Publisher: u.Publisher, step: step{run: seal, grace: syncGrace + copyTime, syncs: true}}
	for _, m := range holders {
		g.ask(m, seals)
	}
	hasRecalled := false
	g.mayRecruit = func() bool {
		isDue := len(g.have) > 0 && g.isShort()
		if isDue && len(g.waiting) == 0 {
			u.recallOutrun(ctx)
		} else if isDue && !hasRecalled { // a late seal may yet come, and must not wait long to be seen
			hasRecalled = true
			briefly, cancel := context.WithTimeout(ctx, promptTime)
			defer cancel()
			u.recallOutrun(briefly)
		}
		return isDue
	}
	floor, err := g.finish()
	if len(g.have) == 0 && ctx.Err() == nil {
		return nil, errNoneSealed
	}
	return floor, err
}

// recallOutrun lets the boxes that were only too slow in the opening stand in for a holder that has failed since. There may be no others.
func (u *upload) recallOutrun(ctx context.Context) {
	u.mu.Lock()
	outrun := maps.Clone(u.outcomes)
	u.mu.Unlock()
	maps.DeleteFunc(outrun, func(_ roster.Member, failure error) bool { return failure != errNotNeeded })
	var calls sync.WaitGroup
	for m := range outrun {
		calls.Go(func() {
			_, err := u.call(ctx, m.Box, u.unstageMessage(unstage{Again: true}))
			u.mu.Lock()
			defer u.mu.Unlock()
			if err == nil {
				delete(u.outcomes, m)
			}
		})
	}
	calls.Wait()
}

// roomNeeded is how much room to look for. An assumed length must not rule out any disk for being too small.
func (u *upload) roomNeeded() int64 {
	if u.body.declared >= 0 {
		return u.body.declared
	}
	return min(assumedBytes, u.families.of(u.cfg.Ledger.Roster()).SmallestDisk())
}

// fanOut gets each chunk to every holder that lacks it and is still standing. Only an error from the body is returned.
func (u *upload) fanOut(ctx context.Context, holders []roster.Member, opening *opening) error {
	head := opening.head
	window := u.newWindow(new(errgroup.Group))
	defer window.Wait()
	chain := u.newChain(holders)
	for offset := int64(0); len(u.surviving(holders)) > 0; {
		var chunk []byte
		var err error
		if len(head) > 0 {
			chunk = head[0]
			head = head[1:]
		} else {
			chunk, err = u.body.next()
			if err != nil || len(chunk) == 0 {
				return err
			}
		}
		encoded, err := cbor.Marshal(piece{Upload: u.draft.Upload, Offset: offset, Bytes: chunk})
		if err != nil {
			return err
		}
		p := forwardedChunk{encoded: encoded, offset: offset, length: len(chunk), sum: u.body.sum(offset), had: opening.holdersOf(offset)}
		u.load.add(custody.FloorBoxes * object.ChunkBytes)
		window.start(func() error {
			defer u.load.add(-custody.FloorBoxes * object.ChunkBytes)
			chain.carry(ctx, p)
			return nil
		})
		offset += int64(len(chunk))
	}
	return nil
}

// copyTo sends a whole body to one box, and seals it.
func (u *upload) copyTo(ctx context.Context, to roster.Member, from source) error {
	u.load.add(u.draft.Size)
	sends, windowCtx := errgroup.WithContext(ctx)
	window := u.newWindow(sends)
	for index := 0; index < u.draft.Chunks() && windowCtx.Err() == nil; index++ {
		window.start(func() error {
			chunk, err := from(windowCtx, index)
			if err != nil {
				return err
			}
			return u.send(windowCtx, to.Box, piece{Upload: u.draft.Upload, Reserve: u.draft.Size, Offset: u.draft.ChunkSpan(index).Offset, Bytes: chunk})
		})
	}
	err := window.Wait()
	u.load.add(-u.draft.Size)
	if err != nil {
		return err
	}
	return u.send(ctx, to.Box, u.sealPiece(nil))
}

// readBackFrom is a source that asks the boxes which have sealed the upload, dropping any that fails.
func (u *upload) readBackFrom(sealed *sync.Map) source {
	return func(ctx context.Context, index int) ([]byte, error) {
		request, _ := cbor.Marshal(readBack{Upload: u.draft.Upload, Size: u.draft.Size, Root: u.draft.Root, Index: index}) // can't fail
		for box := range sealed.Range {
			chunk, err := u.call(ctx, box.(roster.Box), peer.Message{Kind: peer.KindReadBack, Class: peer.Bulk, Body: request})
			if err == nil && u.body.hashes.Verify(index, chunk) {
				return chunk, nil
			}
			if ctx.Err() != nil {
				return nil, ctx.Err()
			}
			sealed.Delete(box)
		}
		return nil, fmt.Errorf("read back chunk %d of %s: every box that sealed it has failed", index, u.draft.Name)
	}
}
