package keep_test

import (
	"testing"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// The late box answers its pings, and never says that it is late.
func TestAPublishDoesNotWaitForALateTrustedHolder(t *testing.T) {
	const delay = 8 * time.Second
	for name, kind := range map[string]peer.Kind{"to set room aside": peer.KindKeptSurvey, "to copy": peer.KindKeep} {
		t.Run(name, func(t *testing.T) {
			scenarioOf(t, members(10_000, roomy, roomy), func(t *testing.T, n *custodytest.Network) {
				n.Log.BeginKeeping()
				time.Sleep(soon)
				n.SetFilter(func(_, to roster.Box, m peer.Message) bool {
					if to == trustedHolders[1] && m.Kind == kind {
						time.Sleep(delay)
					}
					return true
				})
				for range 40 {
					began := time.Now()
					rec := publish(t, n, 50_000)
					if took := time.Since(began); took > delay/4 {
						t.Errorf("a publish took %v", took)
					}
					if len(outOfReach(n, rec)) == 0 {
						t.Errorf("version %d was acknowledged, and is on no trusted box", rec.Version)
					}
				}
				n.SetFilter(nil)
				time.Sleep(later)
				expectHonestBudgets(t, n)
				expectTwoCopies(t, n, n.Log.Records())
			})
		})
	}
}
