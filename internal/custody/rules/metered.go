package rules

import (
	"slices"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// A metered box holds floor copies only for want of another. It is in no copyset of the family, comes last as a holder or a
// stand-in, and hands its copies on when it can.

func isMetered(m roster.Member) bool { return m.Metered }

// Shed takes one metered holder off each copyset for which an unmetered box has room to spare.
// It waits for a copyset's last move to end, so no more than one of its copies is on the way at a time.
func (l Layout) Shed(sets []object.Copyset) (plan []object.Assignment) {
	if len(l.Roster.Unmetered()) == len(l.Roster.Members()) {
		return nil
	}
	for _, set := range sets {
		holders := l.staying(set.Holders)
		isAtRest := set.Versions > 0 && Whole(holders) && len(l.staying(set.Former)) == 0
		if !isAtRest || len(plan) == maxBalanceTries {
			continue
		}
		a, found := l.shed(set, holders)
		if found {
			l.charge(set, a)
			plan = append(plan, a)
		}
	}
	return plan
}

func (l Layout) shed(set object.Copyset, holders []roster.Member) (a object.Assignment, found bool) {
	for place, giver := range holders {
		if !giver.Metered {
			continue
		}
		taker, found := l.standIn(set, slices.Delete(slices.Clone(holders), place, place+1))
		// A disk that this filled would send the next publishes to the metered site, which pays for those and not for what it has.
		if !found || taker.Metered || float64(l.Fill[taker.Box]+set.Bytes) > mostOfGiver*float64(capacity(taker)) {
			continue
		}
		a = object.Assignment{Copyset: set.ID, Seen: set.ChangedAt, Home: slices.Clone(set.Home), Holders: slices.Clone(set.Holders)}
		a.Holders[place] = taker.Box
		if a.Home[place] == giver.Box {
			a.Home[place] = taker.Box
		}
		return a, true
	}
	return a, false
}

const (
	// An uplink is thin below thinMbit, the least that a site is planned to have. It is too thin for a version that would take it over thinSeconds.
	thinMbit    = 100
	thinSeconds = 0.25
)

// IsTooThin reports whether a site's uplink, as its operator gave it, would hold up the publish of so many bytes.
func IsTooThin(v roster.Venue, bytes int64) bool {
	return v.UplinkMbit > 0 && v.UplinkMbit < thinMbit && float64(bytes) > thinSeconds*v.UplinkBytesPerSecond()
}
