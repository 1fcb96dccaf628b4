package repair

import (
	"slices"
	"time"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// When many boxes fall silent together it is nearly always a cut or a power failure, which soon ends. To copy all that they
// hold would fill every uplink, and then be undone. So copysets that are still in two sites are repaired at a rate for the whole network.
const (
	outageBoxes = 16
	// outageTime is how long a box's silence counts toward one.
	outageTime = 3 * time.Minute
	// That rate is outageBytesPerS for every outageRateBoxes that answer, and no less.
	// A copyset counts as leastOutageBytes or more, for its connections.
	outageBytesPerS  = 50_000_000
	outageRateBoxes  = 200
	leastOutageBytes = 2_000_000
)

func (p *planner) isOutage() bool { return p.countQuiet() > outageBoxes }

// paceOutage leaves to a later pass the assignments that would exceed that rate.
func (p *planner) paceOutage(plan []object.Assignment, layout custody.Layout) (paced []object.Assignment) {
	if !p.isOutage() {
		return plan
	}
	owed := p.outageDebt()
	for _, a := range plan {
		cost := outageCost(p.copyset(a.Copyset), layout)
		if len(paced) < maxChanges && (cost == 0 || owed < 0) {
			paced = append(paced, a)
			owed += cost
		}
	}
	p.outagePaidAt = time.Now().Add(owed)
	return paced
}

// outageDebt is negative while more repairs may begin. Up to planInterval of the rate can be saved up.
func (p *planner) outageDebt() time.Duration { return max(time.Until(p.outagePaidAt), -planInterval) }

// outageCost is how long a copyset's repair takes at that rate, or zero if it must not wait.
func outageCost(set object.Copyset, layout custody.Layout) time.Duration {
	if !canWait(set, layout) {
		return 0
	}
	answering := max(outageRateBoxes, len(layout.Roster.Members())-len(layout.Silent))
	return time.Duration(max(set.Bytes, leastOutageBytes)) * (time.Second / outageBytesPerS) / time.Duration(answering) * outageRateBoxes
}

// canWait reports whether a copyset lacks only one silent holder, and is still in two sites.
func canWait(set object.Copyset, layout custody.Layout) bool {
	holders := custody.Members(set.Holders, layout.Roster)
	if len(holders) < custody.FloorBoxes || slices.ContainsFunc(holders, func(m roster.Member) bool { return m.Draining }) {
		return false
	}
	left := slices.DeleteFunc(holders, func(m roster.Member) bool { return layout.Silent[m.Box] })
	return len(left) == 2 && left[0].Site != left[1].Site
}

// noteSilences keeps silentSince.
func (p *planner) noteSilences() {
	before := p.silentSince
	p.silentSince = map[roster.Box]time.Time{}
	for _, box := range p.cfg.Ledger.SilentBoxes() {
		since, isKnown := before[box]
		if !isKnown && before != nil {
			since = time.Now()
		}
		p.silentSince[box] = since
	}
}

// countQuiet counts the boxes that have lately been recorded as silent, or begun to fail this one's
// probes. Those that have long been gone are no outage.
func (p *planner) countQuiet() (count int) {
	for _, since := range p.silentSince {
		if time.Since(since) < outageTime-custody.ShortestGrace {
			count++
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for box, co := range p.coHolders {
		_, isRecorded := p.silentSince[box]
		if !isRecorded && co.silent() && co.silence < outageTime {
			count++
		}
	}
	return count
}
