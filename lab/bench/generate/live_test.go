package generate

import (
	"math"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/lab/bench/workload"
)

func expectBetween(t *testing.T, what string, got, low, high float64) {
	t.Helper()
	if !(low <= got && got <= high) {
		t.Errorf("%s: %.3g, and not from %g to %g", what, got, low, high)
	}
}

func TestEveryLiveScenarioIsValidAtAnySizeAndDecidedByItsSeed(t *testing.T) {
	for _, scenario := range LiveScenarios() {
		for seed, boxes := range []int{minLiveBoxes, 15, 17, 28, 90} {
			o := Options{Scenario: scenario, Seed: uint64(seed), Boxes: boxes, Rate: 50, Objects: minLiveObjects, Warmup: time.Second, Duration: minLiveDuration}
			w, events := mustGenerate(t, o)
			dir := t.TempDir()
			if err := w.Write(dir); err != nil {
				t.Fatal(err)
			}
			if _, err := workload.Load(dir); err != nil {
				t.Fatalf("%s on %d boxes: %v", scenario, boxes, err)
			}
			total := 0
			for _, site := range w.Sites {
				total += site.Boxes
				if site.Boxes < 2 {
					t.Errorf("%s on %d boxes: %s has no second box", scenario, boxes, site.Name)
				}
			}
			if total != boxes {
				t.Errorf("%s: asked for %d boxes, and got %d", scenario, boxes, total)
			}
			expectReadsOnlyWhatWasPublished(t, w, events)
			_, again := mustGenerate(t, o)
			o.Seed += 100
			_, other := mustGenerate(t, o)
			if !slices.Equal(events, again) || slices.Equal(events, other) {
				t.Errorf("%s: the same seed must give the same events, and another seed others", scenario)
			}
		}
	}
}

func expectReadsOnlyWhatWasPublished(t *testing.T, w *workload.Workload, events []workload.Event) {
	t.Helper()
	sizes := map[string]int64{}
	for _, o := range w.Objects {
		sizes[o.Name] = o.Bytes
	}
	for _, e := range events {
		if e.Op == workload.Put {
			sizes[e.Object] = e.Count()
		}
		r, _ := e.Range()
		if e.Op == workload.Get && (r.Last >= sizes[e.Object] || strings.HasPrefix(e.Box, "centre")) {
			t.Fatalf("%+v reads what was never published, or where nobody is", e)
		}
	}
}

func TestALiveScenarioRefusesWhatItCannotDo(t *testing.T) {
	for _, o := range []Options{
		{Boxes: minLiveBoxes - 1}, {Objects: minLiveObjects - 1}, {Duration: time.Second}, {Rate: -1}, {Publishes: -1},
		{Warmup: -time.Second}, {Shape: "city"}, {Zipf: 1}, {DiskFactor: 2}, {Vary: true}, {Sample: 2},
	} {
		o.Scenario = "match-night"
		if _, _, err := Generate(o); err == nil {
			t.Errorf("%+v was accepted", o)
		}
	}
}

func TestALiveScenarioHasTheRatesThatWereAskedFor(t *testing.T) {
	for _, scenario := range []string{"match-night", "transit"} {
		w, events := mustGenerate(t, Options{Scenario: scenario, Seed: 2, Rate: 200, Publishes: 20, Objects: 3000})
		var reads, feedPuts float64
		for _, e := range events {
			if e.Op == workload.Get {
				reads++
			} else if e.Op == workload.Put && strings.HasPrefix(e.Object, "feeds/") {
				feedPuts++
			}
		}
		expectBetween(t, scenario+": reads a second", reads/240, 190, 210)
		expectBetween(t, scenario+": publishes of feeds a second", feedPuts/240, 19, 21)
		expectBetween(t, scenario+": objects", float64(len(w.Objects)), 2700, 3300)
	}
}

func TestMatchNightsViewersReadSegmentsAsTheyArePublished(t *testing.T) {
	w, events := mustGenerate(t, Options{Scenario: "match-night", Seed: 3, Rate: 300, Objects: 1000})
	published := map[string]time.Duration{}
	lastName := map[string]string{} // in each rendition's folder
	watching := map[int64]string{}
	var reads, segments, fresh, rewritten, switches, puts, ascending float64
	for _, e := range events {
		segment := path.Ext(e.Object) == ".ts"
		folder := path.Dir(e.Object)
		switch {
		case e.Op == workload.Put && segment:
			published[e.Object] = e.At
			puts++
			if e.Object > lastName[folder] {
				ascending++
			}
			lastName[folder] = e.Object
			if !strings.HasPrefix(e.Box, "stadium") && !strings.HasPrefix(e.Box, "arena") {
				t.Fatalf("%+v is not published in a venue", e)
			}
		case e.Op == workload.Get && segment:
			segments++
			if e.At-published[e.Object] < 700*time.Millisecond {
				fresh++
			}
			if before := watching[e.Client]; before != folder && path.Dir(before) == path.Dir(folder) {
				switches++
			}
			watching[e.Client] = folder
		case e.Op == workload.Get && (path.Base(e.Object) == "index.m3u8" || strings.HasPrefix(e.Object, "feeds/")):
			rewritten++
		}
		if e.Op == workload.Get {
			reads++
		}
	}
	expectBetween(t, "the share of reads that are segments", segments/reads, 0.2, 0.4)
	expectBetween(t, "the share of those within 0.7 s of the publish", fresh/segments, 0.4, 0.8)
	expectBetween(t, "the share of those that change the rendition", switches/segments, 0.01, 0.1)
	expectBetween(t, "the share of reads that are playlists and feeds", rewritten/reads, 0.4, 0.6)
	expectBetween(t, "the share of segments whose name sorts after the last", ascending/puts, 0.4, 0.6)
	for _, site := range w.Sites {
		if !strings.HasPrefix(site.Name, "centre") && site.Name != "station1" && site.UplinkMbit > 500 {
			t.Errorf("%s has an uplink of %v Mbit/s", site.Name, site.UplinkMbit)
		}
	}
}

