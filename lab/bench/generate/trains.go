package generate

import (
	"math"
	"slices"
)

// The timetable is the same every day. It runs only some forty times faster than life, so that a rider still makes
// several reads at each stop, and a day has fewer trains than a real one.
const (
	trainEverySeconds = 9.0
	// A train adds trainSurgeShare to a station's demand while it is there.
	trainSurgeShare = 0.6
	ridersPerTrain  = 300
	// localsPerBox are the riders who are in a site and on no train.
	localsPerBox = 500
	// regularShare of trains carry the same kind of rider as they did the day before.
	regularShare = 0.7
)

// A train is one run along a line.
type train struct {
	route   int // the line and the direction
	number  int // counted from the first train of the first day
	stops   []int
	departs float64
	// stopSeconds is how long it spends at each.
	stopSeconds float64
}

// A visitor is a rider at the moment that it asks for something.
type visitor struct {
	rider, site, topic int
	train              *train // nil for one who stays in the site
}

// siteAt is where the visitor is at time t. A rider stays at the end of the line.
func (v visitor) siteAt(t float64) int {
	if v.train == nil {
		return v.site
	}
	return v.train.stops[min(len(v.train.stops)-1, int((t-v.train.departs)/v.train.stopSeconds))]
}

func (d *days) trainsPerDay() int { return max(1, int(24*d.hourSeconds/trainEverySeconds+0.5)) }

func (d *days) headway() float64 { return 24 * d.hourSeconds / float64(d.trainsPerDay()) }

// trainsAt lists the trains that stand at a site. Nobody gets off at a stadium but its own crowd.
func (d *days) trainsAt(s int, t float64) (trains []train) {
	for l, line := range d.town.lines {
		stop := slices.Index(line, s)
		for back := 0; back < 2 && stop >= 0 && s != d.stadium; back++ {
			route := 2*l + back
			if back == 1 {
				stop = len(line) - 1 - stop
			}
			first := habit(int(d.Seed), route) * d.headway()
			number := math.Floor((t - first - float64(stop)*d.stopSeconds) / d.headway())
			if departs := first + number*d.headway(); t-departs < float64(stop+1)*d.stopSeconds {
				stops := slices.Clone(line)
				if back == 1 {
					slices.Reverse(stops)
				}
				// The offset keeps positive the numbers of trains that left before the clock started.
				trains = append(trains, train{
					route:       route,
					number:      int(number) + 100*d.trainsPerDay(),
					stops:       stops,
					departs:     departs,
					stopSeconds: d.stopSeconds,
				})
			}
		}
	}
	return trains
}

// trainSurge multiplies a site's demand as trains come and go. Its mean is 1.
func (d *days) trainSurge(s int, t float64) float64 {
	routes := 2.0
	if s == d.stadium {
		return 1
	} else if s == hub {
		routes *= float64(len(d.town.lines))
	}
	return (1 + trainSurgeShare*float64(len(d.trainsAt(s, t)))) / (1 + trainSurgeShare*routes*min(1, d.stopSeconds/d.headway()))
}

// anyVisitor picks one of those who are at a site: on one of its trains, or staying.
func (d *days) anyVisitor(s int, t float64) visitor {
	trains := d.trainsAt(s, t)
	pick := d.rng.Float64() * (1 + trainSurgeShare*float64(len(trains)))
	if pick < 1 {
		rider := 2 * (d.rng.IntN(localsPerBox*d.town.sites[s].boxes)*d.readers + s)
		return visitor{rider: rider, site: s, topic: int(habit(rider, s) * topicCount)}
	}
	on := &trains[int((pick-1)/trainSurgeShare)]
	routes := 2 * len(d.town.lines)
	slot := on.number%d.trainsPerDay()*routes + on.route
	if habit(int(d.Seed)+on.number, -1-on.route) > regularShare {
		slot = on.number*routes + on.route
	}
	rider := 2*(slot*ridersPerTrain+d.rng.IntN(ridersPerTrain)) + 1
	return visitor{rider: rider, site: s, topic: int(habit(int(d.Seed), -100-slot) * topicCount), train: on}
}
