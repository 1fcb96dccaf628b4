package sim_test

import (
	"flag"
	"fmt"
	"testing"

	"harborline.example/tidewater/lab/sim"
)

var (
	only = flag.Int64("seed", -1, "run only this seed")
	// These two repeat a seed that the soak ran with the same switch: see soak/main.go.
	chains = flag.Bool("chains", false, "with -seed: add large publishes, and faults that are aimed at them")
	disks  = flag.Bool("disks", false, "with -seed: add disks that give errors, or are read-only")
	// Tells why a seed failed. Off, since it is long. Turn it on for one seed. The gain was not measured: journal/simulation.md.
	story = flag.Bool("story", false, "log all that happens")
)

// TestSeeds runs on Go's own scheduler, with the race detector if that is on, so each run of a seed is a little different.
// To repeat one exactly, or to run thousands, use ./soak.
func TestSeeds(t *testing.T) {
	if *only >= 0 {
		sim.Run(t, uint64(*only), sim.Extras{Chains: *chains, Disks: *disks}, *story)
		return
	}
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			sim.Run(t, seed, sim.Extras{}, *story)
		})
	}
}

func TestChains(t *testing.T) {
	t.Parallel()
	sim.Run(t, 5, sim.Extras{Chains: true}, *story)
}

func TestSickDisks(t *testing.T) {
	t.Parallel()
	sim.Run(t, 6, sim.Extras{Disks: true}, *story)
}
