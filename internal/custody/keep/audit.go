package keep

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// A trusted holder has the bytes, so it need take no holder's word. It challenges a version's holders when a reader comes to it, when a box reports
// the floor lost, and now and then at random. If none can show a copy, or one lies, it becomes a holder itself, and repair does the rest.

const (
	// auditsPerTick bounds the connections that audits open, and the entries that they ask of the ledger.
	auditsPerTick = 8
	// maxSuspectedPerBox bounds the audits that any one box can have waiting.
	maxSuspectedPerBox = 256
	// confirmAfter is how long after a bad result the holders are challenged again. Nothing is done on one alone.
	confirmAfter = 5 * time.Second
	// clearedFor is how long a floor that has passed is not audited again.
	clearedFor = 30 * time.Second
	// spotCheckInterval has ten trusted holders ask each of 4,000 boxes about three times an hour. The version is one of the next spotCheckPage.
	spotCheckInterval = 10 * time.Second
	spotCheckPage     = 64
)

type audits struct {
	mu        sync.Mutex
	suspected map[object.Version]*suspicion
	// raised counts those by the box that raised them.
	raised map[roster.Box]int
}

// A suspicion is a version whose floor is to be audited. audits.mu guards next, isCleared and isRenewed, and the rest is the audit's own.
type suspicion struct {
	by        roster.Box
	next      time.Time
	isCleared bool
	// isRenewed says that this trusted holder has had a new reason since the last audit began, which that one can't answer.
	isRenewed bool
	// unprovedSince is when no holder could last be shown to have a copy, and failed are those that failed the last challenge.
	unprovedSince time.Time
	failed        []roster.Box
}

func (a *audits) init() {
	a.suspected = map[object.Version]*suspicion{}
	a.raised = map[roster.Box]int{}
}

// suspect has a version's floor audited, on some box's word.
func (k *TrustedHolder) suspect(v object.Version, by roster.Box) (isTaken bool) {
	a := &k.audits
	a.mu.Lock()
	defer a.mu.Unlock()
	known := a.suspected[v]
	if known == nil && a.raised[by] < maxSuspectedPerBox {
		a.raised[by]++
		a.suspected[v] = &suspicion{by: by}
	} else if known != nil && by == k.self.Box {
		known.isCleared = false
		known.isRenewed = true
	}
	return a.suspected[v] != nil
}

func (k *TrustedHolder) hasBytes(rec object.Record) bool {
	return k.shelf.Has(rec) || k.cfg.Floor.Has(rec)
}

// auditIfDistrusted looks into a version that names a box which has been caught before.
func (k *TrustedHolder) auditIfDistrusted(rec object.Record) {
	if slices.ContainsFunc(rec.Holders, k.Distrusts) && k.hasBytes(rec) && !k.suspect(rec.Version, k.self.Box) {
		k.needsSweep.Store(true)
	}
}

// ReportLost implements repair.Keepers. Any version may have kept copies, since its holders may be standing in for ordinary ones.
func (k *TrustedHolder) ReportLost(records []object.Record) {
	if len(records) == 0 {
		return
	}
	var versions []object.Version
	for _, rec := range records {
		versions = append(versions, rec.Version)
	}
	for _, m := range custody.TrustedHolders(k.cfg.Ledger.Roster()) {
		if !k.cfg.Net.Link(m.Box).Suspect {
			k.cfg.Net.Send(m.Box, peer.Message{Kind: peer.KindFloorLost, Class: peer.Background, Body: wire.Encode(versions)})
		}
	}
}

func (k *TrustedHolder) hearOfLoss(_ context.Context, from roster.Member, versions []object.Version) (struct{}, error) {
	k.lossReports.Store(from.Box, time.Now())
	for _, v := range versions[:min(len(versions), sweepPage)] {
		rec, found := k.cfg.Ledger.Lookup(v)
		if found && k.hasBytes(rec) && !k.suspect(v, from.Box) {
			break
		}
	}
	return struct{}{}, nil
}

func (k *TrustedHolder) auditFloors(ctx context.Context) {
	const readers = roster.Box("") // their questions may have been relayed, so all share one allowance
	var running sync.WaitGroup
	defer running.Wait()
	cursor := object.Version(rand.Uint64N(uint64(k.cfg.Ledger.Position()) + 1))
	for spotChecked := time.Now(); k.awaitActive(ctx); {
		for len(k.shelf.sought) > 0 {
			k.suspect(<-k.shelf.sought, readers)
		}
		if time.Since(spotChecked) >= spotCheckInterval {
			spotChecked = time.Now()
			cursor = k.spotCheck(cursor)
		}
		for v, s := range k.audits.due() {
			running.Go(func() { k.audits.finish(s, k.audit(ctx, v, s)) })
		}
	}
}

