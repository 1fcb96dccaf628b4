package writes

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/object"
)

var seeds = flag.Uint64("seeds", 300, "how many random scenarios to play")

const (
	connectionsInAScenario = 30
	// leastGap is what the kernel's dates can tell apart, with a tick of error on either side.
	leastGap = 3 * kernelTick
	// endless is a download that nobody reads, and longestWait is far more than a scenario's stalls add up to.
	endless     = 10 * time.Hour
	longestWait = time.Hour
)

// manner is how a connection's client behaves.
type manner int

const (
	waitsForItsAnswer manner = iota
	leaves
	leavesUnseen // until its body has been read
	pipelines    // and leaves soon, which doesn't end its requests' contexts
	manners
)

// A modelWrite is what a scenario makes one write do, and what came of it.
type modelWrite struct {
	number                         int // in the order of sending
	name                           object.Name
	token                          string
	manner                         manner
	size                           int64
	readTime, saveTime, commitTime time.Duration
	fails                          bool // at its commit
	isNamedInBody                  bool // as in S3's DeleteObjects
	// releases is set for a release, and has its name among others.
	releases []object.Name

	took        time.Duration
	isCommitted bool
}

func (w *modelWrite) String() string { return fmt.Sprintf("%+v", *w) }

func (w *modelWrite) names() []object.Name {
	if w.releases != nil {
		return w.releases
	}
	return []object.Name{w.name}
}

// isAbandonedRelease is for one that was rightly refused. It is no reason to refuse another.
func (w *modelWrite) isAbandonedRelease() bool {
	return w.releases != nil && w.manner != waitsForItsAnswer && !w.isCommitted
}

func (w *modelWrite) replaces(other *modelWrite) bool {
	areReleases := w.releases != nil && other.releases != nil
	return areReleases || slices.ContainsFunc(w.names(), func(name object.Name) bool { return slices.Contains(other.names(), name) })
}

// A connection is one whose client may be seen to leave at any moment, though its requests' contexts don't end.
type connection struct {
	*apitest.Sender
	hungUp atomic.Bool
	// spoke is when its last bytes came, if that wasn't as it was accepted.
	spoke atomic.Pointer[time.Time]
	// betweenRequests, unless nil, must be closed before the box comes to a request after the first.
	betweenRequests    <-chan struct{}
	arrived, idleSince time.Time
}

func newConnection() *connection { return &connection{Sender: apitest.Send(false)} }

func (c *connection) Peer() api.Peer { return c }
func (c *connection) HungUp() bool   { return c.hungUp.Load() }

func (c *connection) Arrived() time.Time   { return cmp.Or(c.arrived, c.Sender.Arrived()) }
func (c *connection) IdleSince() time.Time { return c.idleSince }

func (c *connection) SinceData() time.Duration {
	if spoke := c.spoke.Load(); spoke != nil {
		return time.Since(*spoke)
	}
	return c.Sender.SinceData()
}

// speak sends the rest of the connection's requests.
func (c *connection) speak(thenLeaves bool) {
	c.spoke.Store(new(time.Now()))
	c.hungUp.Store(thenLeaves)
}

func (c *connection) handle(handlers ...func(context.Context)) {
	var own []func(context.Context)
	for _, handler := range handlers {
		own = append(own, func(ctx context.Context) {
			if c.betweenRequests != nil && !c.IsFirst() && c.arrived.IsZero() {
				<-c.betweenRequests
				c.arrived = time.Now()
			}
			handler(api.WithClient(ctx, c))
			c.arrived = time.Time{}
			c.idleSince = time.Now()
		})
	}
	c.Handle(own...)
}

// A scenario is random connections at one port. In a calm one each sends one write, nothing stalls or fails, and no leaving is hidden.
type scenario struct {
	*port
	random *rand.Rand
	// hasExtras adds the rarer habits: connections that are opened early, and names that are in bodies.
	hasExtras   bool
	hasReleases bool
	isCalm      bool
	pool        []*connection // opened early, and yet to be used
	writes      []*modelWrite
	history     []*modelWrite // in the order of their commits, under the port's lock
}

