package peertest

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/buffer"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/budget"
	"harborline.example/tidewater/internal/transport/liveness"
	"harborline.example/tidewater/internal/transport/peer"
)

// A Box is one run of one box, from Add until it is killed. It implements peer.Network.
type Box struct {
	world    *World
	self     roster.Member
	life     context.Context
	kill     context.CancelFunc
	liveness liveness.Detector
	budget   *budget.Budget

	// Guarded by world.mu.
	handlers map[peer.Kind]peer.Handler
	inline   map[peer.Kind]peer.InlineHandler
	links    map[roster.Box]*liveness.Record
	ignored  map[roster.Box]time.Time
	resumed  chan struct{} // nil unless paused
	slow     bool
	late     bool
	stalling bool
	// slowUntil has the boxes that have straggled.
	slowUntil map[roster.Box]time.Time
}

var _ peer.Network = (*Box)(nil)

// Context ends when the box is killed. Run the box's parts under it.
func (b *Box) Context() context.Context { return b.life }

// Self implements peer.Network.
func (b *Box) Self() roster.Member { return b.self }

// Budget implements peer.Network.
func (b *Box) Budget() *budget.Budget { return b.budget }

// Handle implements peer.Network.
func (b *Box) Handle(kind peer.Kind, h peer.Handler) {
	b.world.mu.Lock()
	defer b.world.mu.Unlock()
	b.handlers[kind] = h
}

// HandleInline implements peer.Network.
func (b *Box) HandleInline(kind peer.Kind, h peer.InlineHandler) {
	b.world.mu.Lock()
	defer b.world.mu.Unlock()
	b.inline[kind] = h
}

type outcome struct {
	reply peer.Reply
	err   error
}

// Call implements peer.Network. A request that has left is handled even if the caller then gives up.
func (b *Box) Call(ctx context.Context, to roster.Box, m peer.Message) (peer.Reply, error) {
	if len(m.Body) > peer.MaxBodyBytes {
		return peer.Reply{}, object.Refuse(object.TooLarge, "a message may have at most %d bytes", peer.MaxBodyBytes)
	}
	if err := ctx.Err(); err != nil {
		return peer.Reply{}, err
	}
	m.Tag = [16]byte{}
	wanted, giveUp := context.WithCancel(b.life)
	defer giveUp()
	done := make(chan outcome, 1)
	go func() { done <- b.exchange(wanted, to, m) }()
	select {
	case o := <-done:
		return o.reply, o.err
	case <-ctx.Done():
		return peer.Reply{}, ctx.Err()
	case <-b.life.Done():
		return peer.Reply{}, unreachable(to)
	}
}

// exchange is one request and its reply. wanted ends when the caller gives up.
func (b *Box) exchange(wanted context.Context, to roster.Box, m peer.Message) outcome {
	start := time.Now()
	other, arrived := b.deliver(to, m)
	if arrived {
		ctx, cancel := context.WithCancel(other.life)
		defer cancel()
		defer context.AfterFunc(wanted, cancel)()
		began := time.Now()
		body, err := other.handle(ctx, b.self, m)
		handling := time.Since(began)
		if wanted.Err() == nil && other.life.Err() == nil && b.world.carry(b.life, other, b, len(body)) {
			return outcome{peer.Reply{Body: body, Transit: time.Since(start) - handling}, err}
		}
	}
	if other != nil && other.life.Err() == nil {
		sleep.For(wanted, BreakAfter)
	}
	if wanted.Err() == nil {
		b.suspect(to)
	}
	return outcome{err: unreachable(to)}
}

// Send implements peer.Network.
func (b *Box) Send(to roster.Box, m peer.Message) {
	if len(m.Body) > peer.MaxBodyBytes {
		return
	}
	go func() {
		if other, arrived := b.deliver(to, m); arrived {
			other.notice(b.self, m)
		}
	}()
}

// Withdraw implements peer.Network. Here every notice leaves at once.
func (b *Box) Withdraw(roster.Box, peer.Kind, func([16]byte) bool) [][16]byte { return nil }

func (b *Box) notice(from roster.Member, m peer.Message) {
	b.world.mu.Lock()
	h := b.inline[m.Kind]
	b.world.mu.Unlock()
	if h == nil {
		_, _ = b.handle(b.life, from, m) // a notice has no reply
		return
	}
	// Buffers are reused as in the mesh, so that a test sees the wrong bytes if one is erased too soon.
	received := buffer.Get(len(m.Body))
	copy(received.Data, m.Body)
	m.Ref.Release()
	m.Body = received.Data
	m.Ref = received.Ref
	h(certified(from), m)
}

// certified is what a certificate says of a box.
func certified(m roster.Member) roster.Member {
	return roster.Member{Box: m.Box, Site: m.Site, Trusted: m.Trusted, Key: m.Key}
}

// deliver carries m to the box now running under that name, if there is one.
func (b *Box) deliver(to roster.Box, m peer.Message) (other *Box, arrived bool) {
	b.world.mu.Lock()
	other = b.world.boxes[to]
	pass := b.world.filter
	b.world.mu.Unlock()
	if other == nil || b.life.Err() != nil {
		return nil, false
	}
	arrived = b.world.carry(b.life, b, other, len(m.Body)) && (pass == nil || pass(b.self.Box, to, m))
	return other, arrived && other.life.Err() == nil
}

