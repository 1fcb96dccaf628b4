package publish

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"time"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// One publish gives up after this many boxes have failed it. Boxes are asked in order of
// their believed room, and a refusal for room or for a failing disk costs only a round trip, so
// those are allowed more.
const (
	maxFullBoxes   = 96
	maxFailedBoxes = 16
)

// recruits returns the boxes to ask now, supposing that all who are waited for will succeed unless
// they are late.
func (u *upload) recruits(have []roster.Member, waiting map[roster.Member]*attempt, bytes int64) []roster.Member {
	hoped := slices.Clone(have)
	lateSites := map[roster.Site]bool{}
	maySpareMetered := false // which is worth the wait for a late box, until that fails
	for m, a := range waiting {
		if !a.late {
			hoped = append(hoped, m)
		} else {
			lateSites[m.Site] = true
			maySpareMetered = maySpareMetered || !m.Metered
		}
	}
	refusals := 0
	failures := 0
	mayUseLeaving := false // only for a box that is down, or a drain would take all that the others had no room or time for
	for _, err := range u.outcomes {
		if declined(err) {
			refusals++
		} else if err != nil {
			failures++
			mayUseLeaving = mayUseLeaving || err != errNotNeeded
		}
	}
	askedEnough := refusals >= maxFullBoxes || failures+len(waiting) >= maxFailedBoxes
	if custody.Whole(hoped) || askedEnough {
		return nil
	}
	// The first three are free, and so is one for each that declined.
	isRetry := len(u.outcomes)+len(waiting)-refusals >= custody.FloorBoxes
	if isRetry && !u.retries.spend(time.Now()) {
		return nil
	}
	members := u.cfg.Ledger.Roster()
	return u.families.of(members).Choose(custody.Need{
		Rotation:      u.families.rotation(u.cfg.Net.Self().Box),
		Cost:          u.cost,
		Bytes:         bytes,
		Home:          u.cfg.Net.Self().Site,
		Have:          floorOf(hoped),
		Seed:          binary.BigEndian.Uint64(u.draft.Upload[:]) + uint64(len(u.outcomes)), // so that each choice is among other boxes
		MayUseLeaving: mayUseLeaving,
		Candidate: func(m roster.Member) custody.Candidate {
			p := u.candidate(m)
			present, isEnrolled := members.Lookup(m.Box) // the family may be a little older
			p.RuledOut = p.RuledOut || !isEnrolled || present.Draining && !mayUseLeaving || present.Metered && maySpareMetered
			p.Slow = p.Slow || m.Site != u.cfg.Net.Self().Site && custody.IsTooThin(members.Venue(m.Site), bytes)
			for asked := range waiting {
				p.RuledOut = p.RuledOut || asked.Box == m.Box
			}
			p.Suspect = p.Suspect || lateSites[m.Site]
			return p
		},
	})
}

// each runs step on all the boxes at once, and returns those that have not failed.
func (u *upload) each(boxes []roster.Member, step func(roster.Member) error) []roster.Member {
	var steps sync.WaitGroup
	for _, m := range boxes {
		steps.Go(func() { u.recordOutcome(m, step(m)) })
	}
	steps.Wait()
	return u.surviving(boxes)
}

// recordOutcome keeps a box's first failure, and tells it to drop what it has staged.
func (u *upload) recordOutcome(m roster.Member, err error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.outcomes[m] != nil {
		return
	}
	u.outcomes[m] = err
	if err != nil && err != errFull {
		u.cfg.Net.Send(m.Box, u.unstageMessage(unstage{}))
	}
}

// surviving returns those of the boxes that have not failed this upload.
func (u *upload) surviving(boxes []roster.Member) []roster.Member {
	return slices.DeleteFunc(slices.Clone(boxes), u.failed)
}

func (u *upload) failed(m roster.Member) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.outcomes[m] != nil
}

// candidate is what this upload has learnt of a box, for custody to choose by.
func (u *upload) candidate(m roster.Member) custody.Candidate {
	link := u.cfg.Net.Link(m.Box)
	p := custody.Candidate{FloorBytes: u.disks.estimate(m.Box), Suspect: link.Suspect, Slow: link.Slow || link.Late}
	p.Suspect = p.Suspect || u.disks.isFaulty(m.Box) || u.cfg.Distrusts != nil && u.cfg.Distrusts(m.Box)
	for asked, err := range u.outcomes {
		if err == nil {
			continue
		}
		if asked.Box == m.Box {
			p.RuledOut = true
		}
		// Sites are cut off whole, and each silent box costs two seconds.
		if asked.Site == m.Site && !declined(err) {
			p.Suspect = true
		}
	}
	return p
}

// failures lists the boxes that had no room, and those that failed otherwise.
func (u *upload) failures() (full, failed []roster.Member) {
	for m, err := range u.outcomes {
		if err == errFull {
			full = append(full, m)
		} else if err != nil {
			failed = append(failed, m)
		}
	}
	return full, failed
}

// refusal says NoRoom only if the boxes that didn't answer could not have changed that.
func (u *upload) refusal(bytes int64) error {
	full, failed := u.failures()
	family := u.families.of(u.cfg.Ledger.Roster())
	if !family.MayFit(0, nil) {
		return object.Refuse(object.NotNow, "a version needs %d boxes in %d sites, and the network doesn't have them yet: join more boxes", custody.FloorBoxes, custody.FloorSites)
	}
	if !family.MayFit(bytes, full) || len(full) >= maxFullBoxes || len(failed) == 0 {
		return object.Refuse(object.NoRoom, "no %d boxes in %d sites have room for %d bytes: %s", custody.FloorBoxes, custody.FloorSites, bytes, u.adviceOnRoom())
	}
	return object.Refuse(object.NotNow, "fewer than %d boxes in %d sites could take the bytes, so nothing was published (%s: %v)",
		custody.FloorBoxes, custody.FloorSites, failed[0].Box, u.outcomes[failed[0]])
}

// adviceOnRoom says what to do about the boxes that were full.
func (u *upload) adviceOnRoom() string {
	u.mu.Lock()
	defer u.mu.Unlock()
	if len(u.fullOfTrash) == 0 {
		return "erase old versions, or add disks"
	}
	boxes := slices.Compact(slices.Sorted(slices.Values(u.fullOfTrash)))
	return fmt.Sprintf("on %v the room is taken by files that are held since a rule erased them; on all of those boxes %s", boxes, store.TrashAdvice)
}
