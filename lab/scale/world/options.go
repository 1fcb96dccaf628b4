package world

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"time"
)

// Options say what to simulate. The flags' help describes each.
type Options struct {
	Scenario string
	Boxes    int
	Trusted  int
	Seed     uint64
	Grow     time.Duration
	Fault    time.Duration
	After    time.Duration
	ShortLog bool

	ObjectsPerBox int
	Publishes     float64
	Busiest       float64
	Changes       float64
	ReadersOneIn  int
	Reads         float64
	Flood         float64
	Patience      time.Duration

	Starve       float64
	StarvedCores float64
	KillVoters   bool

	Cores    float64
	Narrower float64

	Watch    string
	Figures  string
	Profile  string
	Against  int
	Build    string
	MemoryGB float64
}

// Flags registers the options. They have their values once the flags are parsed.
func Flags(f *flag.FlagSet) *Options {
	o := new(Options)
	f.StringVar(&o.Scenario, "scenario", "cut", fmt.Sprint("one of ", slices.Sorted(maps.Keys(scenarios()))))
	f.IntVar(&o.Boxes, "boxes", 500, "how many boxes")
	f.IntVar(&o.Trusted, "trusted", 0, "how many of them are trusted, and take publishes (default: 5, or the scenario's own)")
	f.Uint64Var(&o.Seed, "seed", 1, "draws the town, the objects and the requests, but not the order in which goroutines run")
	// Shows what joining and a bulk load cost. Off, since every box then applies every record, which takes far longer than the scenario.
	// Turn it on with few objects: journal/simulating-at-size.md.
	f.DurationVar(&o.Grow, "grow", 0, "have the boxes join over this time, and then publish the objects, in place of starting with both")
	f.DurationVar(&o.Fault, "fault", 0, "how long the fault lasts (default: the scenario's own)")
	f.DurationVar(&o.After, "after", 0, "how long to go on after it (default: the scenario's own)")
	// Lets a cut of 150 s stand in for one of 25 minutes, which would take two hours or more among 4,000 boxes. Off, since a real log
	// is longer. Turn it on to try snapshots: journal/simulating-at-size.md.
	f.BoolVar(&o.ShortLog, "short-log", false, "keep under two minutes of the ledger's log, so that a longer cut ends in snapshots")
	f.IntVar(&o.ObjectsPerBox, "objects", usualObjects, "objects in the catalogue for each box; the target has 50")
	f.Float64Var(&o.Publishes, "publishes", 0, "publishes a second (default: 2, or the scenario's own)")
	f.Float64Var(&o.Busiest, "busiest", 0, "the `share` of them that go through one box (default: the scenario's own)")
	f.Float64Var(&o.Changes, "changes", 0, "changes to the roster in a second (default: the scenario's own)")
	f.IntVar(&o.ReadersOneIn, "readers", 8, "one box in so many has readers")
	f.Float64Var(&o.Reads, "reads", 10, "reads a second at each such box, half of them for cold objects")
	f.Float64Var(&o.Flood, "flood", 0, "what that rises to in an overload (default: the scenario's own)")
	f.DurationVar(&o.Patience, "patience", 27*time.Second, "how long readers ask a box to hold a read that it can't serve")
	f.Float64Var(&o.Starve, "starve", 0, "also starve this `share` of the boxes in the fault")
	f.Float64Var(&o.StarvedCores, "starved-cores", starvedCores, "what a starved box is left with")
	f.BoolVar(&o.KillVoters, "kill-voters", false, "also cut every voter's power for the fault")
	f.Float64Var(&o.Cores, "cores", 0, "each box's cores (default: 2, or the scenario's own)")
	f.Float64Var(&o.Narrower, "narrower", 1, "divide every link's speed by this")
	f.StringVar(&o.Watch, "watch", "", "print this `box`'s log, or with \"all\" every box's warnings")
	f.StringVar(&o.Figures, "figures", "", "write the figures to this `file`, as JSON")
	f.StringVar(&o.Profile, "profile", "", "write profiles of the simulation itself to files with this `prefix`")
	f.IntVar(&o.Against, "against", 0, "also simulate this many `boxes`, and fail if a box's work grows with the network")
	f.StringVar(&o.Build, "build", "", "only build the simulation, as this `file`, which needs no Go to run; -short-log must be given now")
	f.Float64Var(&o.MemoryGB, "memory", 22, "the `GB` that the simulation should try to stay within")
	return o
}
