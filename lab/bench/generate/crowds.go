package generate

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
)

// A day at the full size has too many reads for one machine to make, or to send to the others. So in target each
// party's reads come from a generator of their own, and a machine makes only those of the sites that it plays.

// tripStepSeconds is how long a party's place, and what is linked to, are taken to stand still.
const tripStepSeconds = 0.5

// A successor is a new name that takes over an old one's demand.
type successor struct {
	from      float64
	slot      **item
	item, old *item
}

// liveInParts is live at a steady rate. It returns a function that adds the everyday reads, and must be called last:
// until then the draft is the same on every machine.
func (d *draft) liveInParts() (addReads func()) {
	d.parties = travel(d.rng, d.town, d.Boxes, len(d.catalogue.topics), d.end, anywhere)
	byKind := d.mixKinds()
	successors, last := d.publishAll(byKind)
	hits := d.catalogue.oneHits[:min(len(d.catalogue.oneHits), int(d.Rate*d.end/20))]
	for _, it := range hits {
		t := d.rng.Float64() * last
		rider, _, site, _ := d.anyRider(t)
		d.read(t, rider, site, it)
	}
	return func() {
		// Every share ends with the same event, so that the machines agree on when the run does.
		n := 0
		d.reads = slices.DeleteFunc(d.reads, func(r read) bool {
			n++
			return r.at >= last || n%d.Sample != 0
		})
		d.readInParties(byKind, successors, last, (d.Rate-float64(len(hits))/d.end)/float64(d.Sample))
	}
}

// publishAll publishes what riders read, so that popular objects change most often. It leaves the shelves as they were.
func (d *draft) publishAll(byKind weights) (successors []successor, last float64) {
	linked := 0
	d.arrivals(0, d.end, func(float64) float64 { return d.Publishes }, func(t float64) {
		for ; linked < len(successors) && successors[linked].from <= t; linked++ {
			s := &successors[linked]
			s.old = *s.slot
			*s.slot = s.item
		}
		_, _, slot := d.want(t, byKind.draw(d.rng))
		for (*slot).kind == bundles && d.rng.Float64() < 0.8 {
			_, _, slot = d.want(t, byKind.draw(d.rng))
		}
		it := *slot
		if it.kind == clips || d.rng.Float64() < newNameShare {
			it = d.catalogue.newItem(d.rng, it.shelf, it.kind)
			successors = append(successors, successor{from: t + announceSeconds, slot: slot, item: it})
		}
		d.publish(t, it)
		last = t
	})
	for _, s := range slices.Backward(successors[:linked]) {
		*s.slot = s.old
	}
	return successors, last
}

// readInParties draws each party's reads in each step from a seed of their own. So it can leave out those at
// other machines' sites, and give the rest to all the cores.
func (d *draft) readInParties(byKind weights, successors []successor, end, rate float64) {
	crowds := make([]*crowd, runtime.GOMAXPROCS(0))
	for i := range crowds {
		crowds[i] = newCrowd(d, i*len(d.parties)/len(crowds), (i+1)*len(d.parties)/len(crowds))
	}
	for step := 0; float64(step)*tripStepSeconds < end; step++ {
		from := float64(step) * tripStepSeconds
		for ; len(successors) > 0 && successors[0].from <= from; successors = successors[1:] {
			*successors[0].slot = successors[0].item
		}
		risen := min(1, (from+tripStepSeconds)/max(d.Ramp.Seconds(), tripStepSeconds))
		var drawing sync.WaitGroup
		for _, c := range crowds {
			drawing.Go(func() { c.readInStep(step, end, risen*rate, byKind) })
		}
		drawing.Wait()
	}
	for _, c := range crowds {
		d.reads = append(d.reads, c.reads...)
	}
}

// A crowd is a run of parties, with a copy of the draft that has its own random numbers and reads.
type crowd struct {
	draft
	source *rand.PCG
	first  int
	// awayUntil is how long each party stays on other machines. Looking each one up at every step took half of the time.
	awayUntil []float64
	// played has the sites with any box whose reads are wanted, and playedBoxes those boxes.
	played      []bool
	playedBoxes [][]bool
}

func newCrowd(d *draft, first, end int) *crowd {
	c := &crowd{draft: *d, source: new(rand.PCG), first: first, awayUntil: slices.Repeat([]float64{-1}, end-first)}
	c.rng = rand.New(c.source)
	c.reads = nil
	for s, site := range d.town.sites {
		boxes := make([]bool, site.boxes)
		for i := range boxes {
			boxes[i] = d.plays(d.town.boxName(s, i))
		}
		c.playedBoxes = append(c.playedBoxes, boxes)
		c.played = append(c.played, slices.Contains(boxes, true))
	}
	return c
}

func (c *crowd) readInStep(step int, end, rate float64, byKind weights) {
	from := float64(step) * tripStepSeconds
	gap := func() float64 { return c.rng.ExpFloat64() * float64(len(c.parties)) / rate }
	for j, until := range c.awayUntil {
		if from <= until {
			continue
		}
		i := c.first + j
		p := &c.parties[i]
		site, next := p.where(from)
		if !c.played[site] {
			c.awayUntil[j] = p.nextAt(c.played, from)
			continue
		}
		// Odd multipliers spread neighbouring numbers over all of the seed's bits.
		c.source.Seed(c.Seed<<32+uint64(step)*0x9e3779b97f4a7c15, uint64(i)*0xbf58476d1ce4e5b9)
		for t := from + gap(); t < min(from+tripStepSeconds, end); t += gap() {
			rider := i*ridersPerParty + c.rng.IntN(ridersPerParty)
			// A read at another machine's box is drawn all the same, or the party's later ones would differ.
			c.read(t, rider, site, *c.fancy(rider, p, site, next, byKind.draw(c.rng)))
			if !c.playedBoxes[site][c.boxOf(rider, site)] {
				c.reads = c.reads[:len(c.reads)-1]
			}
		}
	}
}

// plays reports whether the reads at a box are wanted.
func (d *draft) plays(box string) bool { return d.only == nil || d.only[box] }
