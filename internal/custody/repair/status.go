package repair

import (
	"cmp"
	"context"
	"errors"
	"math"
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
	// Of the versions that it answers for, and lacks, Lost have no copy anywhere, and Unreachable none on the boxes that answer.
	// A compressed variant is no loss. Missing are the others that it doesn't know to be whole without it.
	Lost, Unreachable, Missing int
	// Orphans is how many files of unknown fate it keeps that have yet to be adopted into lost+found.
	Orphans int
	// SilentCoHolders is how many of the boxes with which it shares versions it can't hear from.
	SilentCoHolders int
	// Since the start: copies made for repairs and moves, let go, and found corrupt.
	Adopted, LetGo, Rotted int64
	// Rescued counts the versions whose floors this box has had made again from its demand copies.
	Rescued int64
	// Balanced counts the copies that it has had moved to emptier boxes, as the planner.
	Balanced int64
}

// Rotted is that one count of the Status, which takes no lock.
func (rp *Repairer) Rotted() int64 { return rp.counts.rotted.Load() }

// Status sends nothing.
func (rp *Repairer) Status() Status {
	s := Status{
		Lost:        len(slices.DeleteFunc(rp.missingIn(plightLost), rp.losses.isVariant)),
		Unreachable: len(rp.missingIn(plightUnreachable)),
		Missing:     len(rp.missingIn(plightShort)),
		Rotten:      rp.countRotten(),
		Orphans:     rp.countOrphans(),
		Adopted:     rp.counts.adopted.Load(),
		LetGo:       rp.counts.letGo.Load(),
		Rotted:      rp.counts.rotted.Load(),
		Rescued:     rp.counts.rescued.Load(),
		Balanced:    rp.counts.balanced.Load(),
	}
	short := map[object.CopysetID]int{}
	lacks := map[object.CopysetID]int{}
	rp.mu.Lock()
	s.Copies = max(0, rp.cfg.Floor.Count()-len(rp.orphans)-len(rp.unbound))
	for box, co := range rp.coHolders {
		if co.shared > 0 && co.silent() && !rp.isGone(box) {
			s.SilentCoHolders++
		}
	}
	for id, h := range rp.holdings {
		count := rp.shortElsewhereLocked(h)
		if count > 0 && id != 0 {
			short[id] = count
			lacks[id] = h.lacks
		}
	}
	rp.mu.Unlock()
	for id, count := range short {
		s.BelowFloor += max(0, min(count, int(rp.copyset(id).Versions)-lacks[id]))
	}
	return s
}

// shortElsewhereLocked is how many of a holder's versions the others lack, or may. A former holder that answers makes up for one of them.
func (rp *Repairer) shortElsewhereLocked(h *holding) int {
	if !rp.isHolderOf(h.set) {
		return 0
	}
	answering := rp.answeringLocked(h.set.Names())
	if !custody.Whole(answering) {
		return math.MaxInt
	}
	lacks := make([]int, len(answering))
	for i, m := range answering {
		co := rp.coHolders[m.Box]
		switch {
		case m.Box == rp.self.Box || slices.Contains(h.set.Former, m.Box):
		case len(h.set.Former) > 0 && co.heard.Before(h.changed):
			lacks[i] = math.MaxInt
		default:
			lacks[i] = co.said.Lacks[h.set.ID]
		}
	}
	slices.Sort(lacks)
	return lacks[custody.FloorBoxes-1]
}

func (rp *Repairer) countRotten() (count int) {
	rp.losses.mu.Lock()
	defer rp.losses.mu.Unlock()
	for _, a := range rp.losses.missing {
		if rp.hasFile(a.upload) && !rp.cfg.Floor.Has(object.Record{Upload: a.upload}) {
			count++
		}
	}
	return count
}

// Findings are what Check found. Repair of all but the lost has begun.
type Findings struct {
	Copies int
	Bytes  int64
	// Rotten are this box's corrupt copies, and BelowFloor the versions for which three boxes in two sites did not answer.
	Rotten, BelowFloor []object.Version
	// Unconfirmed are those for which three did, but only with a box that the ledger doesn't name, such as a stand-in behind a cut.
	Unconfirmed []object.Version
	// Lost is as in Status, and FirstLost has the oldest of those versions.
	Lost      int
	FirstLost []object.Record
}

