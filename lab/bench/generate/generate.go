// Package generate invents workloads: a town with railway lines, a catalogue, riders who carry
// their interests from site to site, and a scenario that happens to them.
// The same Options always give the same workload.
package generate

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"harborline.example/tidewater/lab/bench/workload"
)

const (
	floorCopies = 3
	boxMbit     = 1000
	// uplinkHeadroom is how many times its users' mean traffic a site's uplink is bought to carry.
	// Bursts and flash crowds still fill the small ones.
	uplinkHeadroom = 1.5
)

// A draft is a workload being made. Times are seconds since the clock started.
type draft struct {
	Options
	rng        *rand.Rand
	town       *town
	catalogue  *catalogue
	parties    []party
	start, end float64 // of the scored part

	reads          []read
	others         []workload.Event
	publishedBytes int64
	largestBytes   int64
	// largestSites has the sites' numbers, once publishingSite has sorted them.
	largestSites []int
	// remark ends the summary.
	remark string
}

// A read is a get, kept small because there may be millions.
type read struct {
	at          float64
	rider, site int32
	item        *item
	span        span
}

// Scenarios lists what Generate can make.
func Scenarios() []string { return slices.Sorted(maps.Keys(scenarios())) }

// WarmScenarios lists the scale models of two days that Generate can make too.
func WarmScenarios() []string { return slices.Sorted(maps.Keys(calendars())) }

// Generate makes the workload, and one line that describes it.
func Generate(o Options) (w *workload.Workload, summary string, err error) {
	d := &draft{rng: rand.New(rand.NewPCG(o.Seed, 0))}
	w = &workload.Workload{}
	if scenario, ok := scenarios()[o.Scenario]; ok {
		d.Options = o.withDefaults()
		if err := d.coldStart(scenario); err != nil {
			return nil, "", err
		}
		w.Sites = d.equip()
	} else if calendar, ok := calendars()[o.Scenario]; ok {
		d.Options = o.withDaysDefaults()
		if err := cmp.Or(o.checkDays(), d.check()); err != nil {
			return nil, "", err
		}
		w.Sites, w.Compression = twoDays(d, calendar)
	} else if scenario, ok := liveScenarios()[o.Scenario]; ok {
		d.Options = o.withLiveDefaults()
		if err := cmp.Or(o.checkLive(), d.check()); err != nil {
			return nil, "", err
		}
		w.Sites = playLive(d, scenario)
	} else {
		return nil, "", fmt.Errorf("no scenario is called %q: choose from %v, %v or %v", o.Scenario, Scenarios(), WarmScenarios(), LiveScenarios())
	}
	slices.SortStableFunc(d.others, func(a, b workload.Event) int { return cmp.Compare(a.At, b.At) })
	slices.SortFunc(d.reads, func(a, b read) int { return cmp.Compare(a.at, b.at) })

	w.Events = d.events
	for a, from := range d.town.sites {
		for b := a; b < len(d.town.sites); b++ {
			w.RTTs = append(w.RTTs, workload.RTT{A: from.name, B: d.town.sites[b].name, Time: time.Duration(d.town.rttMs[a][b]) * time.Millisecond})
		}
	}
	for _, it := range d.catalogue.initial {
		w.Objects = append(w.Objects, workload.Object{Name: it.name, Bytes: d.shrunk(it.bytes), Site: d.preloadSite(it)})
	}
	if d.only != nil {
		return w, "", nil
	}
	summary = d.summary(w)
	if d.Trim {
		o.Machines = d.Machines
		err = o.trim(w)
		summary += fmt.Sprintf("; the objects are trimmed to %.2f GB", float64(totalBytes(w.Objects))/1e9)
	}
	return w, summary, err
}

// coldStart plays a scenario in a town whose boxes have just been switched on.
func (d *draft) coldStart(scenario func(*draft)) (err error) {
	if err := d.check(); err != nil {
		return err
	}
	d.start = d.Warmup.Seconds()
	d.end = (d.Warmup + d.Duration + d.Calm + d.Starve + d.longerCut()).Seconds()
	d.town, err = newTown(d.rng, d.Shape, d.Boxes, d.Scenario == "target")
	if err != nil {
		return err
	}
	d.catalogue = newCatalogue(d.rng, d.town, d.Options)
	for _, it := range d.catalogue.initial {
		d.countPublished(it.bytes)
	}
	if d.start > 0 {
		d.phase(0, workload.Warmup)
	}
	scenario(d)
	return nil
}

func (d *draft) countPublished(bytes int64) {
	d.publishedBytes += bytes
	d.largestBytes = max(d.largestBytes, bytes)
}

