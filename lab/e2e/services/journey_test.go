//go:build measure

package services_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/internal/devnet"
	"harborline.example/tidewater/internal/devnet/links"
	"harborline.example/tidewater/internal/service/servicetest"
	"harborline.example/tidewater/lab/harness"
)

var (
	seed    = flag.Uint64("seed", 1, "draws the journeys")
	surge   = flag.Float64("surge", 300, "calls a second at the end of the line")
	boxIdle = flag.Duration("idle-after", 240*time.Hour, "the boxes' --idle-after")
	binary  = flag.String("binary", "", "a tidewater to measure in place of this tree's")
	chart   = flag.String("chart", "", "where to draw the journey along the line, as SVG")
)

// A journey is six stays at some of five stops on a line.
const (
	stops       = 5
	apart       = 20 * time.Millisecond
	stay        = 20 * time.Second
	journeyEnds = (stops + 1) * stay
)

type journey struct {
	boxesPerSite int
	shots        []shot
}

// arrive adds the nth stay: calls at random times, each at any box of any of the sites.
func (j *journey) arrive(random *rand.Rand, n int, perSecond float64, sites ...int) {
	for due := time.Duration(n) * stay; ; {
		due += time.Duration(random.ExpFloat64() / perSecond * float64(time.Second))
		if due >= time.Duration(n+1)*stay {
			return
		}
		j.shots = append(j.shots, shot{due: due, site: sites[random.IntN(len(sites))], box: random.IntN(j.boxesPerSite)})
	}
}

// line goes from stop to stop at six calls a second, and then surges at the last and two others.
func line(random *rand.Rand) journey {
	j := journey{boxesPerSite: 1}
	for site := range stops {
		j.arrive(random, site, 6, site)
	}
	j.arrive(random, stops, *surge, append(random.Perm(stops - 1)[:2], stops-1)...)
	return j
}

// jumps visits the stops in any order, with no surge to outnumber the first calls at each.
func jumps(random *rand.Rand) journey {
	j := journey{boxesPerSite: 2}
	j.arrive(random, 0, 3+random.Float64()*20, 0)
	for n, site := range random.Perm(stops) {
		j.arrive(random, n+1, 3+random.Float64()*20, site)
	}
	return j
}

// start returns each site's boxes, with the service running on the very first.
func (j journey) start(t *testing.T) (n *devnet.Net, sites [][]devnet.Box) {
	topology := links.Topology{RTT: func(a, b string) time.Duration {
		return max(2*time.Millisecond, (time.Duration(int(a[1])-int(b[1])) * apart).Abs())
	}}
	for i := range stops {
		site := links.Site{Name: fmt.Sprint("s", i)}
		for box := range j.boxesPerSite {
			site.Boxes = append(site.Boxes, fmt.Sprintf("s%d-%d", i, box))
		}
		topology.Sites = append(topology.Sites, site)
	}
	program := *binary
	if program == "" {
		program = harness.Binary(t)
	}
	n, err := devnet.Start(t.Context(), devnet.Config{Dir: t.TempDir(), Binary: program, Topology: topology, IdleAfter: *boxIdle})
	harness.Must(t, err)
	t.Cleanup(func() { n.Close() })
	first := n.Boxes()[0].URL
	for name, content := range map[string][]byte{
		"timetable.csv": example(t, "departures/timetable.csv"), "departures.wasm": servicetest.Module(t, "harborline.example/tidewater/examples/departures"),
	} {
		harness.Must(t, harness.Do(http.MethodPut, first+"/transit/"+name, content, "Authorization", "Bearer "+n.Token()).Has(http.StatusCreated))
	}
	harness.Within(t, firstCompile, "it answers", func() error { return says(harness.Do(http.MethodGet, first+"/"+board, nil), "08:05") })
	return n, slices.Collect(slices.Chunk(n.Boxes(), j.boxesPerSite))
}

func (j journey) play(url func(*shot) string) []shot {
	return fire(slices.Clone(j.shots), func(s *shot) (ok bool) {
		s.source, ok = getFrom(url(s)+"/"+board, "08:05")
		return ok
	})
}