func (b *Box) handle(ctx context.Context, from roster.Member, m peer.Message) ([]byte, error) {
	b.world.mu.Lock()
	h := b.handlers[m.Kind]
	b.world.mu.Unlock()
	if h == nil {
		return nil, object.Refuse(object.NotNow, "%s does not handle messages of kind %d", b.self.Box, m.Kind)
	}
	m.Body = bytes.Clone(m.Body)
	body, err := h(ctx, certified(from), m)
	switch {
	case err != nil:
		refusal := *object.AsRefusal(err)
		return nil, &refusal
	case len(body) > peer.MaxBodyBytes:
		return nil, object.Refuse(object.NotNow, "a reply may have at most %d bytes", peer.MaxBodyBytes)
	}
	return bytes.Clone(body), nil
}

// awake waits while the box is paused, and reports false if ctx ends first.
func (b *Box) awake(ctx context.Context) bool {
	b.world.mu.Lock()
	resumed := b.resumed
	b.world.mu.Unlock()
	if resumed == nil {
		return true
	}
	select {
	case <-resumed:
	case <-b.life.Done():
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// Link implements peer.Network. Suspicion ends as soon as a probe would have been answered.
func (b *Box) Link(to roster.Box) peer.Link {
	w := b.world
	w.mu.Lock()
	defer w.mu.Unlock()
	alive := b.recordLocked(to)
	if b.answersLocked(to) && !alive.SilentSince().IsZero() {
		alive.Hear(time.Now())
	}
	running := w.boxes[to] != nil && w.boxes[to].life.Err() == nil
	slow := running && w.boxes[to].slow
	return peer.Link{Warm: running && !w.cold, Suspect: !running || alive.Suspect(), Ignored: b.ignored[to], Heard: alive.Heard(), Slow: slow || b.findsSlowLocked(to), Aside: slow,
		Late: running && w.boxes[to].late, Stalling: running && w.boxes[to].stalling}
}

// answersLocked reports whether a probe of another box would be answered now.
func (b *Box) answersLocked(to roster.Box) bool {
	w := b.world
	other := w.boxes[to]
	if other == nil || other.life.Err() != nil || other.resumed != nil {
		return false
	}
	return !w.cut[[2]roster.Box{b.self.Box, to}] && !w.cut[[2]roster.Box{to, b.self.Box}]
}

// Ignored implements peer.Network.
func (b *Box) Ignored(to roster.Box, asked time.Time) {
	b.world.mu.Lock()
	defer b.world.mu.Unlock()
	if asked.After(b.ignored[to]) {
		b.ignored[to] = asked
	}
	b.recordLocked(to).Fail()
}

// Await implements peer.Network. It looks as often as a mesh probes.
func (b *Box) Await(ctx context.Context, boxes ...roster.Box) error {
	for !slices.ContainsFunc(boxes, b.probe) {
		if !sleep.For(ctx, probeEvery) {
			return ctx.Err()
		}
	}
	return nil
}

// probe reports whether a box is no suspect. If it would answer, it is taken to have done so.
func (b *Box) probe(to roster.Box) bool {
	b.world.mu.Lock()
	if b.answersLocked(to) {
		delete(b.ignored, to)
	}
	b.world.mu.Unlock()
	return !b.Link(to).Suspect
}

// Arriving implements peer.Network. Messages come whole.
func (b *Box) Arriving(roster.Box) time.Time { return time.Time{} }

// Probe implements peer.Network.
func (b *Box) Probe(to roster.Box) {
	w := b.world
	w.mu.Lock()
	defer w.mu.Unlock()
	if other := w.boxes[to]; other != nil {
		b.recordLocked(to).TimeSilence(&b.liveness, liveness.Path{Far: other.self.Site != b.self.Site, RTT: w.rtt(b.self.Site, other.self.Site)})
	}
}

func (b *Box) suspect(to roster.Box) {
	b.world.mu.Lock()
	defer b.world.mu.Unlock()
	b.recordLocked(to).Fail()
}

func (b *Box) recordLocked(of roster.Box) *liveness.Record {
	if b.links[of] == nil {
		b.links[of] = new(liveness.Record)
	}
	return b.links[of]
}

// RTT implements peer.Network.
func (b *Box) RTT(site roster.Site) (time.Duration, bool) {
	b.world.mu.Lock()
	defer b.world.mu.Unlock()
	return b.world.rtt(b.self.Site, site), true
}

// Neighbours implements peer.Network.
func (b *Box) Neighbours() []peer.Neighbour {
	w := b.world
	w.mu.Lock()
	defer w.mu.Unlock()
	near, ok := w.neighbours[b.self.Site]
	if ok {
		return near
	}
	for _, other := range w.boxes {
		if site := other.self.Site; site != b.self.Site {
			near = append(near, peer.Neighbour{Site: site, RTT: w.rtt(b.self.Site, site)})
		}
	}
	slices.SortFunc(near, func(x, y peer.Neighbour) int { return cmp.Or(cmp.Compare(x.RTT, y.RTT), cmp.Compare(x.Site, y.Site)) })
	near = slices.Compact(near)
	w.neighbours[b.self.Site] = near
	return near
}

func unreachable(to roster.Box) error { return fmt.Errorf("%s: %w", to, peer.ErrUnreachable) }
