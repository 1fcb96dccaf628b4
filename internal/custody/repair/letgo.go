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
func (k *Repairer) letGo(ctx context.Context, rec object.Record, h *holding, witnesses []roster.Member) error {
	k.mu.Lock()
	intent := h.intent
	h.intent = custody.SteppedBack
	k.mu.Unlock()
	defer k.setIntent(h.version, intent) // by then the copy is gone, or the answers are

	began := time.Now()
	answers := map[roster.Box]custody.Report{}
	k.askAll(ctx, h, custody.Boxes(witnesses), true, answers)
	counted := func() bool {
		return custody.MayLetGo(k.self.Box, slices.Collect(maps.Values(answers)), time.Since(began))
	}
	if counted() && k.cfg.Demote != nil && k.cfg.Floor.Has(rec) {
		k.cfg.Demote(rec, func(index int) ([]byte, error) { return k.cfg.Floor.Chunk(rec, index) })
	}
	if !counted() || ctx.Err() != nil {
		return object.Refuse(object.NotNow, "three other boxes in two sites did not vouch for version %d", rec.Version)
	}
	farewell := copyReport{Version: rec.Version, CopyState: custody.Lacks, Others: k.copyReport(h).Others}
	if err := k.remove(rec); err != nil {
		return err
	}
	k.counts.letGo.Add(1)
	k.cfg.Log.Debug("let a floor copy go", "name", rec.Name, "version", rec.Version)
	k.tell(farewell)
	k.registry.replace(rec.Version, custody.Boxes(witnesses)) // a forwarding address, for readers who follow the hint
	k.announce(rec, true)
	return nil
}
