package generate

import (
	"fmt"
	"math"
	"slices"
	"strings"
)

const (
	// A player fills its buffer with bufferRanges in quick succession, and then takes a range every playSeconds.
	bufferRanges  = 2
	bufferSeconds = 0.25
	// leaveShare of viewers leave after each range but the first.
	leaveShare = 0.08
	// resumeShare of plays and downloads begin where an earlier one stopped.
	resumeShare = 0.1
	// dropShare of downloads are given up after each range.
	dropShare = 0.04

	// A live channel publishes a segment and its playlist every liveSeconds. A viewer stays for watchSeconds on average.
	liveSeconds  = 2.0
	liveBytes    = 500_000
	watchSeconds = 20.0
	// A crawler takes crawlHours over the catalogue, and no more of an object than crawlBytes.
	crawlHours = 4
	crawlBytes = 1 << 20
	// firstSeated is the first number for a client that is on no timetable: a viewer, a crawler or a screen.
	firstSeated = 1 << 30
)

// A step is one read of a visit, some seconds after the visit began.
type step struct {
	after float64
	span  span
}

// steps plans a visit to a title: one read, or a run of ranges.
func (d *days) steps(t *title, site int) []step {
	switch t.kind {
	case tiledMaps:
		return d.view(t, site)
	case films:
		return d.run(t, d.rangeBytes(t), d.afterPlaying)
	case bundles:
		// A download goes as fast as the rider's Wi-Fi.
		size := oneOf[int64](d.rng, 1<<20, 1<<20, 2<<20)
		mbit := between(d.rng, 20, 100)
		return d.run(t, size, func(int) (float64, bool, bool) {
			return float64(size) * 8 / 1e6 / mbit, d.rng.Float64() < dropShare, false
		})
	}
	return []step{{0, span{0, t.bytes}}}
}

// rangeBytes is how a film is cut. Ranges at its own bit rate line up with nobody's chunks.
func (d *days) rangeBytes(t *title) int64 {
	size := d.leastRangeBytes * math.Pow(4, habit(t.serial, -1))
	if habit(t.serial, -3) < d.alignedShare {
		size = math.Exp2(math.Round(math.Log2(size)))
	}
	return int64(size)
}

// afterPlaying is what a viewer does after a range, which had n before it since the last seek.
func (d *days) afterPlaying(n int) (gap float64, leave, seek bool) {
	gap = d.playSeconds
	if n < bufferRanges {
		gap = bufferSeconds
	}
	leaving := leaveShare
	if n == 0 {
		leaving = d.bounceShare
	}
	return gap * between(d.rng, 0.8, 1.2), d.rng.Float64() < leaving, d.rng.Float64() < d.seekShare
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
		after += gap
		if leave {
			break
		} else if seek {
			index = d.rng.Int64N(ranges) - 1
			n = -1
		}
	}
	return steps
}

// visit has a visitor read a title, wherever its train takes it meanwhile.
func (d *days) visit(t float64, v visitor, title *title) {
	for _, s := range d.steps(title, v.site) {
		if at := t + s.after; at < d.end {
			d.readSpan(at, v.rider, v.siteAt(at), &title.item, s.span)
		}
	}
}

// A mix is how often each genre is visited by riders on trains, and by those who stay in a site.
type mix struct{ onTrain, staying weights }

func (m mix) of(v visitor) weights {
	if v.train != nil {
		return m.onTrain
	}
	return m.staying
}

// mixVisits weighs the genres so that the mean read is about meanReadBytes, whatever sizes the popular titles drew.
func (d *days) mixVisits() mix {
	const samples = 20_000
	// The means are for one visit.
	var bytes, reads [genreCount]float64
	onTrains := 0.0
	for range samples {
		t := between(d.rng, d.start, d.end)
		v := d.anyVisitor(d.anySite(t), t)
		if v.train != nil {
			onTrains += 1.0 / samples
		}
		for g := range genreCount {
			for _, s := range d.steps(d.choose(v, g), v.site) {
				bytes[g] += float64(s.span.bytes) / samples
				reads[g] += 1.0 / samples
			}
		}
	}
	heavyBytes := max(meanReadBytes*0.4, meanReadBytes-(bytes[pages]+bytes[images])/2)
	staying := [genreCount]float64{
		pages:     0.5,
		images:    0.5,
		clips:     0.15 * heavyBytes / bytes[clips],
		bundles:   0.25 * heavyBytes / bytes[bundles],
		films:     0.6 * heavyBytes / bytes[films] / (1 + onTrains*(d.trainViewing-1)),
		tiledMaps: d.tileShare / reads[tiledMaps],
	}
	onTrain := staying
	onTrain[films] *= d.trainViewing
	return mix{
		onTrain: weigh(genreCount, func(g int) float64 { return onTrain[g] }),
		staying: weigh(genreCount, func(g int) float64 { return staying[g] }),
	}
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
	from := d.when(fromHour)
	to := d.when(toHour)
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
		viewer := d.seat()
		where := d.anySite(max(from, joined))
		behind := between(d.rng, 0.6, 2) * liveSeconds
		leaves := min(d.end, joined+d.rng.ExpFloat64()*watchSeconds)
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
	crawler := d.seat()
	where := d.anySite(d.when(fromHour))
	// It keeps to a rate in bytes too, or it would take every large object in one burst.
	cost := weigh(len(items), func(i int) float64 { return float64(min(crawlBytes, items[i].bytes) + crawlBytes/10) })
	for i, it := range items {
		d.readSpan(d.when(fromHour+crawlHours*cost[i]/cost[len(cost)-1]), crawler, where, it, span{0, min(crawlBytes, it.bytes)})
	}
}
