package service

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/service/guest"
	"harborline.example/tidewater/internal/transport/peer"
)

const (
	// pieceBytes is how much of an answer goes in one message: no more than a read may be held up by.
	pieceBytes = object.ChunkBytes
	// piecesAtOnce fills a 100 Mbit/s link at 80 ms.
	piecesAtOnce = 16
	// maxParkedBytes bounds the answers that wait to be collected.
	maxParkedBytes = 8 * guest.MaxOutputBytes
)

// A claim names an answer that was too long for one message.
type claim struct {
	ID    uint64 `cbor:"1,keyasint"`
	Bytes int    `cbor:"2,keyasint,omitempty"`
	// Offset says which piece is wanted.
	Offset int `cbor:"3,keyasint,omitempty"`
}

// parked holds long answers until the box that forwarded the call has collected them.
type parked struct {
	mu      sync.Mutex
	answers map[uint64]*parkedAnswer
	bytes   int
}

type parkedAnswer struct {
	owner     roster.Box
	stdout    []byte
	leftBytes int
}

func (p *parked) park(owner roster.Box, stdout []byte) (claim, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.bytes+len(stdout) > maxParkedBytes {
		return claim{}, object.Refuse(object.NotNow, "too many long answers are on their way")
	}
	if p.answers == nil {
		p.answers = map[uint64]*parkedAnswer{}
	}
	id := rand.Uint64()
	p.answers[id], p.bytes = &parkedAnswer{owner, stdout, len(stdout) - pieceBytes}, p.bytes+len(stdout)
	time.AfterFunc(callTimeout, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.dropLocked(id)
	})
	return claim{ID: id, Bytes: len(stdout)}, nil
}

func (p *parked) dropLocked(id uint64) {
	if answer := p.answers[id]; answer != nil {
		p.bytes -= len(answer.stdout)
		delete(p.answers, id)
	}
}

func (p *parked) serve(_ context.Context, from roster.Member, c claim) ([]byte, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	answer := p.answers[c.ID]
	if answer == nil || answer.owner != from.Box || c.Offset < 0 || c.Offset >= len(answer.stdout) {
		return nil, object.Refuse(object.NotNow, "that answer is no longer here")
	}
	piece := answer.stdout[c.Offset:min(c.Offset+pieceBytes, len(answer.stdout))]
	if answer.leftBytes -= len(piece); answer.leftBytes <= 0 {
		p.dropLocked(c.ID)
	}
	return piece, nil
}

// collect fetches the rest of an answer that begins with first.
func (s *Services) collect(ctx context.Context, from roster.Box, first []byte, rest claim) ([]byte, error) {
	errMisfit := errors.New("the pieces of the answer don't fit together")
	if len(first) != pieceBytes || rest.Bytes < len(first) || rest.Bytes > guest.MaxOutputBytes {
		return nil, errMisfit
	}
	client := api.ClientOf(ctx)
	client.Hold(rest.Bytes)
	defer client.Hold(-rest.Bytes)
	stdout := make([]byte, rest.Bytes)
	copy(stdout, first)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(piecesAtOnce)
	for offset := pieceBytes; offset < rest.Bytes; offset += pieceBytes {
		group.Go(func() error {
			piece, err := ask[[]byte](ctx, s.Net, from, peer.KindServiceRest, peer.Bulk, claim{ID: rest.ID, Offset: offset})
			if err != nil {
				return err
			}
			if len(piece) != min(pieceBytes, rest.Bytes-offset) {
				return errMisfit
			}
			copy(stdout[offset:], piece)
			return nil
		})
	}
	return stdout, group.Wait()
}
