package repair

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer"
)

// With no leader nothing can be recorded, so the holders work out the stand-ins by the leader's rule, and ask them.
// Those copies are announced to the holders, and are no witnesses for letting any other go.

const (
	// A stand-in is asked again every recruitInterval, and stops fetching once it has not been for askedFor.
	recruitInterval = 3 * time.Second
	askedFor        = 30 * time.Second
	// maxRecruitRounds bounds how often, in one go, boxes that refuse are replaced by the next choice.
	maxRecruitRounds = 4
	// On the small side of a cut most choices are out of reach. So they are probed in the last scoutTime of a grace,
	// and a box that is asked probes up to maxScouted of those that come before it at once.
	scoutTime  = 20 * time.Second
	maxScouted = 16
	// turnLength is how long each choice leaves a copyset to the one before.
	turnLength = 10 * time.Second
	// The small side of a cut is probably not needed, and its demand copies are all that it has of most versions.
	// So it makes third copies slowly, and any until longCut only to half full. By then the other sites may be gone for good.
	cutBytesPerS   = 50_000
	cutFillPercent = 50
	longCut        = 3 * time.Hour
	// cutCopiesPerS is shared by all boxes. Each copy costs three holders a reading at the heal.
	cutCopiesPerS = 50
)

var errStandingIn = errors.New("this box stands in for a silent holder, and no leader has recorded that")

// A standInRequest is a KindStandIn request. The reply lists the copysets that the box takes.
type standInRequest struct {
	Place      ledger.Place       `cbor:"1,keyasint,omitzero"`
	Copysets   []object.CopysetID `cbor:"2,keyasint"`
	InMinority bool               `cbor:"3,keyasint,omitempty"`
	// OnlyPoint asks the box to make no copies, and to point readers to the asker's.
	OnlyPoint bool `cbor:"4,keyasint,omitempty"`
}

// A standIn is when a box was first and last asked, and when last by a box that took itself for the small side of a cut. Not all there do.
type standIn struct {
	first, last, lastInMinority time.Time
	// askers are the latest few boxes to ask. Each has copies, which the ledger may not name.
	askers []roster.Box
}

func (s *standIn) isAsked() bool { return s != nil && time.Since(s.last) < askedFor }

// wasRecruited reports whether any box but this one has asked.
func (s *standIn) wasRecruited(self roster.Box) bool {
	return s != nil && slices.ContainsFunc(s.askers, func(box roster.Box) bool { return box != self })
}

// terms are for a network of so many boxes.
func (s *standIn) terms(boxes int) terms {
	if time.Since(s.lastInMinority) >= askedFor {
		return onSpareTime
	}
	t := terms{bytesPerS: cutBytesPerS, leastBytes: cutBytesPerS * int64(boxes) / cutCopiesPerS, fillPercent: wholeDiskPercent}
	if time.Since(s.first) < longCut {
		t.fillPercent = cutFillPercent
	}
	return t
}

// shortCopysets lists those of which this box has copies, and a holder's grace runs out within some time. It also gives those holders.
func (rp *Repairer) shortCopysets(within time.Duration) (short []object.Copyset, silent map[roster.Box]bool, inMinority bool) {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	makesThirdCopies := time.Since(rp.hadLeader)+within >= rp.leaderWait()
	silent = map[roster.Box]bool{}
	if rp.inMinorityLocked(rp.cfg.Ledger.Roster()) {
		rp.wasInMinority = time.Now()
	}
	inMinority = time.Since(rp.wasInMinority) < 2*probeInterval // at a heal, some boxes are heard before others
	for _, h := range rp.holdings {
		left := len(rp.answeringLocked(h.set.Holders))
		isShort := !custody.Whole(custody.Members(h.set.Holders, rp.cfg.Ledger.Roster()))
		for _, box := range h.set.Holders {
			co := rp.coHolders[box]
			if co.silent() && co.graceLeft(left, inMinority) <= within {
				silent[box] = true
				isShort = true
			}
		}
		if isShort && (left < custody.FloorBoxes-1 || makesThirdCopies) && (rp.isNamedIn(h.set) || !h.strayedSince.IsZero()) {
			short = append(short, h.set)
		}
	}
	return short, silent, inMinority
}

// scout finds out which stand-ins are in reach, just before they are needed.
func (rp *Repairer) scout() {
	short, silent, _ := rp.shortCopysets(scoutTime)
	if len(short) == 0 {
		return
	}
	layout := custody.Layout{Roster: rp.cfg.Ledger.Roster(), Fill: custody.FillOf(rp.cfg.Ledger.Copysets()), Silent: silent}
	for _, set := range short {
		rp.probe(custody.Members(rp.choices(layout, set, maxRecruitRounds), layout.Roster))
	}
}

