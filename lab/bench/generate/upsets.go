package generate

import (
	"fmt"
	"slices"
)

// swing throws the demand for some titles from one side of the neighbourhood to the other and back, ever more slowly.
// They are a tenth as many as the library's, and nobody read them the day before.
func (d *days) swing() {
	var titles [genreCount][]*title
	var ranks [genreCount]weights
	for g, genre := range d.library.genres {
		for range max(1, len(d.library.ranked[g])/10) {
			t := d.newTitle(g, d.rng.Float64(), -1)
			d.preload(&t.item)
			titles[g] = append(titles[g], t)
		}
		ranks[g] = zipf(len(titles[g]), genre.zipf)
	}
	mix := d.mixVisits()
	west := true
	// The sides have equal numbers of sites.
	var xs []float64
	for _, site := range d.town.sites[:d.readers] {
		xs = append(xs, site.x)
	}
	slices.Sort(xs)
	shares := []float64{0.1, 0.2, 0.35, 0.55, 1}
	d.phase(d.start, "dawn")
	for i, period := range []float64{2, 8, 30, 120} {
		from := d.at(shares[i])
		to := d.at(shares[i+1])
		d.phase(from, fmt.Sprintf("period-%.0fs", period))
		// The first swing comes early, so that even a phase shorter than its period has two or three.
		for t, until := from, from+min(period/2, (to-from)/4); t < to; t, until, west = until, until+period/2, !west {
			d.arrivals(t, min(until, to), func(float64) float64 { return 2 * d.swingingShare * d.Rate }, func(t float64) {
				if s := d.anySite(t); (d.town.sites[s].x < xs[len(xs)/2]) == west {
					v := d.anyVisitor(s, t)
					g := mix.of(v).draw(d.rng)
					d.visit(t, v, titles[g][ranks[g].draw(d.rng)])
				}
			})
		}
	}
}

// flashCrowd publishes the largest of objects in the middle of the second day, and then has every site want it.
// It keeps life's pace, since that is set by links and not by the calendar.
func (d *days) flashCrowd() {
	published := d.at(0.3)
	goal := d.at(0.38)
	rise := min(flashSeconds, 0.15*(d.end-d.start))
	d.phase(d.start, "before")
	d.phase(goal, "flash")
	d.phase(goal+2*rise, "after")
	clip := &item{name: "clips/all/goal.mp4", bytes: maxObjectBytes}
	d.publishThrough(published, d.readers, clip)
	d.arrivals(goal, d.end, flash(goal, rise, d.Rate/80), func(t float64) {
		s := d.anySite(t)
		d.readSpan(t, d.anyVisitor(s, t).rider, s, clip, drawSpan(d.rng, clip, 0.98))
	})
	// A screen in every site takes the whole clip.
	for s := range d.readers {
		d.readSpan(goal+rise*between(d.rng, 0.2, 1), d.seat(), s, clip, span{0, clip.bytes})
	}
}
