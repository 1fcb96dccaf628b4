package writes

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/object"
)

func TestAPlaylistWaitsForTheSegmentThatWasSentBeforeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := New(apitest.New())
		segment := q.Join(t.Context(), "live/final/hd/7.ts")
		q.Join(t.Context(), "live/other/7.ts")
		time.Sleep(time.Millisecond)
		playlist := q.Join(t.Context(), "live/final/index.m3u8")
		time.Sleep(time.Millisecond)
		q.Join(t.Context(), "live/final/hd/8.ts")
		went := make(chan error, 1)
		go func() { went <- playlist.Await() }()
		time.Sleep(segmentPatience / 2)
		if len(went) != 0 {
			t.Fatal("the playlist lists a segment that isn't there")
		}
		segment.Done()
		synctest.Wait()
		if len(went) == 0 {
			t.Fatal("the playlist waits for a later segment, or another stream's")
		}
	})
}

func TestAWriteWaitsOnlyForACommitOfItsNameWhoseClientHasLeftAndNotForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := New(apitest.New())
		waitOf := func(client context.Context, name object.Name) (time.Duration, error) {
			began := time.Now()
			err := q.Join(client, name).Await()
			return time.Since(began), err
		}
		gone, leave := context.WithCancel(t.Context())
		q.Join(gone, "live/stalled") // its body never ends
		for _, client := range []context.Context{gone, t.Context()} {
			if waited, err := waitOf(client, "live/scores"); waited > 0 || err != nil {
				t.Errorf("a rival of clients that wait got %v after %v", err, waited)
			}
		}
		leave()
		if waited, err := waitOf(t.Context(), "live/stalled"); waited > 0 || err != nil {
			t.Errorf("a rival of a stalled upload got %v after %v", err, waited)
		}
		if waited, err := waitOf(t.Context(), "live/scores"); waited != awaitTime || object.AsRefusal(err).Reason != object.NotNow {
			t.Errorf("a rival of an abandoned commit that never ends got %v after %v", err, waited)
		}
	})
}