// choices lists a copyset's stand-ins, and those that would follow if they refused, for so many rounds or until this box is one.
func (rp *Repairer) choices(layout custody.Layout, set object.Copyset, rounds int) (boxes []roster.Box) {
	layout.Unwilling = func(box roster.Box) bool { return slices.Contains(boxes, box) || rp.cannotStandIn(box) }
	layout.Reluctant = rp.cfg.TrustedHolders.Distrusts
	for ; rounds > 0 && !slices.Contains(boxes, rp.self.Box); rounds-- {
		boxes = append(boxes, layout.StandIns(set)...)
	}
	return boxes
}

func (rp *Repairer) cannotStandIn(box roster.Box) bool {
	return rp.isOutOfReach(box) || rp.cfg.TrustedHolders.Shuns(box)
}

func (rp *Repairer) noteLeader() {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	rp.hadLeader = time.Now()
}

func (rp *Repairer) leaderWait() time.Duration {
	return custody.LeaderWait(len(rp.cfg.Ledger.Roster().Members()))
}

func (rp *Repairer) recruitStandIns(ctx context.Context) {
	short, silent, inMinority := rp.shortCopysets(0)
	if inMinority {
		rp.scout()
	}
	if len(short) == 0 {
		return
	}
	fill := custody.FillOf(rp.cfg.Ledger.Copysets())
	answers := map[part]bool{} // whether each box that was asked took each copyset
	for range maxRecruitRounds {
		wanted := map[roster.Box][]object.CopysetID{}
		for _, set := range short {
			layout := custody.Layout{Roster: rp.cfg.Ledger.Roster(), Fill: fill, Silent: silent, Reluctant: rp.cfg.TrustedHolders.Distrusts}
			layout.Unwilling = func(box roster.Box) bool {
				took, wasAsked := answers[part{copyset: set.ID, box: box}]
				return wasAsked && !took || rp.cannotStandIn(box)
			}
			for _, box := range layout.StandIns(rp.copyset(set.ID)) {
				if !answers[part{copyset: set.ID, box: box}] && len(wanted[box]) < maxCopysetsListed {
					wanted[box] = append(wanted[box], set.ID)
				}
			}
		}
		var mu sync.Mutex
		var asks errgroup.Group
		asks.SetLimit(maxChecking)
		for box, ids := range wanted {
			asks.Go(func() error {
				request := standInRequest{Place: rp.cfg.Ledger.Here(), Copysets: ids, InMinority: inMinority}
				taken, _ := call[[]object.CopysetID](ctx, rp, box, peer.KindStandIn, request, probeTimeout) // silence takes none
				mu.Lock()
				defer mu.Unlock()
				for _, id := range ids {
					answers[part{copyset: id, box: box}] = slices.Contains(taken, id)
				}
				return nil
			})
		}
		_ = asks.Wait() // none fails
	}
	rp.recruitPointers(ctx, short)
}

// recruitPointers is for copies that were rescued here, which no reader could work out, and which may find
// no stand-in with room. If no holder is left to point to them, the first possible stand-ins do, since readers ask those.
func (rp *Repairer) recruitPointers(ctx context.Context, sets []object.Copyset) {
	wanted := map[roster.Box][]object.CopysetID{}
	for _, set := range sets {
		rp.mu.Lock()
		h := rp.holdings[set.ID]
		isHidden := h != nil && !h.standingIn.wasRecruited(rp.self.Box) && len(rp.answeringLocked(set.Holders)) == 0
		rp.mu.Unlock()
		if !isHidden {
			continue
		}
		boxes := slices.DeleteFunc(custody.PossibleStandIns(rp.cfg.Ledger.Roster(), set), rp.cannotStandIn)
		for _, box := range boxes[:min(len(boxes), custody.FloorBoxes)] {
			wanted[box] = append(wanted[box], set.ID)
		}
	}
	var asks errgroup.Group
	asks.SetLimit(maxChecking)
	for box, ids := range wanted {
		asks.Go(func() error {
			request := standInRequest{Place: rp.cfg.Ledger.Here(), Copysets: ids[:min(len(ids), maxCopysetsListed)], OnlyPoint: true}
			_, err := call[[]object.CopysetID](ctx, rp, box, peer.KindStandIn, request, probeTimeout)
			return err
		})
	}
	_ = asks.Wait() // one that is silent is passed over next time
}

// standIn begins to watch some copysets' holders. It fetches nothing unless it too finds one silent.
func (rp *Repairer) standIn(ctx context.Context, from roster.Box, request standInRequest) (taken []object.CopysetID, _ error) {
	if rp.cfg.Ledger.HasLeader() || rp.isGone(from) || rp.cfg.Floor.Stalled() || !rp.cfg.Ledger.Shares(ctx, request.Place) {
		return nil, object.Refuse(object.NotNow, "this box has a leader to go by, or can't stand in for %s", from)
	}
	inMinority := request.InMinority || rp.inMinority()
	for _, id := range request.Copysets[:min(len(request.Copysets), maxCopysetsListed)] {
		set := rp.copyset(id)
		switch {
		case set.Versions == 0:
		case request.OnlyPoint && slices.Contains(custody.PossibleStandIns(rp.cfg.Ledger.Roster(), set), rp.self.Box):
			rp.cfg.Ledger.HearOfCopies(id, []roster.Box{from})
		case !request.OnlyPoint && rp.noteAsked(from, set, inMinority):
			taken = append(taken, id)
		}
	}
	return taken, nil
}