func oneOf[T any](s *scenario, choices ...T) T { return choices[s.random.IntN(len(choices))] }

func (s *scenario) someTime() time.Duration {
	longest := oneOf(s, time.Millisecond, time.Millisecond, 100*time.Millisecond, time.Second)
	if !s.isCalm && s.random.IntN(30) == 0 {
		longest = 3 * patience
	}
	return time.Duration(s.random.Int64N(int64(longest)))
}

func (s *scenario) newWrite(token string, m manner) *modelWrite {
	w := &modelWrite{number: len(s.writes), token: token, manner: m}
	w.name = oneOf[object.Name](s, "b/k", "b/k", "b/l", "b/m.m3u8")
	w.size = oneOf[int64](s, short, chunked)
	w.readTime = s.someTime()
	w.saveTime = s.someTime()
	w.commitTime = min(s.someTime(), time.Second)
	w.fails = !s.isCalm && s.random.IntN(10) == 0
	w.isNamedInBody = s.hasExtras && s.random.IntN(8) == 0
	if s.hasReleases && s.random.IntN(4) == 0 {
		w.releases = []object.Name{w.name, oneOf[object.Name](s, "b/k", "b/l", "b/only-released")}
	}
	s.writes = append(s.writes, w)
	return w
}

func (s *scenario) connect() {
	token := oneOf(s, encoder, encoder, encoder, "other")
	m := manner(s.random.IntN(int(manners)))
	if s.isCalm {
		m = oneOf(s, waitsForItsAnswer, leaves)
	}
	c := newConnection()
	isFromPool := m == waitsForItsAnswer && len(s.pool) > 0 && s.random.IntN(2) == 0
	if isFromPool {
		c = s.pool[0]
		s.pool = s.pool[1:]
	}
	if s.hasExtras && s.random.IntN(4) == 0 {
		s.pool = append(s.pool, newConnection())
	}
	c.speak(m == leaves)
	requests := 1
	if m == pipelines {
		requests += s.random.IntN(6)
	}
	var handlers []func(context.Context)
	for range requests {
		if m == pipelines && s.random.IntN(4) == 0 {
			handlers = append(handlers, download(oneOf(s, s.someTime(), s.someTime(), endless)))
		}
		w := s.newWrite(token, m)
		handlers = append(handlers, s.handlerOf(w, c))
	}
	s.writing.Go(func() { c.handle(handlers...) })
	if m == pipelines {
		time.Sleep(oneOf(s, 0, kernelTick, time.Second))
		c.hungUp.Store(true)
	}
}

func (s *scenario) handlerOf(w *modelWrite, c *connection) func(context.Context) {
	return func(ctx context.Context) {
		defer func() { w.took = time.Since(c.Arrived()) }()
		if w.releases != nil {
			s.commitAll(ctx, w, c)
			return
		}
		if w.isNamedInBody {
			s.joinWhole(ctx, w, c)
			return
		}
		s.handler(w.token, w.name, w.size, w.manner == leaves, func(turn *Turn) {
			time.Sleep(w.readTime)
			if w.manner == leavesUnseen {
				c.hungUp.Store(true)
			}
			s.finish(w, turn)
		})(ctx)
	}
}

func (s *scenario) joinWhole(ctx context.Context, w *modelWrite, c *connection) {
	begun := time.Now()
	time.Sleep(w.readTime)
	if w.manner == leavesUnseen {
		c.hungUp.Store(true)
	}
	turn := s.queue.JoinWhole(ctx, w.name, w.token, begun)
	defer turn.Done()
	s.finish(w, turn)
}

