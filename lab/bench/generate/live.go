package generate

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"harborline.example/tidewater/lab/bench/workload"
)

// A live workload is a few minutes in which much is read as soon as it is published. Encoders, feeds and apps keep
// life's pace, so it has no compression.
const (
	defaultLiveBoxes = 40
	// minLiveBoxes is two for each of two data centres, two venues, the hub and two more stations.
	minLiveBoxes          = 14
	liveReadsPerBoxSecond = 40
	liveObjectsPerBox     = 250
	// minLiveObjects gives each map a few zoom levels.
	minLiveObjects = 500
	// minLiveDuration gives each phase a few segments of every stream.
	minLiveDuration = 30 * time.Second
	// leadSeconds is how long before the clock a session may begin, so that the run opens with its audience in place.
	leadSeconds = 120.0
)

// A liveScenario is what happens, and whether every box is restarted meanwhile.
type liveScenario struct {
	play     func(*liveDraft)
	restarts bool
}

func liveScenarios() map[string]liveScenario {
	return map[string]liveScenario{
		"match-night":          {play: matchNight},
		"match-night-restarts": {play: matchNight, restarts: true},
		"transit":              {play: transitDay},
		"transit-restarts":     {play: transitDay, restarts: true},
	}
}

// LiveScenarios lists the workloads of streams, feeds and maps that Generate can make too.
func LiveScenarios() []string { return slices.Sorted(maps.Keys(liveScenarios())) }

func (o Options) withLiveDefaults() Options {
	o.Shape = "district"
	o.Boxes = cmp.Or(o.Boxes, defaultLiveBoxes)
	o.Shrink = cmp.Or(o.Shrink, 1)
	o.Rate = cmp.Or(o.Rate, liveReadsPerBoxSecond*float64(o.Boxes))
	o.Objects = cmp.Or(o.Objects, liveObjectsPerBox*o.Boxes)
	// More stations have more boards, up to the real network's 50 publishes a second.
	o.Publishes = cmp.Or(o.Publishes, min(50, max(6, float64(o.Boxes)/4)))
	o.Warmup = cmp.Or(o.Warmup, time.Minute)
	o.Duration = cmp.Or(o.Duration, 3*time.Minute)
	o.DiskFactor = defaultDiskFactor
	return o
}

// checkLive refuses what means nothing to a live scenario, or is too small for one.
func (o Options) checkLive() error {
	switch filled := o.withLiveDefaults(); {
	case o.Shape != "" || o.Zipf != 0 || o.OneHit != 0 || o.DiskFactor != 0 || o.Vary:
		return errors.New("a live scenario has its own shape, popularity, one-hit share and disks")
	case filled.Boxes < minLiveBoxes || filled.Objects < minLiveObjects || filled.Duration < minLiveDuration:
		return fmt.Errorf("a live scenario needs at least %d boxes, %d objects and %v", minLiveBoxes, minLiveObjects, minLiveDuration)
	}
	return nil
}

// A liveDraft is a live workload being made.
type liveDraft struct {
	*draft
	district
	// presence draws the site of a rider who stays in one place.
	presence weights
	// trains are the stops of every train that runs.
	trains [][]stay
	// riders counts the sessions so far. Each is a client of its own.
	riders int
}

// playLive fills in the draft, and returns its sites.
func playLive(base *draft, scenario liveScenario) []workload.Site {
	d := &liveDraft{draft: base}
	d.start = d.Warmup.Seconds()
	d.end = (d.Warmup + d.Duration).Seconds()
	d.catalogue = &catalogue{}
	d.layDistrict()
	d.runTrains()
	d.phase(0, workload.Warmup)
	scenario.play(d)
	if scenario.restarts {
		d.restartEveryBox(d.at(0.2), d.at(0.8))
	}
	return d.equipDistrict()
}

