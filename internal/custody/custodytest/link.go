package custodytest

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer"
)

// A Link carries the chunks of copies, one after another. Other messages don't wait for it.
type Link struct {
	bytesPerS int64

	mu      sync.Mutex
	freeAt  time.Time
	carried int64
	filler  atomic.Int64
}

// Throttle puts a box behind a thin link, which outlasts a restart.
func (n *Network) Throttle(name roster.Box, bytesPerS int64) *Link {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.downlinks[name] = &Link{bytesPerS: bytesPerS}
	return n.downlinks[name]
}

// ThrottleSources has some boxes send all of their chunks over one thin link.
func (n *Network) ThrottleSources(bytesPerS int64, names ...roster.Box) *Link {
	n.mu.Lock()
	defer n.mu.Unlock()
	link := &Link{bytesPerS: bytesPerS}
	for _, name := range names {
		n.uplinks[name] = link
	}
	return link
}

// Carried counts the bytes that have been sent over the link, whether or not they were kept.
func (l *Link) Carried() int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.carried
}

// Filler counts the part of Carried with which boxes have tried their links.
func (l *Link) Filler() int64 { return l.filler.Load() }

// queue says when so many more bytes will have come.
func (l *Link) queue(bytes int64) time.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	if now := time.Now(); l.freeAt.Before(now) {
		l.freeAt = now
	}
	l.freeAt = l.freeAt.Add(time.Duration(bytes) * time.Second / time.Duration(l.bytesPerS))
	l.carried += bytes
	return l.freeAt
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

// overUplink holds a chunk back until it has crossed. One that nobody waits for any more takes its time on the link too.
func (n *Network) overUplink(name roster.Box, serve peer.Handler) peer.Handler {
	return func(ctx context.Context, from roster.Member, m peer.Message) ([]byte, error) {
		n.mu.Lock()
		link := n.uplinks[name]
		n.mu.Unlock()
		chunk, err := serve(ctx, from, m)
		if link != nil && !sleep.For(ctx, time.Until(link.queue(int64(len(chunk))))) {
			return nil, ctx.Err()
		}
		return chunk, err
	}
}

// A throttledFiller has the bytes with which a box tries its link cross the same links as chunks do. Carried counts them.
type throttledFiller struct {
	peer.Network
	network *Network
}

func (t throttledFiller) Call(ctx context.Context, to roster.Box, m peer.Message) (peer.Reply, error) {
	reply, err := t.Network.Call(ctx, to, m)
	if m.Kind != peer.KindFiller {
		return reply, err
	}
	t.network.mu.Lock()
	links := []*Link{t.network.uplinks[to], t.network.downlinks[t.Self().Box]}
	t.network.mu.Unlock()
	for _, link := range links {
		if link == nil {
			continue
		}
		link.filler.Add(int64(len(reply.Body)))
		if !sleep.For(ctx, time.Until(link.queue(int64(len(reply.Body))))) {
			return peer.Reply{}, ctx.Err()
		}
	}
	return reply, err
}

type throttledWriter struct {
	ctx  context.Context
	link *Link
	w    io.Writer
}

func (t throttledWriter) Write(p []byte) (int, error) {
	if !sleep.For(t.ctx, time.Until(t.link.queue(int64(len(p))))) {
		return 0, t.ctx.Err()
	}
	return t.w.Write(p)
}
