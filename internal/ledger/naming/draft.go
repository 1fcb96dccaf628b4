package naming

import (
	"slices"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// A draft is the entry that the leader is making of one batch.
type draft struct {
	catalog Catalog
	command catalog.Command
	// records have the names that the entry adds. They keep those that it takes off, since a resignation may prove to be void.
	records map[object.Version]object.Record
}

func newDraft(c Catalog) *draft {
	return &draft{
		catalog: c,
		command: catalog.Command{Op: catalog.OpName, Until: c.Summary().Tick + 1},
		records: map[object.Version]object.Record{},
	}
}

func (d *draft) has(n catalog.Naming) bool { return slices.Contains(d.command.Namings, n) }

// repeat has the entry bring every box the leader's lineages and marks for a version.
func (d *draft) repeat(v object.Version) object.Record {
	rec, inEntry := d.record(v)
	if !inEntry {
		marking := catalog.MarkingOf(rec, d.catalog.Roster())
		rec.Drawn = marking.Drawn
		d.command.Kinships = append(d.command.Kinships, catalog.Kinship{Version: v, NamedAt: rec.NamedAt, Lineages: rec.Lineages})
		d.command.Markings = append(d.command.Markings, marking)
		d.records[v] = rec
	}
	return rec
}

func (d *draft) add(n catalog.Naming) {
	rec := d.repeat(n.Version)
	d.command.Namings = append(d.command.Namings, n)
	if !n.Resigns() {
		members := d.catalog.Roster()
		isRemoved := func(box roster.Box) bool {
			_, enrolled := members.Lookup(box)
			return !enrolled
		}
		if after, allowed := n.Apply(rec, rec.NamedAt, trustedIn(members), isRemoved); allowed {
			rec = after
		}
	}
	d.records[n.Version] = rec
}

func (d *draft) record(v object.Version) (rec object.Record, inEntry bool) {
	rec, inEntry = d.records[v]
	if !inEntry {
		rec, _ = d.catalog.Lookup(v)
	}
	return rec, inEntry
}
