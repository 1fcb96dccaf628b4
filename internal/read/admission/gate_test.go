package admission

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/liveness"
)

// A stoppedClock stood still until woke.
type stoppedClock struct{ woke time.Time }

func (c *stoppedClock) Since(t time.Time) time.Duration {
	return min(time.Since(t), time.Since(c.woke))
}

func (c *stoppedClock) Lag() time.Duration { return 0 }

const (
	tick      = 50 * time.Millisecond
	clipBytes = 1 << 20
	filmBytes = 50 << 20
)

func TestOnePauseSetsNoLimitButLastingLagDoesUntilItEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &Gate{Clock: new(stoppedClock)}
		if g.Adjust(time.Minute) {
			t.Fatal("one pause counted as overload")
		}
		if !g.Adjust(time.Second) {
			t.Fatal("two stalls did not")
		}
		for range 50 {
			time.Sleep(tick)
			g.Adjust(0)
		}
		if g.Limited() {
			t.Fatal("it never recovered")
		}
	})
}

func TestNobodyIsRefusedForHavingWaitedThroughAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := full(t)
		verdict := make(chan error)
		go func() { verdict <- g.Enter(t.Context(), clipBytes) }()
		time.Sleep(time.Minute)
		g.Clock.(*stoppedClock).woke = time.Now()
		g.Adjust(time.Minute)
		g.Leave()
		if err := <-verdict; err != nil {
			t.Error(err)
		}
	})
}

func TestNorForHavingWaitedWhileTheBoxRanInSnatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := full(t)
		verdict := make(chan error)
		g.Clock = snatchedClock{}
		go func() { verdict <- g.Enter(t.Context(), clipBytes) }()
		for range 20 {
			time.Sleep(time.Second)
			g.Adjust(time.Second - tick)
		}
		g.Leave()
		if err := <-verdict; err != nil {
			t.Error(err)
		}
	})
}

// A snatchedClock has one turn at running in each second.
type snatchedClock struct{}

func (snatchedClock) Since(t time.Time) time.Duration {
	return time.Since(t) / time.Second * liveness.Turn
}
func (snatchedClock) Lag() time.Duration { return time.Second - tick }

func TestAFloodThatWaitsInTheSocketsIsSeenThoughNoTimerIsLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &Gate{Clock: new(stoppedClock)}
		enter := func(unread time.Duration) error {
			return g.Enter(context.WithValue(t.Context(), Unread{}, unread), clipBytes)
		}
		pass := func(reads int, unread time.Duration) {
			for range reads {
				if err := enter(unread); err != nil {
					t.Fatal(err)
				}
				g.Leave()
			}
		}
		pass(floodReads/2, time.Second)
		if g.Limited() {
			t.Fatal("a few late reads were taken for a flood")
		}
		pass(floodReads/2, time.Second)
		if !g.Limited() {
			t.Fatal("a flood went unseen")
		}
		if enter(2*time.Second) == nil {
			t.Fatal("the sockets' queue stands, and nothing is refused because nobody waits at the gate")
		}
		if enter(time.Second) == nil {
			t.Fatal("in a lasting overload, a read was begun that was already late")
		}
		for range 2 {
			_ = enter(0)
		}
		if enter(0) == nil {
			t.Fatal("it left no time to drain the sockets")
		}
		time.Sleep(2 * targetLag)
		pass(1, 0)
	})
}

// afterAPause offers a box the reads of a 13 s pause all at once, and then more for 3 s, each of which lay for unread.
func afterAPause(t *testing.T, work, unread time.Duration) *Gate {
	g := &Gate{Clock: new(stoppedClock)}
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	g.Clock = &stoppedClock{woke: time.Now()}
	g.Adjust(13 * time.Second)
	go func() {
		for sleep.For(ctx, tick) {
			g.Adjust(0)
		}
	}()
	var reads sync.WaitGroup
	read := func(unread time.Duration) {
		reads.Go(func() {
			if g.Enter(context.WithValue(ctx, Unread{}, unread), clipBytes) == nil {
				time.Sleep(work)
				g.Leave()
			}
		})
		synctest.Wait()
	}
	const gap = 7 * time.Millisecond
	for lay := 13 * time.Second; lay > 0; lay -= gap {
		read(lay)
	}
	if !g.Limited() {
		t.Error("they were all begun at once, though it could have been a flood")
	}
	for began := time.Now(); time.Since(began) < 3*time.Second; time.Sleep(gap) {
		read(unread)
	}
	reads.Wait()
	return g
}

