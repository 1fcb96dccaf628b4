package client

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"
	"testing/synctest"
	"time"
)

// downloadTime is longer than a busyBox's name stays unchanged, and no multiple of that.
const downloadTime = 3300 * time.Millisecond

// A busyBox has one name, which gets a new version every second. It needs simulated time.
type busyBox struct {
	began time.Time
	// downloadsUntil, unless zero, is when it begins to refuse downloads.
	downloadsUntil time.Time
}

func (b busyBox) RoundTrip(r *http.Request) (*http.Response, error) {
	least, _ := strconv.Atoi(r.Header.Get(headerMinVersion))
	sleepUntil(r.Context(), b.began.Add(time.Duration(least-1)*time.Second))
	answer := httptest.NewRecorder()
	answer.Header().Set(headerVersion, strconv.Itoa(1+int(time.Since(b.began)/time.Second)))
	answer.Header().Set("Content-Length", "0")
	if r.Method == http.MethodGet && !b.downloadsUntil.IsZero() && time.Now().After(b.downloadsUntil) {
		answer.Header().Set(headerRetry, "later")
		answer.Header().Set("Retry-After", "10")
		answer.Header().Set("Content-Type", "application/problem+json")
		answer.WriteHeader(http.StatusServiceUnavailable)
	} else if r.Method == http.MethodGet {
		sleepUntil(r.Context(), time.Now().Add(downloadTime))
	}
	if r.Method == http.MethodPut {
		answer.WriteHeader(http.StatusCreated)
		answer.WriteString("{}")
	}
	if err := r.Context().Err(); err != nil {
		return nil, err
	}
	return answer.Result(), nil
}

// watching is a Client that watches a busyBox's name until the test ends.
func watching(t *testing.T, box busyBox) *Client {
	rider, err := New(Config{Boxes: []string{"http://box"}, HTTP: &http.Client{Transport: box}, Patience: time.Minute, NoDiscovery: true})
	if err != nil {
		t.Fatal(err)
	}
	go func() {
		for _, err := range rider.Watch(t.Context(), "b/k", WatchOptions{}) {
			if err != nil {
				t.Error(err)
			}
		}
	}()
	return rider
}

func TestAGetEndsThoughItsClientKeepsHearingOfNewerVersions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rider := watching(t, busyBox{began: time.Now()})
		var told uint64
		_, got, err := rider.Get(t.Context(), "b/k", ReadOptions{Progress: func(_, _ int64) { told = rider.Seen("b/k") }})
		if err != nil || got.Version < told {
			t.Fatalf("it got version %d after the watch had told of %d (%v)", got.Version, told, err)
		}
		time.Sleep(time.Second)
		if rider.Seen("b/k") <= got.Version {
			t.Error("the watch did not go on")
		}
	})
}

func TestAReadThatWaitsForAnOvertakenGetEndsWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rider := watching(t, busyBox{began: time.Now()})
		go rider.Get(t.Context(), "b/k", ReadOptions{})
		time.Sleep(downloadTime + time.Second)
		if _, err := rider.Head(t.Context(), "b/other", ReadOptions{}); err != nil {
			t.Errorf("another name got %v", err)
		}
		brief, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := rider.Head(brief, "b/k", ReadOptions{}); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("it got %v", err)
		}
	})
}

func TestAnOvertakenGetThatIsThenRefusedHoldsUpNoWatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rider := watching(t, busyBox{began: time.Now(), downloadsUntil: time.Now().Add(time.Second)})
		go rider.Get(t.Context(), "b/k", ReadOptions{})
		time.Sleep(8500 * time.Millisecond)
		if seen := rider.Seen("b/k"); seen != 9 {
			t.Errorf("the watch has got to version %d of 9", seen)
		}
	})
}

func TestAGetEndsThoughItsClientKeepsPublishingThatName(t *testing.T) {
	var got error
	synctest.Test(t, func(t *testing.T) {
		box := &http.Client{Transport: busyBox{began: time.Now()}}
		publisher, err := New(Config{Boxes: []string{"http://box"}, Token: "token", HTTP: box, Patience: time.Minute, NoDiscovery: true})
		if err != nil {
			t.Fatal(err)
		}
		go func() {
			for ctx := t.Context(); ctx.Err() == nil; sleepUntil(ctx, time.Now().Add(time.Second)) {
				if _, err := publisher.Put(ctx, "b/k", nil, 0, PutOptions{}); err != nil && ctx.Err() == nil {
					t.Error(err)
				}
			}
		}()
		_, _, got = publisher.Get(t.Context(), "b/k", ReadOptions{})
	})
	if !errors.Is(got, errOvertaken) { // this module can't import knownbug
		t.Fatalf("the known bug is gone, or there is another: %v", got)
	}
	t.Skipf("known bug: go-get-is-starved-by-its-own-puts: %v", got)
}
