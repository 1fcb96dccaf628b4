package repair

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

const longCopyBytes = 2_000_000

// takeAll takes slots for one kind of copy until it has to wait, and counts them.
func takeAll(t *testing.T, s *copySlots, why need, bytes int64) (taken int) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for {
		if _, err := s.acquire(ctx, why, bytes); err != nil {
			return taken
		}
		taken++
	}
}

func TestARefillLeavesSlotsForEveryOtherKindOfCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newCopySlots()
		if got := takeAll(t, s, anotherCopy, longCopyBytes); got != sharedSlots+slotsPerKind {
			t.Errorf("the refill took %d slots", got)
		}
		for _, c := range []struct {
			name  string
			why   need
			bytes int64
		}{
			{name: "small", why: anotherCopy, bytes: 3000},
			{name: "shorter", why: anotherCopy, bytes: longCopyBytes / sizeClassFactor},
			{name: "last", why: secondCopy, bytes: longCopyBytes},
			{name: "corrupt", why: mending, bytes: longCopyBytes},
			{name: "small and corrupt", why: mending, bytes: 3000},
		} {
			if got := takeAll(t, s, c.why, c.bytes); got != slotsPerKind {
				t.Errorf("%s copies found %d slots", c.name, got)
			}
		}
	})
}
