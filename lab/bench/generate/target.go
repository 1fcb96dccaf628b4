package generate

import (
	"slices"
	"time"

	"harborline.example/tidewater/lab/bench/workload"
)

// boxesPerMachine is what target assumes of the machines that play it, unless it is told their number.
const boxesPerMachine = 20

// boxesPerPublisher leaves most of target's boxes ordinary: one that takes publishes is trusted, and in the field few are.
const boxesPerPublisher = 8

// Target's cut begins and heals once these shares of its Duration have passed.
const (
	cutShare  = 0.65
	healShare = 0.87
)

// longerCut is what Cut adds to the run. It may be negative.
func (o Options) longerCut() time.Duration {
	if o.Cut == 0 {
		return 0
	}
	return o.Cut - time.Duration((healShare-cutShare)*float64(o.Duration)).Round(time.Millisecond)
}

// target is a day's worst at the network's full size: a steady peak as riders move, then a flash crowd,
// then one machine in twenty failing with all its boxes, then a cut, and perhaps calm and starvation.
func target(d *draft) {
	for _, p := range []struct {
		share float64
		name  string
	}{{0, "peak"}, {0.2, "flash"}, {0.42, "failures"}, {cutShare, "cut"}, {healShare, "recovery"}} {
		d.phase(d.at(p.share), p.name)
	}
	if d.Calm > 0 {
		d.phase(d.at(1), "calm")
	}
	addReads := d.liveInParts()
	d.goalClip(d.at(0.1), d.at(0.2), min(flashSeconds, 0.15*d.Duration.Seconds()))

	var sites []workload.Site
	for _, site := range d.town.sites {
		sites = append(sites, workload.Site{Name: site.name, Boxes: site.boxes})
	}
	machines := racks(sites, d.Machines, d.SpreadFailures)
	for i, m := range d.rng.Perm(len(machines))[:max(1, len(machines)/20)] {
		for j, box := range machines[m] {
			d.fault(0.42, workload.Kill, box)
			if i+j == 0 {
				d.fault(0.5, workload.Wipe, box) // to show how long the whole catalogue takes to fetch
			}
			d.fault(0.6, workload.Start, box)
		}
	}
	d.cut(cutShare, healShare)
	if d.Starve > 0 {
		d.starve()
	}
	addReads()
}

// racks divides the boxes into equal groups that would fail together. A site is split only if it is more than a group:
// into runs of neighbours, or with spread, dealt round.
func racks(sites []workload.Site, groups int, spread bool) [][]string {
	total := 0
	for _, site := range sites {
		total += site.Boxes
	}
	var pieces [][]string
	for _, site := range sites {
		size := max(1, total/groups)
		if !spread {
			pieces = slices.AppendSeq(pieces, slices.Chunk(site.BoxNames(), size))
			continue
		}
		parts := make([][]string, (site.Boxes+size-1)/size)
		for i, box := range site.BoxNames() {
			parts[i%len(parts)] = append(parts[i%len(parts)], box)
		}
		pieces = append(pieces, parts...)
	}
	slices.SortStableFunc(pieces, func(a, b []string) int { return len(b) - len(a) })
	hands := make([][]string, groups)
	for _, piece := range pieces {
		emptiest := 0
		for i := range hands {
			if len(hands[i]) < len(hands[emptiest]) {
				emptiest = i
			}
		}
		hands[emptiest] = append(hands[emptiest], piece...)
	}
	return hands
}

// publishingSite is the site that takes another's publishes. With few Publishers it is one of the largest, as those have locked rooms.
func (d *draft) publishingSite(site int) int {
	if d.Publishers == 0 {
		return site
	}
	if d.largestSites == nil {
		for i := range d.town.sites {
			d.largestSites = append(d.largestSites, i)
		}
		slices.SortStableFunc(d.largestSites, func(a, b int) int { return d.town.sites[b].boxes - d.town.sites[a].boxes })
	}
	return d.largestSites[site%min(d.Publishers, len(d.town.sites))]
}

// preloadSite is where an object is first published. No one box could take its share of 500 GB in good time.
func (d *draft) preloadSite(it *item) string {
	if d.Scenario == "target" {
		return d.town.sites[d.publishingSite(d.rng.IntN(len(d.town.sites)))].name
	}
	return d.town.sites[it.shelf.home].name
}

// shrunk is a size, or an offset, as it is written.
func (d *draft) shrunk(bytes int64) int64 { return bytes / d.Shrink }