// matchNight has full venues, and a match that is watched there and all along the railway.
func matchNight(d *liveDraft) {
	goal := d.at(0.35)
	whistle := d.at(0.7)
	d.phase(d.start, "play")
	d.phase(goal, "goal")
	d.phase(whistle, "fulltime")
	d.gather(map[string]float64{"stadium": 2.5, "arena": 1.2, "mall": 0.6, "station": 0.8})

	ladder := []float64{400, 1000, 2400}
	streams := []*stream{
		d.encode(stream{site: d.stadium, audience: 6, segmentSeconds: 1, until: whistle + 5}, ladder...), // the match
		d.encode(stream{site: d.stadium, audience: 1.5, segmentSeconds: 2, until: whistle}, ladder...),   // a second camera
		d.encode(stream{site: d.stadium, audience: 1, segmentSeconds: 2, until: d.end}, 64),              // the commentary
		d.encode(stream{site: d.arena, audience: 1.5, segmentSeconds: 2, until: d.end}, ladder[:2]...),   // a concert
		// The interviews are in a folder that nobody has read, and inherit the match's viewers.
		d.encode(stream{site: d.stadium, audience: 5, segmentSeconds: 2, from: whistle, until: d.end}, ladder...),
	}
	feeds := d.publishFeeds()
	library := d.stockDistrict()
	// A goal brings in viewers, who drift off again.
	excitement := func(t float64) float64 { return (1 + 2*bell(t, goal+5, 5)) / 3 }

	d.sessions(0.55, 60, excitement, func(r rider) { d.watch(r, streams) })
	d.sessions(0.17, 45, excitement, func(r rider) { d.followScore(r, feeds) })
	d.sessions(0.06, 30, steady, func(r rider) { d.checkDepartures(r, feeds) })
	d.sessions(0.08, 15, steady, func(r rider) { d.exploreMap(r, library) })
	d.sessions(0.08, 25, steady, func(r rider) { d.browse(r, library) })
	d.sessions(0.01, 60, steady, func(r rider) { d.playClip(r, library) })
	d.breakStory(6, goal+3, d.stadium, 3_000_000)
	d.breakStory(4, whistle+4, d.nearCentre, 0)
}

// transitDay is a weekday's rush hour in a transit app, in which one line is disrupted.
func transitDay(d *liveDraft) {
	disruption := d.at(0.4)
	recovery := d.at(0.75)
	d.phase(d.start, "rush")
	d.phase(disruption, "disruption")
	d.phase(recovery, "recovery")
	d.gather(map[string]float64{"stadium": 0.1, "arena": 0.1, "mall": 0.7, "station": 1})

	news := []*stream{d.encode(stream{site: d.nearCentre, audience: 1, segmentSeconds: 4, until: d.end}, 400, 1000)}
	feeds := d.publishFeeds()
	library := d.stockDistrict()
	// Stranded riders look for another way.
	worry := func(t float64) float64 {
		return (1 + ramp(t, disruption, disruption+10) - ramp(t, recovery-10, recovery)) / 2
	}

	d.sessions(0.52, 20, worry, func(r rider) { d.exploreMap(r, library) })
	d.sessions(0.25, 40, worry, func(r rider) { d.checkDepartures(r, feeds) })
	d.sessions(0.13, 25, steady, func(r rider) { d.browse(r, library) })
	d.sessions(0.03, 60, steady, func(r rider) { d.watch(r, news) })
	d.sessions(0.02, 60, steady, func(r rider) { d.playClip(r, library) })
	d.breakStory(7, disruption, hub, 0)
	d.breakStory(3, recovery, d.nearCentre, 0)
}

// restartEveryBox is a rolling restart by a script that goes by the clock. One box is down at a time, but the next
// goes whether or not the last is ready.
func (d *liveDraft) restartEveryBox(from, to float64) {
	const longestDownSeconds = 2
	turn := (to - from) / float64(d.Boxes)
	for i, box := range d.someBoxes(1) {
		killed := from + float64(i)*turn
		d.others = append(d.others,
			workload.Event{At: clock(killed), Op: workload.Kill, Box: box},
			workload.Event{At: clock(killed + min(longestDownSeconds, 0.9*turn)), Op: workload.Start, Box: box})
	}
}

// preloaded makes an object that is there when the clock starts.
func (d *liveDraft) preloaded(name string, bytes int64, site int) *item {
	it := &item{name: name, bytes: bytes, shelf: &shelf{home: site}}
	d.catalogue.initial = append(d.catalogue.initial, it)
	d.countPublished(bytes)
	return it
}

// sizeAround draws from a log-normal law whose logarithm has the deviation sigma. It stops at three of those, and at 1 KB.
func (d *liveDraft) sizeAround(medianBytes, sigma float64) int64 {
	return int64(max(1000, medianBytes*math.Exp(sigma*min(3, d.rng.NormFloat64()))))
}

// token is a part of a name that says nothing of the name before it.
func (d *liveDraft) token() string { return fmt.Sprintf("%012x", d.rng.Uint64()>>16) }
