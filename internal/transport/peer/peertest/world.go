// Package peertest joins boxes in memory, so that their real code can be tested against
// delays, cuts, pauses and kills. It uses only timers and channels, so it suits testing/synctest.
//
//	world := peertest.New(seed)
//	defer world.Close()
//	a := world.Add(roster.Member{Box: "a", Site: "north"}) // a peer.Network
package peertest

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/budget"
	"harborline.example/tidewater/internal/transport/liveness"
	"harborline.example/tidewater/internal/transport/peer"
)

const (
	// The round trips of a new World.
	defaultSiteRTT   = 2 * time.Millisecond
	defaultRemoteRTT = 20 * time.Millisecond
	// BreakAfter is how long a call waits on a message that was lost, as a real connection would before it is given up.
	BreakAfter = 5 * time.Second
	// probeEvery is how often a box that is awaited is probed.
	probeEvery = 500 * time.Millisecond
)

// A World is every box, and the links between them.
type World struct {
	mu         sync.Mutex
	random     *rand.Rand
	boxes      map[roster.Box]*Box
	rtt        func(a, b roster.Site) time.Duration
	jitter     time.Duration
	filter     func(from, to roster.Box, m peer.Message) bool
	cut        map[[2]roster.Box]bool // from, to
	cold       bool
	neighbours map[roster.Site][]peer.Neighbour
	intersite  int64
}

// New makes an empty World. The seed decides its jitter.
func New(seed uint64) *World {
	w := &World{random: rand.New(rand.NewPCG(seed, 0)), boxes: map[roster.Box]*Box{}, cut: map[[2]roster.Box]bool{}}
	w.SetRTT(func(a, b roster.Site) time.Duration {
		if a == b {
			return defaultSiteRTT
		}
		return defaultRemoteRTT
	})
	return w
}

// Add starts a box. If one of that name exists it is killed first, so this is also a restart.
// Until a handler is registered, messages of its kind are refused.
func (w *World) Add(self roster.Member) *Box {
	b := &Box{world: w, self: self, handlers: map[peer.Kind]peer.Handler{}, inline: map[peer.Kind]peer.InlineHandler{}, links: map[roster.Box]*liveness.Record{}}
	b.budget = budget.New(b.liveness.Lag)
	b.slowUntil = map[roster.Box]time.Time{}
	b.ignored = map[roster.Box]time.Time{}
	b.life, b.kill = context.WithCancel(context.Background())
	w.mu.Lock()
	defer w.mu.Unlock()
	if old := w.boxes[self.Box]; old != nil {
		old.kill()
	}
	w.boxes[self.Box] = b
	clear(w.neighbours)
	return b
}

// Roster lists every box that was ever added, dead or alive.
func (w *World) Roster() *roster.Roster {
	w.mu.Lock()
	defer w.mu.Unlock()
	var members []roster.Member
	for _, b := range w.boxes {
		members = append(members, b.self)
	}
	return roster.New(members)
}

// SetRTT sets the round trips between sites. They start as 2 ms inside a site and 20 ms outside.
func (w *World) SetRTT(rtt func(a, b roster.Site) time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.rtt = rtt
	w.neighbours = map[roster.Site][]peer.Neighbour{}
}

// SetJitter delays each message by a random time of up to d more, which reorders them.
func (w *World) SetJitter(d time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.jitter = d
}

// SetFilter has every request and notice shown to pass as it arrives, and lost if pass returns false.
// pass may block, to hold a message up, and may change the World. nil lets everything through.
func (w *World) SetFilter(pass func(from, to roster.Box, m peer.Message) bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.filter = pass
}

// SetCold has Link say that no connection is open, as between strangers in a large network. Messages still get through.
func (w *World) SetCold(cold bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.cold = cold
}

// CutOneWay silently loses everything that from sends to to, replies included.
func (w *World) CutOneWay(from, to roster.Box) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.cut[[2]roster.Box{from, to}] = true
}

// Isolate silently loses everything between these boxes and all the others that exist now.
func (w *World) Isolate(side ...roster.Box) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for other := range w.boxes {
		if slices.Contains(side, other) {
			continue
		}
		for _, box := range side {
			w.cut[[2]roster.Box{box, other}] = true
			w.cut[[2]roster.Box{other, box}] = true
		}
	}
}

// IsolateSites is Isolate for all the boxes of some sites.
func (w *World) IsolateSites(sites ...roster.Site) {
	var side []roster.Box
	for _, m := range w.Roster().Members() {
		if slices.Contains(sites, m.Site) {
			side = append(side, m.Box)
		}
	}
	w.Isolate(side...)
}

// Heal ends every cut.
func (w *World) Heal() {
	w.mu.Lock()
	defer w.mu.Unlock()
	clear(w.cut)
}

// Pause holds every message to and from a box until Resume. Its own timers keep running.
func (w *World) Pause(box roster.Box) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if b := w.boxes[box]; b.resumed == nil {
		b.resumed = make(chan struct{})
	}
}

// Resume delivers what Pause held up.
func (w *World) Resume(box roster.Box) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if b := w.boxes[box]; b.resumed != nil {
		close(b.resumed)
		b.resumed = nil
	}
}

// Kill ends a box's Context, its calls and its handlers' contexts. Calls to it fail until it is added again.
func (w *World) Kill(box roster.Box) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.boxes[box].kill()
}

// Close kills every box.
func (w *World) Close() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, b := range w.boxes {
		b.kill()
	}
}

// IntersiteBytes is the size of all the bodies that have been sent between sites.
func (w *World) IntersiteBytes() int64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.intersite
}

// carry takes size bytes one way, and reports whether they arrived. It gives up when ctx ends.
func (w *World) carry(ctx context.Context, from, to *Box, size int) bool {
	if from == to {
		return true
	}
	if !from.awake(ctx) {
		return false
	}
	w.mu.Lock()
	delay := w.rtt(from.self.Site, to.self.Site) / 2
	if w.jitter > 0 {
		delay += time.Duration(w.random.Int64N(int64(w.jitter)))
	}
	if from.self.Site != to.self.Site {
		w.intersite += int64(size)
	}
	w.mu.Unlock()
	if !sleep.For(ctx, delay) {
		return false
	}
	w.mu.Lock()
	cut := w.cut[[2]roster.Box{from.self.Box, to.self.Box}]
	w.mu.Unlock()
	if cut || !to.awake(ctx) {
		return false
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	to.recordLocked(from.self.Box).Hear(time.Now())
	if to.answersLocked(from.self.Box) {
		delete(to.ignored, from.self.Box)
	}
	return true
}
