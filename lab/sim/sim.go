// Package sim runs whole networks of boxes in one process, on a simulated network, disk and clock. The
// ledger, custody, publishing and delivery are the production code. A seed draws the network, what its
// clients do, and the faults; then everything is healed, and the network must come to rest.
//
//	box, seams, ledgerfiles   one box, and the places where faults get into it
//	faults, chains, clocks, disks, mend  what goes wrong, and how it ends
//	clients, writers          what is asked of the network meanwhile
//	floor, answers            the promises, checked as it happens
//	rest                      what must be true at the end
//	soak/                     the command for many seeds, which also makes each repeat exactly
package sim

import (
	"context"
	"fmt"
	"hash"
	"hash/fnv"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer/peertest"
)

const (
	// A run is so many storms, each followed by a lull in which the voters must settle.
	storms = 2
	// idleAfter shrinks placement's time scales, so that copies clone, migrate and dissolve within a run.
	idleAfter = 10 * time.Second
	// A tight disk is full after a few large versions, and a roomy one never is.
	tightBytes = 250_000
	roomyBytes = 64 << 20
)

// A sim is one run of one seed.
type sim struct {
	t     *testing.T
	seed  uint64
	story io.Writer
	began time.Time
	world *peertest.World
	boxes []*box
	files *ledgerFiles
	work  sync.WaitGroup // the clients, and all that they start

	// mu guards what follows, and the boxes. Only the outside process takes it.
	mu           sync.Mutex
	random       *rand.Rand
	counts       map[string]int
	digest       hash.Hash64 // of everything that happened and when, to compare two runs
	sharedFaults sharedFaults
	history      history
}

// Extras are faults that come on top of a seed's own, and leave those as they were.
type Extras struct {
	// Chains begins each storm with large publishes, and faults that are aimed at them.
	Chains bool
	// Disks begins each storm with a disk that gives errors, or is read-only.
	Disks bool
}

// Run plays a seed, and fails the test if a promise is broken. With story it logs all that happens.
func Run(t *testing.T, seed uint64, extras Extras, story bool) {
	shapes := [][]int{{2, 2}, {3, 2}, {2, 2, 1}, {2, 2, 2}, {2, 2, 1, 1}, {2, 2, 1, 1, 1}, {3, 3, 3}, {2, 2, 2, 2}}
	play(t, seed, pick(rand.New(rand.NewPCG(seed, 0)), shapes), story, func(s *sim) {
		ctx, stopClients := context.WithCancel(context.Background())
		defer stopClients()
		s.jumpClocks(ctx, rand.New(rand.NewPCG(seed, 400)))
		s.startClients(ctx)
		for i := range storms {
			random := rand.New(rand.NewPCG(seed, uint64(100+i)))
			if extras.Disks {
				s.wait(5 * time.Second) // for there to be some copies
				s.sickenDisk(rand.New(rand.NewPCG(seed, uint64(400+i))))
			}
			if extras.Chains {
				s.breakChains(rand.New(rand.NewPCG(seed, uint64(300+i))))
			}
			s.storm(random)
			s.lull()
			s.wait(upTo(random, 2*visibleIn)) // often long enough for the deadline to fall due everywhere
		}
	})
}

// play starts a network with so many boxes in each site, runs a script that leaves it healed, and has it come to rest.
func play(t *testing.T, seed uint64, shape []int, story bool, script func(*sim)) {
	seedRuntime(t, seed)
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		s := &sim{
			t: t, seed: seed, story: io.Discard, began: time.Now(), world: peertest.New(seed), files: newLedgerFiles(),
			random: rand.New(rand.NewPCG(seed, 1)), counts: map[string]int{}, digest: fnv.New64a(), history: newHistory(),
			sharedFaults: sharedFaults{cutUntil: map[link]time.Time{}},
		}
		if story {
			s.story = os.Stdout // t.Output takes locks, which would change the schedule
		}
		s.draw(shape, dir)
		fullWhen(s.ledgerIsFull)
		defer s.end()
		for _, b := range s.boxes {
			s.start(b)
			s.backUp(b)
		}
		s.lull()
		script(s)
		s.work.Wait()
		s.comeToRest()
	})
}

