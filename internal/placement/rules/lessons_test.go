package rules

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestANewBoxExpectsWhatItsNeighbourHasLearned(t *testing.T) {
	const objects = 20_000
	list := func(l *lead) {
		for v := 1; v <= objects; v++ {
			f := factsOf(piece(v, 0))
			if v%2 == 1 {
				f.Bytes = 10_000
			}
			l.List(f, 0)
		}
	}
	teacher := newLead(objects)
	list(teacher)
	for i := range 3000 {
		teacher.read(piece(3+2*i, 0), true)
		teacher.Expect(factsOf(piece(3+2*i, 1)), NextRange, whole, teacher.now)
		teacher.read(piece(3+2*i, 1), true)
	}
	l := newLead(objects)
	list(l)
	l.read(piece(5, 0), true)
	l.Learn(teacher.Lessons())
	if times := l.expected(piece(1, 0)) / l.expected(piece(2, 0)); times < 4 {
		t.Errorf("its neighbour reads only small objects, and it expects them %.1f times as often as large", times)
	}
	l.Expect(factsOf(piece(5, 1)), NextRange, whole, l.now)
	if _, ok := l.Prefetch(piece(5, 1)); !ok {
		t.Error("its first viewer's next range was not fetched")
	}
}

func TestFalseLessonsMakeNoFigureThatIsNotFiniteAndAreUnlearned(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	figures := []float32{float32(math.NaN()), float32(math.Inf(1)), -1e30, -mostWeight, 0, 1e-45, mostWeight, mostEvidence, 1e30}
	draw := func() float32 { return figures[random.IntN(len(figures))] }
	l := newLead(110)
	for range 200 {
		var lessons []Lesson
		for place := range MaxLessons + 10 {
			lessons = append(lessons, Lesson{Place: uint16(place), Value: draw(), Evidence: draw()})
		}
		l.Learn(lessons)
		l.browse(random, 1, 10)
		for i := range l.entries {
			if worth, a := l.appraise(&l.entries[i]); !isFinite(float64(worth)) || !isFinite(a.chance) {
				t.Fatalf("a piece is worth %v, with a chance of %v", worth, a.chance)
			}
		}
	}
	l.browse(random, 1001, 30_000)
	if hits := l.browse(random, 1001, 1000); hits < 0.9 {
		t.Errorf("long after the lies, %.0f%% of reads hit", 100*hits)
	}
}
