package generate

import (
	"math"
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/lab/bench/workload"
)

func mustGenerate(t *testing.T, o Options) (*workload.Workload, []workload.Event) {
	t.Helper()
	w, _, err := Generate(o)
	if err != nil {
		t.Fatal(err)
	}
	var events []workload.Event
	for e := range w.Events {
		events = append(events, e)
	}
	return w, events
}

func TestEveryScenarioAndShapeIsAValidWorkload(t *testing.T) {
	for _, scenario := range Scenarios() {
		for i, boxes := range []int{6, 7, 31} {
			for _, shape := range Shapes() {
				w, _ := mustGenerate(t, Options{
					Scenario: scenario,
					Shape:    shape,
					Seed:     uint64(i),
					Boxes:    boxes,
					Rate:     20,
					Objects:  60,
					Duration: 10 * time.Second,
				})
				dir := t.TempDir()
				if err := w.Write(dir); err != nil {
					t.Fatal(err)
				}
				if _, err := workload.Load(dir); err != nil {
					t.Errorf("%s on a %s: %v", scenario, shape, err)
				}
				total := 0
				for _, site := range w.Sites {
					total += site.Boxes
				}
				if total != boxes || len(w.Sites) < 3 {
					t.Errorf("asked for a %s of %d boxes, and got %d in %d sites", shape, boxes, total, len(w.Sites))
				}
			}
		}
	}
}

func TestTheSeedDecidesEverything(t *testing.T) {
	o := Options{Scenario: "storm", Seed: 7, Boxes: 12, Rate: 50, Vary: true}
	_, first := mustGenerate(t, o)
	_, again := mustGenerate(t, o)
	o.Seed++
	_, other := mustGenerate(t, o)
	if !slices.Equal(first, again) || slices.Equal(first, other) {
		t.Error("the same seed must give the same events, and another seed others")
	}
}

func TestDemandLooksLikeRealDemand(t *testing.T) {
	w, events := mustGenerate(t, Options{Scenario: "rush", Seed: 1, Boxes: 40})
	sizes := map[string]int64{}
	reads := map[string]int{}
	for _, o := range w.Objects {
		sizes[o.Name] = o.Bytes
	}
	var gets, bytes, moves, once float64
	lastSite := map[int64]string{}
	for _, e := range events {
		if e.Op == workload.Put {
			sizes[e.Object] = e.Count()
		} else if e.Op == workload.Get {
			size, published := sizes[e.Object]
			if r, ok := e.Range(); !published || r.Last >= size {
				t.Fatalf("%+v reads what was never published", e)
			} else if ok {
				size = r.Last - r.First + 1
			}
			if site := workload.SiteOf(e.Box); lastSite[e.Client] != site {
				moves++
				lastSite[e.Client] = site
			}
			gets++
			bytes += float64(size)
			reads[e.Object]++
		}
	}
	for _, n := range reads {
		if n == 1 {
			once++
		}
	}
	if mean := bytes / gets; math.Abs(mean/meanReadBytes-1) > 0.15 {
		t.Errorf("the mean read is %.0f bytes", mean)
	}
	if share := once / float64(len(reads)); share < 0.56 || share > 0.77 {
		t.Errorf("%.2f of the objects are read once", share)
	}
	if perRider := moves / float64(len(lastSite)); perRider < 2 {
		t.Errorf("a rider is seen at %.1f sites in turn", perRider)
	}
}

func TestSomeRoundTripsAreShorterThroughAThirdSite(t *testing.T) {
	w, _ := mustGenerate(t, Options{Scenario: "rush", Rate: 1, Objects: 50})
	rtt := w.RoundTrips()
	for _, r := range w.RTTs {
		for _, via := range w.Sites {
			if rtt(r.A, via.Name)+rtt(via.Name, r.B) < r.Time {
				return
			}
		}
	}
	t.Error("every triangle holds")
}