// noteAsked reports whether this box stands in for a copyset. It doesn't if its disk has failed to take it.
func (rp *Repairer) noteAsked(from roster.Box, set object.Copyset, inMinority bool) bool {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	h := rp.holdings[set.ID]
	if h == nil {
		h = rp.holdLocked(set)
		rp.probeSoonLocked(set.Holders)
	}
	if h.hasGivenUp {
		return false
	}
	if !h.standingIn.isAsked() {
		h.standingIn = &standIn{first: time.Now()}
	}
	h.standingIn.last = time.Now()
	if askers := h.standingIn.askers; !slices.Contains(askers, from) {
		h.standingIn.askers = append(askers[max(0, len(askers)-custody.FloorBoxes):], from)
	}
	if inMinority {
		h.standingIn.lastInMinority = h.standingIn.last
	}
	if rp.unsettled[set.ID] == nil || h.strayedSince.IsZero() {
		rp.enqueueLocked(h, 0)
	}
	return true
}

// standInTerms reports whether this box should be fetching a copyset of which it is no holder, and on what terms.
func (rp *Repairer) standInTerms(h *holding) (_ terms, isNeeded bool) {
	hasLeader := rp.cfg.Ledger.HasLeader()
	rp.mu.Lock()
	defer rp.mu.Unlock()
	if h == nil || hasLeader || !h.standingIn.isAsked() || custody.Whole(rp.answeringLocked(h.set.Holders)) {
		return terms{}, false
	}
	return h.standingIn.terms(len(rp.cfg.Ledger.Roster().Members())), true
}

func (rp *Repairer) standsInFor(id object.CopysetID) bool {
	rp.mu.Lock()
	h := rp.holdings[id]
	rp.mu.Unlock()
	_, isNeeded := rp.standInTerms(h)
	return isNeeded
}

// learnOfOtherStandIns asks a copyset's holders and recruiters which unnamed copies there are,
// until this box has its own. It may have to fetch from those, or be one too many.
func (rp *Repairer) learnOfOtherStandIns(ctx context.Context, h *holding, set object.Copyset) {
	rp.mu.Lock()
	isDone := !h.strayedSince.IsZero() && h.lacks == 0
	boxes := slices.Concat(custody.Boxes(rp.answeringLocked(set.Holders)), h.standingIn.askers)
	rp.mu.Unlock()
	if !isDone {
		rp.askForUnnamed(ctx, set.ID, boxes)
	}
}

// isChosen reports whether this box too comes to itself by the rule, so that a stolen holder can't have every box make a copy.
// A later choice waits its turn, and then acts only if the copies that have been announced meanwhile are too few.
func (rp *Repairer) isChosen(h *holding, set object.Copyset) bool {
	layout := custody.Layout{Roster: rp.cfg.Ledger.Roster(), Silent: map[roster.Box]bool{}}
	rp.mu.Lock()
	hasBegun := !h.strayedSince.IsZero()
	turns := int(time.Since(h.standingIn.first) / turnLength)
	for _, box := range set.Holders {
		layout.Silent[box] = rp.coHolders[box].silent()
	}
	rp.mu.Unlock()
	if hasBegun {
		return true
	}
	layout.Fill = custody.FillOf(rp.cfg.Ledger.Copysets())
	listed := rp.listedBut(func(box roster.Box) bool { return layout.Silent[box] || rp.isOutOfReach(box) })(object.Record{Copyset: set.ID, Holders: set.Holders})
	if custody.Whole(custody.Members(listed, layout.Roster)) {
		rp.probe(custody.Members(listed, layout.Roster)) // an announcement outlasts its box
		turns = 0
	}
	if slices.Contains(rp.choices(layout, set, min(1+turns, maxRecruitRounds)), rp.self.Box) {
		return true
	}
	earlier := rp.choices(layout, set, maxScouted)
	rp.probe(custody.Members(earlier, layout.Roster)) // or it would wait for ever behind dead boxes that it has never tried
	return false
}

// recruitWhileLeaderless finds stand-ins for as long as no steward could record any.
func (rp *Repairer) recruitWhileLeaderless(ctx context.Context) {
	var recruited time.Time
	rp.noteLeader()
	for sleep.Tick(ctx, watchTick) {
		if !rp.hasCopysets() || rp.cfg.Ledger.HasLeader() {
			rp.noteLeader()
			continue
		}
		// It has only just gone, perhaps in a cut. In a large network all would probe at once.
		if time.Since(recruited) >= askedFor && rp.leaderWait() == 0 {
			rp.probeCoHoldersSoon()
		}
		if time.Since(recruited) >= recruitInterval {
			rp.recruitStandIns(ctx)
			recruited = time.Now()
		}
	}
}
