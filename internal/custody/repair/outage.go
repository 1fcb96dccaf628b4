package repair

import (
	"slices"
	"time"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// When many boxes fall silent together it is nearly always a cut or a power failure, which soon ends. To copy all that they
// hold would fill every uplink, and then be undone. So copysets that are still in two sites wait a little longer.
const (
	outageBoxes = 16
	outageGrace = 3 * time.Minute
)

// pressing leaves out the copysets that can wait for an outage to end.
func (p *planner) pressing(sets []object.Copyset, layout custody.Layout) []object.Copyset {
	if p.countQuiet() <= outageBoxes {
		p.outageBegan = time.Time{}
		return sets
	}
	if p.outageBegan.IsZero() {
		p.outageBegan = time.Now()
	}
	if time.Since(p.outageBegan) >= outageGrace {
		return sets
	}
	return slices.DeleteFunc(slices.Clone(sets), func(set object.Copyset) bool {
		holders := custody.Members(set.Holders, layout.Roster)
		if len(holders) < custody.FloorBoxes || slices.ContainsFunc(holders, func(m roster.Member) bool { return m.Draining }) {
			return false
		}
		left := slices.DeleteFunc(holders, func(m roster.Member) bool { return layout.Silent[m.Box] })
		return len(left) == 2 && left[0].Site != left[1].Site
	})
}

// countQuiet counts the boxes that have lately begun to fail this one's probes. Those that have long been gone are no outage.
func (rp *Repairer) countQuiet() (count int) {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	for _, co := range rp.coHolders {
		if co.silent() && co.silence < outageGrace {
			count++
		}
	}
	return count
}
