package ledger

import (
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// FloorHolders lists the boxes that are believed to have a version's floor copies now, however old rec is: those that
// the ledger names, longest named first, and then any that have announced a copy which it has yet to record.
// It is also where a box that has handed its copy on points to. It sends nothing. Do not modify the list.
func (l *Ledger) FloorHolders(rec object.Record) []roster.Box {
	present, found := l.catalog.Lookup(rec.Version)
	if !found {
		return rec.Holders
	}
	return present.Holders
}
