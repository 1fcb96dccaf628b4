package repair

import (
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// maxChecking is how many copies Check works on at once.
const maxChecking = 16

// Status is a Repairer's account of itself.
type Status struct {
	// Copies is how many floor copies the box has. BelowFloor is how many of them it believes
	// to lack companions that it can hear from, and Rotten how many it knows to be corrupt.
	Copies, BelowFloor, Rotten int
	// Of the versions that it answers for, and lacks, Lost have no floor copy to be found anywhere.
	// Missing are the others that it doesn't know to be whole without it.
	Lost, Missing int
	// Orphans is how many files of unknown fate it keeps that have yet to be adopted into lost+found.
	Orphans int
	// SilentCoHolders is how many of the boxes with which it shares versions it can't hear from.
	SilentCoHolders int
	// Since the start: copies made for repairs and moves, let go, and found corrupt.
	Adopted, LetGo, Rotted int64
	// Rescued counts the versions whose floors this box has had made again from its demand copies.
	Rescued int64
	// Balanced counts the copies that it has handed to emptier boxes.
	Balanced int64
}

// Rotted is that one count of the Status, which takes no lock.
func (rp *Repairer) Rotted() int64 { return rp.counts.rotted.Load() }

// Status sends nothing. It looks at every copy only while some co-holder is silent.
func (rp *Repairer) Status() Status {
	members := rp.cfg.Ledger.Roster()
	lost := len(rp.missingIn(plightLost))
	missing := len(rp.missingIn(plightShort))
	rp.mu.Lock()
	defer rp.mu.Unlock()
	s := Status{
		Copies:   len(rp.copies),
		Lost:     lost,
		Missing:  missing,
		Orphans:  len(rp.orphans),
		Adopted:  rp.counts.adopted.Load(),
		LetGo:    rp.counts.letGo.Load(),
		Rotted:   rp.counts.rotted.Load(),
		Rescued:  rp.counts.rescued.Load(),
		Balanced: rp.counts.balanced.Load(),
	}
	for _, co := range rp.coHolders {
		if co.shared > 0 && co.silent() {
			s.SilentCoHolders++
		}
	}
	var holders []roster.Member
	count := func(h *holding) {
		holders = holders[:0]
		if state := rp.copyStateLocked(h); state.Has() {
			holders = append(holders, rp.self)
		} else if state == custody.Rotten {
			s.Rotten++
		}
		for _, box := range rp.countedLocked(h) {
			if m, enrolled := members.Lookup(box); enrolled && rp.coHolders[box].accountsFor(h.version) {
				holders = append(holders, m)
			}
		}
		if !custody.Whole(holders) {
			s.BelowFloor++
		}
	}
	if s.SilentCoHolders > 0 {
		for _, h := range rp.copies {
			count(h)
		}
		return s
	}
	for v := range rp.work {
		count(rp.copies[v])
	}
	return s
}

// Findings are what Check found. Repair of all but the lost has begun.
type Findings struct {
	Copies int
	Bytes  int64
	// Rotten are this box's corrupt copies, and BelowFloor the versions for which three boxes in two sites did not answer.
	Rotten, BelowFloor []object.Version
	// Unconfirmed are those for which three did, but only with a box that this one doesn't count yet. That is so for a while after
	// another ordinary holder has made a repair, and it is also what a thief and its accomplice would show.
	Unconfirmed []object.Version
	// Lost is as in Status, and FirstLost has the oldest of those versions.
	Lost      int
	FirstLost []object.Record
	// OwnLost is how many of them the ledger names this box for. A trusted box also answers for others.
	OwnLost int
}

// Check re-reads every floor copy now, and asks its other holders for theirs. It also looks for those that the box should have, and has not.
func (rp *Repairer) Check(ctx context.Context) (Findings, error) {
	err := rp.findLost(ctx)
	if err != nil {
		return Findings{}, err
	}
	found := Findings{BelowFloor: rp.missingIn(plightShort)}
	lost := rp.missingIn(plightLost)
	var mu sync.Mutex
	checks, checking := errgroup.WithContext(ctx)
	checks.SetLimit(maxChecking)
	for _, h := range rp.holdings() {
		checks.Go(func() error {
			if err := checking.Err(); err != nil {
				return err
			}
			err := rp.cfg.Floor.Verify(h.record())
			if errors.Is(err, store.ErrAbsent) {
				return nil // it has been let go since the list was made
			} else if err != nil && !errors.Is(err, store.ErrRotten) {
				return err
			}
			counted := custody.Decide(rp.pollHolders(checking, h)).Vouching
			whole := custody.Whole(counted)
			unconfirmed := !whole && custody.Whole(slices.Concat(counted, rp.claimants(checking, h, counted)))
			rp.reconsider(h)
			mu.Lock()
			defer mu.Unlock()
			found.Copies++
			found.Bytes += h.size
			if err != nil {
				found.Rotten = append(found.Rotten, h.version)
			}
			if unconfirmed {
				found.Unconfirmed = append(found.Unconfirmed, h.version)
			} else if !whole {
				found.BelowFloor = append(found.BelowFloor, h.version)
			}
			return nil
		})
	}
	err = checks.Wait()
	if len(found.BelowFloor)+len(found.Unconfirmed)+len(lost) > 0 {
		// Other holders may have heard of a release first. With no leader in reach, the findings stand.
		_ = rp.cfg.Ledger.CatchUp(ctx)
		found.BelowFloor = slices.DeleteFunc(found.BelowFloor, rp.hasLeftTheCatalogue)
		found.Unconfirmed = slices.DeleteFunc(found.Unconfirmed, rp.hasLeftTheCatalogue)
		lost = slices.DeleteFunc(lost, rp.hasLeftTheCatalogue)
	}
	rp.describeLost(&found, lost)
	slices.Sort(found.Rotten)
	slices.Sort(found.BelowFloor)
	slices.Sort(found.Unconfirmed)
	return found, err
}

func (rp *Repairer) describeLost(found *Findings, lost []object.Version) {
	found.Lost = len(lost)
	slices.Sort(lost)
	for _, v := range lost {
		rec, listed, _ := rp.lookup(v)
		if listed && len(found.FirstLost) < maxLossesNamed {
			found.FirstLost = append(found.FirstLost, rec)
		}
		if slices.Contains(rec.Holders, rp.self.Box) {
			found.OwnLost++
		}
	}
}

// claimants lists the boxes, besides those that are counted, that say now that they have a copy.
func (rp *Repairer) claimants(ctx context.Context, h *holding, counted []roster.Member) (claiming []roster.Member) {
	rp.mu.Lock()
	uncounted := slices.DeleteFunc(slices.Clone(h.others), func(box roster.Box) bool {
		return slices.Contains(custody.Boxes(counted), box) || rp.coHolderLocked(box).silent()
	})
	rp.mu.Unlock()
	answers := map[roster.Box]custody.Report{}
	rp.askAll(ctx, h, uncounted, false, answers)
	for _, report := range answers {
		if report.CopyState.Vouches() {
			claiming = append(claiming, report.Member)
		}
	}
	return claiming
}
