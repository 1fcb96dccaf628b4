package keep

import (
	"context"
	"crypto/rand"
	"errors"
	mathrand "math/rand/v2"
	"slices"
	"sync"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// A challenge is a KindChallenge request: hash this chunk of your floor copy with this nonce. The reply is a few bytes, whatever the version's size.
type challenge struct {
	// Record has only what is needed to read the copy, so that a box with no catalogue can answer.
	Record object.Record `cbor:"1,keyasint"`
	Chunk  int           `cbor:"2,keyasint,omitempty"`
	Nonce  [16]byte      `cbor:"3,keyasint"`
}

type response struct {
	// Digest is zero if the box has no good copy.
	Digest object.Hash `cbor:"1,keyasint,omitzero"`
}

func (c challenge) digest(chunk []byte) object.Hash {
	return object.Sum(slices.Concat(c.Nonce[:], chunk))
}

func (k *TrustedHolder) answerChallenge(_ context.Context, c challenge) (response, error) {
	chunk, err := k.cfg.Floor.Chunk(c.Record, c.Chunk)
	if err != nil || !k.cfg.Floor.Has(c.Record) { // a rotten copy still yields its good chunks
		return response{}, nil
	}
	return response{Digest: c.digest(chunk)}, nil
}

// evidence sorts a version's holders by what they did with a challenge.
type evidence struct {
	// proved gave the right answer, lack said that they have no copy, and busy that they have no time. failed are running, and did none of those.
	proved, lack, busy, failed, silent []roster.Box
}

// challengeHolders fails if this box has no copy to compare theirs with.
func (k *TrustedHolder) challengeHolders(ctx context.Context, rec object.Record) (e evidence, err error) {
	c := challenge{Record: object.Record{Version: rec.Version, Upload: rec.Upload, Size: rec.Size, Root: rec.Root}, Chunk: mathrand.IntN(rec.Chunks())}
	rand.Read(c.Nonce[:])
	chunk, err := k.shelf.Chunk(rec, c.Chunk)
	if err != nil {
		chunk, err = k.cfg.Floor.Chunk(rec, c.Chunk)
	}
	if err != nil {
		return e, err
	}
	right := c.digest(chunk)
	var mu sync.Mutex
	var asks sync.WaitGroup
	for _, box := range rec.Holders {
		m, enrolled := k.cfg.Ledger.Roster().Lookup(box)
		if !enrolled {
			continue
		}
		asks.Go(func() {
			said, err := call[response](ctx, k.cfg.Net, box, peer.KindChallenge, c, askTimeout)
			refusal, isRefusal := errors.AsType[*object.Refusal](err)
			mu.Lock()
			defer mu.Unlock()
			switch {
			case said.Digest == right:
				e.proved = append(e.proved, box)
			case err == nil && said.Digest == object.Hash{}:
				e.lack = append(e.lack, box)
			case err != nil && (m.Trusted || !isRefusal || errors.Is(err, peer.ErrUnreachable)):
				e.silent = append(e.silent, box)
			case isRefusal && (refusal.Detail == object.AsRefusal(peer.ErrBusy).Detail || refusal.Detail == object.AsRefusal(peer.ErrQueueFull).Detail):
				e.busy = append(e.busy, box)
			default:
				e.failed = append(e.failed, box)
			}
		})
	}
	asks.Wait()
	return e, ctx.Err()
}
