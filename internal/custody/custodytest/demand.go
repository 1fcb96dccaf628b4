package custodytest

import (
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// A demandCopy stands in for a cache that has all of one version.
type demandCopy struct {
	version object.Version
	content []byte
}

func (d *demandCopy) Begun() []object.Version { return []object.Version{d.version} }

func (d *demandCopy) Whole(rec object.Record) bool { return rec.Version == d.version }

// GiveDemandCopy starts a box again with a demand copy of a version.
func (n *Network) GiveDemandCopy(name roster.Box, rec object.Record) {
	backup := n.Back(name)
	n.mu.Lock()
	backup.demand = &demandCopy{version: rec.Version, content: n.contents[rec.Name]}
	n.mu.Unlock()
	n.Crash(name)
	n.start(n.Box(name).Net.Self(), backup)
}
