package overview_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/observe/overview/overviewtest"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

func TestQuestionsAreBoundedAndStopWhenNobodyLooks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		world := overviewtest.New(100, 2)
		view := world.View
		defer world.Close()
		var sitesAsked atomic.Int64
		world.SetFilter(func(_, _ roster.Box, m peer.Message) bool {
			if m.Kind == peer.KindSiteOverview {
				sitesAsked.Add(1)
			}
			return true
		})
		for second := int64(1); second <= 4; second++ {
			for range 50 { // viewers
				view.Look(overviewtest.Name, "")
			}
			time.Sleep(time.Second)
			if sitesAsked.Load() != 32*second {
				t.Fatalf("%d sites were asked in %d s", sitesAsked.Load(), second)
			}
		}
		time.Sleep(30 * time.Second)
		if sitesAsked.Load() != 32*4 {
			t.Errorf("the questions went on with nobody looking: %d", sitesAsked.Load())
		}
		copies := 0
		for _, site := range view.Look(overviewtest.Name, "").Sites {
			copies += len(site.Copies)
			if site.DiskBytes != 2e9 {
				t.Errorf("%s is not the sum of its boxes: %+v", site.Name, site)
			}
		}
		if copies != 3+19 {
			t.Errorf("the picture has %d copies", copies)
		}
		time.Sleep(time.Minute)
	})
}

func TestSilenceIsShownAndNotGuessedAt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		world := overviewtest.New(3, 2)
		view := world.View
		defer world.Close()
		world.Pause("stop001-0")
		world.IsolateSites("stop002")
		for range 10 {
			view.Look("", "")
			time.Sleep(time.Second)
		}
		sites := view.Look("", "").Sites
		if natRelay := sites[0]; natRelay.Unreachable || len(natRelay.Silent) > 0 || natRelay.Reads[api.FromBox] < 1.9 || natRelay.Reads[api.FromBox] > 2.1 {
			t.Errorf("the healthy site, which reads twice a second, is %+v", natRelay)
		}
		if paused := sites[1]; paused.Unreachable || !slices.Equal(paused.Silent, []roster.Box{"stop001-0"}) {
			t.Errorf("the site with a paused box is %+v", paused)
		}
		if cut := sites[2]; !cut.Unreachable || cut.AgeMs >= 0 {
			t.Errorf("the cut-off site is %+v", cut)
		}
		time.Sleep(time.Minute)
	})
}