func TestTheReadsThatAPauseLeftAreQueuedAndNotRefused(t *testing.T) {
	for _, each := range []time.Duration{50 * time.Millisecond, 2 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			if shed := afterAPause(t, each, 0).Shed(); shed > 0 {
				t.Errorf("a box with CPU to spare refused %d reads of %v", shed, each)
			}
		})
	}
}

func TestAPauseMayLeaveThousandsOfQuickReadsAndNoneIsRefused(t *testing.T) {
	const backlog = 6000
	synctest.Test(t, func(t *testing.T) {
		g := full(t)
		for range backlog {
			go func() {
				if g.Enter(t.Context(), clipBytes) == nil {
					g.Leave()
				}
			}()
		}
		synctest.Wait()
		g.Leave()
		synctest.Wait()
		if g.Shed() > 0 {
			t.Errorf("%d of %d were refused", g.Shed(), backlog)
		}
	})
}

func TestAFloodThatBeginsInAPauseIsShedSoonAfter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lastSecond = 140 // of the reads that keep coming
		calm := afterAPause(t, 2*time.Second, 0).Shed()
		flooded := afterAPause(t, 2*time.Second, 2*time.Second).Shed()
		if flooded < calm+lastSecond {
			t.Errorf("every read has lain for 2 s, and %d were refused; with none late, %d were", flooded, calm)
		}
	})
}

// full is a gate at its least limit, with every place taken.
func full(t *testing.T) *Gate {
	g := &Gate{Clock: new(stoppedClock)}
	g.Adjust(time.Second)
	g.Adjust(time.Second)
	for range leastLimit {
		if err := g.Enter(t.Context(), clipBytes); err != nil {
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
					if g.Enter(t.Context(), clipBytes) == nil {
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
			g := full(t)
			verdict := make(chan error)
			go func() { verdict <- g.Enter(t.Context(), clipBytes) }()
			time.Sleep(wait)
			g.Adjust(time.Second)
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
		if g.Enter(ctx, clipBytes) == nil {
			t.Fatal("entered a full gate")
		}
		g.Leave()
		if err := g.Enter(t.Context(), clipBytes); err != nil {
			t.Fatal(err)
		}
	})
}

func TestInALastingOverloadMissesGiveWayButAreNotShutOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := full(t)
		miss := Miss(t.Context())
		for range leastLimit {
			g.Leave()
		}
		passed := func(ctx context.Context, reads int, between func()) (n int) {
			for range reads {
				between()
				if g.Enter(ctx, clipBytes) == nil {
					n++
					g.Leave()
				}
			}
			return n
		}
		refuseOne := func() {
			if g.Screen(context.WithValue(t.Context(), Unread{}, 2*pause), clipBytes) == nil {
				t.Fatal("a read that had lain for 2 s passed the screen")
			}
		}
		const reads = 10 * missShare
		if n := passed(miss, reads, func() {}); n != reads {
			t.Errorf("before anyone was refused, %d misses of %d passed", n, reads)
		}
		if n := passed(t.Context(), reads, refuseOne); n != reads {
			t.Errorf("%d hits of %d passed, though there was room", n, reads)
		}
		if n := passed(miss, reads, refuseOne); n != reads/missShare {
			t.Errorf("while others were being refused, %d misses of %d passed, want %d", n, reads, reads/missShare)
		}
		if n := passed(miss, reads, func() {}); n < reads-floodReads {
			t.Errorf("with the box to themselves, only %d misses of %d passed", n, reads)
		}
	})
}

