package admission

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestABoxThatLosesMostOfItsCPUServesWhatItCanAndRefusesTheRestInTime(t *testing.T) {
	for _, perSecond := range []int{200, 300, 500, 1000} {
		synctest.Test(t, func(t *testing.T) {
			const length = 10 * time.Second
			b := healthy(t, 0)
			b.offer(t.Context(), perSecond, 3*time.Second, b.tile)
			b.starve()
			o := b.offer(t.Context(), perSecond, length, b.tile)
			spare := length - time.Duration(perSecond*10)*b.requestCost
			if could := int64(spare / b.readCost); o.served.Load() < could*8/10 || o.late.Load() > 0 {
				t.Errorf("at %d a second it served %d of the %d that it could, and %d were late", perSecond, o.served.Load(), could, o.late.Load())
			}
			if b.mostInside > 300 {
				t.Errorf("at %d a second it had %d reads under way", perSecond, b.mostInside)
			}
			time.Sleep(calmSpell)
			if after := b.offer(t.Context(), 80, time.Second, b.tile); b.Shedding() || after.served.Load() < 80 {
				t.Errorf("afterwards it served %d reads of 80; shedding: %v", after.served.Load(), b.Shedding())
			}
		})
	}
}

func TestMissesKeepAShareOfABoxThatHasNoTimeEvenToRefuse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const riders = 3000
		b := starved(t)
		var o outcomes
		var crowd sync.WaitGroup
		began := time.Now()
		for range riders {
			crowd.Go(func() {
				for time.Since(began) < 20*time.Second {
					b.readInto(t.Context(), &o, b.tile())
				}
			})
		}
		crowd.Wait()
		if share := float64(o.served.Load()) * b.readCost.Seconds() / time.Since(began).Seconds(); share < 0.25 {
			t.Errorf("reads that were served in time had %.0f%% of the CPU", 100*share)
		}
	})
}

func TestReadsThatWaitForALateLinkAreBoundedThoughNothingWaitsForTheCPU(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := healthy(t, 3*time.Second)
		defer b.flood(3000, b.tile)()
		hits := b.offer(t.Context(), 100, time.Second, func() Read { return Read{Bytes: clipBytes} })
		b.mu.Lock()
		defer b.mu.Unlock()
		if b.mostInside > maxPlaces+10 || b.mostInside < maxPlaces || hits.served.Load() < 100 {
			t.Errorf("it had %d reads under way, and served %d hits of 100", b.mostInside, hits.served.Load())
		}
		if !b.Shedding() || b.IsShortOfCPU() {
			t.Errorf("shedding: %v; short of CPU: %v", b.Shedding(), b.IsShortOfCPU())
		}
	})
}

func TestReadsThatJoinOthersAreBoundedTooAndHoldUpNoHit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := healthy(t, 10*time.Second)
		clip := b.miss(clipBytes)
		defer b.flood(2000, func() Read { return clip })()
		hits := b.offer(t.Context(), 100, 10*time.Second, func() Read { return Read{Bytes: clipBytes} })
		b.mu.Lock()
		defer b.mu.Unlock()
		if b.mostInside > maxPlaces+100 || hits.served.Load() < 1000 {
			t.Errorf("it had %d reads under way, and served %d hits of 1,000", b.mostInside, hits.served.Load())
		}
	})
}

func TestAHealthyBoxRefusesNoneOfABurstOrOfACrowdOnOneSlowStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := healthy(t, 50*time.Millisecond)
		b.burst(t.Context(), 6000, b.tile)
		b.offer(t.Context(), 3000, 3*time.Second, b.tile)
		b.trip = 20 * time.Second
		clip := b.miss(clipBytes)
		b.offer(t.Context(), 1000, 4*time.Second, func() Read { return clip })
		if b.Shed() > 0 {
			t.Errorf("it refused %d reads", b.Shed())
		}
	})
}

func TestNobodyIsRefusedForAPauseOrForTheReadsThatItLeft(t *testing.T) {
	for _, trip := range []time.Duration{50 * time.Millisecond, 2 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			const pause = 13 * time.Second
			b := healthy(t, trip)
			b.freeAt = time.Now().Add(pause)
			b.Clock.(*stoppedClock).woke.Store(new(b.freeAt))
			lain := context.WithValue(t.Context(), Unread{}, pause)
			b.offer(lain, 140, pause+3*time.Second, func() Read { return b.miss(clipBytes) })
			if b.Shed() > 0 {
				t.Errorf("a box with CPU to spare refused %d reads of %v", b.Shed(), trip)
			}
		})
	}
}

