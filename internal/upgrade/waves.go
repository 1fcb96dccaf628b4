package upgrade

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/observe/diagnosis"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/build"
)

// The choice of a wave is pure.

const (
	// maxWave keeps the order within one entry of the ledger.
	maxWave = 400
	// mostNamed is how many boxes a Note names, and longestQuote how much it has of a box's own words.
	mostNamed    = 8
	longestQuote = 200
)

// A view is the network as the conductor has just found it.
type view struct {
	boxes    []diagnosis.Box
	voters   []roster.Box
	copysets []object.Copyset
	// isLongGone reports whether a box has been silent or unwell for so long that it is not merely restarting.
	isLongGone func(roster.Box) bool
	// hold, if set, says why the program is not yet to be trusted with more boxes.
	hold string
}

func isWell(b diagnosis.Box) bool {
	h := b.Health
	return h != nil && h.Ready && h.Fresh && (h.Upgrade == nil || !h.Upgrade.IsOnTrial)
}

func runs(b diagnosis.Box, program string) bool {
	return b.Health != nil && b.Health.Upgrade != nil && b.Health.Upgrade.Program == program
}

func (o Order) isDoneAt(b diagnosis.Box) bool { return isWell(b) && runs(b, o.Program) }

// Seeing is the order, stopped if any of some boxes has refused it or has gone back. A box may do that long after its wave, or the last.
func (o Order) Seeing(boxes []diagnosis.Box) Order {
	for _, b := range boxes {
		if h := b.Health; o.State != Stopped && h != nil && h.Upgrade != nil && h.Upgrade.FailedOrder == o.ID && o.ID != "" {
			return o.stopped(fmt.Sprintf("%s runs the program that it had: %.*s", b.Name, longestQuote, h.Upgrade.Failure))
		}
	}
	return o
}

// next is the order once its last wave is well: with another wave, or a reason to wait, or at its end.
func (o Order) next(v view) Order {
	if seen := o.Seeing(v.boxes); seen.State == Stopped {
		return seen
	}
	var due []diagnosis.Box
	var awaited []roster.Box
	var left leftOut
	o.Upgraded = 0
	o.Boxes = len(v.boxes)
	release := v.releaseOf(o)
	for _, b := range v.boxes {
		h := b.Health
		isForeign := h != nil && h.Upgrade != nil && o.Arch != "" && h.Upgrade.Arch != o.Arch
		switch {
		case o.isDoneAt(b) || isForeign && isWell(b) && release != "" && h.Version == release:
			o.Upgraded++
		case isForeign:
			left.foreign = append(left.foreign, b.Name)
		case b.Draining:
			left.draining = append(left.draining, b.Name)
		case !isWell(b) && v.isLongGone(b.Name):
			left.away = append(left.away, b.Name)
		case h != nil && h.Upgrade == nil:
			left.keyless = append(left.keyless, b.Name)
		case isWell(b) && h.BelowFloor == 0:
			due = append(due, b)
		default:
			awaited = append(awaited, b.Name)
		}
	}
	eligible := o.Boxes - len(left.foreign) - len(left.draining)
	o.Wave = v.choose(due, awaited, min(maxWave, int(math.Ceil(o.WavePercent*float64(eligible)/100))))
	o.Note = ""
	switch {
	case len(o.Wave) > 0 && v.hold != "":
		o.Wave = nil
		o.Note = v.hold
	case len(o.Wave) > 0:
		o.Waves++
	case len(due)+len(awaited) > 0:
		o.Note = "it waits until these are well, with no copies short: " + diagnosis.List(v.unwell(awaited), mostNamed)
	case eligible == 0:
		o.State = Stopped
		o.Note = "no box can run a program for " + o.Arch
	default:
		o.State = Done
		o.Note = left.describe()
	}
	return o
}

// unwell adds to some boxes all the others that may hold a wave up.
func (v view) unwell(boxes []roster.Box) []roster.Box {
	for _, b := range v.boxes {
		if !isWell(b) && !slices.Contains(boxes, b.Name) {
			boxes = append(boxes, b.Name)
		}
	}
	return boxes
}

// releaseOf is the version that an order's program gives, once a box runs it, unless that tells no builds apart.
// A box of another architecture that has the same needs no upgrade.
func (v view) releaseOf(o Order) string {
	first := slices.IndexFunc(v.boxes, o.isDoneAt)
	if first < 0 || v.boxes[first].Health.Version == build.Unnumbered {
		return ""
	}
	return v.boxes[first].Health.Version
}

// leftOut are the boxes that an order can't upgrade, by the reason.
type leftOut struct{ keyless, foreign, draining, away []roster.Box }

func (l leftOut) describe() string {
	var notes []string
	add := func(reason string, boxes []roster.Box) {
		if len(boxes) > 0 {
			notes = append(notes, "these "+reason+": "+diagnosis.List(boxes, mostNamed))
		}
	}
	add("have no --upgrade-key", l.keyless)
	add("are of another architecture", l.foreign)
	add("are being drained", l.draining)
	add("don't answer, or aren't ready", l.away)
	return strings.Join(notes, "; ")
}

// choose takes ordinary boxes while any is due or awaited, and then one trusted box at a time.
// With those that are unwell, a wave has at most one box of a site, one holder of a copyset, and one voter.
func (v view) choose(due []diagnosis.Box, awaited []roster.Box, most int) (wave []roster.Box) {
	setsOf := map[roster.Box][]object.CopysetID{}
	for _, set := range v.copysets {
		for _, holder := range set.Holders {
			if set.Versions > 0 {
				setsOf[holder] = append(setsOf[holder], set.ID)
			}
		}
	}
	busySites := map[roster.Site]bool{}
	busySets := map[object.CopysetID]bool{}
	isTrustedBusy := false
	occupy := func(b diagnosis.Box) {
		isLongGone := !isWell(b) && v.isLongGone(b.Name)
		busySites[b.Site] = busySites[b.Site] || !isLongGone
		isTrustedBusy = isTrustedBusy || b.Trusted && (!isLongGone || slices.Contains(v.voters, b.Name))
		for _, set := range setsOf[b.Name] {
			busySets[set] = true
		}
	}
	for _, b := range v.boxes {
		if !isWell(b) {
			occupy(b)
		}
	}
	isFree := func(b diagnosis.Box) bool {
		return !busySites[b.Site] && !slices.ContainsFunc(setsOf[b.Name], func(set object.CopysetID) bool { return busySets[set] })
	}
	for _, b := range due {
		if !b.Trusted && len(wave) < most && isFree(b) {
			wave = append(wave, b.Name)
			occupy(b)
		}
	}
	trusted := slices.IndexFunc(due, func(b diagnosis.Box) bool { return b.Trusted && isFree(b) })
	isOrdinaryLeft := slices.ContainsFunc(due, func(b diagnosis.Box) bool { return !b.Trusted }) ||
		slices.ContainsFunc(v.boxes, func(b diagnosis.Box) bool { return !b.Trusted && slices.Contains(awaited, b.Name) })
	if isOrdinaryLeft || trusted < 0 || isTrustedBusy {
		return wave
	}
	return []roster.Box{due[trusted].Name}
}
