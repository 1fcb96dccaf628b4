package writes

import (
	"sync"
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

func TestAWriteWaitsOnlyForACommitOfItsNameAndNotForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := New(apitest.New())
		waitOf := func(name object.Name) (time.Duration, error) {
			began := time.Now()
			err := q.Join(t.Context(), name).Await()
			return time.Since(began), err
		}
		q.Join(t.Context(), "live/stalled") // its body never ends
		for _, name := range []object.Name{"live/scores", "live/stalled"} {
			if waited, err := waitOf(name); waited > 0 || err != nil {
				t.Errorf("the first commit of %s got %v after %v", name, err, waited)
			}
		}
		if waited, err := waitOf("live/scores"); waited != awaitTime || object.AsRefusal(err).Reason != object.NotNow {
			t.Errorf("a rival of a commit that never ends got %v after %v", err, waited)
		}
	})
}

func TestWritesOfOneNameWhoseClientsWaitCommitInTheOrderOfTheirArrival(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := New(apitest.New())
		began := time.Now()
		var clients sync.WaitGroup
		for place := range time.Duration(10) {
			turn := q.Join(t.Context(), "live/scores")
			clients.Go(func() {
				defer turn.Done()
				err := turn.Await()
				if waited := time.Since(began); waited != place*time.Second || err != nil {
					t.Errorf("write %d got %v after %v", place, err, waited)
				}
				time.Sleep(time.Second)
			})
			synctest.Wait()
		}
		clients.Wait()
	})
}

func TestAFullLineServesEveryWaiterWhileItMovesAndRefusesOneMoreAtOnce(t *testing.T) {
	for outcome, step := range map[string]object.Version{"each commits": 1, "each fails its condition": 0} {
		t.Run(outcome, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				q := New(apitest.New())
				began := time.Now()
				var clients sync.WaitGroup
				for place := range maxLine {
					turn := q.Join(t.Context(), "live/scores")
					clients.Go(func() {
						defer turn.Done()
						err := turn.Await()
						if waited := time.Since(began); err != nil || waited != time.Duration(place)*turnTime || waited > turn.Patience() {
							t.Errorf("write %d got %v after %v, with patience for %v", place, err, waited, turn.Patience())
						}
						time.Sleep(turnTime)
						turn.Committed(step * object.Version(place+1))
					})
					synctest.Wait()
				}
				err := q.Join(t.Context(), "live/scores").Await()
				if waited := time.Since(began); waited > 0 || err == nil || object.AsRefusal(err).Reason != object.NotNow {
					t.Errorf("a write past the bound got %v after %v", err, waited)
				}
				clients.Wait()
			})
		})
	}
}

func TestCommitsThatGetNoAnswerDoNotKeepALineWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := New(apitest.New())
		began := time.Now()
		var clients sync.WaitGroup
		for range 100 {
			turn := q.Join(t.Context(), "live/scores")
			clients.Go(func() {
				defer turn.Done()
				if turn.Await() == nil {
					time.Sleep(3 * time.Second)
				}
			})
		}
		clients.Wait()
		if took := time.Since(began); took > awaitTime+3*time.Second {
			t.Errorf("the last was refused after %v", took)
		}
	})
}
