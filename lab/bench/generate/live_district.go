package generate

import (
	"fmt"
	"math"
	"slices"

	"harborline.example/tidewater/lab/bench/workload"
)

const (
	// acrossDistrictMs is what distance alone costs between the two ends of a line.
	acrossDistrictMs = 36
	// leastDiskBytes keeps a small catalogue from shrinking a disk to a few clips.
	leastDiskBytes = 32_000_000
	// recentSeconds of everything that is published fit on any disk, as they would on a real one many times over.
	recentSeconds = 30
)

// A district is the part of town where a live workload happens. Its fields are numbers of sites.
type district struct {
	stadium, arena int
	// The two data centres come last, and have no readers.
	nearCentre, farCentre int
}

// layDistrict makes the sites on the railway, and then the data centres. Every site has two boxes or more.
func (d *liveDraft) layDistrict() {
	t := &town{}
	left := d.Boxes
	counts := map[string]int{}
	add := func(kind string, boxes int, uplinksMbit ...float64) {
		counts[kind]++
		left -= boxes
		t.sites = append(t.sites, site{name: fmt.Sprintf("%s%d", kind, counts[kind]), kind: kind, boxes: boxes, uplinkMbit: oneOf(d.rng, uplinksMbit...)})
	}
	share := func(percent int) int { return max(2, d.Boxes*percent/100) }
	centreBoxes := share(6)
	add("station", share(9), 1000) // the hub
	add("stadium", share(14), 200, 300, 500)
	add("arena", share(7), 100, 200)
	if d.Boxes >= 2*minLiveBoxes {
		add("mall", share(8), 200, 500)
	}
	for left > 2*centreBoxes {
		boxes := oneOf(d.rng, 2, 2, 2, 3, 4)
		if spare := left - 2*centreBoxes; spare < boxes+2 {
			boxes = spare
		}
		add("station", boxes, 50, 50, 100, 100, 200)
	}
	d.rng.Shuffle(len(t.sites)-1, func(i, j int) { t.sites[i+1], t.sites[j+1] = t.sites[j+1], t.sites[i+1] })
	t.layLines(d.rng)
	d.district = district{
		stadium:    slices.IndexFunc(t.sites, func(s site) bool { return s.kind == "stadium" }),
		arena:      slices.IndexFunc(t.sites, func(s site) bool { return s.kind == "arena" }),
		nearCentre: len(t.sites),
		farCentre:  len(t.sites) + 1,
	}
	for _, ms := range []float64{between(d.rng, 8, 16), between(d.rng, 30, 45)} {
		add("centre", centreBoxes, 5000)
		bearing := between(d.rng, 0, 2*math.Pi)
		t.sites[len(t.sites)-1].x = ms / acrossDistrictMs * math.Cos(bearing)
		t.sites[len(t.sites)-1].y = ms / acrossDistrictMs * math.Sin(bearing)
	}
	t.measure(d.rng, acrossDistrictMs)
	d.town = t
}

// gather says how many people there are for each box in each kind of site.
func (d *liveDraft) gather(crowds map[string]float64) {
	d.presence = weigh(d.nearCentre, func(s int) float64 {
		return crowds[d.town.sites[s].kind] * float64(d.town.sites[s].boxes) * between(d.rng, 0.7, 1.3)
	})
}

// equipDistrict buys the disks, now that all is published. The uplinks stay as they were bought, whatever the demand.
func (d *liveDraft) equipDistrict() []workload.Site {
	var preloadedBytes float64
	for _, it := range d.catalogue.initial {
		preloadedBytes += float64(it.bytes)
	}
	recentBytes := (float64(d.publishedBytes) - preloadedBytes) * recentSeconds / d.end
	usual := max(leastDiskBytes, diskShare*preloadedBytes) + recentBytes
	// Nothing in a workload expires, so the data centres alone can hold the floor of every version, twice over.
	large := max(usual, floorCopies*float64(d.publishedBytes)/float64(d.town.sites[d.nearCentre].boxes))
	var sites []workload.Site
	for s, site := range d.town.sites {
		disk := usual
		if s >= d.nearCentre {
			disk = large
		}
		sites = append(sites, workload.Site{
			Name:       site.name,
			Boxes:      site.boxes,
			UplinkMbit: site.uplinkMbit,
			BoxMbit:    boxMbit,
			DiskMB:     math.Ceil(disk / float64(d.Shrink) / workload.BytesPerMB),
		})
	}
	return sites
}
