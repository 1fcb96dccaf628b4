package keep

import (
	"math/rand/v2"
	"slices"
	"sync"

	"harborline.example/tidewater/internal/object"
)

// rememberedLosses covers the ten seconds between two checks of a full trusted holder whose floor grows by 3,000 copies a second.
const rememberedLosses = 1 << 15

// A lossLog has the versions whose copies have lately rotted or made way, so that the other trusted holders need look only at those.
// Losses are numbered from a random start, so a number from an earlier run is none of this one's.
type lossLog struct {
	mu       sync.Mutex
	next     uint64
	versions []object.Version
}

func newLossLog() *lossLog { return &lossLog{next: rand.Uint64()} }

// add takes zero for a copy whose version was not known.
func (l *lossLog) add(v object.Version) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.next++
	l.versions = append(l.versions[max(0, len(l.versions)+1-rememberedLosses):], v)
	if v == 0 {
		l.versions = nil
	}
}

// since lists the losses from one number on, or none if it can't list them all. It also gives the next number.
func (l *lossLog) since(number uint64) (versions []object.Version, next uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if missed := l.next - number; missed <= uint64(len(l.versions)) {
		versions = slices.Clone(l.versions[len(l.versions)-int(missed):])
	}
	return versions, l.next
}
