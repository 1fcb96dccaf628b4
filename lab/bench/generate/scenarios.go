package generate

import (
	"fmt"
	"math"

	"harborline.example/tidewater/lab/bench/workload"
)

func scenarios() map[string]func(*draft) {
	return map[string]func(*draft){
		"rush": rush, "match": match, "swing": swing, "ebb": ebb, "storm": storm, "grey": grey, "target": target,
	}
}

// at is the time when a share of the scored part has passed.
func (d *draft) at(share float64) float64 {
	longer := d.longerCut().Seconds()
	t := d.start + share*(d.end-(d.Calm+d.Starve).Seconds()-longer-d.start)
	if share >= healShare {
		return t + longer
	}
	return t
}

func (d *draft) phase(t float64, name string) {
	d.others = append(d.others, workload.Event{At: clock(t), Op: workload.Phase, Arg: name})
}

func steady(float64) float64        { return 1 }
func anywhere(int, float64) float64 { return 1 }

// rush brings riders in to the centre as demand climbs, and then takes them out again.
func rush(d *draft) {
	turn := d.at(0.5)
	d.phase(d.start, "inbound")
	d.phase(turn, "outbound")
	d.live(
		func(t float64) float64 { return 0.8 + 0.4*ramp(t, d.start, d.at(0.3)) - 0.2*ramp(t, d.at(0.8), d.end) },
		func(s int, t float64) float64 {
			if t < d.start {
				return 1
			} else if t < turn {
				return math.Exp(-1.5 * d.town.fromCentre(s))
			}
			return math.Exp(1.5 * d.town.fromCentre(s))
		})
}

// A flash crowd multiplies one object's demand by flashFactor in flashSeconds.
const (
	flashFactor  = 50
	flashSeconds = 30.0
)

// match fills the stadiums. Then a goal's clip is wanted in every site, and at half time a menu in the venues.
func match(d *draft) {
	published := d.at(0.1)
	goal := d.at(0.17)
	halfTime := d.at(0.6)
	d.phase(d.start, "before")
	d.phase(goal, "goal")
	d.phase(halfTime, "halftime")
	d.live(func(float64) float64 { return 0.9 }, func(s int, _ float64) float64 {
		if d.town.sites[s].kind == "stadium" {
			return 2.5
		}
		return 1
	})
	rise := min(flashSeconds, 0.35*(d.end-d.start))
	clip := d.goalClip(published, goal, rise)
	// A screen in every site takes the whole clip.
	for s := range d.town.sites {
		d.readSpan(goal+rise*between(d.rng, 0.2, 1), len(d.parties)*ridersPerParty+s, s, clip, span{0, clip.bytes})
	}

	ground := clip.shelf
	menu := &item{name: "pages/" + ground.folder + "/menu.json", bytes: 80_000, kind: pages, shelf: ground}
	d.catalogue.initial = append(d.catalogue.initial, menu)
	d.countPublished(menu.bytes)
	d.arrivals(0, d.end, flash(halfTime, rise, d.Rate/2), func(t float64) {
		if rider, _, site, _ := d.anyRider(t); d.town.sites[site].kind != "station" || d.rng.Float64() < 0.2 {
			d.read(t, rider, site, menu)
		}
	})
}

// flash is a rate that climbs to its peak in rise seconds, and then falls again.
func flash(from, rise, peak float64) func(float64) float64 {
	return func(t float64) float64 {
		return peak * math.Pow(flashFactor, ramp(t, from, from+rise)-1-ramp(t, from+1.15*rise, from+2*rise))
	}
}

// goalClip publishes the largest of objects in the largest stadium, and then has every site want it.
func (d *draft) goalClip(published, goal, rise float64) *item {
	ground := d.catalogue.sites[d.town.largest()]
	clip := &item{name: "clips/" + ground.folder + "/goal.mp4", bytes: maxObjectBytes, kind: clips, shelf: ground}
	d.publish(published, clip)
	d.arrivals(goal, d.end, flash(goal, rise, d.Rate/80), func(t float64) {
		rider, _, site, _ := d.anyRider(t)
		d.readSpan(t, rider, site, clip, drawSpan(d.rng, clip, 0.98))
	})
	return clip
}

// swing throws the demand for one shelf from one side of town to the other and back, ever more slowly.
func swing(d *draft) {
	const swingingShare = 0.35
	d.live(func(float64) float64 { return 1 - swingingShare }, anywhere)
	byKind := d.mixKinds()
	west := true
	play := func(from, to, period float64) {
		// The first swing comes early, so that even a phase shorter than its period has two or three.
		for t, until := from, from+min(period/2, (to-from)/4); t < to; t, until, west = until, until+period/2, !west {
			d.arrivals(t, min(until, to), func(float64) float64 { return 2 * swingingShare * d.Rate }, func(t float64) {
				if rider, _, site, _ := d.anyRider(t); (d.town.sites[site].x < 0) == west {
					d.read(t, rider, site, *d.catalogue.slot(d.catalogue.swinging, byKind.draw(d.rng), d.rng.Float64()))
				}
			})
		}
	}
	play(0, d.start, 30)
	shares := []float64{0, 0.14, 0.34, 0.66, 1}
	for i, period := range []float64{2, 8, 30, 120} {
		d.phase(d.at(shares[i]), fmt.Sprintf("period-%.0fs", period))
		play(d.at(shares[i]), d.at(shares[i+1]), period)
	}
}
