package hosting_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/service/hosting"
)

const (
	idleAfter = 10 * time.Second
	tick      = 250 * time.Millisecond
	stops     = 8
)

// A line is one service on a railway of single-box sites, with a perfect directory and instant moves.
type line struct {
	apart  time.Duration
	now    time.Time
	copies map[int]*hosting.Copy
	owed   [stops]float64
	// called is the copies called since they last decided, and forwarded counts the calls that left their stop.
	called    [stops]bool
	forwarded int
	idleAfter time.Duration
	moves     map[placement.Rule]int
}

func newLine(apart time.Duration, first int) *line { return newLineIdling(idleAfter, apart, first) }

func newLineIdling(idleAfter, apart time.Duration, first int) *line {
	l := &line{idleAfter: idleAfter, apart: apart, moves: map[placement.Rule]int{}}
	l.copies = map[int]*hosting.Copy{first: hosting.NewCopy(l.now, stop(first), idleAfter)}
	return l
}

func stop(i int) roster.Member {
	return roster.Member{Box: roster.Box(fmt.Sprint(i)), Site: roster.Site(fmt.Sprint(i)), Trusted: true}
}

func (l *line) distances(from int) hosting.Distances {
	d := hosting.Distances{}
	for i := range stops {
		d[stop(i).Site] = (time.Duration(i-from) * l.apart).Abs()
	}
	return d
}

func (l *line) places() []int { return slices.Sorted(maps.Keys(l.copies)) }

// play makes so many calls a second at each stop.
func (l *line) play(span time.Duration, rates map[int]float64) {
	for range span / tick {
		l.now = l.now.Add(tick)
		for from := range stops {
			for l.owed[from] += rates[from] * tick.Seconds(); l.owed[from] >= 1; l.owed[from]-- {
				nearest := slices.MinFunc(l.places(), func(a, b int) int { return (a-from)*(a-from) - (b-from)*(b-from) })
				l.copies[nearest].Called(l.now, stop(from), l.distances(from))
				l.called[nearest] = true
				if nearest != from {
					l.forwarded++
				}
			}
		}
		for _, at := range l.places() {
			l.decide(at)
		}
	}
}

func (l *line) decide(at int) {
	around := hosting.Surroundings{Cost: hosting.Cost{CompileTime: 3 * time.Second, ResidentBytes: 50e6}, Distances: l.distances(at)}
	for other := range l.copies {
		if other != at {
			around.Others = append(around.Others, hosting.Host{Box: stop(other).Box, Site: stop(other).Site})
		}
	}
	move, ok := l.copies[at].Decide(l.now, around)
	called := l.called[at]
	l.called[at] = false
	if !ok {
		for _, move := range l.copies[at].Ahead(around) {
			if called {
				l.invite(at, move)
			}
		}
		return
	}
	if move.Rule == placement.Dissolve {
		l.moves[move.Rule]++
	} else {
		l.invite(at, move)
	}
	if move.Rule != placement.Clone {
		delete(l.copies, at)
	}
}

func (l *line) invite(from int, move hosting.Move) {
	to := int(move.To.Site[0] - '0')
	if l.copies[to] == nil {
		l.moves[move.Rule]++
		l.copies[to] = hosting.NewCopy(l.now, stop(to), l.idleAfter)
		l.copies[from].Cloned(stop(to).Box, move.To.Site)
	}
	l.copies[to].Invited(l.now)
}

func (l *line) expect(t *testing.T, places ...int) {
	t.Helper()
	if !slices.Equal(l.places(), places) {
		t.Errorf("it runs at %v after %v, want %v", l.places(), l.moves, places)
	}
}

func TestSteadyCallsDrawAServiceHoweverNearItIs(t *testing.T) {
	for _, apart := range []time.Duration{5 * time.Millisecond, 80 * time.Millisecond} {
		for _, rate := range []float64{1, 5, 500} {
			l := newLine(apart, 0)
			l.play(20*time.Second, map[int]float64{1: rate})
			if l.copies[1] == nil {
				t.Errorf("%v calls/s from %v away left it at %v", rate, apart, l.places())
			}
		}
	}
}

func TestThinDemandMigratesItWithoutCloning(t *testing.T) {
	l := newLine(5*time.Millisecond, 0)
	l.play(time.Minute, map[int]float64{1: 1})
	l.expect(t, 1)
	if l.moves[placement.Migrate] != 1 || len(l.moves) != 1 {
		t.Errorf("it got there by %v", l.moves)
	}
}

