package generate

import (
	"fmt"
	"math"
	"slices"
	"strings"
)

const (
	// A player fills its buffer with bufferRanges in quick succession, and then takes a range every playSeconds.
	// In life that is 2 to 6 s. It can't shrink as the day does, or it would be less than a round trip.
	bufferRanges, bufferSeconds, playSeconds = 2, 0.25, 1.0
	// bounceShare of viewers leave after the first range. After any other, leaveShare leave and seekShare seek.
	bounceShare, leaveShare, seekShare = 0.25, 0.08, 0.06
	// resumeShare of plays and downloads begin where an earlier one stopped.
	resumeShare = 0.1
	// dropShare of downloads are given up after each range.
	dropShare = 0.04

	// A live channel publishes a segment and its playlist every liveSeconds. A viewer stays for watchSeconds on average.
	liveSeconds, liveBytes, watchSeconds = 2.0, 500_000, 20.0
	// A crawler takes crawlHours over the catalogue, and no more of an object than crawlBytes.
	crawlHours, crawlBytes = 4, 1 << 20
	// firstSeated is the first number for a client that is on no timetable: a viewer, a crawler or a screen.
	firstSeated = 1 << 30
)

// A step is one read of a visit, some seconds after the visit began.
type step struct {
	after float64
	span  span
}

// steps plans a visit to a title: one read, or a run of ranges.
func (d *days) steps(t *title) []step {
	switch t.kind {
	case films:
		// Each film is cut at its own bit rate, so ranges line up with nobody's chunks.
		size := int64(400_000 * math.Pow(4, habit(t.serial, -1)))
		return d.run(t, size, func(n int) (gap float64, leave, seek bool) {
			if gap = playSeconds; n < bufferRanges {
				gap = bufferSeconds
			}
			return gap * between(d.rng, 0.8, 1.2), n == 0 && d.rng.Float64() < bounceShare || n > 0 && d.rng.Float64() < leaveShare, d.rng.Float64() < seekShare
		})
	case bundles:
		// A download goes as fast as the rider's Wi-Fi.
		size, mbit := oneOf[int64](d.rng, 1<<20, 1<<20, 2<<20), between(d.rng, 20, 100)
		return d.run(t, size, func(int) (float64, bool, bool) {
			return float64(size) * 8 / 1e6 / mbit, d.rng.Float64() < dropShare, false
		})
	}
	return []step{{0, span{0, t.bytes}}}
}

// run reads ranges of one size until the end, or until next says to leave. It is told how many came since the last seek.
func (d *days) run(t *title, size int64, next func(n int) (gap float64, leave, seek bool)) (steps []step) {
	ranges := (t.bytes + size - 1) / size
	var index int64
	if d.rng.Float64() < resumeShare {
		index = d.rng.Int64N(ranges)
	}
	for after, n := 0.0, 0; index < ranges; index, n = index+1, n+1 {
		steps = append(steps, step{after, span{index * size, min(size, t.bytes-index*size)}})
		gap, leave, seek := next(n)
		if after += gap; leave {
			break
		} else if seek {
			index, n = d.rng.Int64N(ranges)-1, -1
		}
	}
	return steps
}

// visit has a visitor read a title, wherever its train takes it meanwhile.
func (d *days) visit(t float64, v visitor, title *title) {
	for _, s := range d.steps(title) {
		if at := t + s.after; at < d.end {
			d.readSpan(at, v.rider, v.siteAt(at), &title.item, s.span)
		}
	}
}

// mixVisits weighs the genres so that the mean read is about meanReadBytes, whatever sizes the popular titles drew.
func (d *days) mixVisits() weights {
	const samples = 20_000
	var mean [genreCount]float64
	for g := range mean {
		for range samples {
			for _, s := range d.steps(d.choose(d.anyVisitor(d.rng.IntN(d.readers), 0), g)) {
				mean[g] += float64(s.span.bytes) / samples
			}
		}
	}
	heavyBytes := max(meanReadBytes*0.4, meanReadBytes-(mean[pages]+mean[images])/2)
	share := [genreCount]float64{pages: 0.5, images: 0.5}
	share[clips], share[bundles], share[films] = 0.15*heavyBytes/mean[clips], 0.25*heavyBytes/mean[bundles], 0.6*heavyBytes/mean[films]
	return weigh(genreCount, func(g int) float64 { return share[g] })
}

func (d *days) seat() int {
	d.visits++
	return firstSeated + d.visits
}

// anySite picks a site by how busy it is.
func (d *days) anySite(t float64) int {
	return weigh(d.readers, func(s int) float64 { return float64(d.town.sites[s].boxes) * d.busyness(s, d.hour(t)) }).draw(d.rng)
}

// broadcast puts the news on air each morning and evening, and every fixture from its stadium.
func (d *days) broadcast() {
	for day := 0.0; day < 48; day += 24 {
		d.channel("news", d.readers, day+7, day+9, d.viewers)
		d.channel("news", d.readers, day+17, day+19, d.viewers)
	}
	for _, f := range d.fixtures {
		d.channel("stadium", d.stadium, f.fromHour, f.toHour, d.viewers*f.crowd)
	}
}

// channel publishes live segments under new names, and a playlist under one. Each viewer is its own way behind.
func (d *days) channel(name string, site int, fromHour, toHour, viewers float64) {
	from, to := d.when(fromHour), d.when(toHour)
	playlist := &item{name: "live/" + name + "/index.m3u8", bytes: minObjectBytes}
	var segments []*item
	for t := from; t < to; t += liveSeconds {
		segment := &item{name: fmt.Sprintf("live/%s/%d.ts", name, int(t/liveSeconds)), bytes: int64(liveBytes * between(d.rng, 0.7, 1.3))}
		segments = append(segments, segment)
		d.publishThrough(t, site, segment)
		d.publishThrough(min(d.end, t+liveSeconds/4), site, playlist)
	}
	joining := func(float64) float64 { return viewers * d.Rate / 1000 / watchSeconds }
	// Those who tuned in early are there for the first segment.
	d.arrivals(from-3*watchSeconds, to, joining, func(joined float64) {
		viewer, where := d.seat(), d.anySite(max(from, joined))
		behind, leaves := between(d.rng, 0.6, 2)*liveSeconds, min(d.end, joined+d.rng.ExpFloat64()*watchSeconds)
		for i, segment := range segments {
			if t := from + float64(i)*liveSeconds + behind; t >= joined && t < leaves {
				d.readSpan(t-0.05, viewer, where, playlist, span{0, playlist.bytes})
				d.readSpan(t, viewer, where, segment, span{0, segment.bytes})
			}
		}
	})
}

// crawl has one client read all of the first catalogue in order of name, as a search engine or a scraper does.
func (d *days) crawl(fromHour float64) {
	items := slices.SortedFunc(slices.Values(d.catalogue.initial), func(a, b *item) int { return strings.Compare(a.name, b.name) })
	crawler, where := d.seat(), d.anySite(d.when(fromHour))
	// It keeps to a rate in bytes too, or it would take every large object in one burst.
	cost := weigh(len(items), func(i int) float64 { return float64(min(crawlBytes, items[i].bytes) + crawlBytes/10) })
	for i, it := range items {
		d.readSpan(d.when(fromHour+crawlHours*cost[i]/cost[len(cost)-1]), crawler, where, it, span{0, min(crawlBytes, it.bytes)})
	}
}
