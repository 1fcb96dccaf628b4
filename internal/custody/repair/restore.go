package repair

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// A restore gives a trusted box a version's bytes. That makes a floor copy, has the holders take theirs from it, and lets its own go
// like any surplus. Repair would do as much with that one copy, but at the pace of a box that can't be sure that the others are gone.

const (
	// shortPage is how many records Short looks at in one call.
	shortPage = 4096
	// maxRestoreRounds is how often holders that fail are replaced, for one version.
	maxRestoreRounds = 8
)

// Short asks the holders about the next records after a version, and lists those whose floors are not whole.
// It returns the last that it looked at, or zero if there were none.
func (rp *Repairer) Short(ctx context.Context, after object.Version) (short []object.Record, last object.Version, _ error) {
	var records []object.Record
	for _, rec := range rp.cfg.Ledger.Scan(after, shortPage) {
		last = rec.Version
		if rec.HasFile() {
			records = append(records, rec)
		}
	}
	found := rp.findCopies(ctx, records, "")
	for _, rec := range records {
		if rp.plightOf(found[rec.Version]) != plightWholeElsewhere && !rp.hasLeftTheCatalogue(rec.Version) {
			short = append(short, rec)
		}
	}
	return short, last, ctx.Err()
}

// Restore makes a version's floor whole, from its bytes. They are checked against its record.
func (rp *Repairer) Restore(ctx context.Context, rec object.Record, bytes io.Reader) error {
	release, err := rp.claim(ctx, rec.Version)
	if err != nil {
		return err
	}
	defer release()
	if rp.copyState(rec).Vouches() {
		_, err = io.Copy(io.Discard, bytes)
	} else {
		err = rp.makeCopy(ctx, rec, nil, custody.WholeDiskPercent, func(_ context.Context, _ object.Record, _ []roster.Box, _ bool, w io.Writer) error {
			_, err := io.Copy(w, bytes)
			return err
		})
	}
	if err != nil {
		return err
	}
	h := rp.bindAdopted(rec, nil)
	if h == nil {
		return object.Refuse(object.NotFound, "version %d has been released", rec.Version)
	}
	defer rp.reconsider(h)
	holders, err := rp.spread(ctx, rec, h)
	if err == nil && !slices.Contains(custody.Boxes(holders), rp.self.Box) {
		_ = rp.letGo(ctx, rec, h, holders) // the floor is whole, so a surplus can wait for its turn
	}
	return err
}

// spread returns once three named boxes in two sites have this box's copy. The caller has the claim.
func (rp *Repairer) spread(ctx context.Context, rec object.Record, h *holding) (holders []roster.Member, _ error) {
	tried := map[roster.Box]bool{}
	failure := errNoRecruit(h)
	for range maxRestoreRounds {
		chosen := rp.completeFloor(rec, holders, tried)
		if len(chosen) == 0 {
			break
		}
		errs := make([]error, len(chosen))
		var placing sync.WaitGroup
		for i, m := range chosen {
			tried[m.Box] = true
			placing.Go(func() { errs[i] = rp.place(ctx, rec, h, m.Box) })
		}
		placing.Wait()
		for i, m := range chosen {
			if errs[i] == nil {
				holders = append(holders, m)
			} else {
				failure = object.Refuse(object.AsRefusal(errs[i]).Reason, "no floor could be made for version %d; %s: %v", rec.Version, m.Box, errs[i])
			}
		}
		if custody.Whole(holders) {
			return holders, nil
		}
	}
	return nil, errors.Join(failure, ctx.Err())
}

// completeFloor picks boxes that make a floor with some holders, or none if it can't. Those that the record names come first,
// so a network that has kept its boxes gets back the placement that it had. The rest differ by version, which shares them out.
func (rp *Repairer) completeFloor(rec object.Record, holders []roster.Member, tried map[roster.Box]bool) []roster.Member {
	s := custody.Situation{Self: rp.self.Box, Version: rec.Version, Names: rec.Holders}
	floor := slices.Clone(holders)
	usable := func(m roster.Member) bool {
		return !tried[m.Box] && !slices.Contains(floor, m) && !rp.cfg.Net.Link(m.Box).Suspect
	}
	isUnnamed := func(m roster.Member) bool { return !slices.Contains(rec.Holders, m.Box) }
	sharesSite := func(m roster.Member) bool {
		return slices.ContainsFunc(floor, func(holder roster.Member) bool { return holder.Site == m.Site })
	}
	for !custody.Whole(floor) {
		options := s.Recruits(floor, s.Candidates(rp.cfg.Ledger.Roster(), floor, int(rec.Version)), usable)
		if len(options) == 0 {
			return nil
		}
		for _, isWorse := range []func(roster.Member) bool{isUnnamed, sharesSite} {
			if better := slices.DeleteFunc(slices.Clone(options), isWorse); len(better) > 0 {
				options = better
			}
		}
		floor = append(floor, roster.Pick(options, uint64(rec.Version), 1)...)
	}
	return floor[len(holders):]
}

// place has a box named, unless it is, and then has it take a copy from this one.
func (rp *Repairer) place(ctx context.Context, rec object.Record, h *holding, box roster.Box) error {
	if !slices.Contains(rec.Holders, box) {
		if err := rp.sponsor(ctx, rec.Version, box, custody.WholeDiskPercent); err != nil {
			return err
		}
		if err := rp.awaitName(ctx, h, box); err != nil {
			return err
		}
	}
	if box == rp.self.Box {
		return nil
	}
	return rp.askToAdopt(ctx, h, box, []roster.Member{rp.self}, custody.WholeDiskPercent, adoptionTime(rec.Size))
}
