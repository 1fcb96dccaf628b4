package generate

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"
)

// Options say what to generate. A zero field takes the default for the scenario and scale.
type Options struct {
	Scenario string // one of Scenarios, WarmScenarios or LiveScenarios
	Seed     uint64
	Shape    string // one of Shapes

	Boxes     int
	Rate      float64 // reads a second, before the scenario's own rise and fall; for a warm one, at its peak
	Publishes float64 // a second; for a live scenario, of its feeds alone
	Objects   int
	Warmup    time.Duration
	Duration  time.Duration // scored, after the warmup; for a warm scenario, both days
	// Calm follows the end of target's faults and recovery, and is scored too.
	Calm time.Duration
	// Starve follows Calm. For that long a tenth of target's boxes are starved, and its busiest publisher is dead.
	Starve time.Duration
	// Cut, unless zero, is how long target's cut lasts, instead of its share of Duration. What follows it keeps its length.
	Cut time.Duration
	// Trim cuts target's preloaded objects off after the last byte that any read reaches, for machines with small disks.
	Trim bool
	// Ramp is how long target's reads take to rise from none to Rate. It is part of the warmup.
	Ramp time.Duration
	// SpreadFailures takes the boxes of target's failing machines from all round a large site. That is easier: the lab's
	// clients turn to the site's next box, so a run of dead ones sends it all their readers.
	SpreadFailures bool

	// Zipf is one exponent for all content. Zero gives each kind of content its own.
	Zipf float64
	// OneHit is the share of the catalogue that is read exactly once. Negative means none.
	OneHit float64
	// DiskFactor is a box's disk, as a multiple of its share of the floor.
	DiskFactor float64
	// Shrink divides every object and every disk, for machines that can't carry the real bytes. The links stay as they
	// are, but in target they are divided too.
	Shrink int64
	// Machines is how many will play target, of which it fails one in twenty.
	Machines int
	// Publishers, unless zero, is how many boxes take all of target's publishes and its preload, and so are trusted.
	Publishers int
	// CleanLinks leaves out a warm scenario's loss, jitter and rival downloads, which only packet links can play.
	CleanLinks bool
	// Vary lets the seed choose whichever of Shape, Zipf, OneHit and DiskFactor are left at zero.
	Vary bool
	// Sample keeps one in so many of target's reads, which is enough to plan by. Each machine then makes its own Share.
	Sample int

	// only, unless nil, has the boxes whose reads are wanted.
	only map[string]bool
}

// Shapes are the kinds of network: a mix of stations, malls and stadiums;
// a few large sites; and many sites of one or two boxes.
func Shapes() []string { return []string{"city", "venues", "metro"} }

// The default scale is the most that one large machine plays without becoming the bottleneck.
const (
	defaultBoxes       = 120
	readsPerBoxSecond  = 100.0 / 3
	objectsPerBox      = 500.0 / 3
	defaultOneHitShare = 0.6
	defaultDiskFactor  = 3
	minBoxes           = 6  // three sites of two, so that a floor survives the storm
	mostShrink         = 50 // leaves the smallest object enough bytes to be told from any other
	minObjects         = 50
)

func (o Options) withDefaults() Options {
	if o.Scenario == "target" {
		// A smaller network has the same load on each box.
		o.Boxes = cmp.Or(o.Boxes, 4000)
		o.Rate = cmp.Or(o.Rate, 100*float64(o.Boxes))
		o.Objects = cmp.Or(o.Objects, 50*o.Boxes)
		o.Machines = cmp.Or(o.Machines, max(3, o.Boxes/boxesPerMachine))
		// Every second of the full network is 400,000 rows.
		o.Warmup = cmp.Or(o.Warmup, 30*time.Second)
		o.Duration = cmp.Or(o.Duration, 60*time.Second)
		o.DiskFactor = cmp.Or(o.DiskFactor, 0.02*4000/floorCopies) // 2% of the catalogue on each box
	}
	if o.Vary {
		rng := rand.New(rand.NewPCG(o.Seed, 1))
		o.Shape = cmp.Or(o.Shape, oneOf(rng, Shapes()...))
		o.Zipf = cmp.Or(o.Zipf, oneOf(rng, 0, 0.65, 0.9))
		o.OneHit = cmp.Or(o.OneHit, oneOf(rng, -1, 0.2, 0.56, 0.77))
		o.DiskFactor = cmp.Or(o.DiskFactor, oneOf(rng, 1.8, 3, 4))
	}
	o.Shape = cmp.Or(o.Shape, "city")
	o.Shrink = cmp.Or(o.Shrink, 1)
	o.Boxes = cmp.Or(o.Boxes, defaultBoxes)
	o.Sample = max(1, o.Sample)
	o.Rate = cmp.Or(o.Rate, readsPerBoxSecond*float64(o.Boxes))
	// The real network has 50 publishes a second. A small one gets more than its share, to be felt at all.
	o.Publishes = cmp.Or(o.Publishes, min(50, max(1, o.Rate/1000)))
	o.Objects = cmp.Or(o.Objects, int(objectsPerBox*float64(o.Boxes)))
	o.Warmup = cmp.Or(o.Warmup, 45*time.Second)
	o.Duration = cmp.Or(o.Duration, 75*time.Second)
	o.OneHit = max(0, cmp.Or(o.OneHit, defaultOneHitShare))
	o.DiskFactor = cmp.Or(o.DiskFactor, defaultDiskFactor)
	return o
}

func (o Options) check() error {
	switch {
	case o.Boxes < minBoxes:
		return fmt.Errorf("a network needs at least %d boxes", minBoxes)
	case o.Objects < minObjects:
		return fmt.Errorf("a catalogue needs at least %d objects", minObjects)
	case o.Rate <= 0 || o.Publishes <= 0 || o.Warmup < 0 || o.Duration < time.Second:
		return errors.New("the rates must be positive, and the duration at least a second")
	case o.Zipf < 0 || o.OneHit > 0.9:
		return errors.New("the Zipf exponent can't be negative, nor the one-hit share over 0.9")
	case o.Shrink < 1 || o.Shrink > mostShrink || o.Machines < 0:
		return fmt.Errorf("objects can be shrunk by 1 to %d times, and machines can't be negative", mostShrink)
	case o.Scenario != "target" && (o.Sample > 1 || o.Calm != 0) || o.Calm < 0:
		return errors.New("only target can be sampled or end in calm, which can't be negative")
	case o.Scenario != "target" && o.Starve != 0 || o.Starve < 0:
		return errors.New("only target can end starved, for a time that can't be negative")
	case o.Scenario != "target" && (o.Cut != 0 || o.Trim) || o.Cut < 0:
		return errors.New("only target can be trimmed or given its cut's length, which can't be negative")
	case o.Scenario != "target" && o.Publishers != 0 || o.Publishers < 0:
		return errors.New("only target can be given its number of publishers, which can't be negative")
	case o.Ramp != 0 && (o.Scenario != "target" || o.Ramp < 0 || o.Ramp > o.Warmup):
		return errors.New("only target has a ramp, which must fit in the warmup")
	case o.DiskFactor < 1.2:
		return errors.New("a disk factor under 1.2 leaves no room to repair the floor")
	}
	return nil
}
