//go:build faults

package faults

import (
	"flag"
	"testing"
	"time"
)

// A large storm reaches the relays, which small networks never use; among 180 boxes it found nothing. It is off for the cores that
// it needs. Turn it on after a change to the mesh: journal/fault-check.md.
var largeSites = flag.Int("large-sites", 0, "how many sites of three boxes the large storm has; 60 need 8 cores to themselves")

// With more than 145 boxes calls are relayed, and with more than 45 sites some follow the ledger through another site.
func TestAStormInALargeNetwork(t *testing.T) {
	if *largeSites == 0 {
		t.Skip("give -large-sites")
	}
	tr := begin(t, *largeSites, 3)
	tr.load()
	for range *storms {
		tr.storm(100 * time.Second)
	}
	tr.finish()
}