// Check re-reads every floor copy now, and asks its other holders for theirs. It also looks for those that the box should have, and has not.
func (rp *Repairer) Check(ctx context.Context) (Findings, error) {
	_, err := rp.findLost(ctx, rp.losses.versions())
	if err != nil {
		return Findings{}, err
	}
	found := Findings{}
	lost := rp.missingIn(plightLost)
	for _, id := range rp.heldCopysets() {
		err = cmp.Or(err, rp.rereadCopyset(ctx, id, &found))
	}
	rp.probeAll(ctx)
	for _, id := range rp.heldCopysets() {
		rp.countCopyset(ctx, id, &found)
	}
	found.BelowFloor = slices.DeleteFunc(found.BelowFloor, rp.losses.isLost)
	if len(found.BelowFloor)+len(found.Unconfirmed)+len(lost) > 0 {
		// Other holders may have heard of an erasure first. With no leader in reach, the findings stand.
		_ = rp.cfg.Ledger.CatchUp(ctx)
		found.BelowFloor = slices.DeleteFunc(found.BelowFloor, rp.hasLeftTheCatalogue)
		found.Unconfirmed = slices.DeleteFunc(found.Unconfirmed, rp.hasLeftTheCatalogue)
		lost = slices.DeleteFunc(lost, rp.hasLeftTheCatalogue)
	}
	rp.describeLost(&found, lost)
	slices.Sort(found.Rotten)
	slices.Sort(found.BelowFloor)
	slices.Sort(found.Unconfirmed)
	return found, cmp.Or(err, ctx.Err())
}

func (rp *Repairer) describeLost(found *Findings, lost []object.Version) {
	found.Lost = len(lost)
	slices.Sort(lost)
	for _, v := range lost {
		rec, listed, _ := rp.lookup(v)
		if listed && len(found.FirstLost) < maxLossesNamed {
			found.FirstLost = append(found.FirstLost, rec)
		}

	}
}

// rereadCopyset hashes this box's copies in one copyset.
func (rp *Repairer) rereadCopyset(ctx context.Context, id object.CopysetID, found *Findings) error {
	var mu sync.Mutex
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(maxChecking)
	for _, rec := range rp.recordsOf(rp.contents(id)) {
		checks.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			err := rp.cfg.Floor.Verify(rec)
			mu.Lock()
			defer mu.Unlock()
			switch {
			case errors.Is(err, store.ErrAbsent):
				return nil
			case errors.Is(err, store.ErrRotten):
				found.Rotten = append(found.Rotten, rec.Version)
			case err != nil:
				return err
			}
			found.Copies++
			found.Bytes += rec.Size
			return nil
		})
	}
	return checks.Wait()
}

// countCopyset asks who has each version of a copyset that this box has, or is named for.
func (rp *Repairer) countCopyset(ctx context.Context, id object.CopysetID, found *Findings) {
	isOthers := func(rec object.Record) bool {
		return !rp.hasFile(rec.Upload) && !slices.Contains(rec.Holders, rp.self.Box)
	}
	for records := range slices.Chunk(slices.DeleteFunc(rp.recordsOf(rp.contents(id)), isOthers), maxListed) {
		where := rp.survey(ctx, records, rp.listedBut(rp.isOutOfReach), askTimeout)
		for _, rec := range records {
			all := custody.Members(where[rec.Version].have, rp.cfg.Ledger.Roster())
			named := slices.DeleteFunc(slices.Clone(all), func(m roster.Member) bool { return !slices.Contains(rec.Holders, m.Box) })
			if len(all) == 0 && rec.Upload.IsEncoded() {
				continue // no repair will bring it back, and the plain version is served in its place
			}
			if !custody.Whole(all) {
				found.BelowFloor = append(found.BelowFloor, rec.Version)
			} else if !custody.Whole(named) {
				found.Unconfirmed = append(found.Unconfirmed, rec.Version)
			}
		}
	}
}
