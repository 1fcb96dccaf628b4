package span

import (
	"slices"
	"time"

	"harborline.example/tidewater/lab/bench/outage"
	"harborline.example/tidewater/lab/bench/workload"
)

// What a box costs its machine, with its relay and its clients, counted in reads a second at the box itself.
// The weights were fitted to the CPU of 4,000 boxes: see journal/where-the-time-goes.md.
const (
	// boxCost is spent whatever the demand: the ledger, news, and other sites' misses.
	boxCost = 47
	// siteReadCost is for each read anywhere in the site, and is shared by its boxes, since any box may lead or carry it.
	siteReadCost = 1.5
	// trustedCost is added for a box that may vote, and keeps copies. putCost is for each publish a second.
	trustedCost = 90
	putCost     = 12
	// costPerCore is what one core carries, with the lab's own work and the kernel's.
	costPerCore = 670
	// healCost is what a box that was cut off spends just after the heal, on top of its usual load and as a multiple of it.
	// It has the ledger to catch up with, its connections to open and its held reads to answer: see journal/four-thousand.md.
	healCost = 2
	// window is about how long a machine can run behind before reads begin to fail.
	window = 5 * time.Second
)

// A load is a cost in each window of the run.
type load []float64

func (l load) plus(other load) load {
	sum := make(load, max(len(l), len(other)))
	copy(sum, l)
	for i, cost := range other {
		sum[i] += cost
	}
	return sum
}

func (l load) peak() float64 {
	if len(l) == 0 {
		return 0
	}
	return slices.Max(l)
}

// An expectation is what a workload will ask of each box.
type expectation struct {
	loads map[string]load
	// outage is the largest set of boxes that are killed at one instant.
	outage []string
	// heals has, for each site that is cut off, the windows in which its cuts end.
	heals map[string][]int
}

// withHeals adds to some boxes' load what their heals will cost.
func (x expectation) withHeals(h hand) hand {
	extra := make(load, len(h.load))
	for _, box := range h.boxes {
		for _, healed := range x.heals[workload.SiteOf(box)] {
			at := min(healed, len(extra)-1)
			extra[at] += healCost * x.loads[box][at]
		}
	}
	return h.with(hand{load: extra})
}

// handOf is some boxes with their load, heals included.
func (x expectation) handOf(boxes []string) (h hand) {
	for _, box := range boxes {
		h = h.with(hand{[]string{box}, x.loads[box]})
	}
	return x.withHeals(h)
}

// expect reads through the events, of which each stands for sample.
// A request at a box that is down goes to the next that runs, as a client's would.
func expect(w *workload.Workload, sample int) (expectation, error) {
	next := map[string]string{}
	requests := map[string]load{}
	puts := map[string]float64{}
	for _, site := range w.Sites {
		for i := range site.Boxes {
			next[site.Box(i)] = site.Box((i + 1) % site.Boxes)
		}
	}
	state := outage.NewState(w)
	killed := map[time.Duration][]string{}
	windows := 1
	var cutOff []string
	x := expectation{loads: map[string]load{}, heals: map[string][]int{}}
	for e, err := range w.Events {
		if err != nil {
			return x, err
		}
		if e.Op == workload.Kill {
			killed[e.At] = append(killed[e.At], w.Targets(e.Box)...)
			if len(killed[e.At]) > len(x.outage) {
				x.outage = killed[e.At]
			}
		}
		switch e.Op {
		case workload.Cut:
			cutOff = e.Sites()
		case workload.Heal:
			for _, site := range cutOff {
				x.heals[site] = append(x.heals[site], int(e.At/window))
			}
			cutOff = nil
		}
		if !e.Op.ByClient() {
			state.Apply(e)
			continue
		}
		box := e.Box
		for !state.Running(box) && next[box] != e.Box {
			box = next[box]
		}
		windows = int(e.At/window) + 1
		if e.Op == workload.Put {
			puts[box]++
			continue
		}
		if len(requests[box]) < windows {
			requests[box] = requests[box].plus(make(load, windows))
		}
		requests[box][windows-1] += float64(sample) / window.Seconds()
	}
	for _, site := range w.Sites {
		shared := make(load, windows)
		for _, box := range site.BoxNames() {
			shared = shared.plus(requests[box])
		}
		for i, rate := range shared {
			shared[i] = boxCost + siteReadCost*rate/float64(site.Boxes)
		}
		for _, box := range site.BoxNames() {
			x.loads[box] = shared.plus(requests[box])
			if slices.Contains(w.Trusted, box) {
				cost := trustedCost + putCost*puts[box]/(float64(windows)*window.Seconds())
				x.loads[box] = x.loads[box].plus(slices.Repeat(load{cost}, windows))
			}
		}
	}
	return x, nil
}
