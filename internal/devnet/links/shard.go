package links

import (
	"maps"
	"slices"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// tick is the least time between two alarms, and how early a packet may take its place in
// a link's queue. It lets one wake-up serve many packets. No packet is delivered early.
const tick = 100 * time.Microsecond

// crowdedGap is the least time between two of a shard's wake-ups on a machine that is one of several. Such
// a machine is short of CPU, and on a virtual one a wake-up costs more than a packet, to its sender too.
const crowdedGap = 300 * time.Microsecond

// A shard relays some hosts' outgoing connections, on one thread. An idle connection costs
// it two sockets and a few hundred bytes: no goroutine, buffer or timer.
type shard struct {
	plan   plan
	links  []link
	poller *poller
	epoch  time.Time     // when the monotonic clock read zero
	gap    time.Duration // the least between wake-ups
	woke   instant
	// deaf is for how long the loop ignored its sockets before it woke. That is counted in the lateness of what it then reads.
	deaf time.Duration

	mu         sync.Mutex // held by the loop unless it is waiting
	watchers   []watcher  // by file descriptor
	book       map[string]destination
	side       []bool // of the cut, by site
	capped     bool
	cables     map[int]Cable        // by host
	stalled    map[*stream]struct{} // by the cut
	runnable   []*stream            // have bytes to read, and may
	eventQueue eventQueue
	alarm      instant // when the poller's alarm is set for; zero if it is not
	spare      packetPool
	tally      tally
}

// A watcher is told when its socket's state changes, and not again while it stays the same.
type watcher interface{ notice(readiness) }

type readiness struct {
	fd                         int
	readable, writable, hungUp bool
}

func clockBytes(p plan) int { return (len(p.Links) + 1) * int(unsafe.Sizeof(clocks{})) }

func newShard(p plan, memoryFD int) (*shard, error) {
	memory, err := unix.Mmap(memoryFD, 0, clockBytes(p), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	s := &shard{
		plan:    p,
		epoch:   monotonicEpoch(),
		book:    map[string]destination{},
		side:    make([]bool, len(p.Sites)),
		capped:  true,
		cables:  map[int]Cable{},
		stalled: map[*stream]struct{}{},
		tally:   tally{In: make([]int64, len(p.Sites)), Out: make([]int64, len(p.Sites)), Dials: map[int]int64{}},
	}
	shared := unsafe.Slice((*clocks)(unsafe.Pointer(&memory[0])), len(p.Links))
	for i, spec := range p.Links {
		s.links = append(s.links, link{spec, &shared[i]})
	}
	if slices.ContainsFunc(p.Hosts, func(h host) bool { return h.Elsewhere }) {
		s.gap = crowdedGap
	}
	s.poller, err = newPoller()
	return s, err
}

// monotonicEpoch lines Go's cheap clock, which starts with the process, up with the machine's.
// Being preempted between the two readings would skew it, so the best of several is kept.
func monotonicEpoch() time.Time {
	var epoch time.Time
	for range 10 {
		var ts unix.Timespec
		unix.ClockGettime(unix.CLOCK_MONOTONIC, &ts)
		if e := time.Now().Add(-time.Duration(ts.Nano())); epoch.IsZero() || e.Before(epoch) {
			epoch = e
		}
	}
	return epoch
}

func (s *shard) now() instant { return time.Since(s.epoch) }

// run must not be locked to its thread. The runtime preempts it every 10 ms, and it would then sleep until another thread had woken it.
func (s *shard) run() error {
	var watchers []watcher
	var turn []*stream
	for block := true; ; {
		ready, err := s.await(block)
		if err != nil {
			return err
		}
		s.mu.Lock()
		// Look all up first: one watcher may close a descriptor, and the next reuse its number.
		watchers = watchers[:0]
		for _, r := range ready {
			watchers = append(watchers, s.watchers[r.fd])
		}
		for i, w := range watchers {
			w.notice(ready[i])
		}
		s.advance()
		// One packet for each stream in turn, so that a burst on one makes no other late.
		turn, s.runnable = s.runnable, turn[:0]
		for _, st := range turn {
			st.read()
			s.advance()
		}
		block = len(s.runnable) == 0
		s.mu.Unlock()
	}
}

// await returns the sockets that have changed. With block, it waits for one or for a packet to fall due, and for the gap to pass.
func (s *shard) await(block bool) ([]readiness, error) {
	if !block {
		return s.poller.wait(false)
	}
	defer func() { s.woke = s.now() }()
	began := s.now()
	s.deaf = 0
	if left := s.woke + s.gap - began; left > 0 {
		doze(left)
		s.deaf = s.now() - began
		if ready, err := s.poller.wait(false); len(ready) > 0 || err != nil {
			return ready, err // with no alarm set, which on a virtual machine is dear
		}
	}
	s.mu.Lock()
	isDue := s.deaf > 0 && len(s.eventQueue) > 0 && s.eventQueue[0].at <= s.now()
	block = !isDue && len(s.runnable) == 0
	if block {
		s.deaf = 0
		s.setAlarm()
	}
	s.mu.Unlock()
	return s.poller.wait(block)
}

// advance moves every packet that is due.
func (s *shard) advance() {
	for len(s.eventQueue) > 0 {
		now := s.now()
		if s.eventQueue[0].at > now {
			return
		}
		p := s.eventQueue.pop()
		p.stream.move(p, now)
	}
}

func (s *shard) setAlarm() {
	if len(s.eventQueue) == 0 {
		return
	}
	now := s.now()
	at := max(s.eventQueue[0].at, now+1)
	if s.alarm > now && s.alarm <= at+tick/2 {
		return // the one that is set will do
	}
	if s.alarm <= now {
		at = max(at, s.alarm+tick)
	}
	s.alarm = at
	s.poller.setAlarm(at - now)
}

func (s *shard) watch(fd int, w watcher) error {
	if fd >= len(s.watchers) {
		s.watchers = append(s.watchers, make([]watcher, fd+1-len(s.watchers))...)
	}
	s.watchers[fd] = w
	return s.poller.add(fd)
}

func (s *shard) closeSocket(fd int) {
	s.watchers[fd] = nil
	unix.Close(fd)
}

func (s *shard) trouble(what string, err error) {
	if s.tally.Trouble == "" {
		s.tally.Trouble = what + ": " + err.Error()
	}
}

func (s *shard) obey(o shardMessage) reply {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case o.Listen != nil:
		addr, err := s.listen(*o.Listen)
		if err != nil {
			return reply{Error: "opening a relay port: " + err.Error()}
		}
		return reply{Addr: addr}
	case o.Register != nil:
		s.book[o.Register.Name] = o.Register.To
	case o.Capped != nil:
		s.capped = *o.Capped
	case o.NanosPerByte != nil:
		for link, nanos := range o.NanosPerByte {
			s.links[link].NanosPerByte = nanos
		}
	case o.Cable != nil:
		s.cables[o.Cable.Host] = o.Cable.Cable
	case o.Cut != nil:
		s.side = o.Cut
		for st := range s.stalled {
			if !st.cut() {
				delete(s.stalled, st)
				st.resume()
			}
		}
		s.alarm = 0
		s.poller.setAlarm(1) // wake the loop for what has resumed
	case o.Tally:
		t := s.tally
		t.In = slices.Clone(t.In)
		t.Out = slices.Clone(t.Out)
		t.Dials = maps.Clone(t.Dials)
		return reply{Tally: &t}
	}
	return reply{}
}