// lateFlood offers a gate reads that have all lain in their sockets for too long, and counts by size those that are served.
func lateFlood(t *testing.T, reads int, sizeOf func(read int) int64) map[int64]int {
	g := full(t)
	for range leastLimit {
		g.Leave()
	}
	late := context.WithValue(t.Context(), Unread{}, 2*pause)
	served := map[int64]int{}
	for read := range reads {
		bytes := sizeOf(read)
		if g.Enter(late, bytes) == nil {
			served[bytes]++
			g.Leave()
		}
	}
	return served
}

func TestAFewSmallReadsAreServedThroughAFloodOfLargeOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		served := lateFlood(t, 10_000, func(read int) int64 {
			if read%500 >= 495 {
				return clipBytes
			}
			return filmBytes
		})
		if served[clipBytes] != 100 || served[filmBytes] != 0 {
			t.Errorf("%d of 100 clips and %d films were served, want every clip and no film", served[clipBytes], served[filmBytes])
		}
	})
}

func TestAFloodOfSmallReadsCannotHideAmongLargeOnes(t *testing.T) {
	const reads = 10_000
	for name, isFilm := range map[string]func(read int) bool{
		"every other one is large": func(read int) bool { return read%2 == 0 },
		"the large ones go first":  func(read int) bool { return read < reads/2 },
	} {
		synctest.Test(t, func(t *testing.T) {
			served := lateFlood(t, reads, func(read int) int64 {
				if isFilm(read) {
					return filmBytes
				}
				return clipBytes
			})
			if served[clipBytes] > sizesRemembered/sparedShare {
				t.Errorf("when %s, %d late clips were served", name, served[clipBytes])
			}
		})
	}
}

func TestASmallReadMayQueueWhereALargeOneIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := full(t)
		for range maxWaiting {
			go g.Enter(t.Context(), filmBytes)
		}
		time.Sleep(pause)
		for range 100 {
			if g.Enter(t.Context(), filmBytes) == nil {
				t.Fatal("a film got past a full queue")
			}
		}
		verdict := make(chan error, 1)
		go func() { verdict <- g.Enter(t.Context(), clipBytes) }()
		synctest.Wait()
		g.Leave()
		err := <-verdict
		if err != nil {
			t.Errorf("the clip was refused: %v", err)
		}
	})
}

func TestASmallReadThatIsAlreadyQueuedOutlastsAFloodOfLargeOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := full(t)
		verdict := make(chan error, 1)
		go func() { verdict <- g.Enter(t.Context(), clipBytes) }()
		flood := func(reads int) {
			for range reads {
				go g.Enter(t.Context(), filmBytes)
			}
			synctest.Wait()
		}
		time.Sleep(pause)
		flood(2 * maxWaiting)
		g.Adjust(time.Second)
		synctest.Wait()
		if len(verdict) > 0 {
			t.Fatalf("once the overload was a lasting one, the clip got %v", <-verdict)
		}
		g.Leave()
		synctest.Wait()
		if len(verdict) == 0 || <-verdict != nil {
			t.Error("the clip was not the next to enter")
		}
	})
}

// A socketReader counts how often the gate asks how long its request lay unread.
type socketReader struct {
	context.Context
	asked int
}

func (r *socketReader) Value(key any) any {
	if key == (Unread{}) {
		r.asked++
		return 2 * pause
	}
	return r.Context.Value(key)
}

func TestAReadThatWouldBeRefusedAnywayCostsNoLookAtItsSocket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const reads = 100
		g := full(t)
		late := &socketReader{Context: t.Context()}
		for range reads {
			if g.Screen(late, clipBytes) == nil {
				t.Fatal("a late read passed a full gate")
			}
		}
		if late.asked != 1 {
			t.Errorf("%d refusals took %d looks, where the first showed that there was no time for any", reads, late.asked)
		}
	})
}
