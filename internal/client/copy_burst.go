// Code generated from client/burst.go. DO NOT EDIT.

package client

import (
	"cmp"
	"context"
	"net"
	"net/http"
	"sync"
	"time"
)

// uncheckedWrites may be under way at a box with no sign that it is still there.
const uncheckedWrites = 2

// A burst is the writes that are under way at one box. Idle connections outlive a box that goes silent, and each write that
// took one would end in doubt. So beyond the first few, a burst waits for one new connection to show that the box is there.
type burst struct {
	dialling chan struct{} // is held by the write that dials for the rest

	mu     sync.Mutex
	writes int
	// aliveAt is when the box last answered or took a connection, in this burst.
	aliveAt time.Time
	// failure is why it last took none, at failedAt.
	failure  error
	failedAt time.Time
}

func newBurst() *burst { return &burst{dialling: make(chan struct{}, 1)} }

// join counts a write, and must be followed by leave. It fails if the box takes no connection. A sign of life is good for patience.
func (b *burst) join(ctx context.Context, patience time.Duration, dial func() error) error {
	began := time.Now()
	b.mu.Lock()
	b.writes++
	isAmongFirst := b.writes <= uncheckedWrites
	b.mu.Unlock()
	if isAmongFirst {
		return nil
	}
	isKnown, err := b.verdict(began, patience)
	if isKnown {
		return err
	}
	select {
	case b.dialling <- struct{}{}:
		defer func() { <-b.dialling }()
	case <-ctx.Done():
		return ctx.Err()
	}
	isKnown, err = b.verdict(began, patience)
	if isKnown {
		return err
	}
	err = dial()
	if ctx.Err() == nil {
		b.note(err)
	}
	return err
}

// verdict is what is known of the box, for a write that began at some time.
func (b *burst) verdict(began time.Time, patience time.Duration) (isKnown bool, failure error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if began.Sub(b.aliveAt) < patience {
		return true, nil
	}
	return !b.failedAt.Before(began), b.failure
}

// note records that the box took no connection, or with nil, that it is there.
func (b *burst) note(failure error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if failure == nil {
		b.aliveAt = time.Now()
		return
	}
	b.failure = failure
	b.failedAt = time.Now()
}

func (b *burst) leave() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.writes--
	if b.writes == 0 {
		b.aliveAt = time.Time{}
	}
}

// checkDial connects as a transport would for a request, and hangs up. It finds no fault where it can't do that, as behind a proxy.
func checkDial(via http.RoundTripper, req *http.Request) error {
	transport, isPlain := via.(*http.Transport)
	if !isPlain || transport.DialContext == nil || transport.DialTLSContext != nil || isProxied(transport, req) {
		return nil
	}
	port := cmp.Or(req.URL.Port(), map[string]string{"http": "80", "https": "443"}[req.URL.Scheme])
	conn, err := transport.DialContext(req.Context(), "tcp", net.JoinHostPort(req.URL.Hostname(), port))
	if err == nil {
		conn.Close()
	}
	return err
}

func isProxied(transport *http.Transport, req *http.Request) bool {
	if transport.Proxy == nil {
		return false
	}
	proxy, err := transport.Proxy(req)
	return proxy != nil || err != nil
}
