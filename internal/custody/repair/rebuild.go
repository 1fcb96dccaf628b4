package repair

import (
	"context"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// Keepers is what a Repairer tells package keep, and asks of it.
type Keepers interface {
	// Releasing is called just before the file of a released version is removed.
	Releasing(object.Record)
	// ReportLost is given versions of which no floor copy can be found. It does not block.
	ReportLost([]object.Record)
	// Distrusts reports whether a box has lately claimed a copy that it could not show.
	Distrusts(roster.Box) bool
}

// Rebuild makes a floor copy here, from whatever Pull finds. The box then repairs the floor like any last holder.
func (rp *Repairer) Rebuild(ctx context.Context, rec object.Record) error {
	release, err := rp.claim(ctx, rec.Version)
	if err != nil {
		return err
	}
	defer release()
	if rp.copyState(rec).Vouches() {
		return nil
	}
	return rp.fetchCopy(ctx, rec, nil, custody.WholeDiskPercent)
}

// IsLettingGo reports whether this box's copy of a version has stepped back.
func (rp *Repairer) IsLettingGo(v object.Version) bool {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	h := rp.copies[v]
	return h != nil && h.intent == custody.SteppedBack
}

// noKeepers stands in where Config has none.
type noKeepers struct{}

func (noKeepers) Releasing(object.Record)    {}
func (noKeepers) ReportLost([]object.Record) {}
func (noKeepers) Distrusts(roster.Box) bool  { return false }
