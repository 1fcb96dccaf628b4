package engine

import (
	"context"
	"encoding/binary"
	"fmt"
	"time"

	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/budget"
	"harborline.example/tidewater/internal/transport/peer"
)

// lessonGap is the least time between two askings for lessons, and the most that one may take.
const lessonGap = 5 * time.Second

// takeLessons asks a neighbour what it has learned, until ctx ends: at the box's first read, and
// then as its reads grow. A box with no readers asks nothing.
func (e *Engine) takeLessons(ctx context.Context) {
	for {
		select {
		case <-e.lessonDue:
		case <-ctx.Done():
			return
		}
		teacher, ok := e.Scent.AnyNeighbour()
		if ok && e.Net.Budget().Take(budget.Hint, budget.Cost{Messages: 2}) {
			_ = e.learnFrom(ctx, teacher) // the next read has another asked
		}
		sleep.For(ctx, lessonGap)
		select {
		case <-e.lessonDue: // from before the answer came
		default:
		}
	}
}

func (e *Engine) learnFrom(ctx context.Context, teacher roster.Box) error {
	ctx, cancel := context.WithTimeout(ctx, lessonGap)
	defer cancel()
	reply, err := e.Net.Call(ctx, teacher, peer.Message{Kind: peer.KindLessons, Class: peer.Background})
	if err != nil {
		return fmt.Errorf("ask %s for lessons: %w", teacher, err)
	}
	lessons := make([]placement.Lesson, min(len(reply.Body)/binary.Size(placement.Lesson{}), placement.MaxLessons))
	_, _ = binary.Decode(reply.Body, binary.BigEndian, lessons) // the body is long enough
	e.mu.Lock()
	defer e.mu.Unlock()
	e.table.Learn(lessons)
	e.lessonAt = e.table.Reads() + e.table.ReadsPerAsk()
	return nil
}

// serveLessons answers with a row of placement.Lesson, big-endian.
func (e *Engine) serveLessons(context.Context, roster.Member, peer.Message) ([]byte, error) {
	e.mu.Lock()
	lessons := e.table.Lessons()
	e.mu.Unlock()
	return binary.Append(nil, binary.BigEndian, lessons)
}
