package rules

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
)

// interleavedKey spells a tile as a quadkey or a geohash does, from the lowest bits of its column and row.
func interleavedKey(digits string, digitBits, length, x, y int) (key string) {
	for bit := length*digitBits - 1; bit >= 0; {
		digit := 0
		for range digitBits {
			digit = digit<<1 | [2]int{x, y}[bit%2]>>(bit/2)&1
			bit--
		}
		key += digits[digit : digit+1]
	}
	return key
}

func TestNeighbouringTilesAreGuessedHoweverTheyAreNamed(t *testing.T) {
	format := func(layout string) func(z, x, y int) string {
		return func(z, x, y int) string { return fmt.Sprintf(layout, z, x, y) }
	}
	for scheme, tile := range map[string]func(z, x, y int) string{
		"folders":   format("m/v2/%d/%d/%d.pbf"),
		"flat":      format("m/tile-%[3]d-%[2]d-z%[1]d@2x.mp4"),
		"padded":    format("m/%02d/%07d_%07d"),
		"hex":       format("m/L%02d/R%08x/C%08x.png"),
		"pixels":    func(z, x, y int) string { return fmt.Sprintf("m/%d/%d,%d,256,256/full.jpg", z, 256*x, 256*y) },
		"row order": func(z, x, y int) string { return fmt.Sprintf("m/%d/%d.png", z, y*100_000+x) },
		"quadkey":   func(z, x, y int) string { return "m/a" + interleavedKey("0123", 2, z, x, y) + ".jpeg" },
		"geohash": func(z, x, y int) string {
			return fmt.Sprint("m/", z, "/", interleavedKey("0123456789bcdefghjkmnpqrstuvwxyz", 5, 7, x, y), ".json")
		},
	} {
		t.Run(scheme, func(t *testing.T) {
			steps := NewSteps()
			random := rand.New(rand.NewPCG(1, 1))
			var now time.Duration
			read := func(z, x, y int) []Guess {
				now += time.Second
				return steps.Read([]object.Name{object.Name(tile(z, x, y))}, now)
			}
			// Each reader goes east or north from somewhere, or zooms out.
			for range 100 {
				x := 20_000 + random.IntN(9000)
				y := 30_000 + random.IntN(9000)
				read(16, x, y)
				next := [][3]int{{16, x + 1, y}, {16, x, y - 1}, {15, x / 2, y / 2}}[int(now/time.Second)/2%3]
				read(next[0], next[1], next[2])
			}

			guesses := read(16, 41_999, 12_000)
			wanted := []string{tile(16, 42_000, 12_000), tile(16, 41_999, 11_999)}
			if !slices.Contains([]string{"pixels", "row order", "geohash"}, scheme) { // in which no one step leads to the tile above
				wanted = append(wanted, tile(15, 20_999, 6000))
			}
			for _, name := range wanted {
				if !slices.ContainsFunc(guesses, func(g Guess) bool { return string(g.Name) == name }) || len(guesses) > 4 {
					t.Errorf("%s should be among a few guesses, which are %v", name, guesses)
				}
			}
		})
	}
}

func TestNamesThatAreReadInNoOrderDrawNoGuessesAndTakeBoundedMemory(t *testing.T) {
	steps := NewSteps()
	random := rand.New(rand.NewPCG(1, 1))
	for i := range 20_000 {
		names := []object.Name{
			object.Name(fmt.Sprintf("pages/%d.html", random.IntN(10_000))),
			object.Name(fmt.Sprintf("pictures/%x.jpg", random.Uint64())),
			object.Name(fmt.Sprintf("bucket%d/%d", i/8, random.Uint32())),
		}
		if guesses := steps.Read(names, time.Duration(i)*BurstTime); len(guesses) > 0 {
			t.Fatalf("%v drew %v", names, guesses)
		}
	}
	if steps.patterns.Len() > maxPatterns || steps.unproven.Len() > maxUnproven {
		t.Errorf("it has %d patterns, and watches %d", steps.patterns.Len(), steps.unproven.Len())
	}
}

func TestWhatOneFilmsSegmentsTeachHoldsForAnother(t *testing.T) {
	steps := NewSteps()
	for i := range 30 {
		steps.Read([]object.Name{object.Name(fmt.Sprintf("films/harbour/part%03d.ts", i))}, time.Duration(i)*4*time.Second)
	}
	guesses := steps.Read([]object.Name{"films/k9x2/part099.ts"}, time.Hour)
	if len(guesses) == 0 || guesses[0].Name != "films/k9x2/part100.ts" {
		t.Errorf("it guessed %v", guesses)
	}
}

func FuzzANameWithItsOwnNumbersIsItself(f *testing.F) {
	for _, name := range []string{"m/16/007/21776.pbf", "m/a0231", "m/u4pruyd.json", "m/99999999999999999999999", "m/1.5/.", "m/"} {
		f.Add(name, int32(-3))
	}
	f.Fuzz(func(t *testing.T, name string, offset int32) {
		for _, n := range notations {
			numbered, ok := n.read(object.Name(name))
			if !ok {
				continue
			}
			if same, ok := numbered.with(numbered.numbers, widths{}); !ok || string(same) != name {
				t.Errorf("in %v, %q became %q", n, name, same)
			}
			far := step{offsets: [maxNumbers]int32{offset, offset, offset}, shifts: [maxNumbers]int8{1, -1, 1}}
			if other, _ := numbered.with(far.from(numbered.numbers), widths{}); len(other) > len(name)+maxNumberBits {
				t.Errorf("in %v, %q became %q", n, name, other)
			}
		}
	})
}

func BenchmarkStepsFromOneViewOfAMap(b *testing.B) {
	steps := NewSteps()
	var now time.Duration
	for x := 1000; b.Loop(); x++ {
		var view []object.Name
		for y := range 4 {
			view = append(view, object.Name(fmt.Sprintf("maps/streets/16/%d/%d.pbf", x, 21776+y)))
		}
		now += 200 * time.Millisecond
		steps.Read(view, now)
	}
}

func BenchmarkStepsAmongNamesThatAreReadInNoOrder(b *testing.B) {
	steps := NewSteps()
	popularity := rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.01, 1, 3000)
	var now time.Duration
	for b.Loop() {
		var burst []object.Name
		for range 16 {
			n := popularity.Uint64()
			burst = append(burst, object.Name(fmt.Sprintf("app/%d/%d", n/500, n)))
		}
		now += BurstTime
		steps.Read(burst, now)
	}
}
