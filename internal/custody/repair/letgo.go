package repair

import (
	"context"
	"maps"
	"slices"
	"time"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// letGo steps back, counts, and then deletes this box's own copy. It is the only path
// by which an intact copy of a live version leaves the disk. The caller has the claim.
func (rp *Repairer) letGo(ctx context.Context, rec object.Record, h *holding, witnesses []roster.Member) error {
	// Any wait for a suspect comes first. Inside the count it would age the other witnesses' answers, and a disk may be lost meanwhile.
	inReach := slices.DeleteFunc(custody.Boxes(witnesses), func(box roster.Box) bool { return rp.awaitReach(ctx, box) != nil })

	rp.mu.Lock()
	intent := h.intent
	h.intent = custody.SteppedBack
	rp.mu.Unlock()
	defer rp.setIntent(h.version, intent) // by then the copy is gone, or the answers are

	began := time.Now()
	answers := map[roster.Box]custody.Report{}
	rp.askAll(ctx, h, inReach, true, answers)
	rp.refreshNames(h)
	s := rp.situation(h, nil)
	maps.DeleteFunc(answers, func(_ roster.Box, witness custody.Report) bool { return !s.MayGiveWayTo(witness) })
	counted := func() bool {
		return custody.MayLetGo(rp.self.Box, slices.Collect(maps.Values(answers)), time.Since(began))
	}
	if counted() && rp.cfg.Demote != nil && rp.cfg.Floor.Has(rec) {
		rp.cfg.Demote(rec, func(index int) ([]byte, error) { return rp.cfg.Floor.Chunk(rec, index) })
	}
	if !counted() || ctx.Err() != nil {
		rp.noteBalked(h, witnesses, func(box roster.Box) bool { return answers[box].IsWitness() })
		return object.Refuse(object.NotNow, "three other boxes in two sites did not vouch for version %d", rec.Version)
	}
	others := rp.others(h)
	farewell := copyReport{Version: rec.Version, CopyState: custody.Lacks, Others: rp.copyReport(h).Others}
	err := rp.remove(rec)
	if err != nil {
		return err
	}
	rp.counts.letGo.Add(1)
	rp.cfg.Log.Debug("let a floor copy go", "name", rec.Name, "version", rec.Version)
	rp.tell(others, farewell)
	if slices.Contains(s.Names, rp.self.Box) && rp.cfg.Ledger.HasLeader() {
		rp.cfg.Ledger.Resign(rec.Version) // only now, so that there is never a copy that readers can't find
	}
	return nil
}

// noteBalked remembers which of the holders that this box counted on did not vouch.
func (rp *Repairer) noteBalked(h *holding, countedOn []roster.Member, vouched func(roster.Box) bool) {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	for _, box := range slices.DeleteFunc(custody.Boxes(countedOn), vouched) {
		if !slices.Contains(h.balked, box) && len(h.balked) < maxHolders {
			h.balked = append(h.balked, box)
		}
	}
}

// takeBalked returns those for the next move to do without, and forgives them, so that the one after may try them again.
func (rp *Repairer) takeBalked(h *holding) []roster.Box {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	balked := h.balked
	h.balked = nil
	return balked
}
