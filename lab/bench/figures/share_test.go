package figures

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestSummingUpNeverShortensATimeAndLengthensItLittle(t *testing.T) {
	times := []uint32{0, 1, 127, 128, 129, 255, 256, 150_000, math.MaxUint32}
	for range 10_000 {
		times = append(times, rand.Uint32()>>rand.IntN(32))
	}
	for _, micros := range times {
		got := topOf(bucketOf(micros))
		if got < micros || float64(got) > 1.016*float64(micros) {
			t.Fatalf("%d µs became %d", micros, got)
		}
	}
}
