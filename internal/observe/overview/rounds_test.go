package overview_test

import (
	"context"
	"encoding/json"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/observe/diagnosis"
	"harborline.example/tidewater/internal/observe/overview"
	"harborline.example/tidewater/internal/observe/overview/overviewtest"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// inTown runs a scenario, and then waits for the questions that are still out.
func inTown(t *testing.T, sites, boxesEach int, scenario func(*testing.T, *overviewtest.Town)) {
	synctest.Test(t, func(t *testing.T) {
		town := overviewtest.New(sites, boxesEach)
		defer town.Close()
		defer time.Sleep(time.Minute)
		scenario(t, town)
	})
}

func titles(findings []diagnosis.Finding) (all []string) {
	for _, f := range findings {
		all = append(all, f.Title)
	}
	return all
}

func watch(town *overviewtest.Town, seconds int) overview.Picture {
	for range seconds {
		town.View.Look("", "")
		time.Sleep(time.Second)
	}
	return town.View.Look("", "")
}

func TestADeadDelegateIsNeverTakenForACut(t *testing.T) {
	inTown(t, 3, 4, func(t *testing.T, town *overviewtest.Town) {
		watch(town, 2)
		town.Pause("stop001-0")
		town.Pause("stop001-1")
		for range 15 {
			if p := watch(town, 1); p.Sites[1].Unreachable {
				t.Fatalf("found %q", titles(p.Findings))
			}
		}
		if found := titles(watch(town, 0).Findings); len(found) != 2 {
			t.Errorf("found %q", found)
		}
	})
}

func TestVisitingAllSitesHearsOfEveryBoxAndAsksOnlyOneInEachSite(t *testing.T) {
	inTown(t, 100, 4, func(t *testing.T, town *overviewtest.Town) {
		town.Harm("stop099-3", func(h *diagnosis.Health) { h.DiskFault = "input/output error" })
		town.IsolateSites("stop050")
		var asked atomic.Int64
		town.SetFilter(func(from, _ roster.Box, _ peer.Message) bool {
			if from == "stop000-0" {
				asked.Add(1)
			}
			return true
		})
		boxes := town.View.VisitAll(t.Context())
		found := titles(diagnosis.Diagnose(diagnosis.View{Fresh: true, Boxes: boxes}).Findings)
		if want := []string{"stop050 is cut off or down", "stop099-3, at stop099, has a sick disk"}; !slices.Equal(found, want) {
			t.Errorf("found %q", found)
		}
		if limit := int64(100 + 2 + 3); len(boxes) != 400 || asked.Load() > limit { // two more tries at the cut site, and three site-mates
			t.Errorf("it asked %d times about %d boxes", asked.Load(), len(boxes))
		}
	})
}

func TestVisitingAllSitesWithTooLittleTimeAccusesNobodyThatItDidNotAsk(t *testing.T) {
	inTown(t, 100, 1, func(t *testing.T, town *overviewtest.Town) {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
		defer cancel()
		boxes := town.View.VisitAll(ctx)
		found := diagnosis.Diagnose(diagnosis.View{Fresh: true, Boxes: boxes}).Findings
		if !boxes[99].Unasked || boxes[0].Health == nil || len(found) > 0 {
			t.Errorf("the last box is %+v, and it found %q", boxes[99], titles(found))
		}
	})
}

func TestASiteThatIsCutOffBlamesItselfBeforeItHasTriedEveryOther(t *testing.T) {
	inTown(t, 300, 3, func(t *testing.T, town *overviewtest.Town) {
		town.IsolateSites("stop299")
		visited := diagnosis.Diagnose(diagnosis.View{Boxes: town.Last.VisitAll(t.Context())}).Findings
		time.Sleep(2 * time.Minute)
		town.Last.Look("", "")
		time.Sleep(10 * time.Second)
		for _, found := range [][]diagnosis.Finding{visited, town.Last.Look("", "").Findings} {
			if len(found) != 1 || !slices.Equal(found[0].Sites, []roster.Site{"stop299"}) {
				t.Errorf("found %q", titles(found))
			}
		}
	})
}

func TestSomeoneWhoComesLaterSeesTheHour(t *testing.T) {
	inTown(t, 3, 2, func(t *testing.T, town *overviewtest.Town) {
		var sick atomic.Bool
		for i, r := range town.Recorders {
			go r.Run(t.Context(), func() bool { return i == 5 && sick.Load() })
		}
		time.Sleep(90*time.Minute + time.Second)
		sick.Store(true)
		time.Sleep(30 * time.Second)
		sick.Store(false)
		time.Sleep(20 * time.Minute)
		hour := watch(town, 2).Hour
		if len(hour) != 60 || hour[0].Boxes != 6 || slices.IndexFunc(hour, func(m overview.Minute) bool { return m.Unwell == 1 }) != 19 {
			t.Errorf("the hour is %+v", hour)
		}
		if elsewhere := town.View.Look("", "stop001").Hour; elsewhere[19].Boxes != 2 || elsewhere[19].Unwell != 0 {
			t.Errorf("at a site that was well, that minute is %+v", elsewhere[19])
		}
	})
}

func TestTheBusiestAddUpOverSites(t *testing.T) {
	inTown(t, 3, 2, func(t *testing.T, town *overviewtest.Town) {
		p := watch(town, 3)
		if len(p.Objects) != 1 || object.Name(p.Objects[0].Name) != overviewtest.Name || p.Objects[0].Requests != 6*60 || len(p.Buckets) != 1 {
			t.Errorf("the busiest are %v and %v", p.Objects, p.Buckets)
		}
	})
}

// BenchmarkPicture is what each viewer costs the box once a second, at 4,000 boxes.
func BenchmarkPicture(b *testing.B) {
	town := overviewtest.New(500, 8)
	defer town.Close()
	town.View.VisitAll(b.Context())
	for name, answer := range map[string]func() any{
		"picture": func() any { return town.View.Look("", "") },
		"boxes":   func() any { return town.View.Boxes("") },
	} {
		b.Run(name, func(b *testing.B) {
			var text []byte
			for b.Loop() {
				text, _ = json.Marshal(answer())
			}
			b.ReportMetric(float64(len(text))/1000, "kB")
		})
	}
}
