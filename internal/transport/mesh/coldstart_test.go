package mesh

import (
	"context"
	"fmt"
	"testing"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/identity"
	"harborline.example/tidewater/internal/transport/peer"
)

// enrolApart lists some boxes, each in a site of its own.
func (w *world) enrolApart(count int) (enrolled []*identity.Credentials) {
	for i := range count {
		enrolled = append(enrolled, w.enrol(roster.Box(fmt.Sprint("box", i)), roster.Site(fmt.Sprint("site", i))))
	}
	return enrolled
}

func TestASmallMessageThatMeetsALostPacketOpensNoLanes(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		w.window = firstWindow
		w.lossy = true
		a, _ := w.pair(nil)
		venue{world: w}.lag(200*time.Millisecond, func(_, _ *host) bool { return true })
		for range 10 {
			a.Send("b", peer.Message{Kind: kindEcho, Class: peer.Urgent})
			time.Sleep(50 * time.Millisecond)
		}
		time.Sleep(time.Second)
		if lanes := a.Stats().Lanes; lanes > 0 {
			t.Errorf("it opened %d lanes", lanes)
		}
	})
}

func TestABoxWhoseHandshakesAreSlowBeginsFewAtOnceAndIsReadyAllTheSame(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		w.oneWay = func(_, _ roster.Site) time.Duration { return 300 * time.Millisecond }
		var others []*host
		for _, credentials := range w.enrolApart(28) {
			other := w.start(credentials, nil)
			other.passive.Store(true)
			others = append(others, other)
		}
		late := w.start(w.enrol("late", "far"), nil)
		time.Sleep(5 * time.Second)
		if dials := late.Stats().Dials; dials > 10 {
			t.Errorf("it began %d dials in 5 s", dials)
		}
		began := time.Now()
		w.settle(late)
		if took := time.Since(began); took > longestSettling+time.Second {
			t.Errorf("it took %v to settle", took)
		}
		time.Sleep(time.Minute)
		if warm := late.Stats().Warm; warm != len(others) {
			t.Errorf("in the end it has %d connections", warm)
		}
	})
}

func TestADialIsNotGivenUpForBeingSlowWhileOthersAreSlowToo(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		w.oneWay = func(a, b roster.Site) time.Duration {
			if a == "site2" || b == "site2" {
				return connectTimeout * 3 / 4
			}
			return connectTimeout / 3
		}
		var hosts []*host
		for _, credentials := range w.enrolApart(3) {
			hosts = append(hosts, w.start(credentials, nil))
		}
		time.Sleep(15 * time.Second)
		if hosts[2].Stats().Warm == 0 {
			t.Error("no dial of the slowest box was seen through")
		}
	})
}

func TestABoxThatManyCallEveryFewSecondsDoesNotShakeHandsForEachCall(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		w.warmBoxes = 4
		var hosts []*host
		for _, credentials := range w.enrolApart(3 * maxConnections(w.warmBoxes)) {
			hosts = append(hosts, w.start(credentials, nil))
		}
		handshakesOfFourRounds := func() int64 {
			before := hosts[0].Stats().Handshakes
			for range 4 {
				time.Sleep(2 * inUseSpan)
				for _, h := range hosts[1:] {
					h.Send("box0", peer.Message{Kind: kindEcho})
				}
				time.Sleep(time.Second)
			}
			return hosts[0].Stats().Handshakes - before
		}
		handshakesOfFourRounds()
		if more := handshakesOfFourRounds(); more > 0 {
			t.Errorf("%d more handshakes", more)
		}
	})
}

// This one runs in real time, which alone passes while a goroutine waits for a mutex.
func TestAnOpenConnectionCarriesMessagesWhileTheMeshsLockIsHeld(t *testing.T) {
	meshes := overLoopback(t, nil, "a", "b")
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	for !lockIfJoinedByOne(meshes[0], meshes[1]) {
		if ctx.Err() != nil {
			t.Fatal("the boxes did not settle on one connection")
		}
		time.Sleep(settlePoll)
	}
	defer meshes[0].mu.Unlock()
	defer meshes[1].mu.Unlock()
	c := meshes[0].links["b"].current
	done := make(chan error, 1)
	go func() {
		c.Measured(time.Second) // as its reader does
		c.Narrow(false)         // as its writer does
		meshes[0].Send("b", peer.Message{Kind: kindEcho})
		_, err := c.Call(ctx, peer.Message{Kind: kindEcho})
		done <- err
	}()
	select {
	case err := <-done:
		if err != nil {
			t.Error(err)
		}
	case <-ctx.Done():
		t.Error("it waited for the lock")
	}
}

// lockIfJoinedByOne takes both boxes' locks, if they have just one connection and both use it.
func lockIfJoinedByOne(a, b *Mesh) bool {
	a.mu.Lock()
	b.mu.Lock()
	hasOne := func(l *link) bool { return l != nil && l.current != nil && len(l.connections) == 1 }
	there := a.links[b.cfg.Self.Box]
	back := b.links[a.cfg.Self.Box]
	if hasOne(there) && hasOne(back) && there.current.id == back.current.id {
		return true
	}
	a.mu.Unlock()
	b.mu.Unlock()
	return false
}

func TestALateTrustedBoxIsProbedNoMoreByManyOrdinaryBoxesThanByTen(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		voter := w.start(w.enrolTrusted("voter", "depot"), nil)
		v := venue{world: w}
		for _, credentials := range w.enrolApart(24) {
			v.others = append(v.others, w.start(credentials, nil))
		}
		w.settle(append(v.all(), voter)...)
		time.Sleep(5 * time.Second)
		v.setCable(voter, 100*time.Millisecond)
		const seconds = 20
		for range seconds {
			for _, judge := range v.others {
				judge.Probe("voter")
			}
			time.Sleep(time.Second)
		}
		if answers := voter.traffic.remote[peer.KindPing].messages.Load(); answers > 7*seconds/2 { // the gaps are random: 42 to 52, and 93 or more with ten boxes' gap
			t.Errorf("in %d s it answered %d probes", seconds, answers)
		}
	})
}
