package writes

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/knownbug"
)

// A moving catalogue is at whatever position a test gives it.
type moving struct {
	written
	position atomic.Uint64
}

func (m *moving) Position() object.Version { return object.Version(m.position.Load()) }

// undoesItsRetry has a write stall while a proxy keeps its connection open. Its client gives up after some time, and writes at another box.
func undoesItsRetry(t *testing.T, patience time.Duration) (undoes bool) {
	synctest.Test(t, func(t *testing.T) {
		catalog := new(moving)
		catalog.position.Store(10)
		turn := New(catalog).Join(api.WithClient(t.Context(), stillClient{opened: time.Now()}), "live/scores")
		defer turn.Done()
		time.Sleep(patience + time.Millisecond)
		catalog.position.Store(11)
		fence, err := turn.Fence(nil)
		if err != nil {
			t.Fatal(err)
		}
		undoes = fence.Admits(object.Record{Version: 11})
	})
	return undoes
}

func TestAWriteThatHasStalledForFiveSecondsUndoesNoLaterOne(t *testing.T) {
	if undoesItsRetry(t, 5*time.Second) {
		t.Error("it may replace the later version")
	}
}

// A client that has given up behind a proxy looks the same as this one, which waits.
func TestAWriteWhoseConnectionStaysOpenMayReplaceARivalOfItsFirstSecond(t *testing.T) {
	if !undoesItsRetry(t, time.Second) {
		t.Error("it would be refused, though its client may be waiting")
	}
}

func TestTwoWritesOfOneNameShareATripToTheLeader(t *testing.T) {
	var symptom error
	synctest.Test(t, func(t *testing.T) {
		q := New(written{})
		first := q.Join(t.Context(), "live/scores")
		second := q.Join(t.Context(), "live/scores")
		went := make(chan error, 2)
		went <- first.Await()
		go func() { went <- second.Await() }()
		synctest.Wait()
		if len(went) < 2 {
			symptom = errors.New("the second waits until the first has committed")
		}
		first.Done()
		if err := errors.Join(<-went, <-went); err != nil {
			t.Error(err)
		}
	})
	knownbug.Expect(t, "one-names-writes-go-one-at-a-time", symptom)
}
