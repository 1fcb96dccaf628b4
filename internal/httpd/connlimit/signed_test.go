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
