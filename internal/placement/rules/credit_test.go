package rules

import (
	"testing"
	"time"
)

func TestAnOrderStandsOnlyWhereEnoughOfItsSeriesIsRead(t *testing.T) {
	for name, c := range map[string]struct {
		size                      int64
		gap                       time.Duration
		readOneIn                 int
		leastShare, greatestShare float64
	}{
		"a stream that is watched":              {size: 2_000_000, gap: 2 * time.Second, readOneIn: 1, leastShare: 1, greatestShare: 1},
		"a small feed that is polled":           {size: 2000, gap: time.Second, readOneIn: 30, leastShare: 1, greatestShare: 1},
		"a busy folder that is sampled":         {size: 100_000, gap: 20 * time.Millisecond, readOneIn: 50, greatestShare: 0.01},
		"a stream that is looked at by a probe": {size: 500_000, gap: 2 * time.Second, readOneIn: 30, greatestShare: 0.11},
	} {
		const versions = 600
		var credit Credit
		sent := 0.0
		for i := range versions {
			now := time.Duration(i) * c.gap
			if i%c.readOneIn == 0 {
				credit.Read(c.size, now)
			}
			if stands, _ := credit.Stands(now); stands {
				sent++
			}
			credit.Charge(c.size)
		}
		if share := sent / versions; share < c.leastShare || share > c.greatestShare {
			t.Errorf("%s: %.2f of its versions were sent", name, share)
		}
	}
}