// draw lays out the boxes. The first two of each of the first two sites are roomy, so there is always room for a floor.
func (s *sim) draw(shape []int, dir string) {
	allTrusted := len(shape) < 3 || s.random.IntN(2) == 0
	someTight := s.random.IntN(2) == 0
	for site, boxes := range shape {
		for i := range boxes {
			m := roster.Member{
				Box: roster.Box(fmt.Sprintf("s%d-%d", site, i)), Site: roster.Site(fmt.Sprint("s", site)),
				Trusted: allTrusted || i == 0, DiskBytes: roomyBytes,
			}
			if someTight && (site > 1 || i > 1) {
				m.DiskBytes = tightBytes
			}
			s.boxes = append(s.boxes, newBox(m, process(1+len(s.boxes)), dir))
		}
	}
	s.world.SetRTT(func(a, b roster.Site) time.Duration {
		if a == b {
			return 2 * time.Millisecond
		}
		return time.Duration(5+roster.Score(min(a, b)+max(a, b), s.seed)%76) * time.Millisecond
	})
	jitter := []time.Duration{time.Millisecond, 5 * time.Millisecond, 30 * time.Millisecond}[s.random.IntN(3)]
	s.world.SetJitter(jitter)
	s.world.SetFilter(s.carry)
	s.tell("sites of %v boxes, all trusted: %v, some tight: %v, jitter %v", shape, allTrusted, someTight, jitter)
}

// end stops every box. If a goroutine of theirs is left, synctest fails the test.
func (s *sim) end() {
	s.locked(func() {
		s.counts["simulated seconds"] = int(time.Since(s.began).Seconds())
		for _, b := range s.boxes {
			s.killLocked(b)
		}
	})
	s.work.Wait()
	for _, b := range s.boxes {
		s.bury(b)
	}
	time.Sleep(time.Hour) // for messages in flight, and timers
	s.locked(func() {
		for _, what := range slices.Sorted(maps.Keys(s.counts)) {
			s.t.Logf("counted %d %s", s.counts[what], what)
		}
		s.t.Logf("digest %x", s.digest.Sum64())
	})
}

// locked runs f under mu, outside every box, so that freezing one can't hold the others up.
func (s *sim) locked(f func()) {
	defer become(become(outside))
	s.mu.Lock()
	defer s.mu.Unlock()
	f()
}

// tell adds a line to the story. Hold mu.
func (s *sim) tell(format string, args ...any) {
	fmt.Fprintf(io.MultiWriter(s.digest, s.story), "%8.3f "+format+"\n", append([]any{s.clock(time.Now())}, args...)...)
}

// clock is a moment as the story gives it, in seconds.
func (s *sim) clock(at time.Time) float64 { return at.Sub(s.began).Seconds() }

// A checker is one promise, or one more thing that must always hold.
type checker string

const (
	saved     checker = "saved"     // an acknowledged version is on three boxes in two sites, and stays in every catalogue
	exact     checker = "exact"     // a read gets a published version's bytes, or a refusal that is true
	forwards  checker = "forwards"  // no client goes backwards
	visible   checker = "visible"   // a version is served within ten seconds, and old ones are meanwhile
	kept      checker = "kept"      // no move or dissolve takes a version below its floor
	dated     checker = "dated"     // no one wrong clock changes what a box takes the date to be
	caughtUp  checker = "caught-up" // a box on an old or empty disk answers nothing until it has all that it had
	budgeted  checker = "budgeted"  // no disk holds more than its budget
	tidy      checker = "tidy"      // at rest, there are three copies of each version and no other bytes
	recovered checker = "recovered" // once healed, the network works again
)

// broken fails the test.
func (s *sim) broken(c checker, format string, args ...any) {
	s.t.Errorf("BROKEN %s: %s (seed %d, at %.3f)", c, fmt.Sprintf(format, args...), s.seed, s.clock(time.Now()))
}

func pick[T any](random *rand.Rand, from []T) T { return from[random.IntN(len(from))] }

// upTo is a time between a millisecond and limit.
func upTo(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Millisecond + time.Duration(random.Int64N(int64(limit)))
}
