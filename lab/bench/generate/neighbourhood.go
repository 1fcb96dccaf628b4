package generate

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"harborline.example/tidewater/lab/bench/workload"
)

const (
	// acrossNeighbourhoodMs is what distance alone costs between the two ends of a line.
	acrossNeighbourhoodMs = 22
	// The far sites have farShare of the boxes. The nearest is where most content is published.
	farSites     = 4
	farShare     = 0.19
	nearestFarMs = 25
	// A reading box has disk for diskShare of the catalogue.
	diskShare = 0.02
	// minDaysBoxes is a far box for each far site, and two for each of a hub, a stadium, a mall and a station.
	minDaysBoxes = 12
)

// layNeighbourhood makes the sites that have readers, on their railway, and then the far ones.
func (d *days) layNeighbourhood() {
	t := &town{}
	rng := d.rng
	farBoxes := max(1, int(farShare*float64(d.Boxes)/farSites))
	left := d.Boxes - farSites*farBoxes
	counts := map[string]int{}
	add := func(kind string, boxes int, uplinksMbit ...float64) {
		counts[kind]++
		left -= boxes
		t.sites = append(t.sites, site{name: fmt.Sprintf("%s%d", kind, counts[kind]), kind: kind, boxes: boxes, uplinkMbit: oneOf(rng, uplinksMbit...)})
	}
	large := func(least, most float64) int { return max(2, int(between(rng, least, most)*float64(d.Boxes))) }
	add("station", large(0.07, 0.11), 1000, 2000) // the hub
	add("stadium", large(0.11, 0.16), 2000)
	add("mall", large(0.08, 0.14), 500, 1000)
	for left > 0 {
		boxes := oneOf(rng, 2, 2, 3, 3, 4, 4, 6)
		if d.patchy {
			boxes = oneOf(rng, 1, 1, 1, 2, 2, 4)
		}
		add("station", min(left, boxes), 100, 200, 200, 500, 1000)
	}
	rng.Shuffle(len(t.sites)-1, func(i, j int) { t.sites[i+1], t.sites[j+1] = t.sites[j+1], t.sites[i+1] })
	d.readers = len(t.sites)
	d.stadium = slices.IndexFunc(t.sites, func(s site) bool { return s.kind == "stadium" })
	t.layLines(rng)

	bearing := between(rng, 0, 2*math.Pi)
	for i := range farSites {
		add("far", farBoxes, 5000)
		ms := nearestFarMs + (float64(i)+rng.Float64())*11
		far := &t.sites[len(t.sites)-1]
		bearing += between(rng, 0.4, 1.2)
		far.x = ms / acrossNeighbourhoodMs * math.Cos(bearing)
		far.y = ms / acrossNeighbourhoodMs * math.Sin(bearing)
	}
	t.measure(rng, acrossNeighbourhoodMs)
	d.town = t
}

// equipNeighbourhood buys each site's uplink and disks, now that the demand is known.
func (d *days) equipNeighbourhood() []workload.Site {
	var catalogueBytes float64
	for _, it := range d.catalogue.initial {
		catalogueBytes += float64(it.bytes)
	}
	usual := diskShare * catalogueBytes
	// Whatever the options, the far disks alone can hold the floor, with room to repair it.
	farDisk := max(d.farDisk*usual, 1.25*floorCopies*float64(d.publishedBytes)/float64(farSites*d.town.sites[d.readers].boxes))
	served := d.servedBySite()
	var sites []workload.Site
	for s, site := range d.town.sites {
		disk := usual
		if s >= d.readers {
			disk = farDisk
		} else if d.patchy {
			disk *= oneOf(d.rng, 0.4, 0.4, 0.7, 1, 1, 2.5) // bought in different years
		}
		sites = append(sites, workload.Site{Name: site.name, Boxes: site.boxes, BoxMbit: boxMbit,
			UplinkMbit: uplinkFor(site, served[s]/d.end), DiskMB: math.Ceil(disk / float64(d.Shrink) / workload.BytesPerMB)})
	}
	if d.patchy && !d.CleanLinks {
		d.spoilUplinks(sites[hub+1 : d.readers])
	}
	return sites
}

// spoilUplinks puts a quarter of the sites on poor links, choosing among the thinnest: radio links that lose
// packets and jitter, and lines that are shared with somebody's downloads.
func (d *days) spoilUplinks(sites []workload.Site) {
	order := d.rng.Perm(len(sites))
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(sites[a].UplinkMbit, sites[b].UplinkMbit) })
	for i, s := range order[:(len(sites)+3)/4] {
		if i%3 == 1 {
			sites[s].RivalFlows = oneOf(d.rng, 1, 2)
		} else {
			sites[s].LossPct = oneOf(d.rng, 0.2, 0.5, 0.5, 1)
			sites[s].Jitter = oneOf[time.Duration](d.rng, 0, 5, 10, 20) * time.Millisecond
		}
	}
}

// publishThrough puts a version through one of the few boxes that publishers use: the first of a site.
func (d *days) publishThrough(t float64, site int, it *item) {
	d.put(t, site, 0, it)
}