// equip buys each site's uplink and disks, now that the demand is known.
func (d *draft) equip() []workload.Site {
	served := d.servedBySite()
	floorShare := floorCopies * float64(d.publishedBytes) / float64(d.Boxes)
	// However small the disks, one that has its share of the floor can still take the largest object.
	disk := max(d.DiskFactor*floorShare, 1.2*floorShare+float64(d.largestBytes))
	narrower := 1.0
	if d.Scenario == "target" {
		narrower = float64(d.Shrink) // so that the links are as full as the real bytes would make them
	}
	var sites []workload.Site
	for s, site := range d.town.sites {
		sites = append(sites, workload.Site{
			Name: site.name, Boxes: site.boxes, UplinkMbit: uplinkFor(site, float64(d.Sample)*served[s]/d.end) / narrower,
			BoxMbit: boxMbit / narrower, DiskMB: math.Ceil(disk / float64(d.Shrink) / workload.BytesPerMB),
		})
	}
	return sites
}

func (d *draft) servedBySite() []float64 {
	served := make([]float64, len(d.town.sites))
	for _, r := range d.reads {
		served[r.site] += float64(r.span.bytes)
	}
	return served
}

// uplinkFor is the smallest uplink on sale that is enough for a site.
func uplinkFor(s site, meanBytesPerSecond float64) (mbit float64) {
	tiersMbit := []float64{100, 200, 500, 1000, 2000, 5000}
	tier, _ := slices.BinarySearch(tiersMbit, max(s.uplinkMbit, uplinkHeadroom*meanBytesPerSecond*8/1e6))
	return tiersMbit[min(tier, len(tiersMbit)-1)]
}

// events merges the reads with everything else.
func (d *draft) events(yield func(workload.Event, error) bool) {
	others := d.others
	for _, r := range d.reads {
		e := workload.Event{At: clock(r.at), Op: workload.Get, Client: int64(r.rider) + firstRider, Object: r.item.name}
		e.Box = d.town.boxName(int(r.site), d.boxOf(int(r.rider), int(r.site)))
		if !d.plays(e.Box) {
			continue
		} else if r.span.bytes < r.item.bytes {
			last := d.shrunk(r.span.first+r.span.bytes) - 1
			e.Arg = workload.Range{First: min(d.shrunk(r.span.first), last), Last: last}.String()
		}
		for ; len(others) > 0 && others[0].At <= e.At; others = others[1:] {
			if !yield(others[0], nil) {
				return
			}
		}
		if !yield(e, nil) {
			return
		}
	}
	workload.List(others)(yield)
}

// boxOf is the box that a rider stays with for as long as it is in the site.
func (d *draft) boxOf(rider, site int) int {
	return int(habit(rider, -1-site) * float64(d.town.sites[site].boxes))
}

// clock rounds down to a whole millisecond, which any reader of the format accepts.
func clock(seconds float64) time.Duration { return time.Duration(seconds*1000) * time.Millisecond }

func (d *draft) summary(w *workload.Workload) string {
	var bytes int64
	counts := map[*item]int{}
	// The peak is of whole spans of peakSeconds.
	const peakSeconds = 10
	spanReads := make([]float64, int(d.end/peakSeconds)+1)
	spanBytes := make([]float64, int(d.end/peakSeconds)+1)
	for _, r := range d.reads {
		bytes += r.span.bytes
		spanReads[int(r.at/peakSeconds)]++
		spanBytes[int(r.at/peakSeconds)] += float64(d.shrunk(r.span.bytes))
		counts[r.item]++
	}
	once := 0
	for _, n := range counts {
		if n == 1 {
			once++
		}
	}
	reads := float64(len(d.reads))
	smallest := slices.MinFunc(w.Sites, func(a, b workload.Site) int { return cmp.Compare(a.DiskMB, b.DiskMB) })
	sampled := ""
	if d.Sample > 1 {
		sampled = fmt.Sprintf(" (all of one read in %d)", d.Sample)
	}
	return fmt.Sprintf("%s on a %s: %d boxes in %d sites, disks of %.0f MB or more; %d objects, %.2f GB with later publishes, %.0f%% of those read are read once; %.0f s at %.0f reads/s of %.0f KB, and at most %.0f reads/s and %.0f MB/s",
		d.Scenario, d.Shape, d.Boxes, len(w.Sites), smallest.DiskMB, len(w.Objects), float64(d.shrunk(d.publishedBytes))/1e9,
		100*float64(once)/float64(len(counts)), d.end, reads/d.end, float64(d.shrunk(bytes))/reads/1000,
		slices.Max(spanReads)/peakSeconds, slices.Max(spanBytes)/peakSeconds/1e6) + sampled + d.remark
}
