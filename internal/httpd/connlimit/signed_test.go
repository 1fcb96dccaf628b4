package connlimit

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestStalledSignedReadsKeepHalfOfAPortAgainstStrangersAndNoMore(t *testing.T) {
	const room = 10
	const each = 1000
	for name, limits := range map[string]Limits{
		"its connections": {Connections: room, Bytes: 1 << 30},
		"its memory":      {Connections: 1 << 20, Bytes: room * each},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := New(limits)
			var reads []*Slot
			for range room {
				s := slot(c, each/2)
				s.Begin(true)
				s.Sign(1)
				s.Hold(each / 2)
				reads = append(reads, s)
			}
			time.Sleep(time.Minute)
			for range 10 * room {
				slot(c, each)
				time.Sleep(time.Millisecond)
			}
			kept := 0
			for _, s := range reads {
				if s.Kept.Err() == nil {
					kept++
				}
				s.Sign(-1)
			}
			if kept != room/2 {
				t.Errorf("signed reads had filled %s, and %d of %d were kept", name, kept, room)
			}
			if c.signedOpen.Load() != 0 || c.signedHeld.Load() != 0 {
				t.Errorf("when all had ended, %d were counted, with %d bytes", c.signedOpen.Load(), c.signedHeld.Load())
			}
		})
	}
}

func TestStalledSignedReadsCostNeitherARiderNorAMovingSignedReadItsPlace(t *testing.T) {
	const room = 10
	const each = 1000
	synctest.Test(t, func(t *testing.T) {
		c := New(Limits{Connections: room, Bytes: 1 << 30})
		read := func(signatures int) *Slot {
			s := slot(c, each)
			s.Begin(false)
			s.Sign(signatures)
			return s
		}
		download := read(1)
		for range 100 * room {
			time.Sleep(100 * time.Millisecond)
			download.Moved(each)
			rider := read(0)
			read(1)
			if rider.Kept.Err() != nil || download.Kept.Err() != nil {
				t.Fatalf("the rider has %v, and the download %v", rider.Kept.Err(), download.Kept.Err())
			}
			rider.End()
		}
	})
}
