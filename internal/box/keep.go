package box

import (
	"context"

	"harborline.example/tidewater/internal/custody/keep"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/observe/metrics"
)

// wireKeeper comes before the repairer, which it serves and is served by.
func (b *box) wireKeeper() {
	b.keeper = keep.New(keep.Config{
		Net:         b.mesh,
		Ledger:      b.ledger,
		Floor:       b.floor,
		Shelf:       b.shelf,
		Pull:        b.delivery.Pull,
		Rebuild:     func(ctx context.Context, rec object.Record) error { return b.repairer.Rebuild(ctx, rec) },
		IsLettingGo: func(v object.Version) bool { return b.repairer.IsLettingGo(v) },
		Log:         b.log,
	})
	b.add("keeper", b.keeper.Run)
}

// demote offers a floor copy that is about to go to the keeper, and then to placement.
func (b *box) demote(rec object.Record, chunk func(index int) ([]byte, error)) {
	b.keeper.Retain(rec, chunk)
	b.delivery.Engine.Demote(rec, chunk)
}

func (b *box) measureKeeper(p *metrics.Page) {
	kept := b.keeper.Status()
	p.Gauge("kept_copies", "Copies that this trusted box keeps outside the floor.", float64(kept.Copies))
	p.Gauge("kept_released", "Files under released/: what a rule released in the last 30 days.", float64(kept.Held))
	p.Gauge("versions_unkept", "Versions in this trusted box's charge that lack copies on trusted boxes in two sites. Sum it over the boxes.", float64(kept.Unkept))
	p.Gauge("holders_distrusted", "Boxes that have claimed a floor copy in the last hour, and could not show it to a keeper.", float64(len(kept.Distrusted)))
	p.Counter("floor_rebuilt_total", "Floor copies made from a kept copy here, because the holders had none or lied.", uint64(kept.Rebuilt))
}
