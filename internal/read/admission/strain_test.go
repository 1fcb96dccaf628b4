package admission

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/object"
)

func TestOnePauseIsNotStarvationButThreeStallsInARowAre(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var g Gauge
		stall := func(length time.Duration) {
			time.Sleep(keenEvery + length)
			g.note(length, time.Now())
		}
		if stall(time.Minute); g.Starved() || g.Gate.Limited() {
			t.Fatal("one pause counted as overload")
		}
		stall(time.Second)
		if stall(5 * time.Second); !g.Starved() || !g.Gate.Limited() {
			t.Fatal("three stalls did not")
		}
		for range 50 {
			stall(0)
		}
		if g.Starved() || g.Gate.Limited() || g.Lag() > noticeableLag {
			t.Fatal("it never recovered")
		}
	})
}

// Seed 7311788 of the simulation found this: the box refused versions of which it had a floor copy.
func TestPausesWithACalmSecondBetweenThemAreNotStarvation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var g Gauge
		for _, pause := range []time.Duration{5100 * time.Millisecond, 2100 * time.Millisecond, 1800 * time.Millisecond} {
			for range time.Second / keenEvery {
				time.Sleep(keenEvery)
				g.note(0, time.Now())
			}
			time.Sleep(pause)
			g.note(pause, time.Now())
		}
		if g.Starved() {
			t.Fatal("it took three pauses for a lack of CPU")
		}
	})
}

func TestAStarvedBoxBelievesASilenceOnlyAfterItsTurnsAtListening(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var g Gauge
		turns := func(n int, stall time.Duration) {
			for range n {
				time.Sleep(keenEvery + stall)
				g.note(stall, time.Now())
			}
		}
		if g.Deaf(time.Now()) {
			t.Fatal("a healthy box doubts its ears")
		}
		turns(stallsToStarve, time.Minute)
		since := time.Now()
		if turns(listenTurns-1, time.Minute); !g.Deaf(since) {
			t.Fatal("minutes in which it hardly ran passed for silence")
		}
		if turns(1, time.Minute); g.Deaf(since) || !g.Starved() {
			t.Fatal("it never believes a silence while it is starved")
		}
		since = time.Now()
		if turns(listenTurns, stallLag); !g.Deaf(since) {
			t.Fatal("quick turns left others no time to answer")
		}
	})
}

func TestNobodyIsRefusedForHavingWaitedThroughAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, verdict := full(t), make(chan error)
		go func() { verdict <- g.Enter(t.Context()) }()
		time.Sleep(time.Minute)
		g.adjust(time.Minute)
		g.Leave()
		if err := <-verdict; err != nil {
			t.Error(err)
		}
	})
}

func TestNorForHavingWaitedWhileTheBoxRanInSnatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, verdict := full(t), make(chan error)
		go func() { verdict <- g.Enter(t.Context()) }()
		for range 20 {
			time.Sleep(time.Second)
			g.adjust(time.Second - keenEvery)
		}
		g.Leave()
		if err := <-verdict; err != nil {
			t.Error(err)
		}
	})
}

func TestAFloodThatWaitsInTheSocketsIsSeenThoughNoTimerIsLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var g Gate
		enter := func(unread time.Duration) error {
			return g.Enter(context.WithValue(t.Context(), Unread{}, unread))
		}
		pass := func(reads int, unread time.Duration) {
			for range reads {
				if err := enter(unread); err != nil {
					t.Fatal(err)
				}
				g.Leave()
			}
		}
		if pass(floodLate/2, time.Second); g.Limited() {
			t.Fatal("a few late reads were taken for a flood")
		}
		if pass(floodLate/2, time.Second); !g.Limited() {
			t.Fatal("a flood went unseen")
		}
		g.shedding = true
		if enter(time.Second) == nil {
			t.Fatal("in a lasting overload, a read was begun that was already late")
		}
		for range drainLimit {
			_ = enter(0)
		}
		if enter(0) == nil {
			t.Fatal("it left no time to drain the sockets")
		}
		time.Sleep(drainTime)
		pass(1, 0)
	})
}

// afterAPause offers a box the reads of a 13 s pause all at once, and then more for 3 s, each of which lay for unread.
func afterAPause(t *testing.T, work, unread time.Duration) *Gate {
	var g Gauge
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	g.note(13*time.Second, time.Now()) // the gauge's own timer was as late
	go g.Run(ctx)
	var reads sync.WaitGroup
	read := func(unread time.Duration) {
		reads.Go(func() {
			if g.Gate.Enter(context.WithValue(ctx, Unread{}, unread)) == nil {
				time.Sleep(work)
				g.Gate.Leave()
			}
		})
		synctest.Wait()
	}
	const gap = 7 * time.Millisecond
	for lay := 13 * time.Second; lay > 0; lay -= gap {
		read(lay)
	}
	if !g.Gate.Limited() {
		t.Error("they were all begun at once, though it could have been a flood")
	}
	for began := time.Now(); time.Since(began) < 3*time.Second; time.Sleep(gap) {
		read(unread)
	}
	reads.Wait()
	return &g.Gate
}

func TestTheReadsThatAPauseLeftAreQueuedAndNotRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if shed := afterAPause(t, 50*time.Millisecond, 0).Shed(); shed > 0 {
			t.Errorf("a box with CPU to spare refused %d reads", shed)
		}
	})
}

func TestAFloodThatBeginsInAPauseIsShedSoonAfter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lastSecond = 140 // of the reads that keep coming
		calm, flooded := afterAPause(t, 2*time.Second, 0).Shed(), afterAPause(t, 2*time.Second, 2*time.Second).Shed()
		if flooded < calm+lastSecond {
			t.Errorf("every read has lain for 2 s, and %d were refused; with none late, %d were", flooded, calm)
		}
	})
}

// full is a gate at its least limit, with every place taken.
func full(t *testing.T) *Gate {
	g := new(Gate)
	g.adjust(time.Second)
	g.adjust(time.Second)
	for range leastLimit {
		if err := g.Enter(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	return g
}

func TestAShortQueueIsServedInOrderAndAnOldOneNewestFirst(t *testing.T) {
	for wait, want := range map[time.Duration][]int{0: {0, 1, 2}, time.Second: {2, 1, 0}} {
		synctest.Test(t, func(t *testing.T) {
			g := full(t)
			var order []int
			for i := range 3 {
				go func() {
					if g.Enter(t.Context()) == nil {
						order = append(order, i)
					}
				}()
				synctest.Wait()
			}
			time.Sleep(wait)
			for range 3 {
				g.Leave()
				synctest.Wait()
			}
			if !slices.Equal(order, want) {
				t.Errorf("after %v they entered in the order %v, want %v", wait, order, want)
			}
		})
	}
}

func TestOnlyLastingOverloadRefuses(t *testing.T) {
	for wait, refused := range map[time.Duration]bool{maxWait / 2: false, 2 * maxWait: true} {
		synctest.Test(t, func(t *testing.T) {
			g, verdict := full(t), make(chan error)
			go func() { verdict <- g.Enter(t.Context()) }()
			time.Sleep(wait)
			g.adjust(time.Second)
			g.Leave()
			if err := <-verdict; (err != nil) != refused || refused && object.AsRefusal(err).Reason != object.NotNow {
				t.Errorf("after %v: %v", wait, err)
			}
		})
	}
}

func TestSomeoneWhoLeavesTheQueueTakesNoPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := full(t)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if g.Enter(ctx) == nil {
			t.Fatal("entered a full gate")
		}
		g.Leave()
		if err := g.Enter(t.Context()); err != nil {
			t.Fatal(err)
		}
	})
}
