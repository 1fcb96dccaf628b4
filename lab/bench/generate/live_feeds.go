package generate

import (
	"fmt"
	"math"
)

// A feed is a small object that is rewritten again and again.
type feed struct {
	*item
	// pace is how often it changes, beside the other feeds.
	pace float64
	// changes are the times of its publishes.
	changes []float64
}

type feeds struct {
	// boards has each site's departures, in the two directions, and vehicles has where each line's trains are.
	boards               [][2]*feed
	vehicles             []*feed
	alerts, score, stats *feed
}

// publishFeeds shares the rate of publishes among the feeds. Each keeps a period of its own, roughly.
func (d *liveDraft) publishFeeds() (f feeds) {
	var all []*feed
	paces := 0.0
	add := func(name string, medianBytes, pace float64, site int) *feed {
		all = append(all, &feed{item: d.preloaded("feeds/"+name, d.sizeAround(medianBytes, 0.3), site), pace: pace})
		paces += pace
		return all[len(all)-1]
	}
	for _, site := range d.town.sites[:d.nearCentre] {
		f.boards = append(f.boards, [2]*feed{
			add("departures/"+site.name+"/up.json", 3000, 1, hub),
			add("departures/"+site.name+"/down.json", 3000, 1, hub),
		})
	}
	for line := range d.town.lines {
		f.vehicles = append(f.vehicles, add(fmt.Sprintf("vehicles/line%d.pb", line+1), 20_000, 2, d.nearCentre))
	}
	f.alerts = add("alerts.json", 6000, 0.2, d.nearCentre)
	f.score = add("match/score.json", 1500, 2, d.stadium)
	f.stats = add("match/stats.json", 14_000, 1, d.stadium)
	for _, one := range all {
		period := paces / one.pace / d.Publishes
		for t := between(d.rng, 0, period); t < d.end; t += period * between(d.rng, 0.7, 1.3) {
			one.changes = append(one.changes, t)
			d.put(t, one.shelf.home, 0, &item{name: one.name, bytes: d.sizeAround(float64(one.bytes), 0.1)})
		}
	}
	return f
}

// poll reads a feed as the rider comes in reach, and then at the app's interval.
func (d *liveDraft) poll(r rider, s stay, f *feed, seconds float64) {
	for t := d.nextRequest(s.from); t < s.to; t += seconds + between(d.rng, 0, 0.05) {
		d.fetch(t, r, s, f.item)
	}
}

// checkDepartures is a transit app's first screen: the board of the station that it is in, the line's trains, and any alerts.
func (d *liveDraft) checkDepartures(r rider, f feeds) {
	direction := d.rng.IntN(2)
	seconds := oneOf(d.rng, 3.0, 5, 5, 10)
	for _, s := range r.stays {
		line := d.town.sites[s.site].line
		if s.site == hub {
			line = d.rng.IntN(len(f.vehicles))
		}
		d.poll(r, s, f.boards[s.site][direction], seconds)
		d.poll(r, s, f.vehicles[line], seconds)
		d.poll(r, s, f.alerts, 30)
		if d.rng.Float64() < 0.3 { // it looks at where it will change, too
			d.poll(r, s, f.boards[d.presence.draw(d.rng)][direction], 2*seconds)
		}
	}
}

// followScore is a club's app. Half of them poll, and half are sent a message when the score's feed changes.
func (d *liveDraft) followScore(r rider, f feeds) {
	told := d.rng.Float64() < 0.5
	for _, s := range r.stays {
		d.poll(r, s, f.stats, 10)
		if !told {
			d.poll(r, s, f.score, 3)
			continue
		}
		d.fetch(s.from, r, s, f.score.item)
		for _, changed := range f.score.changes {
			if s.from < changed && changed < s.to {
				d.fetch(changed+0.1+0.3*math.Exp(0.7*d.rng.NormFloat64()), r, s, f.score.item)
			}
		}
	}
}

// breakStory publishes a new folder, with a page, pictures and perhaps a clip, and then notifies every phone. People
// open it in the next seconds, until they have made as many reads as the whole network does in worthSeconds.
func (d *liveDraft) breakStory(worthSeconds, t float64, site int, clipBytes int64) {
	const (
		notifySeconds     = 1.0
		medianOpenSeconds = 5.0
	)
	folder := "stories/" + d.token()
	var pictures []*item
	for range 4 + d.rng.IntN(5) {
		pictures = append(pictures, &item{name: folder + "/" + d.token() + ".jpg", bytes: d.sizeAround(45_000, 0.6)})
		d.put(t+between(d.rng, 0, 0.2), site, 0, pictures[len(pictures)-1])
	}
	clip := &item{name: folder + "/replay.mp4", bytes: clipBytes}
	if clipBytes > 0 {
		d.put(t, site, 0, clip)
	}
	page := &item{name: folder + "/index.html", bytes: d.sizeAround(15_000, 0.3)}
	d.put(t+0.5, site, 0, page)
	d.repeatForReads(worthSeconds*d.Rate, func() {
		opened := t + 0.5 + notifySeconds + medianOpenSeconds*math.Exp(d.rng.NormFloat64())
		if opened >= d.end {
			return
		}
		// Whoever is in a tunnel opens it at the next station.
		r := d.newRider(opened, opened+longestTunnelSeconds+longestStopSeconds)
		if len(r.stays) == 0 {
			return
		}
		d.openPage(r.stays[0].from, r, r.stays[0], page, pictures)
		if clipBytes > 0 && d.rng.Float64() < 0.3 {
			r.stays[0].from += between(d.rng, 1, 3)
			d.playRanges(r, clip)
		}
	})
}