// pinned has every caller go over its own link straight to the first box, which so runs every call.
func (j journey) pinned(t *testing.T) []shot {
	n, sites := j.start(t)
	first := sites[0][0]
	urls := []string{first.URL}
	for _, site := range sites[1:] {
		addr, err := n.Links().(*links.Fabric).Forward(site[0].Name, first.Name, strings.TrimPrefix(first.URL, "http://"))
		harness.Must(t, err)
		urls = append(urls, "http://"+addr)
	}
	return j.play(func(s *shot) string { return urls[s.site] })
}

// moving also counts the workers at each stop, every plotStep.
func (j journey) moving(t *testing.T) (shots []shot, running [][stops]int) {
	_, sites := j.start(t)
	until := journeyEnds
	if *boxIdle == idleAfter {
		until = plotEnds
	}
	var watching sync.WaitGroup
	watching.Go(func() {
		for ticks := time.Tick(plotStep); time.Duration(len(running))*plotStep < until; <-ticks {
			var now [stops]int
			for i, site := range sites {
				for _, box := range site {
					now[i] += len(workers(box.PID))
				}
			}
			running = append(running, now)
		}
	})
	shots = j.play(func(s *shot) string { return sites[s.site][s.box].URL })
	watching.Wait()
	if *boxIdle == idleAfter && running[(journeyEnds+idleAfter)/plotStep] != [stops]int{} {
		t.Errorf("there are workers after the idle time: %v", running[(journeyEnds+idleAfter)/plotStep])
	}
	all := 0
	for _, now := range running[:journeyEnds/plotStep] {
		for _, n := range now {
			all += n
		}
	}
	t.Logf("%.1f workers on average", float64(all)/float64(journeyEnds/plotStep))
	return shots, running
}

// describe logs the waits, and says when and where the slowest hundredth ran.
func describe(t *testing.T, shots []shot) {
	p99 := percentile(shots, 99, nil)
	causes := map[string]int{}
	remote := 0
	for _, s := range shots {
		if s.source == "remote" {
			remote++
		}
		if s.ok && s.wait.Seconds()*1000 < p99 {
			continue
		}
		when := "later"
		if s.due%stay < stay/4 {
			when = "in a stay's first 5 s"
		}
		causes[fmt.Sprintf("%q %s", s.source, when)]++
	}
	t.Logf("%d calls, %d forwarded to another site: p50 %.1f ms, p99 %.1f, the slowest %.0f",
		len(shots), remote, percentile(shots, 50, nil), p99, percentile(shots, 100, nil))
	var firsts []shot
	called := map[[2]int]bool{{0, 0}: true}
	for _, s := range shots {
		if box := [2]int{s.site, s.box}; !called[box] {
			called[box] = true
			firsts = append(firsts, s)
		}
	}
	t.Logf("the first call at each box: p50 %.0f ms, the slowest %.0f", percentile(firsts, 50, nil), percentile(firsts, 100, nil))
	for _, cause := range slices.Sorted(maps.Keys(causes)) {
		t.Logf("of the slowest hundredth, %d ran at %s", causes[cause], cause)
	}
}

func TestMeasureJourney(t *testing.T) {
	for name, draw := range map[string]func(*rand.Rand) journey{"line": line, "jumps": jumps} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			j := draw(rand.New(rand.NewPCG(*seed, 0)))
			var pinned, moving []shot
			var running [][stops]int
			t.Run("pinned", func(t *testing.T) {
				pinned = j.pinned(t)
				describe(t, pinned)
			})
			t.Run("moving", func(t *testing.T) {
				moving, running = j.moving(t)
				describe(t, moving)
			})
			if pinned == nil || moving == nil {
				return
			}
			t.Logf("moving has %.2fx the p99 of pinned", percentile(moving, 99, nil)/percentile(pinned, 99, nil))
			if *chart != "" && name == "line" {
				harness.Must(t, os.WriteFile(*chart, plot(moving, pinned, running), 0o644))
			}
		})
	}
}
