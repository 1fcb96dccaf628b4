package generate

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"time"

	"harborline.example/tidewater/lab/bench/workload"
)

// A warm workload is a scale model of two days in one neighbourhood of a large network. Hours count from the
// first midnight. The first day and the night are the warmup.
const (
	firstHour  = 5.0
	scoredHour = 24 + firstHour
	lastHour   = 24 + 23.0

	defaultDaysBoxes  = 64
	defaultDaysLength = 10 * time.Minute
	// peakReadsPerBox counts the boxes that have no readers too: 4,000 a second on 64 boxes.
	peakReadsPerBox = 62.5
	// objectsPerPeakRead sizes the catalogue by the reads that one box would serve in a day at its peak rate.
	// It gives a box some 12 reads a day for each object, where a real one has about 17. Any closer, and 2% of
	// the catalogue would be less than one large object.
	objectsPerPeakRead = 0.056
	// fewestDaysObjects keeps a short run's disks from shrinking to a few ranges. It gives up reads for each object.
	fewestDaysObjects = 400
	// tickSeconds is how long one value of a site's rate is trusted.
	tickSeconds = 0.1
)

// A calendar is what sets one warm scenario apart.
type calendar struct {
	// rush is how far the commuters' two peaks stand above the rest of the day: 1 on a weekday.
	rush float64
	// fixtures are when the stadium is open.
	fixtures []fixture
	// viewers watch the live channel at once when the news is on, for each 1,000 reads/s of the peak.
	viewers float64
	// flatten multiplies every Zipf exponent.
	flatten float64
	// farDisk is a far box's disk, as a multiple of a reading box's.
	farDisk float64
	// patchy gives sites of one box, disks of many sizes, and some poor uplinks.
	patchy bool
	// swingingShare of the peak rate is left for demand that swings.
	swingingShare float64
	// extra adds to the second day, and names its phases. Without it they are the times of day.
	extra func(*days)
}

// A fixture fills the stadium. Its crowd is what the stadium's boxes serve, as a multiple of the usual peak.
type fixture struct{ fromHour, toHour, crowd float64 }

func calendars() map[string]calendar {
	weekday := calendar{
		rush:     1,
		fixtures: []fixture{{fromHour: 19, toHour: 22, crowd: 1}, {fromHour: 24 + 19, toHour: 24 + 22, crowd: 1}},
		viewers:  6,
		flatten:  1,
		farDisk:  100,
	}
	swinging := weekday
	flashing := weekday
	swinging.extra = (*days).swing
	flashing.extra = (*days).flashCrowd
	swinging.swingingShare = 0.25
	return map[string]calendar{
		"weekday": weekday, "weekday-swing": swinging, "weekday-flash": flashing,
		// Yesterday's stadium was empty, so nothing there has been learned.
		"matchday": {
			rush:     0.3,
			fixtures: []fixture{{fromHour: 24 + 14, toHour: 24 + 18, crowd: 2}},
			viewers:  10,
			flatten:  1,
			farDisk:  60,
			extra:    (*days).matchPhases,
		},
		"patchwork": {rush: 0.7, fixtures: []fixture{{fromHour: 24 + 18, toHour: 24 + 21, crowd: 1}}, viewers: 6, flatten: 0.75, farDisk: 27, patchy: true},
	}
}

func (o Options) withDaysDefaults() Options {
	o.Boxes = cmp.Or(o.Boxes, defaultDaysBoxes)
	o.Shape = "neighbourhood"
	o.Shrink = cmp.Or(o.Shrink, 1)
	o.Rate = cmp.Or(o.Rate, peakReadsPerBox*float64(o.Boxes))
	o.Duration = cmp.Or(o.Duration, defaultDaysLength)
	day := o.Duration.Seconds() * 24 / (lastHour - firstHour)
	o.Objects = cmp.Or(o.Objects, max(fewestDaysObjects, int(objectsPerPeakRead*day*o.Rate/float64(o.Boxes))))
	o.Publishes = cmp.Or(o.Publishes, 1)
	o.DiskFactor = defaultDiskFactor
	return o
}

// checkDays refuses what means nothing to a warm scenario, or is too small for one.
func (o Options) checkDays() error {
	if o.Shape != "" || o.Warmup != 0 || o.OneHit != 0 || o.DiskFactor != 0 || o.Vary {
		return errors.New("a warm scenario has its own shape, warmup, one-hit share and disks")
	} else if o.Boxes != 0 && o.Boxes < minDaysBoxes {
		return fmt.Errorf("a warm scenario needs at least %d boxes", minDaysBoxes)
	}
	return nil
}

