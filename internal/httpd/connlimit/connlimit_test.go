package connlimit

import (
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func slot(c *Limiter, bytes int) *Slot {
	conn, _ := net.Pipe()
	return c.Admit(conn, time.Now(), bytes)
}

func TestWhoIsEvicted(t *testing.T) {
	const kB = 1000
	for name, scene := range map[string]func(victim, other *Slot){
		"the one that has been still for longer": func(_, other *Slot) {
			time.Sleep(time.Second)
			other.Begin(false)
		},
		"the one that holds more, though it began later": func(victim, _ *Slot) {
			time.Sleep(time.Second)
			victim.Begin(false)
			victim.Hold(900 * kB)
			time.Sleep(2 * grace)
		},
		"not a large request that has only just begun": func(_, other *Slot) {
			time.Sleep(grace / 4)
			other.Begin(false)
			other.Hold(900 * kB)
			time.Sleep(grace / 4)
		},
		"one that trickles, before a download that pauses": func(victim, other *Slot) {
			victim.Hold(100 * kB)
			other.Hold(100 * kB)
			for range 10 {
				other.Moved(64 * kB)
				time.Sleep(time.Second)
				victim.Moved(1)
			}
		},
		"not a download whose write is slow to return, if its client is taking bytes": func(victim, other *Slot) {
			other.Begin(false)
			other.Hold(190 * kB)
			other.Watch(func() (int64, time.Duration, bool) { return 128 * kB, 0, true })
			time.Sleep(grace)
			victim.Begin(false)
			time.Sleep(grace)
		},
		"a download whose client took much, and then stopped": func(victim, other *Slot) {
			victim.Begin(false)
			victim.Watch(func() (int64, time.Duration, bool) { return 1 << 30, 2 * grace, true })
			time.Sleep(2 * grace)
			other.Begin(false)
			time.Sleep(grace / 2)
		},
		"one that takes turn after turn and finishes nothing, before an older request": func(victim, other *Slot) {
			other.Begin(false)
			time.Sleep(grace / 4)
			victim.Begin(false)
			victim.limiter.pressedUntil = time.Hour
			for range 2 * leastStay / streamGap {
				time.Sleep(victim.StreamDelay(freeStreams))
			}
		},
		"not one that finishes requests between its turns": func(victim, other *Slot) {
			victim.Begin(false)
			time.Sleep(grace / 4)
			other.Begin(false)
			other.limiter.pressedUntil = time.Hour
			for range 2 * leastStay / streamGap {
				time.Sleep(other.StreamDelay(freeStreams))
				other.Begin(false)
				other.End()
			}
		},
		"one that ends small requests beside a stalled one": func(victim, other *Slot) {
			victim.Begin(false)
			time.Sleep(time.Second)
			other.Begin(false)
			time.Sleep(time.Second)
			victim.Begin(false)
			victim.End()
		},
		"not one that waits for the box": func(victim, other *Slot) {
			other.WaitsForBox(true)
			time.Sleep(grace / 4)
			victim.Begin(false)
			time.Sleep(grace / 4)
		},
		"not one whose first bytes the box has yet to read, however long it takes": func(victim, other *Slot) {
			other.FirstBytesCame()
			time.Sleep(2 * grace)
			victim.Begin(false)
			time.Sleep(grace / 4)
		},
		"one that waits for what may never come, before an older handshake": func(victim, _ *Slot) {
			time.Sleep(grace / 4)
			victim.Begin(false)
			victim.ForfeitGrace()
			time.Sleep(time.Millisecond)
		},
		"never one that has shown a token": func(victim, other *Slot) {
			other.Vouch(1)
			time.Sleep(time.Minute)
			victim.Begin(false)
			time.Sleep(time.Second)
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := New(Limits{Connections: 2, Bytes: 1000 * kB})
			victim := slot(c, 10*kB)
			other := slot(c, 10*kB)
			scene(victim, other)
			if newcomer := slot(c, 10*kB); victim.Kept.Err() == nil || other.Kept.Err() != nil || newcomer.Kept.Err() != nil {
				t.Errorf("it should have been %s", name)
			}
		})
	}
}

func TestAFloodOfGrowingRequestsLosesItsLargestBeforeAnHonestOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const kB = 1000
		c := New(Limits{Connections: 100, Bytes: 8000 * kB})
		honest := slot(c, 750*kB)
		time.Sleep(grace / 4)
		for range 5 {
			slot(c, 700*kB)
		}
		for range 2 {
			slot(c, 2000*kB)
			time.Sleep(time.Millisecond)
		}
		if _, _, evicted := c.Stats(); evicted != 1 || honest.Kept.Err() != nil {
			t.Errorf("%d were evicted, and the honest one's fate is %v", evicted, honest.Kept.Err())
		}
	})
}

func TestMemoryIsTakenBackAndCountedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := New(Limits{Connections: 10, Bytes: 100})
		stalled := slot(c, 60)
		time.Sleep(time.Second)
		growing := slot(c, 10)
		growing.Hold(50)
		stalled.Hold(-60) // as its handler unwinds
		stalled.Close()
		if connections, bytes, evicted := c.Stats(); connections != 1 || bytes != 60 || evicted != 1 {
			t.Errorf("%d connections hold %d bytes, after %d evictions", connections, bytes, evicted)
		}
	})
}

func TestAFastFloodSparesOlderRequestsOfOtherSizes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := New(Limits{Connections: 1000, Bytes: 10_000})
		small := slot(c, 10)
		large := slot(c, 2000)
		for range 1000 {
			time.Sleep(time.Millisecond)
			slot(c, 100)
		}
		if small.Kept.Err() != nil || large.Kept.Err() != nil {
			t.Errorf("the small one: %v; the large one: %v", small.Kept.Err(), large.Kept.Err())
		}
	})
}

func TestWhileRequestsAreEvictedAConnectionsFurtherStreamsTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const further = 100
		c := New(Limits{Connections: 10, Bytes: 100})
		timeToOpen := func(streams int) time.Duration {
			s := slot(c, 0)
			began := time.Now()
			for open := range streams {
				time.Sleep(s.StreamDelay(open))
			}
			return time.Since(began)
		}
		evict := func(requests int) {
			s := slot(c, 0)
			for range requests {
				s.Begin(false)
			}
			s.Hold(101)
		}
		evict(0)
		if took := timeToOpen(freeStreams + further); took != 0 {
			t.Errorf("after an idle connection made way, they took %v", took)
		}
		evict(1)
		if few, many := timeToOpen(freeStreams), timeToOpen(freeStreams+further); few != 0 || many != further*streamGap {
			t.Errorf("after a request was evicted, a few took %v and many %v", few, many)
		}
		time.Sleep(pressedSpan)
		if took := timeToOpen(freeStreams + further); took != 0 {
			t.Errorf("once it was calm again, they took %v", took)
		}
	})
}
