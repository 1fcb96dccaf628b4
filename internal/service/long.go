package service

import (
	"context"
	"fmt"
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
	// maxLongBytes bounds the answers that wait to be collected.
	maxLongBytes = 8 * guest.MaxOutputBytes
)

// An answerRef names an answer that was too long for one message.
type answerRef struct {
	ID    uint64 `cbor:"1,keyasint"`
	Bytes int    `cbor:"2,keyasint,omitempty"`
	// Offset says which piece is wanted.
	Offset int `cbor:"3,keyasint,omitempty"`
}

// longAnswers holds long answers until the box that forwarded the call has collected them. Long bodies go the other way by it.
type longAnswers struct {
	mu      sync.Mutex
	answers map[uint64]*longAnswer
	bytes   int
}

type longAnswer struct {
	owner     roster.Box
	stdout    []byte
	leftBytes int
}

func (l *longAnswers) keep(owner roster.Box, stdout []byte) (answerRef, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.bytes+len(stdout) > maxLongBytes {
		return answerRef{}, object.Refuse(object.NotNow, "too many long answers are on their way")
	}
	if l.answers == nil {
		l.answers = map[uint64]*longAnswer{}
	}
	id := rand.Uint64()
	l.answers[id] = &longAnswer{owner: owner, stdout: stdout, leftBytes: len(stdout) - pieceBytes}
	l.bytes += len(stdout)
	time.AfterFunc(callTimeout, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.dropLocked(id)
	})
	return answerRef{ID: id, Bytes: len(stdout)}, nil
}

func (l *longAnswers) isEmpty() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.answers) == 0
}

func (l *longAnswers) dropLocked(id uint64) {
	if answer := l.answers[id]; answer != nil {
		l.bytes -= len(answer.stdout)
		delete(l.answers, id)
	}
}

func (l *longAnswers) serve(_ context.Context, from roster.Member, c answerRef) ([]byte, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	answer := l.answers[c.ID]
	if answer == nil || answer.owner != from.Box || c.Offset < 0 || c.Offset >= len(answer.stdout) {
		return nil, object.Refuse(object.NotNow, "that answer is no longer here")
	}
	piece := answer.stdout[c.Offset:min(c.Offset+pieceBytes, len(answer.stdout))]
	answer.leftBytes -= len(piece)
	if answer.leftBytes <= 0 {
		l.dropLocked(c.ID)
	}
	return piece, nil
}

// collect fetches the rest of an answer that begins with first.
func (s *Services) collect(ctx context.Context, from roster.Box, first []byte, rest answerRef) ([]byte, error) {
	errMismatch := fmt.Errorf("collect a long answer from %s: its pieces don't fit together", from)
	if len(first) != pieceBytes || rest.Bytes < len(first) || rest.Bytes > guest.MaxOutputBytes+len(replayHeader) {
		return nil, errMismatch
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
			piece, err := ask[[]byte](ctx, s.Net, from, peer.KindServiceRest, peer.Bulk, answerRef{ID: rest.ID, Offset: offset})
			if err != nil {
				return err
			}
			if len(piece) != min(pieceBytes, rest.Bytes-offset) {
				return errMismatch
			}
			copy(stdout[offset:], piece)
			return nil
		})
	}
	return stdout, group.Wait()
}
