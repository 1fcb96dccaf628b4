package generate

import (
	"maps"
	"slices"

	"harborline.example/tidewater/lab/bench/workload"
)

const (
	// starvedShare of the boxes are left starvedPercent of their CPU.
	starvedShare   = 0.1
	starvedPercent = "5"
)

// starve ends target with whole sites starved, as on an overloaded machine, and its busiest
// publisher dead. Call it once the publishes have been made.
func (d *draft) starve() {
	from := d.end - d.Starve.Seconds()
	d.phase(from, "starved")
	strike := func(op workload.Op, box, arg string) {
		d.others = append(d.others, workload.Event{At: clock(from), Op: op, Box: box, Arg: arg})
	}
	strike(workload.Kill, d.busiestPublisher(), "")
	left := int(starvedShare * float64(d.Boxes))
	for _, s := range d.rng.Perm(len(d.town.sites)) {
		if site := d.town.sites[s]; site.boxes <= left {
			strike(workload.SlowCPU, site.name+"-*", starvedPercent)
			left -= site.boxes
		}
	}
}

func (d *draft) busiestPublisher() string {
	puts := map[string]int{}
	for _, e := range d.others {
		if e.Op == workload.Put {
			puts[e.Box]++
		}
	}
	boxes := append(slices.Sorted(maps.Keys(puts)), d.town.boxName(0, 0))
	return slices.MaxFunc(boxes, func(a, b string) int { return puts[a] - puts[b] })
}
