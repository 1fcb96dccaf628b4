package intake

import "testing"

func TestShortUploadsThatAreSavedAndInLineKeepNoOthersAtTheGate(t *testing.T) {
	for _, size := range []int64{100, 32 << 10} {
		b := newBooks(1 << 30)
		claims := make([]*uploadNeed, 1000)
		for i := range claims {
			claims[i] = &uploadNeed{token: "encoder", memoryBytes: memoryFor(size), admitted: make(chan struct{})}
			b.join(claims[i])
		}
		for i, c := range claims {
			if !c.isAdmitted() {
				t.Fatalf("an upload of %d bytes waits for %d that are saved", size, i)
			}
			b.shrink(c, savedBytes+size)
		}
		for _, c := range claims {
			b.leave(c)
		}
		if b.memory.free != memoryBytes || len(b.memory.byToken) > 0 {
			t.Errorf("when all have left, the books have %+v", b.memory)
		}
	}
}