func TestAFloodOfOneKindOfReadShutsOutNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := starved(t)
		defer b.flood(500, func() Read { return b.miss(filmBytes) })()
		for name, next := range map[string]func() Read{
			"tiles": b.tile,
			"clips": func() Read { return b.miss(clipBytes) },
			"hits":  func() Read { return Read{Bytes: filmBytes} },
		} {
			if o := b.offer(t.Context(), 4, 5*time.Second, next); o.served.Load() < 20 || !b.Shedding() {
				t.Errorf("%d of 20 %s were served; shedding: %v", o.served.Load(), name, b.Shedding())
			}
		}
	})
}

func TestInAnOverloadRetriesAndReadsThatHaveLainLongAreRefusedFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := starved(t)
		defer b.flood(500, b.tile)()
		first := b.offer(try(t, 1), 50, 5*time.Second, b.tile)
		retries := b.offer(try(t, 2), 50, 5*time.Second, b.tile)
		lain := b.offer(context.WithValue(t.Context(), Unread{}, 2*time.Second), 50, 5*time.Second, b.tile)
		if 2*retries.served.Load() >= first.served.Load() || lain.served.Load() > 0 {
			t.Errorf("it served %d first tries, %d retries, and %d that had lain", first.served.Load(), retries.served.Load(), lain.served.Load())
		}
	})
}

// fill takes every place.
func (b *box) fill() (reads []Read) {
	for range maxPlaces {
		reads = append(reads, b.tile())
		if err := b.Enter(b.t.Context(), reads[len(reads)-1]); err != nil {
			b.t.Fatal(err)
		}
	}
	return reads
}

func TestAReadWaitsForAPlaceUntilItsDeadlineAndAnOldLineIsServedNewestFirst(t *testing.T) {
	for wait, wantsFirst := range map[time.Duration]bool{100 * time.Millisecond: true, time.Second: false} {
		synctest.Test(t, func(t *testing.T) {
			b := healthy(t, 0)
			inside := b.fill()
			var first, second error
			var reads sync.WaitGroup
			began := time.Now()
			reads.Go(func() { first = b.Enter(t.Context(), b.tile()) })
			synctest.Wait()
			reads.Go(func() { second = b.Enter(t.Context(), b.tile()) })
			time.Sleep(wait)
			b.Leave(inside[0])
			reads.Wait()
			if IsShed(first) == wantsFirst || IsShed(second) != wantsFirst || time.Since(began) > 3*time.Second {
				t.Errorf("with a place free after %v, they got %v and %v, within %v", wait, first, second, time.Since(began))
			}
		})
	}
}

func TestAReadWhoseClientLeavesTheLineIsNotBegunAndTakesNoPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := healthy(t, 0)
		inside := b.fill()
		seen, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if b.Enter(seen, b.tile()) == nil {
			t.Error("a read entered a full gate")
		}
		time.AfterFunc(time.Second, func() { b.Leave(inside[0]) })
		if b.Enter(context.WithValue(t.Context(), Left{}, true), b.tile()) == nil {
			t.Error("a read was begun whose client had left unseen")
		}
		if err := b.Enter(t.Context(), b.tile()); err != nil || b.Shed() > 0 {
			t.Errorf("the next read got %v, and %d were counted as refused", err, b.Shed())
		}
	})
}

func TestAPortThatIsEvictingRidersTakesNoLongReadThatHasLain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := healthy(t, 0)
		full := context.WithValue(t.Context(), PortIsFull{}, true)
		lain := context.WithValue(full, Unread{}, time.Second)
		film := Read{Bytes: filmBytes}
		if b.Enter(full, film) != nil || b.Enter(lain, Read{Bytes: clipBytes}) != nil || !IsShed(b.Enter(lain, film)) {
			t.Error("it did not refuse just the film that had lain")
		}
	})
}

func TestARequestThatQueuesWithNoGoroutineIsCalledInItsTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requests = 10_000
		b := healthy(t, 0)
		taken := make(chan struct{}, requests)
		queued := 0
		for range requests {
			if !b.TakeUpOrQueue(func(time.Duration) { taken <- struct{}{} }) {
				queued++
			}
		}
		time.Sleep(time.Second)
		if queued < requests/2 || len(taken) != queued {
			t.Errorf("%d of %d requests queued, and %d were called", queued, requests, len(taken))
		}
	})
}