// days is a warm workload being made.
type days struct {
	*draft
	calendar
	manners
	hourSeconds float64
	// Sites below readers have riders. The others stand for the rest of the network.
	readers int
	stadium int
	library *library
	// visits counts the clients who read from one seat, and have numbers of their own.
	visits int
}

func (d *days) hour(t float64) float64    { return firstHour + t/d.hourSeconds }
func (d *days) when(hour float64) float64 { return (hour - firstHour) * d.hourSeconds }

// twoDays fills in the draft, and returns its sites and its compression.
func twoDays(base *draft, c calendar) ([]workload.Site, float64) {
	d := &days{draft: base, calendar: c, hourSeconds: base.Duration.Seconds() / (lastHour - firstHour)}
	d.start = d.when(scoredHour)
	d.end = d.Duration.Seconds()
	d.manners = drawManners(d.rng)
	d.remark = "; " + d.manners.String()
	d.layNeighbourhood()
	d.stockLibrary()
	d.phase(0, workload.Warmup)
	d.everyday()
	d.broadcast()
	d.crawl(between(d.rng, 9, 14))
	d.crawl(24 + between(d.rng, 9, 14))
	if d.extra == nil {
		d.extra = (*days).timesOfDay
	}
	d.extra(d)
	return d.equipNeighbourhood(), math.Round(3600 / d.hourSeconds)
}

func (d *days) timesOfDay() {
	d.phase(d.start, "morning")
	d.phase(d.when(24+10.5), "midday")
	d.phase(d.when(24+16), "evening")
}

func (d *days) matchPhases() {
	d.phase(d.start, "before")
	d.phase(d.when(d.fixtures[0].fromHour-1), "match")
	d.phase(d.when(d.fixtures[0].toHour+1), "after")
}

func bell(x, centre, width float64) float64 { return math.Exp(-math.Pow((x-centre)/width, 2) / 2) }

// crowd is how full the stadium is at an hour.
func (d *days) crowd(hour float64) (crowd float64) {
	for _, f := range d.fixtures {
		crowd += f.crowd * (ramp(hour, f.fromHour-1, f.fromHour) - ramp(hour, f.toHour, f.toHour+0.5))
	}
	return crowd
}

// busyness is the demand on each of a site's boxes at an hour. It is about 1 at the site's own peak.
func (d *days) busyness(s int, hour float64) float64 {
	const night = 0.02
	h := math.Mod(hour, 24)
	awake := ramp(h, 5, 7.5) - ramp(h, 21, 24)
	switch d.town.sites[s].kind {
	case "stadium":
		return night + d.crowd(hour)
	case "mall":
		return night + (ramp(h, 8, 11)-ramp(h, 20, 22))*(0.7+0.3*bell(h, 13, 1.5)+0.3*bell(h, 18, 1.5))
	}
	// The suburbs are busiest in the morning, and the centre in the evening.
	suburb := min(1, d.town.fromCentre(s))
	peaks := (0.7+0.5*suburb)*bell(h, 8, 1.1) + (1.1-0.4*suburb)*bell(h, 17.5, 1.4)
	return night + awake*(1-0.45*d.rush) + 0.45*d.rush*peaks
}

// everyday plays the riders' reads, site by site, while the library changes under them.
func (d *days) everyday() {
	// A site's own share differs from its size, and from one day to the next.
	pull := make([][2]float64, d.readers)
	for s := range pull {
		usual := float64(d.town.sites[s].boxes) * between(d.rng, 0.75, 1.25)
		pull[s] = [2]float64{usual * between(d.rng, 0.9, 1.1), usual * between(d.rng, 0.9, 1.1)}
	}
	demand := func(s int, hour float64) float64 { return pull[s][int(hour/24)] * d.busyness(s, hour) }
	peak := 0.0
	for hour := firstHour; hour < lastHour; hour += 0.25 {
		sum := 0.0
		for s := range d.readers {
			sum += demand(s, hour)
		}
		peak = max(peak, sum)
	}
	mix := d.mixVisits()
	for t := 0.0; t < d.end; t += tickSeconds {
		d.changeLibrary(t)
		for s := range d.readers {
			rate := (1 - d.swingingShare) * d.Rate / peak * demand(s, d.hour(t)) * d.trainSurge(s, t)
			d.arrivals(t, min(t+tickSeconds, d.end), func(float64) float64 { return rate }, func(t float64) {
				v := d.anyVisitor(s, t)
				d.visit(t, v, d.choose(v, mix.of(v).draw(d.rng)))
			})
		}
	}
}
