package rules

import (
	"strings"

	"harborline.example/tidewater/internal/object"
)

// A name that has not been read here says nothing for itself, but its kin do: if half of a shop's
// pictures have been read, the rest are likely, and if only other sites read them, they are not.
// A weight for each folder takes dozens of reads to learn that. A count takes one, and what
// a count foretells is the same everywhere, so neighbours learn it together.

// The ways in which names are kin.
const (
	inFolder = iota
	// inParent is to be in folders that lie side by side.
	inParent
	// inShape is to differ only in numbers, as the thumbnails of all stories do.
	inShape
	kinships
)

// kinSlots is how many families of each kinship are told apart, in 150 KB.
const kinSlots = 4096

// Kin has a hash of a name's family, by kinship.
type Kin [kinships]uint16

// KinOf finds a name's families.
func KinOf(name object.Name) Kin {
	folder := name.Folder()
	parent := folder[:strings.LastIndexByte(strings.TrimSuffix(folder, "/"), '/')+1]
	// This is FNV-1a, of all three in one pass.
	const (
		offset = 2166136261
		prime  = 16777619
	)
	var kin Kin
	path := uint32(offset)
	shape := uint32(offset)
	for i := range len(name) {
		path = (path ^ uint32(name[i])) * prime
		if name[i] < '0' || name[i] > '9' {
			shape = (shape ^ uint32(name[i])) * prime
		}
		if i+1 == len(parent) {
			kin[inParent] = fold(path)
		}
		if i+1 == len(folder) {
			kin[inFolder] = fold(path)
		}
	}
	kin[inShape] = fold(shape)
	return kin
}

func fold(hash uint32) uint16 { return uint16(hash ^ hash>>16) }

// A family counts the objects that a table knows, those that were read here, and those that other sites have reported.
type family struct{ known, read, reported int32 }

type families [kinships][kinSlots]family

// count adds an entry to its families, or with -1 takes it out. Do both around any change to what is counted.
func (fs *families) count(e *entry, times int32) {
	if e.index != 0 {
		return
	}
	for kinship, hash := range e.kin {
		f := &fs[kinship][hash%kinSlots]
		f.known += times
		f.read += times * int32(oneIf(e.reads > 0))
		f.reported += times * int32(oneIf(e.news > 0))
	}
}

// describe gives an unread entry two traits for each family: the share of it that was read here, and the share of the
// others that was reported. Each is told apart by the family's size, and by whether the entry has itself been reported.
func (fs *families) describe(e *entry, cells []int) {
	isReported := oneIf(e.news > 0)
	for kinship, hash := range e.kin {
		f := fs[kinship][hash%kinSlots]
		setting := 1 + isReported<<6 + log2(float32(f.known/2), 5)<<3
		size := float32(f.known + 2)
		cells[2*kinship] = setting + log2(64*float32(f.read)/size, 6)
		cells[2*kinship+1] = setting + log2(32*float32(f.reported-int32(isReported))/size, 5)
	}
}