func (s *scenario) commitAll(ctx context.Context, w *modelWrite, c *connection) {
	time.Sleep(w.readTime)
	if w.manner == leavesUnseen {
		c.hungUp.Store(true)
	}
	s.queue.CommitAll(ctx, "b", w.releases, w.token, func() error { return s.commit(w) })
}

func (s *scenario) finish(w *modelWrite, turn *Turn) {
	if _, err := io.Copy(io.Discard, turn.Body(strings.NewReader("bytes"))); err != nil {
		return
	}
	time.Sleep(w.saveTime)
	if turn.Await() == nil && s.commit(w) == nil {
		turn.Committed()
	}
}

func (s *scenario) commit(w *modelWrite) error {
	time.Sleep(w.commitTime / 2)
	if w.fails {
		return errors.New("the ledger refuses")
	}
	s.mu.Lock()
	s.history = append(s.history, w)
	s.mu.Unlock()
	w.isCommitted = true
	time.Sleep(w.commitTime / 2) // the ledger's answer is on its way
	return nil
}

func (s *scenario) play(t *testing.T) {
	if s.random.IntN(2) == 0 {
		s.importFor(t, oneOf(s, time.Second, 2*patience))
	}
	for range connectionsInAScenario {
		s.connect()
		time.Sleep(leastGap + s.someTime())
	}
	s.writing.Wait()
	time.Sleep(2 * patience) // for the import to end
	synctest.Wait()
}

func (s *scenario) checkNoneIsUndone(t *testing.T) {
	for i, w := range s.history {
		for _, replaced := range s.history[:i] {
			isOwedOrder := w.manner != waitsForItsAnswer && w.replaces(replaced) && w.token == replaced.token
			if isOwedOrder && w.number < replaced.number {
				t.Errorf("%v replaced the later %v", w, replaced)
			}
		}
	}
}

func (s *scenario) checkNoneIsRefusedForNothing(t *testing.T) {
	last := map[object.Name]*modelWrite{}
	for _, w := range s.writes {
		if w.isAbandonedRelease() {
			continue
		}
		for _, name := range w.names() {
			last[name] = w
		}
	}
	for _, w := range s.writes {
		isAwaitedRelease := w.releases != nil && w.manner == waitsForItsAnswer
		mustCommit := !w.fails && !w.isAbandonedRelease() && (s.isCalm || last[w.name] == w || isAwaitedRelease)
		if mustCommit && !w.isCommitted {
			t.Errorf("%v had no effect", w)
		}
	}
}

func (s *scenario) checkNobodyIsKeptWaiting(t *testing.T) {
	for _, w := range s.writes {
		if w.took > longestWait {
			t.Errorf("%v was kept waiting", w)
		}
	}
	if len(s.queue.byName)+len(s.queue.backlogs) > 0 {
		t.Errorf("left behind: %v and %v", s.queue.byName, s.queue.backlogs)
	}
}

// A seed fixes what the clients do, though not which of two goroutines that wake at once runs first.
func TestWhateverClientsDoNoneWhoHasLeftUndoesALaterWrite(t *testing.T) {
	playAll(t, false, false)
}

func TestNorDoesOneWithConnectionsOpenedEarlyAndNamesInBodies(t *testing.T) {
	playAll(t, true, false)
}

func TestNorDoesOneAmongReleases(t *testing.T) {
	playAll(t, true, true)
}

func playAll(t *testing.T, hasExtras, hasReleases bool) {
	for seed := range *seeds {
		synctest.Test(t, func(t *testing.T) {
			s := &scenario{port: newPort(roomyBytes), random: rand.New(rand.NewPCG(seed, 0)), isCalm: seed%4 == 0}
			s.hasExtras = hasExtras && !s.isCalm
			s.hasReleases = hasReleases
			s.play(t)
			s.checkNoneIsUndone(t)
			s.checkNoneIsRefusedForNothing(t)
			s.checkNobodyIsKeptWaiting(t)
			if t.Failed() {
				t.Log("with seed", seed)
			}
		})
	}
}
