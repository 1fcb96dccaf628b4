package repair

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
)

// reportAfter is how long a silence lasts before a steward is told, so that restarts and short
// cuts cost it nothing.
// It counts that much of the grace as gone, and times the rest by its own probes.
const reportAfter = 15 * time.Second

// A report is a KindCustodyReport request: what a box would have a steward know. The steward
// takes its word only about itself.
type report struct {
	// Silent are the holders that it can't hear, each with a copyset that the two share.
	Silent map[roster.Box]object.CopysetID `cbor:"1,keyasint,omitempty"`
	// GivenUp are copysets that it can't hold, and Vacated those of which it has let every copy go. Each has its ChangedAt.
	GivenUp    map[object.CopysetID]object.Version `cbor:"2,keyasint,omitempty"`
	Vacated    map[object.CopysetID]object.Version `cbor:"3,keyasint,omitempty"`
	Complaints []complaint                         `cbor:"4,keyasint,omitempty"`
}

func (r report) size() int {
	return len(r.Silent) + len(r.GivenUp) + len(r.Vacated) + len(r.Complaints)
}

func (r report) equals(other report) bool {
	return len(r.Complaints) == 0 && maps.Equal(r.Silent, other.Silent) && maps.Equal(r.GivenUp, other.GivenUp) && maps.Equal(r.Vacated, other.Vacated)
}

// reportToStewards tells this box's steward who is silent, and the planner all the rest.
func (rp *Repairer) reportToStewards(ctx context.Context) {
	ofSilence := correspondence{raised: map[matter]raising{}}
	toPlanner := correspondence{raised: map[matter]raising{}}
	for sleep.Tick(ctx, watchTick) {
		if !rp.hasCopysets() || !rp.cfg.Ledger.HasLeader() {
			continue
		}
		r := rp.report()
		stewards := rp.cfg.Ledger.Stewards()
		rp.correspond(ctx, &ofSilence, rankStewards(rp.self.Box, stewards), report{Silent: r.Silent})
		r.Silent = nil
		rp.correspond(ctx, &toPlanner, stewards, r)
	}
}

func (rp *Repairer) report() report {
	r := report{Silent: map[roster.Box]object.CopysetID{}, GivenUp: map[object.CopysetID]object.Version{}, Vacated: map[object.CopysetID]object.Version{}}
	recorded := rp.cfg.Ledger.SilentBoxes()
	rp.mu.Lock()
	defer rp.mu.Unlock()
	rp.noteSlowLocked()
	for id, h := range rp.holdings {
		if r.size() >= maxCopysetsListed || !rp.isNamedIn(h.set) {
			continue
		}
		isHolder := rp.isHolderOf(h.set)
		if isHolder && (h.hasGivenUp || rp.hasStalledLocked(h, recorded)) {
			r.GivenUp[id] = h.set.ChangedAt
			h.hasResigned = true
		} else if h.hasVacated && !isHolder {
			r.Vacated[id] = h.set.ChangedAt
		}
		if h.complaint.Box != "" {
			r.Complaints = append(r.Complaints, h.complaint)
			h.complaint = complaint{}
		}
		for _, box := range h.set.Holders {
			if rp.coHolders[box].silent() && rp.coHolders[box].silence >= reportAfter && !rp.isGone(box) && !slices.Contains(recorded, box) {
				r.Silent[box] = max(r.Silent[box], id)
			}
		}
	}
	return r
}

// A part is one box's in one copyset.
type part struct {
	copyset object.CopysetID
	box     roster.Box
}

func (rp *Repairer) takeReport(ctx context.Context, from roster.Box, r report) (nothing, error) {
	if !rp.isSteward() || r.size() > 2*maxCopysetsListed {
		return nothing{}, errNotOnDuty
	}
	rp.takeSilence(from, r.Silent)
	rp.takeResignations(from, r.GivenUp, holdersOf)
	rp.takeResignations(from, r.Vacated, func(set object.Copyset) []roster.Box { return set.Former })
	var checks sync.WaitGroup
	for _, c := range r.Complaints {
		checks.Go(func() { rp.checkComplaint(ctx, from, c) })
	}
	checks.Wait()
	return nothing{}, nil
}

// takeResignations keeps those for copysets in which the box has the part that it says.
func (rp *Repairer) takeResignations(from roster.Box, copysets map[object.CopysetID]object.Version, entitled func(object.Copyset) []roster.Box) {
	for id, seen := range copysets {
		if slices.Contains(entitled(rp.copyset(id)), from) {
			rp.mu.Lock()
			rp.resignations[part{copyset: id, box: from}] = seen
			rp.mu.Unlock()
			wake(rp.planWake)
		}
	}
}
