package keep_test

import (
	"fmt"
	"testing"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
	"harborline.example/tidewater/internal/roster"
)

func TestANewVersionIsKeptTwiceWithoutAQuestionToEveryTrustedHolder(t *testing.T) {
	const trusted = 24
	const versions = 10
	all := members(1000, roomy, roomy) // these uploads do not name their publisher, so it keeps none
	for i := len(trustedHolders); i < trusted; i++ {
		site := roster.Site(fmt.Sprint("t", i))
		all = append(all, roster.Member{Box: roster.Box(site + "-0"), Site: site, Trusted: true, DiskBytes: roomy})
	}
	for i := range 2 * trusted {
		site := roster.Site(fmt.Sprint("u", i))
		all = append(all, roster.Member{Box: roster.Box(site + "-0"), Site: site, DiskBytes: roomy})
	}
	scenarioOf(t, all, func(t *testing.T, n *custodytest.Network) {
		n.Log.BeginKeeping()
		time.Sleep(35 * time.Second) // a scrub, which asks about every copy, has just passed
		surveyed := countSurveyed(n)
		records := publishMany(t, n, versions, 2000)
		time.Sleep(soon)
		if asked := surveyed.Load(); asked > versions*trusted/2 {
			t.Errorf("%d versions were asked about %d times", versions, asked)
		}
		for _, rec := range records {
			kept := n.Keeping(rec)
			for _, box := range n.Holding(rec) {
				if box[0] == 't' {
					kept = append(kept, box)
				}
			}
			if custodytest.Sites(kept) < 2 {
				t.Errorf("version %d is on the trusted boxes %v", rec.Version, kept)
			}
		}
	})
}
