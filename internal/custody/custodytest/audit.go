package custodytest

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// Path is the start of the path of a version's file, on any disk.
func Path(rec object.Record) string { return fmt.Sprintf("floor/%x", rec.Upload) }

// Holding lists the boxes, running or not, whose disks have the version's exact bytes, synced.
func (n *Network) Holding(rec object.Record) (boxes []roster.Box) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for name, b := range n.boxes {
		if content, ok := b.Disk.Durable(Path(rec)); ok && bytes.Equal(content, n.contents[object.Name(strings.TrimPrefix(string(rec.Name), object.LostFound+"/"))]) {
			boxes = append(boxes, name)
		}
	}
	slices.Sort(boxes)
	return boxes
}

// Sites counts the sites that the boxes are in.
func Sites(boxes []roster.Box) int {
	sites := map[string]bool{}
	for _, box := range boxes {
		site, _, _ := strings.Cut(string(box), "-")
		sites[site] = true
	}
	return len(sites)
}

// ExpectFloor fails the test unless three disks in two sites have the version, leaving out the boxes given.
func (n *Network) ExpectFloor(rec object.Record, without ...roster.Box) {
	n.t.Helper()
	boxes := slices.DeleteFunc(n.Holding(rec), func(b roster.Box) bool { return slices.Contains(without, b) })
	if len(boxes) < 3 || Sites(boxes) < 2 {
		n.t.Errorf("version %d is below its floor: it is on %v, not counting %v", rec.Version, boxes, without)
	}
}

// ExpectSettled fails the test unless every version has exactly three copies in two sites
// or more, the ledger names just those, no disk has any other byte, and every budget agrees with its disk.
func (n *Network) ExpectSettled() {
	n.t.Helper()
	var want, have int64
	for _, rec := range n.Log.Records() {
		if boxes := n.Holding(rec); len(boxes) != 3 || Sites(boxes) < 2 {
			n.t.Fatalf("version %d has not settled: it is on %v, and was first on %v", rec.Version, boxes, rec.Holders)
		}
		names := slices.DeleteFunc(n.Log.Names(rec), func(box roster.Box) bool { return !slices.Contains(n.Names(), box) })
		if !slices.Equal(names, n.Holding(rec)) {
			n.t.Fatalf("version %d is on %v, and the ledger names %v", rec.Version, n.Holding(rec), names)
		}
		want += 3 * rec.Size
	}
	for _, name := range n.Names() {
		b := n.Box(name)
		if used, reserved := b.Disk.Used(), b.Floor.Usage().Floor; used != reserved {
			n.t.Errorf("%s has %d bytes on its disk, and %d reserved", name, used, reserved)
		}
		have += b.Disk.Used()
	}
	if have != want {
		n.t.Errorf("the disks hold %d bytes, and the floor is %d", have, want)
	}
}

// audited is a disk on which deleting a good copy of a live version must leave the floor whole.
type audited struct {
	store.Disk
	network *Network
	box     roster.Box
}

func (d audited) Remove(path string) error {
	return d.takeAway(path, func() error { return d.Disk.Remove(path) })
}

func (d audited) Rename(from, to string) error {
	if strings.HasPrefix(to, "floor/") {
		return d.Disk.Rename(from, to)
	}
	return d.takeAway(from, func() error { return d.Disk.Rename(from, to) })
}

func (d audited) takeAway(path string, change func() error) error {
	n := d.network
	var doomed []object.Record
	for _, rec := range n.Log.Records() {
		if strings.HasPrefix(path, Path(rec)) && slices.Contains(n.Holding(rec), d.box) {
			doomed = append(doomed, rec)
		}
	}
	if n.Box(d.box) != nil && n.Box(d.box).view.log != n.Log {
		doomed = nil // another ledger has the say
	}
	err := change()
	for _, rec := range doomed {
		if err == nil && !n.excused(rec) {
			n.ExpectFloor(rec)
		}
	}
	return err
}

// excused reports whether a version has been erased meanwhile.
func (n *Network) excused(rec object.Record) bool {
	return !slices.ContainsFunc(n.Log.Records(), func(live object.Record) bool { return live.Version == rec.Version })
}
