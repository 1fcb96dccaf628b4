package generate

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/lab/bench/workload"
)

func TestEveryWarmScenarioIsAValidWorkload(t *testing.T) {
	for seed, scenario := range WarmScenarios() {
		o := Options{Scenario: scenario, Seed: uint64(seed), Boxes: 12 + 5*seed, Rate: 60, Objects: 60, Duration: 42 * time.Second}
		w, events := mustGenerate(t, o)
		dir := t.TempDir()
		if err := w.Write(dir); err != nil {
			t.Fatal(err)
		}
		loaded, err := workload.Load(dir)
		if err != nil {
			t.Fatalf("%s: %v", scenario, err)
		} else if loaded.Compression != 3600 || loaded.FirstPhase() != workload.Warmup {
			t.Errorf("%s: 42 hours in 42 s have a compression of %v, and begin with %q", scenario, loaded.Compression, loaded.FirstPhase())
		}
		if _, again := mustGenerate(t, o); !slices.Equal(events, again) {
			t.Errorf("%s: the same seed gave other events", scenario)
		}
	}
}

func TestTwoDaysKeepTheRealNetworksRatios(t *testing.T) {
	w, events := mustGenerate(t, Options{Scenario: "matchday", Seed: 3, Rate: 400, Objects: 1200})
	sizes := map[string]int64{}
	catalogue := 0.0
	for _, o := range w.Objects {
		sizes[o.Name] = o.Bytes
		catalogue += float64(o.Bytes)
	}
	var reads, bytes, ranges, following, moved, tiles, night, replaced float64
	var stadium [2]float64
	ends := map[int64]int64{} // of each client's last range
	sites := map[int64]string{}
	for _, e := range events {
		hour := firstHour + e.At.Hours()*w.Compression
		site := workload.SiteOf(e.Box)
		if e.Op == workload.Put {
			sizes[e.Object] = e.Count()
			if hour < scoredHour && site != "station1" && e.Object[:5] != "live/" {
				replaced++
			}
		}
		if e.Op != workload.Get {
			continue
		}
		size, published := sizes[e.Object]
		if r, ok := e.Range(); !published || r.Last >= size || site[:3] == "far" {
			t.Fatalf("%+v reads what was never published, or where nobody is", e)
		} else if ok && strings.HasPrefix(e.Object, "maps/") {
			tiles++
			size = r.Last - r.First + 1
		} else if ok {
			ranges++
			if r.First > 0 && ends[e.Client] == r.First {
				following++
				if sites[e.Client] != site {
					moved++
				}
			}
			size = r.Last - r.First + 1
			ends[e.Client] = r.Last + 1
			sites[e.Client] = site
		}
		reads++
		bytes += float64(size)
		if hour > 25 && hour < 28 {
			night++
		}
		if site == "stadium1" {
			stadium[int(hour/24)]++
		}
	}
	for _, ratio := range []struct {
		name            string
		got, want, give float64
	}{
		{name: "bytes in a read", got: bytes / reads, want: meanReadBytes, give: 0.2},
		{name: "bytes in an object", got: catalogue / float64(len(w.Objects)), want: 2.5e6, give: 0.1},
		{name: "a disk's share of the catalogue", got: float64(w.Sites[0].DiskBytes()) / catalogue, want: diskShare, give: 0.05},
		{name: "the share replaced in a day", got: replaced / float64(len(w.Objects)), want: replacedShare, give: 0.3},
		{name: "the share of ranges that follow another", got: following / ranges, want: 0.6, give: 0.2},
		{name: "the share of those that do so in another site", got: moved / following, want: 0.08, give: 0.5},
		{name: "the share of reads that are tiles", got: tiles / reads, want: 0.07, give: 0.45},
	} {
		if math.Abs(ratio.got/ratio.want-1) > ratio.give {
			t.Errorf("%s: %.3g, and not about %.3g", ratio.name, ratio.got, ratio.want)
		}
	}
	if night/3 > reads/(lastHour-firstHour)/10 {
		t.Errorf("three hours of the night have %.0f of the %.0f reads", night, reads)
	}
	if stadium[1] < 10*stadium[0] {
		t.Errorf("the stadium has %v reads on the two days, so it doesn't wake", stadium)
	}
}
