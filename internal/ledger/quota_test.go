package ledger

import (
	"math"
	"testing"

	"harborline.example/tidewater/internal/roster"
)

func TestAStolenBoxCannotLiftTheDefaultQuota(t *testing.T) {
	for _, c := range []struct{ claim, want int64 }{
		{claim: 300, want: 40},
		{claim: math.MaxInt64, want: 40},
		{claim: math.MinInt64, want: 30},
	} {
		members := []roster.Member{{DiskBytes: 300, Trusted: true}, {DiskBytes: 300}, {DiskBytes: 300}, {DiskBytes: c.claim}}
		if got := defaultQuotaOf(members); got != c.want {
			t.Errorf("with a claim of %d the quota is %d, want %d", c.claim, got, c.want)
		}
	}
}
