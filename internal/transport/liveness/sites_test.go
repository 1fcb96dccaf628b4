package liveness

import (
	"fmt"
	"testing"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/knownbug"
)

// This is expected to fail: see journal/bugs/lone-heal-is-noticed-late.md.
func TestKnownIssueEverySilentSiteIsProbedWithinTenSeconds(t *testing.T) {
	const (
		silent = 100
		tick   = 500 * time.Millisecond // the mesh's
	)
	var sites Sites
	began := time.Now()
	for i := range silent {
		sites.Mark(roster.Site(fmt.Sprint("s", i)), began)
	}
	probed := map[roster.Site]bool{}
	for after := tick; after <= 10*time.Second; after += tick {
		site, _ := sites.NextProbe(began.Add(after), nil)
		probed[site] = true
	}
	var symptom error
	if len(probed) < silent {
		symptom = fmt.Errorf("only %d of %d were", len(probed), silent)
	}
	knownbug.Expect(t, "lone-heal-is-noticed-late", symptom)
}

func TestASilentSiteIsProbedOnlyOnceInTheGapUnlessItIsAwaitedOrThisBoxIsCutOff(t *testing.T) {
	const turns = 100
	for name, c := range map[string]struct {
		isAwaited, isCutOff bool
		want                int
	}{
		"neither": {want: turns / 10},
		"awaited": {isAwaited: true, want: turns},
		"cut off": {isCutOff: true, want: turns},
	} {
		began := time.Now()
		sites := Sites{ProbeGap: 10 * time.Second}
		sites.Mark("north", began)
		if c.isCutOff {
			sites.Sampled([]roster.Site{"north"}, began, began)
		}
		probes := 0
		for turn := range time.Duration(turns) {
			if _, isDue := sites.NextProbe(began.Add((turn+1)*time.Second), map[roster.Site]bool{"north": c.isAwaited}); isDue {
				probes++
			}
		}
		if probes != c.want {
			t.Errorf("%s: %d probes, want %d", name, probes, c.want)
		}
	}
}
