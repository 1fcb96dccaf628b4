package object

import (
	"slices"

	"harborline.example/tidewater/internal/roster"
)

const (
	// maxCopysetVersions keeps a pass over one copyset to about a millisecond.
	maxCopysetVersions = 4096
	// copysetsPerDisk keeps a copyset small beside its smallest disk, so that it can be moved whole.
	copysetsPerDisk = 32
	// maxFormerHolders bounds the boxes that a reader may have to try. One that is dropped announces its copies when it returns.
	maxFormerHolders = 9
	// roverPlace is the index of the holder whose copy may follow an ordinary box's demand.
	roverPlace = 2
)

// A CopysetID is a copyset's number in the catalogue. Zero is that of a record from before format 4, which names its own holders.
type CopysetID uint32

// A Copyset is some versions whose floor copies are on the same boxes, and are repaired and moved together.
type Copyset struct {
	ID CopysetID
	// Home are the boxes that hold it while all are well.
	Home []roster.Box
	// Holders should each have all of it now. They are Home, with a stand-in in the place of any that is silent.
	Holders []roster.Box
	// Former were holders, and have yet to say that they have let every copy go. The latest is last.
	Former []roster.Box
	// ChangedAt is the position at which it was given its Holders.
	ChangedAt Version
	// Pinned is set if demand has placed it. It is then not moved to even out the disks.
	Pinned bool
	// Versions counts its versions, and Bytes is the room that they take on one disk.
	Versions, Bytes int64
}

// Names lists the boxes that readers ask: the holders, and then the former ones.
func (c Copyset) Names() []roster.Box { return slices.Concat(c.Holders, c.Former) }

// HasRoom reports whether one more version may join, given the smallest of the holders' disks. Zero stands for an unknown disk.
func (c Copyset) HasRoom(bytes, diskBytes int64) bool {
	isSmall := diskBytes == 0 || c.Bytes+bytes <= diskBytes/copysetsPerDisk
	return c.Versions == 0 || c.Versions < maxCopysetVersions && isSmall
}

// An Assignment gives a copyset other boxes.
type Assignment struct {
	Copyset CopysetID `cbor:"1,keyasint"`
	// Seen is the ChangedAt on which it was decided. It is void if the copyset has changed since.
	Seen    Version      `cbor:"2,keyasint"`
	Home    []roster.Box `cbor:"3,keyasint,omitempty"`
	Holders []roster.Box `cbor:"4,keyasint,omitempty"`
	// Vacated are boxes that have none of its copies, and are not to be former holders. With no Holders, that is the only change.
	Vacated []roster.Box `cbor:"5,keyasint,omitempty"`
	// Only, unless zero, is the one version that it is for. That leaves for a pinned copyset of its own.
	Only Version `cbor:"6,keyasint,omitempty"`
}

// After gives the copyset as an assignment at a position leaves it.
func (c Copyset) After(a Assignment, at Version) Copyset {
	if len(a.Holders) > 0 {
		c.Former = slices.Concat(c.Former, c.Holders)
		c.Home = a.Home
		c.Holders = a.Holders
		c.ChangedAt = at
	}
	c.Former = slices.DeleteFunc(slices.Clone(c.Former), func(box roster.Box) bool {
		return slices.Contains(c.Holders, box) || slices.Contains(a.Vacated, box)
	})
	c.Former = c.Former[max(0, len(c.Former)-maxFormerHolders):]
	return c
}

// TakeOver gives the assignment by which a box becomes the first holder of one version, and some others lose their names.
func (c Copyset) TakeOver(v Version, box roster.Box, off []roster.Box) Assignment {
	others := slices.DeleteFunc(slices.Clone(c.Holders), func(other roster.Box) bool { return other == box || slices.Contains(off, other) })
	holders := append([]roster.Box{box}, others[:min(len(others), roverPlace)]...)
	return Assignment{Copyset: c.ID, Seen: c.ChangedAt, Home: holders, Holders: holders, Vacated: off, Only: v}
}

// A CustodyChange is one entry's changes to who holds what. Only a trusted box may ask for it.
type CustodyChange struct {
	// Silent are boxes that have failed its probes for a whole grace, and Returned have answered again.
	Silent      []roster.Box `cbor:"1,keyasint,omitempty"`
	Returned    []roster.Box `cbor:"2,keyasint,omitempty"`
	Assignments []Assignment `cbor:"3,keyasint,omitempty"`
	// Dropped are copysets to forget, if they are still empty.
	Dropped []CopysetID `cbor:"4,keyasint,omitempty"`
}

// A FloorFile is what it takes to find a version's floor copy on a disk.
type FloorFile struct {
	Version Version
	Upload  UploadID
	Size    int64
}

// Rover picks, from a copyset's holders or its names, the one whose copy may follow an ordinary box's demand.
func Rover(holders []roster.Box) roster.Box {
	if len(holders) <= roverPlace {
		return ""
	}
	return holders[roverPlace]
}
