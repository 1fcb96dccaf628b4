package custodytest

import (
	"context"
	"io"
	"sync"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
)

// A Downlink carries the chunks of a box's copies, one after another. Other messages don't wait for it.
type Downlink struct {
	bytesPerS int64

	mu      sync.Mutex
	freeAt  time.Time
	carried int64
}

// Throttle puts a box behind a thin link, which outlasts a restart.
func (n *Network) Throttle(name roster.Box, bytesPerS int64) *Downlink {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.downlinks[name] = &Downlink{bytesPerS: bytesPerS}
	return n.downlinks[name]
}

// Carried counts the bytes that have been sent down the link, whether or not they were kept.
func (d *Downlink) Carried() int64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.carried
}

// queue says when so many more bytes will have come.
func (d *Downlink) queue(bytes int64) time.Time {
	d.mu.Lock()
	defer d.mu.Unlock()
	if now := time.Now(); d.freeAt.Before(now) {
		d.freeAt = now
	}
	d.freeAt = d.freeAt.Add(time.Duration(bytes) * time.Second / time.Duration(d.bytesPerS))
	d.carried += bytes
	return d.freeAt
}

type pullFunc = func(ctx context.Context, rec object.Record, from []roster.Box, urgent bool, w io.Writer) error

func (n *Network) throttled(name roster.Box, pull pullFunc) pullFunc {
	return func(ctx context.Context, rec object.Record, from []roster.Box, urgent bool, w io.Writer) error {
		n.mu.Lock()
		link := n.downlinks[name]
		n.mu.Unlock()
		if link != nil {
			w = throttledWriter{ctx: ctx, link: link, w: w}
		}
		return pull(ctx, rec, from, urgent, w)
	}
}

type throttledWriter struct {
	ctx  context.Context
	link *Downlink
	w    io.Writer
}

func (t throttledWriter) Write(p []byte) (int, error) {
	if !sleep.For(t.ctx, time.Until(t.link.queue(int64(len(p))))) {
		return 0, t.ctx.Err()
	}
	return t.w.Write(p)
}