func TestTransitsMapsAreNamedTilesThatAreReadInBursts(t *testing.T) {
	_, events := mustGenerate(t, Options{Scenario: "transit", Seed: 4, Rate: 300})
	last := map[int64]time.Duration{}
	zooms := map[string]bool{}
	var reads, tiles, inBursts float64
	for _, e := range events {
		if e.Op != workload.Get {
			continue
		}
		reads++
		if !strings.HasPrefix(e.Object, "maps/") {
			continue
		}
		tiles++
		if e.Arg != "" {
			t.Fatalf("%+v reads a tile as a range", e)
		}
		if e.At-last[e.Client] <= 20*time.Millisecond {
			inBursts++
		}
		last[e.Client] = e.At
		zooms[strings.Split(e.Object, "/")[2]] = true
	}
	expectBetween(t, "the share of reads that are tiles", tiles/reads, 0.45, 0.6)
	expectBetween(t, "the share of those that come with another", inBursts/tiles, 0.7, 0.9)
	expectBetween(t, "the zoom levels read in the two maps", float64(len(zooms)), 2*zoomLevels, 2*zoomLevels)
}

func TestRidersAreOutOfReachBetweenStations(t *testing.T) {
	_, events := mustGenerate(t, Options{Scenario: "transit", Seed: 5, Rate: 600, Objects: 2000})
	last := map[int64]workload.Event{}
	var moves, resumed int
	for _, e := range events {
		if e.Op != workload.Get {
			continue
		}
		before, seen := last[e.Client]
		last[e.Client] = e
		if !seen || workload.SiteOf(before.Box) == workload.SiteOf(e.Box) {
			continue
		}
		moves++
		if gap := e.At - before.At; gap.Seconds() < shortestTunnelSeconds-0.001 {
			t.Fatalf("%+v comes only %v after %+v", e, gap, before)
		}
		now, ranged := e.Range()
		earlier, _ := before.Range()
		if ranged && now.First == earlier.Last+1 {
			resumed++
		}
	}
	if moves < 500 || resumed < 10 {
		t.Errorf("riders changed stations %d times, and went on with a clip %d times", moves, resumed)
	}
}

func TestANewStoryIsSoonReadInEverySite(t *testing.T) {
	w, events := mustGenerate(t, Options{Scenario: "transit", Seed: 6, Objects: 500})
	first := events[slices.IndexFunc(events, func(e workload.Event) bool { return strings.HasPrefix(e.Object, "stories/") })]
	sites := map[string]bool{}
	for _, e := range events {
		if e.Op == workload.Get && path.Dir(e.Object) == path.Dir(first.Object) && e.At < first.At+15*time.Second {
			sites[workload.SiteOf(e.Box)] = true
		}
	}
	if readers := len(w.Sites) - 2; len(sites) != readers {
		t.Errorf("%d of %d sites read %s within 15 s", len(sites), readers, path.Dir(first.Object))
	}
}

func TestARollingRestartTakesEveryBoxDownOnceAndChangesNoRequest(t *testing.T) {
	o := Options{Scenario: "transit", Seed: 7, Rate: 50, Objects: 500}
	_, calm := mustGenerate(t, o)
	o.Scenario = "transit-restarts"
	_, events := mustGenerate(t, o)
	restarted := map[string]int{}
	down := ""
	longestUp := math.Inf(-1)
	var started time.Duration
	for _, e := range events {
		if e.Op == workload.Kill && down == "" {
			down = e.Box
			if started > 0 {
				longestUp = max(longestUp, (e.At - started).Seconds())
			}
		} else if e.Op == workload.Start && e.Box == down {
			restarted[down]++
			down = ""
			started = e.At
		} else if e.Op.OnBox() {
			t.Fatalf("%+v comes while %q is down", e, down)
		}
	}
	if len(restarted) != defaultLiveBoxes || down != "" {
		t.Errorf("%d boxes were restarted, and %q was left down", len(restarted), down)
	}
	expectBetween(t, "the longest wait for a box before the next is killed, in seconds", longestUp, 0, 1)
	if !slices.Equal(calm, slices.DeleteFunc(events, func(e workload.Event) bool { return e.Op.OnBox() })) {
		t.Error("the restarts changed the requests")
	}
}
