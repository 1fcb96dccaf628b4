package publish

import (
	"sync/atomic"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/roster"
)

const (
	// quickFamilyBoxes is the largest roster whose family a publish waits for. That takes a quarter of a millisecond.
	quickFamilyBoxes = 64
	// A publisher moves on by one copyset after so many publishes, or bytes. Its three handshakes then cost next to nothing.
	publishesPerRotation = 64
	bytesPerRotation     = 4 << 20
)

// families has the family of copysets for a recent roster.
type families struct {
	latest     atomic.Pointer[rosterFamily]
	isBuilding atomic.Bool
	// progress counts the bytes that have been published, and a small publish as its part of a rotation.
	progress atomic.Uint64
}

type rosterFamily struct {
	roster *roster.Roster
	family *custody.Family
}

// of gives the roster's family. In a large network it may be that of the roster before, while the next is worked out.
func (f *families) of(r *roster.Roster) *custody.Family {
	known := f.latest.Load()
	switch {
	case known != nil && known.roster == r:
	case known == nil || min(len(r.Members()), len(known.roster.Members())) <= quickFamilyBoxes:
		return f.build(r)
	case f.isBuilding.CompareAndSwap(false, true):
		go func() {
			defer f.isBuilding.Store(false)
			f.build(r)
		}()
	}
	return known.family
}

func (f *families) build(r *roster.Roster) *custody.Family {
	family := custody.NewFamily(r)
	f.latest.Store(&rosterFamily{roster: r, family: family})
	return family
}

// notePublish moves the publisher toward its next copyset.
func (f *families) notePublish(bytes int64) {
	f.progress.Add(uint64(max(bytes, bytesPerRotation/publishesPerRotation)))
}

// rotation is a custody.Need's. Publishers start far apart.
func (f *families) rotation(self roster.Box) uint64 {
	return roster.Score(self, 0) + f.progress.Load()/bytesPerRotation
}
