package keep

import (
	"context"
	"slices"
	"time"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
)

// With no leader, only a box that has a floor copy finds stand-ins. So a trusted holder makes one of each kept copy whose holders have all gone silent, or lost their disks.
// That is a rename. If they were only cut off, it becomes a kept copy again at the heal.

// promotionsPerTick bounds that, and so what the small side of a cut goes on to copy. probesPerTick bounds the connections that the search opens.
const (
	promotionsPerTick = 16
	probesPerTick     = 8
)

func (k *TrustedHolder) rebuildWithNoLeader(ctx context.Context) {
	var left []object.Version
	var passBegan time.Time
	hasMet := false
	probed := map[roster.Box]bool{}
	for led := time.Now(); sleep.Tick(ctx, tick); {
		if k.cfg.Ledger.HasLeader() {
			led = time.Now()
			left = nil
			hasMet = false
		}
		if len(left) == 0 && time.Since(led) >= custody.GraceWithNoneLeft && time.Since(passBegan) >= confirmAfter {
			if !hasMet && slices.Contains(k.shelf.versions(), 0) { // no sweep has run since the start
				k.meetAllRecords(ctx)
			}
			hasMet = true
			left = k.shelf.versions()
			passBegan = time.Now()
			clear(probed)
		}
		left = left[k.promoteSome(ctx, left[:min(len(left), maxExamined)], probed):]
	}
}

func (k *TrustedHolder) meetAllRecords(ctx context.Context) {
	page := k.cfg.Ledger.Scan(0, sweepPage)
	for len(page) > 0 && sleep.For(ctx, sweepRest) {
		for _, rec := range page {
			k.shelf.meet(rec)
		}
		page = k.cfg.Ledger.Scan(page[len(page)-1].Version, sweepPage)
	}
}

// hasLostFloors reports whether a box has lately said that it can find no copy of some versions that it should hold.
func (k *TrustedHolder) hasLostFloors(box roster.Box) bool {
	at, hasReported := k.lossReports.Load(box)
	return hasReported && time.Since(at.(time.Time)) < custody.GraceWithNoneLeft
}

// promoteSome does one tick's work, and says how many of the versions it has been through.
func (k *TrustedHolder) promoteSome(ctx context.Context, versions []object.Version, probed map[roster.Box]bool) int {
	promotions := 0
	mostProbed := len(probed) + probesPerTick
	mayHold := func(m roster.Member) bool {
		link := k.cfg.Net.Link(m.Box)
		isQuiet := m.Box != k.self.Box && time.Since(link.Heard) >= custody.GraceWithNoneLeft
		if isQuiet && !link.Suspect && !probed[m.Box] {
			probed[m.Box] = true
			k.cfg.Net.Probe(m.Box)
		}
		return (!isQuiet || !link.Suspect) && !k.hasLostFloors(m.Box)
	}
	for i, v := range versions {
		if promotions == promotionsPerTick || len(probed) >= mostProbed {
			return i
		}
		rec, found := k.cfg.Ledger.Lookup(v)
		holders := custody.Members(rec.Holders, k.cfg.Ledger.Roster())
		count := len(holders)
		if !found || len(slices.DeleteFunc(holders, mayHold)) < count || !k.shelf.Has(rec) || k.cfg.Floor.Has(rec) {
			continue
		}
		promotions++
		err := k.cfg.Rebuild(ctx, rec)
		if err != nil {
			k.cfg.Log.Warn("can't rebuild a floor from this box's copy", "name", rec.Name, "version", v, "err", err)
		}
	}
	return len(versions)
}
