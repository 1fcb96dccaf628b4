package generate

import (
	"strconv"

	"harborline.example/tidewater/lab/bench/workload"
)

const (
	// Client numbers below firstRider are publishers: one for each site.
	firstRider = 1000
	// favourites is how many objects of each kind a rider keeps coming back to.
	favourites = 3
	// newNameShare of publishes are a new name, which takes over an old one's demand.
	newNameShare = 0.3
	// announceSeconds pass between publishing a new name and the first link to it.
	announceSeconds = 2.0
)

// A rateCurve scales the base rate of reads over time. It is always positive.
type rateCurve func(t float64) float64

// live plays the town's everyday life: riders travel and read, and publishers publish.
func (d *draft) live(level rateCurve, pull attraction) {
	d.parties = travel(d.rng, d.town, d.Boxes, len(d.catalogue.topics), d.end, pull)
	byKind := d.mixKinds()
	nextPublish := 0.0
	var successors []successor

	d.arrivals(0, d.end, func(t float64) float64 { return d.Rate * level(t) }, func(t float64) {
		for ; len(successors) > 0 && successors[0].from <= t; successors = successors[1:] {
			*successors[0].slot = successors[0].item
		}
		rider, site, slot := d.want(t, byKind.draw(d.rng))
		it := *slot
		d.read(t, rider, site, it)
		// Publishing what was just read makes popular objects change most often, as departure boards do.
		if t < nextPublish || it.kind == bundles && d.rng.Float64() < 0.8 {
			return
		}
		nextPublish += d.rng.ExpFloat64() / d.Publishes
		if it.kind == clips || d.rng.Float64() < newNameShare {
			it = d.catalogue.newItem(d.rng, it.shelf, it.kind)
			successors = append(successors, successor{from: t + announceSeconds, slot: slot, item: it})
		}
		d.publish(t, it)
	})
	d.readOneHits()
}

// arrivals calls each at the times of a Poisson process. The rate must be positive, and change slowly beside the gaps.
func (d *draft) arrivals(from, to float64, rate func(t float64) float64, each func(t float64)) {
	const stepSeconds = 0.25 // how long one value of the rate is trusted
	for t := from; t < to; {
		gap := d.rng.ExpFloat64() / rate(t)
		t += min(gap, stepSeconds)
		if gap < stepSeconds && t < to {
			each(t)
		}
	}
}

// anyRider picks a rider, and says where it is and where it is going.
func (d *draft) anyRider(t float64) (rider int, p *party, site, next int) {
	rider = d.rng.IntN(len(d.parties) * ridersPerParty)
	p = &d.parties[rider/ridersPerParty]
	site, next = p.where(t)
	return rider, p, site, next
}

// want picks a rider, and what of one kind it reads.
func (d *draft) want(t float64, kind int) (rider, site int, slot **item) {
	rider, p, site, next := d.anyRider(t)
	return rider, site, d.fancy(rider, p, site, next, kind)
}

// fancy is what of one kind a rider reads, on its way from one site to the next.
func (d *draft) fancy(rider int, p *party, site, next, kind int) (slot **item) {
	c := d.catalogue
	q := d.rng.Float64()
	s := c.everyone
	switch interest := d.rng.Float64(); {
	case interest < 0.18:
		s = c.sites[site]
	case interest < 0.22:
		s = c.sites[next]
	case interest < 0.32:
		s = c.lines[p.line]
	case interest < 0.52:
		s = c.topics[p.topic]
	case interest < 0.60:
		q = habit(rider, kind*favourites+d.rng.IntN(favourites))
	}
	return c.slot(s, kind, q)
}

// mixKinds weighs the kinds so that the mean read is meanReadBytes, whatever sizes the popular objects drew.
func (d *draft) mixKinds() weights {
	const (
		samples         = 20_000
		bundleByteShare = 0.25 // of the bytes that clips and bundles serve
	)
	var mean [kindCount]float64
	for k := range mean {
		for range samples {
			_, _, slot := d.want(d.start, k)
			mean[k] += float64(drawSpan(d.rng, *slot, d.catalogue.kinds[k].rangeShare).bytes) / samples
		}
	}
	light := (mean[pages] + mean[images]) / 2
	heavyBytes := max(meanReadBytes/4, meanReadBytes-0.96*light)
	var share [kindCount]float64
	share[clips] = min(0.2, (1-bundleByteShare)*heavyBytes/mean[clips])
	share[bundles] = min(0.2, bundleByteShare*heavyBytes/mean[bundles])
	share[pages] = (1 - share[clips] - share[bundles]) / 2
	share[images] = share[pages]
	return weigh(kindCount, func(k int) float64 { return share[k] })
}

// readOneHits gives each one-hit object its read, in place of another. Nothing can predict
// these. They take at most a twentieth of the reads, so a short run leaves some unread.
func (d *draft) readOneHits() {
	hits := d.catalogue.oneHits[:min(len(d.catalogue.oneHits), len(d.reads)/20)]
	for i, it := range hits {
		stride := len(d.reads) / len(hits)
		r := &d.reads[i*stride+d.rng.IntN(stride)]
		r.item = it
		r.span = drawSpan(d.rng, it, d.catalogue.kinds[it.kind].rangeShare)
	}
}

func (d *draft) read(t float64, rider, site int, it *item) {
	d.readSpan(t, rider, site, it, drawSpan(d.rng, it, d.catalogue.kinds[it.kind].rangeShare))
}

func (d *draft) readSpan(t float64, rider, site int, it *item, s span) {
	d.reads = append(d.reads, read{at: t, rider: int32(rider), site: int32(site), item: it, span: s})
}

func (d *draft) publish(t float64, it *item) {
	box := d.rng.IntN(d.town.sites[it.shelf.home].boxes)
	if d.Scenario == "target" {
		box -= box % boxesPerPublisher
	}
	if d.Publishers > 0 {
		box = 0
	}
	d.put(t, d.publishingSite(it.shelf.home), box, it)
}

func (d *draft) put(t float64, site, box int, it *item) {
	d.countPublished(it.bytes)
	d.others = append(d.others, workload.Event{
		At: clock(t), Op: workload.Put, Client: int64(site % firstRider), Object: it.name,
		Box: d.town.boxName(site, box), Arg: strconv.FormatInt(d.shrunk(it.bytes), 10),
	})
}