func TestThinDemandDrawsItToTheCentre(t *testing.T) {
	l := newLine(5*time.Millisecond, 0)
	l.play(time.Minute, map[int]float64{4: 0.3, 5: 0.4, 6: 0.3})
	l.expect(t, 5)
}

func TestABusyServiceIsReadyBeforeItsCallersArrive(t *testing.T) {
	for _, idleAfter := range []time.Duration{idleAfter, 240 * time.Hour} {
		l := newLineIdling(idleAfter, 20*time.Millisecond, 0)
		for _, at := range []int{0, 1, 5, 2, 7} {
			l.play(20*time.Second, map[int]float64{at: 5})
		}
		if l.forwarded > 0 {
			t.Errorf("idling after %v, %d calls left their stop", idleAfter, l.forwarded)
		}
	}
}

func TestAQuietServiceIsReadyNowhereElse(t *testing.T) {
	l := newLine(20*time.Millisecond, 3)
	l.play(time.Minute, map[int]float64{3: 0.5})
	l.expect(t, 3)
}

func TestAnIdleCopyGivesUpItsWorkerInMinutesAndItsCodeInDays(t *testing.T) {
	var began time.Time
	c := hosting.NewCopy(began, stop(0), 240*time.Hour)
	if !c.NeedsWorker(began.Add(5*time.Minute)) || c.NeedsWorker(began.Add(10*time.Minute)) {
		t.Error("its worker should go after between five and ten minutes")
	}
	if move, ok := c.Decide(began.Add(7*24*time.Hour), hosting.Surroundings{}); ok {
		t.Errorf("after a week it decided %+v", move)
	}
	if move, ok := c.Decide(began.Add(240*time.Hour), hosting.Surroundings{}); !ok || move.Rule != placement.Dissolve {
		t.Errorf("after ten days it decided %+v", move)
	}
}

func TestThinScatteredDemandRunsInFewPlaces(t *testing.T) {
	l := newLine(10*time.Millisecond, 3)
	l.play(10*time.Minute, map[int]float64{0: 0.2, 1: 0.2, 2: 0.2, 4: 0.2, 5: 0.2, 6: 0.2, 7: 0.2})
	if len(l.copies) > 2 || l.moves[placement.Clone]+l.moves[placement.Migrate] > 1 {
		t.Errorf("it runs at %v after %v", l.places(), l.moves)
	}
}

func TestASurgeClonesAndTheEbbDissolves(t *testing.T) {
	l := newLine(10*time.Millisecond, 0)
	l.play(2*time.Second, map[int]float64{0: 50, 3: 50, 7: 50})
	before := l.forwarded
	l.play(time.Minute, map[int]float64{0: 50, 3: 50, 7: 50})
	if l.forwarded > before {
		t.Errorf("after two seconds, %d more calls left their stop", l.forwarded-before)
	}
	l.play(time.Minute, map[int]float64{0: 0.5})
	l.expect(t, 0)
	l.play(idleAfter, nil)
	l.expect(t)
}

func TestSwingingDemandDoesNotPingPong(t *testing.T) {
	for _, rate := range []float64{1, 3, 30} {
		for _, period := range []time.Duration{time.Second, 2 * time.Second, 5 * time.Second} {
			l := newLine(20*time.Millisecond, 0)
			for i := range int(5 * time.Minute / period) {
				l.play(period, map[int]float64{i % 2: rate})
			}
			if moves := l.moves[placement.Clone] + l.moves[placement.Migrate]; moves > 2 || l.moves[placement.Ahead] > 2*stops {
				t.Errorf("%v calls/s, changing sides every %v, made %v", rate, period, l.moves)
			}
		}
	}
}

func TestAnOverloadedCopyClonesBesideItself(t *testing.T) {
	var now time.Time
	self := stop(0)
	mate := roster.Member{Box: "mate", Site: stop(0).Site, Trusted: true}
	c := hosting.NewCopy(now, self, idleAfter)
	for range 100 {
		c.Called(now, self, nil)
		c.Served(time.Second)
	}
	move, _ := c.Decide(now.Add(tick), hosting.Surroundings{Mates: []roster.Member{self, mate}})
	if move.Rule != placement.Clone || move.To.Box != mate.Box {
		t.Errorf("it decided %+v", move)
	}
}
