package box

import (
	"fmt"
	"slices"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/observe/overview"
	"harborline.example/tidewater/internal/roster"
)

// copiesOfParts adds up what this box has of a large version, by kind of copy.
func (b *box) copiesOfParts(rec object.Record) []overview.Copy {
	floor := overview.Copy{Version: rec.Version, Kind: overview.Floor}
	demand := overview.Copy{Version: rec.Version, Kind: overview.Demand}
	var parts, onFloor int
	for v := range rec.Files(object.Plain) {
		parts++
		part, _ := b.ledger.Lookup(v)
		if b.floor.Has(part) {
			onFloor++
			floor.Bytes += part.Size
		} else if held := b.demandCopy(part); held.Bytes > 0 {
			demand.Bytes += held.Bytes
			demand.Reason = held.Reason
		}
	}
	floor.Reason = fmt.Sprintf("%d of its %d parts have their floor here", onFloor, parts)
	return slices.DeleteFunc([]overview.Copy{floor, demand}, func(c overview.Copy) bool { return c.Bytes == 0 })
}

// holdersOfParts names the boxes that may have a floor copy of any of a large version's parts.
func (b *box) holdersOfParts(rec object.Record) (holders []roster.Box) {
	for v := range rec.Files(object.Plain) {
		part, _ := b.ledger.Lookup(v)
		holders = append(holders, b.ledger.FloorHolders(part)...)
	}
	slices.Sort(holders)
	return slices.Compact(holders)
}
