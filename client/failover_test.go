package client

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// overHTTP2 gives a Client of one host name, whose server says which connection each request came by.
func overHTTP2(t *testing.T, patience time.Duration, handler func(w http.ResponseWriter, r *http.Request, isFirstConnection bool)) *Client {
	var first string
	var noteFirst sync.Once
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		noteFirst.Do(func() { first = r.RemoteAddr })
		handler(w, r, r.RemoteAddr == first)
	}))
	server.EnableHTTP2 = true
	server.StartTLS()
	t.Cleanup(server.Close)
	c, err := New(Config{Boxes: []string{server.URL}, HTTP: server.Client(), Patience: patience, NoDiscovery: true})
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestAReadLeavesAnHTTP2ConnectionThatHasGoneSilent(t *testing.T) {
	rider := overHTTP2(t, 300*time.Millisecond, func(w http.ResponseWriter, r *http.Request, isFirstConnection bool) {
		if isFirstConnection {
			<-r.Context().Done()
			return
		}
		holding(map[string]uint64{"/b/k": 7})(w, r)
	})
	if _, _, err := rider.Get(t.Context(), "b/k", ReadOptions{}); err != nil {
		t.Error(err)
	}
}

func TestARefusalCostsNoConnection(t *testing.T) {
	var requests atomic.Int32
	rider := overHTTP2(t, time.Minute, func(w http.ResponseWriter, r *http.Request, isFirstConnection bool) {
		if !isFirstConnection {
			t.Error("the read connected again")
		}
		if requests.Add(1) <= 2 {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		holding(map[string]uint64{"/b/k": 7})(w, r)
	})
	if _, _, err := rider.Get(t.Context(), "b/k", ReadOptions{}); err != nil {
		t.Error(err)
	}
}

func TestReadsWithShortDeadlinesLeaveAnHTTP2ConnectionThatHasGoneSilent(t *testing.T) {
	rider := overHTTP2(t, time.Minute, func(w http.ResponseWriter, r *http.Request, isFirstConnection bool) {
		if isFirstConnection {
			<-r.Context().Done()
			return
		}
		holding(map[string]uint64{"/b/k": 7})(w, r)
	})
	var err error
	for try := range 6 {
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond<<try)
		_, _, err = rider.Get(ctx, "b/k", ReadOptions{})
		cancel()
		if err == nil {
			return
		}
	}
	t.Errorf("no read with a short deadline left it: %v", err)
}

func TestADeadlineThatEndsBeforeAConnectionIsMadeCostsNoLaterOne(t *testing.T) {
	rider := overHTTP2(t, time.Minute, func(w http.ResponseWriter, r *http.Request, isFirstConnection bool) {
		if !isFirstConnection {
			t.Error("the read connected again")
		}
		holding(map[string]uint64{"/b/k": 7})(w, r)
	})
	late, cancel := context.WithTimeout(t.Context(), 0)
	defer cancel()
	if _, _, err := rider.Get(late, "b/k", ReadOptions{}); err == nil {
		t.Fatal("a read with no time succeeded")
	}
	for range 3 {
		if _, _, err := rider.Get(t.Context(), "b/k", ReadOptions{}); err != nil {
			t.Error(err)
		}
	}
}

func TestReadsWithShortDeadlinesLeaveASilentBox(t *testing.T) {
	silent := serving(t, func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() })
	rider := clientOf(t, silent, serving(t, holding(map[string]uint64{"/b/k": 7})))
	var err error
	for range 100 {
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		_, _, err = rider.Get(ctx, "b/k", ReadOptions{})
		cancel()
		if err == nil {
			return
		}
	}
	t.Errorf("no read left it: %v", err)
}

func TestLaterTriesAreNumberedAndNoneFollowsALaterBeforeItsTime(t *testing.T) {
	type request struct {
		try string
		at  time.Time
	}
	requests := make(chan request, 2*rounds)
	var boxes []string
	for _, answer := range []http.HandlerFunc{
		func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set(headerRetry, "later")
			w.Header().Set("Retry-After", "1")
			w.WriteHeader(http.StatusServiceUnavailable)
		},
		holding(map[string]uint64{"/b/k": 7}),
	} {
		box := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			requests <- request{try: r.Header.Get(headerTry), at: time.Now()}
			answer(w, r)
		}))
		defer box.Close()
		boxes = append(boxes, box.URL)
	}
	rider, err := New(Config{Boxes: boxes, Patience: time.Minute, NoDiscovery: true})
	if err != nil {
		t.Fatal(err)
	}
	if _, _, err := rider.Get(t.Context(), "b/k", ReadOptions{}); err != nil {
		t.Fatal(err)
	}
	first := <-requests
	second := <-requests
	if first.try != "" || second.try != "2" || second.at.Sub(first.at) < time.Second || len(requests) > 0 {
		t.Errorf("the tries were %v, %v and %d more", first, second, len(requests))
	}
}
