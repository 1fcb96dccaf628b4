package intake

import (
	"testing"
	"time"
)

func TestShortUploadsThatAreSavedAndInLineKeepNoOthersAtTheGate(t *testing.T) {
	for _, size := range []int64{100, 32 << 10} {
		b := newBooks(1 << 30)
		claims := make([]*uploadNeed, 1000)
		for i := range claims {
			claims[i] = &uploadNeed{token: "encoder", memoryBytes: memoryFor(size), verdict: make(chan verdict, 1)}
			b.join(claims[i], time.Time{})
		}
		for i, c := range claims {
			if !c.isMet {
				t.Fatalf("an upload of %d bytes waits for %d that are saved", size, i)
			}
			b.shrink(c, savedBytes+size)
		}
		for _, c := range claims {
			b.leave(c, true, time.Time{})
		}
		if b.memory.free != memoryBytes || len(b.memory.byToken) > 0 {
			t.Errorf("when all have left, the books have %+v", b.memory)
		}
	}
}
