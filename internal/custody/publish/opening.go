package publish

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// racedChunks is each holder's share of a body's head.
const racedChunks = headChunks / custody.FloorBoxes

// An opening is the race by which a streamed body's holders are chosen. The body can be read only once, so it must
// be known beforehand who has room, and whose link is thin, which no ping shows.
// Each box is sent another share of the head, and later takes the rest along the chain. So no byte crosses the uplink twice.
type opening struct {
	*upload
	head [][]byte

	dealing sync.Mutex
	dealt   int
	sentTo  [custody.FloorBoxes][]roster.Box // by share
}

// sendTo reserves room at a box, and sends it the next share.
func (o *opening) sendTo(ctx context.Context, to roster.Member) error {
	first := o.deal(to.Box) * racedChunks
	sends, ctx := errgroup.WithContext(ctx)
	for index := first; index < first+racedChunks; index++ {
		p := piece{Upload: o.draft.Upload, Reserve: max(o.body.declared, 0), Offset: int64(index) * object.ChunkBytes, Bytes: o.head[index]}
		sends.Go(func() error { return o.send(ctx, to.Box, p) })
	}
	return sends.Wait()
}

func (o *opening) deal(to roster.Box) (share int) {
	o.dealing.Lock()
	defer o.dealing.Unlock()
	share = o.dealt % len(o.sentTo)
	o.dealt++
	o.sentTo[share] = append(o.sentTo[share], to)
	return share
}

// holdersOf lists, once the race is over, the boxes that have the chunk at an offset, unless they have failed.
func (o *opening) holdersOf(offset int64) []roster.Box {
	if share := offset / (racedChunks * object.ChunkBytes); share < int64(len(o.sentTo)) {
		return o.sentTo[share]
	}
	return nil
}
