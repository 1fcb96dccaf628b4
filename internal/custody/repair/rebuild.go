package repair

import (
	"context"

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

// Rebuild makes a floor copy here, from whatever Pull finds. The other holders then fetch theirs from it.
func (rp *Repairer) Rebuild(ctx context.Context, rec object.Record) error {
	return rp.makeCopy(ctx, rec, source{pull: rp.cfg.Pull}, atOnce)
}

// noKeepers stands in where Config has none.
type noKeepers struct{}

func (noKeepers) Releasing(object.Record)    {}
func (noKeepers) ReportLost([]object.Record) {}
func (noKeepers) Distrusts(roster.Box) bool  { return false }
