package generate

import (
	"cmp"
	"slices"
	"strings"

	"harborline.example/tidewater/lab/bench/workload"
)

// ebb lets demand drain away, so that copies fall idle together, while boxes pause and sites are cut off.
func ebb(d *draft) {
	d.phase(d.start, "falling")
	d.phase(d.at(0.3), "low")
	d.phase(d.at(0.85), "return")
	d.live(func(t float64) float64 { return 1 - 0.9*ramp(t, d.start, d.at(0.3)) + 0.4*ramp(t, d.at(0.85), d.end) }, anywhere)
	for _, box := range d.someBoxes(0.1) {
		from := between(d.rng, 0.25, 0.7)
		d.fault(from, workload.Pause, box)
		d.fault(from+between(d.rng, 0.03, 0.15), workload.Resume, box)
	}
	d.cut(0.35, 0.52)
	d.cut(0.62, 0.78)
}

// storm strikes at the peak: first 5% of the boxes fail, then disks do, and then a cut.
func storm(d *draft) {
	d.phase(d.start, "peak")
	d.phase(d.at(0.1), "failures")
	d.phase(d.at(0.45), "disks")
	d.phase(d.at(0.7), "cut")
	d.phase(d.at(0.85), "recovery")
	d.live(steady, anywhere)
	for i, box := range d.someBoxes(0.05) {
		down := workload.Kill
		up := workload.Start
		if i%2 == 1 {
			down = workload.Pause
			up = workload.Resume
		}
		d.fault(between(d.rng, 0.1, 0.16), down, box)
		d.fault(between(d.rng, 0.35, 0.42), up, box)
	}

	// Disks are harmed in one site only. Losing disks in two sites at once may destroy every
	// copy of an object, and no system promises to survive that.
	site := d.town.largest()
	box := func(i int) string { return d.town.boxName(site, i%d.town.sites[site].boxes) }
	d.fault(0.44, workload.Kill, box(0))
	d.fault(0.44, workload.Backup, box(0))
	d.fault(0.46, workload.Start, box(0))
	d.fault(0.48, workload.Kill, box(1))
	d.fault(0.48, workload.Wipe, box(1))
	d.fault(0.52, workload.Start, box(1))
	d.others = append(d.others, workload.Event{At: clock(d.at(0.55)), Op: workload.Corrupt, Box: box(2), Arg: "5"})
	d.fault(0.6, workload.Kill, box(0))
	d.fault(0.6, workload.Restore, box(0))
	d.fault(0.63, workload.Start, box(0))
	d.cut(0.7, 0.85)
}

// fault acts on a box once a share of the scored part has passed.
func (d *draft) fault(share float64, op workload.Op, box string) {
	d.others = append(d.others, workload.Event{At: clock(d.at(share)), Op: op, Box: box})
}

// someBoxes picks a share of the boxes, and at least two.
func (d *draft) someBoxes(share float64) []string {
	var boxes []string
	for s, site := range d.town.sites {
		for i := range site.boxes {
			boxes = append(boxes, d.town.boxName(s, i))
		}
	}
	d.rng.Shuffle(len(boxes), func(i, j int) { boxes[i], boxes[j] = boxes[j], boxes[i] })
	return boxes[:max(2, int(share*float64(len(boxes))+0.5))]
}

// cut separates a station and its neighbours, about a tenth of the boxes, from the rest. It spares
// stadiums, where a cache network has its origin: cutting that off would say nothing about speed.
func (d *draft) cut(fromShare, toShare float64) {
	var sites []int
	for _, s := range d.rng.Perm(len(d.town.sites)) {
		if d.town.sites[s].kind != "stadium" {
			sites = append(sites, s)
		}
	}
	near := d.town.rttMs[sites[0]]
	slices.SortStableFunc(sites, func(a, b int) int { return cmp.Compare(near[a], near[b]) })
	var names []string
	for boxes := 0; boxes <= d.Boxes/12 && len(sites) > 0; sites = sites[1:] {
		names = append(names, d.town.sites[sites[0]].name)
		boxes += d.town.sites[sites[0]].boxes
	}
	d.others = append(d.others,
		workload.Event{At: clock(d.at(fromShare)), Op: workload.Cut, Arg: strings.Join(names, "+")},
		workload.Event{At: clock(d.at(toShare)), Op: workload.Heal})
}
