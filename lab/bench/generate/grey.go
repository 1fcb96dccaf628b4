package generate

import "harborline.example/tidewater/lab/bench/workload"

// grey has two boxes slow at a time, under steady demand: a link, a disk or a processor, in turn.
func grey(d *draft) {
	const (
		spells     = 3
		firstShare = 0.2
		spellShare = 0.2
	)
	slowdowns := []workload.Event{{Op: workload.SlowLink, Arg: "100+1"}, {Op: workload.SlowCPU, Arg: "10"}, {Op: workload.SlowDisk, Arg: "300"}}
	d.phase(d.start, "calm")
	d.phase(d.at(firstShare), "slow")
	d.phase(d.at(firstShare+spells*spellShare), "recovery")
	d.live(steady, anywhere)
	for spell := range spells {
		from := firstShare + float64(spell)*spellShare
		for i, box := range d.someBoxes(0) {
			event := slowdowns[(spell+i)%len(slowdowns)]
			event.At = clock(d.at(from))
			event.Box = box
			d.others = append(d.others, event)
			d.fault(from+0.95*spellShare, workload.Recover, box)
		}
	}
}