// spotCheck suspects the next version that this box has, and returns where to go on from.
func (k *TrustedHolder) spotCheck(after object.Version) object.Version {
	page := k.cfg.Ledger.Scan(after, spotCheckPage)
	for _, rec := range page {
		if k.hasBytes(rec) && custody.IsExposed(rec, k.cfg.Ledger.Roster()) {
			k.suspect(rec.Version, k.self.Box)
			return rec.Version
		}
	}
	if len(page) < spotCheckPage {
		return 0
	}
	return page[len(page)-1].Version
}

// due takes the suspicions to audit in this tick, and forgets those that were cleared long enough ago.
func (a *audits) due() map[object.Version]*suspicion {
	const underWay = time.Hour // until finish says when
	a.mu.Lock()
	defer a.mu.Unlock()
	due := map[object.Version]*suspicion{}
	now := time.Now()
	for v, s := range a.suspected {
		switch {
		case now.Before(s.next):
		case s.isCleared:
			delete(a.suspected, v)
			a.raised[s.by]--
		case len(due) < auditsPerTick:
			s.next = now.Add(underWay)
			s.isRenewed = false
			due[v] = s
		}
	}
	return due
}

func (a *audits) finish(s *suspicion, isCleared bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	s.isCleared = isCleared && !s.isRenewed
	s.next = time.Now().Add(confirmAfter)
	if s.isCleared {
		s.next = time.Now().Add(clearedFor)
	}
	if isCleared {
		s.unprovedSince = time.Time{}
		s.failed = nil
	}
}

// audit challenges a version's holders once, and reports whether that is the end of it.
func (k *TrustedHolder) audit(ctx context.Context, v object.Version, s *suspicion) (isCleared bool) {
	rec, found := k.cfg.Ledger.Lookup(v)
	if !found || rec.Size == 0 {
		return true
	}
	e, err := k.challengeHolders(ctx, rec)
	if err != nil {
		return !k.hasBytes(rec)
	}
	if len(e.proved) > 0 && len(e.failed) == 0 {
		return true // if the floor is short, its holders repair it
	}
	liars := slices.DeleteFunc(slices.Clone(e.failed), func(box roster.Box) bool { return !slices.Contains(s.failed, box) })
	s.failed = e.failed
	if len(e.proved) > 0 || s.unprovedSince.IsZero() {
		s.unprovedSince = time.Now()
	}
	unproved := time.Since(s.unprovedSince)
	recorded := k.cfg.Ledger.SilentBoxes() // those have had their grace
	awaited := slices.DeleteFunc(e.silent, func(box roster.Box) bool { return slices.Contains(recorded, box) })
	isLost := unproved >= custody.GraceWithNoneLeft || unproved >= confirmAfter && len(awaited)+len(e.busy) == 0
	if !isLost && len(liars) == 0 {
		return false
	}
	for _, box := range liars {
		if k.Shuns(box) {
			continue
		}
		k.cfg.Log.Error("a holder can't show its floor copy, and may have been stolen", "holder", box, "name", rec.Name, "version", v)
		if k.distrust(ctx, box) != nil {
			return false
		}
	}
	off := liars
	if isLost {
		off = slices.Concat(e.failed, e.lack, e.busy) // a thief may say that to a trusted holder, and the opposite to other holders
	}
	trusted := custody.Boxes(custody.TrustedAmong(off, k.cfg.Ledger.Roster())) // one may be making its own copy this moment
	err = k.rebuild(ctx, rec, slices.DeleteFunc(off, func(box roster.Box) bool { return slices.Contains(trusted, box) }))
	if err != nil {
		k.cfg.Log.Warn("can't rebuild a floor from this box's copy", "name", rec.Name, "version", v, "err", err)
	}
	return err == nil
}

// rebuild has this box named in place of some holders, and then makes its floor copy. The other way round, that would be a stray, and give way to them.
func (k *TrustedHolder) rebuild(ctx context.Context, rec object.Record, off []roster.Box) error {
	var err error
	if len(off) > 0 || slices.Index(rec.Holders, k.self.Box) != 0 { // or an earlier try has done that much
		err = k.cfg.Ledger.ReplaceHolders(ctx, rec, off)
	}
	if err != nil || k.cfg.Floor.Has(rec) {
		return err
	}
	err = k.cfg.Rebuild(ctx, rec)
	if err == nil {
		k.rebuilt.Add(1)
		k.cfg.Log.Warn("made a floor copy from a kept one", "name", rec.Name, "version", rec.Version, "instead of", off)
		k.lookSoon(rec.Version, changed)
	}
	return err
}
