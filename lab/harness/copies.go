package harness

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

// A Copy is one that a box says it has.
type Copy struct {
	Version uint64 `json:"version"`
	Kind    string `json:"kind"`
	Bytes   int64  `json:"bytes"`
}

// Copies asks a box for its copies of a name.
func (b *Box) Copies(name string) (copies []Copy, err error) {
	err = b.Admin("/copies/"+name, &copies)
	return copies, err
}

// eachFloorFile reads the files of a box's floor whose sizes are wanted.
func (b *Box) eachFloorFile(wanted func(size int) bool, visit func(path string, held []byte)) {
	filepath.WalkDir(filepath.Join(b.DataDir, "floor"), func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return nil // it went while we looked
		}
		if info, err := entry.Info(); err == nil && info.Mode().IsRegular() && wanted(int(info.Size())) {
			if held, err := os.ReadFile(path); err == nil {
				visit(path, held)
			}
		}
		return nil
	})
}

// FloorFile finds the file in which a box's floor holds exactly these bytes, or gives "".
func (b *Box) FloorFile(content []byte) (found string) {
	b.eachFloorFile(func(size int) bool { return size == len(content) }, func(path string, held []byte) {
		if bytes.Equal(held, content) {
			found = path
		}
	})
	return found
}

// Holders lists those of boxes whose disks have a floor copy of an object.
func Holders(boxes []*Box, o Object) []*Box {
	return slices.DeleteFunc(slices.Clone(boxes), func(b *Box) bool { return b.FloorFile(o.Bytes) == "" })
}

// OnFloor checks, from the disks alone, that three of boxes in two sites hold each object.
func OnFloor(boxes []*Box, objects ...Object) error {
	// Each disk is read once, and each file is compared only with the objects that look like it, so that this can keep up with a load.
	sizes := map[int]bool{}
	alike := map[glance][]int{}
	found := make([][]*Box, len(objects))
	for i, o := range objects {
		sizes[len(o.Bytes)] = true
		alike[glanceAt(o.Bytes)] = append(alike[glanceAt(o.Bytes)], i)
	}
	for _, b := range boxes {
		b.eachFloorFile(func(size int) bool { return sizes[size] }, func(_ string, held []byte) {
			for _, i := range alike[glanceAt(held)] {
				if bytes.Equal(held, objects[i].Bytes) && !slices.Contains(found[i], b) {
					found[i] = append(found[i], b)
				}
			}
		})
	}
	for i, o := range objects {
		holders := found[i]
		if !whole(holders) {
			// A copy can move from a disk not yet looked at to one already passed. It was
			// then at its new place before it left the old, so looking there again finds it.
			rest := slices.DeleteFunc(slices.Clone(boxes), func(b *Box) bool { return slices.Contains(holders, b) })
			holders = append(holders, Holders(rest, o)...)
		}
		if !whole(holders) {
			return fmt.Errorf("version %d of %s is below its floor: only on %v", o.Version, o.Name, holders)
		}
	}
	return nil
}

// A glance is enough of some content to tell it from most others.
type glance struct {
	size int
	head [32]byte
}

func glanceAt(content []byte) glance {
	g := glance{size: len(content)}
	copy(g.head[:], content)
	return g
}

func whole(holders []*Box) bool {
	return len(holders) >= 3 && slices.ContainsFunc(holders, func(b *Box) bool { return b.Site != holders[0].Site })
}
