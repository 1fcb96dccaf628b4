package box

import "testing"

func TestTheCollectorsSlackShrinksAsTheHeapNearsItsAim(t *testing.T) {
	for liveMiB := int64(0); liveMiB < 1000; liveMiB++ {
		live := liveMiB << 20
		slack := (live + ballastBytes) * int64(gcPercent(live+ballastBytes)) / 100
		switch {
		case liveMiB <= 24 && slack != live+ballastBytes:
			t.Errorf("a small heap of %d MiB has only %d MiB of slack", liveMiB, slack>>20)
		case liveMiB <= 60 && live+slack > 80<<20, liveMiB > 24 && liveMiB <= 58 && live+slack > heapAimBytes:
			t.Errorf("a heap of %d MiB may grow to %d MiB", liveMiB, (live+slack)>>20)
		case slack < live/5:
			t.Errorf("a heap of %d MiB is collected after every %d MiB", liveMiB, slack>>20)
		}
	}
}
