package follow

import (
	"math/bits"
	"sync"
	"time"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/object"
)

// In a busy network nearly every box has a standing order, and few of the publishes are for it. So a poll says which series
// are wanted at the asker or below it, and only a record of one of those ends its batch early.

// seriesSlots keeps false matches to one in twenty, at a box that has fifty orders.
const seriesSlots = 1024

// A seriesSet has a bit for the slot of each series. A collision only brings some news sooner.
type seriesSet [seriesSlots / 8]byte

func slotOf(s object.Series) int { return int(s.Key() % seriesSlots) }

func (s *seriesSet) addAll(other seriesSet) {
	for i := range s {
		s[i] |= other[i]
	}
}

// wantedSeries is what this box and those below it have lately asked for, and when each series last had a record.
type wantedSeries struct {
	mu sync.Mutex
	// After each holdTime, in which every child has polled again, recent takes the place of older.
	recent, older seriesSet
	agedAt        time.Time
	newest        [seriesSlots]object.Version
}

// ExpediteSeries has a series' records come as soon as they are committed, from the next poll on. It must be called again within a second.
func (f *Follower) ExpediteSeries(s object.Series) {
	var set seriesSet
	slot := slotOf(s)
	set[slot/8] = 1 << (slot % 8)
	f.wanted.add(set)
}

func (w *wantedSeries) add(set seriesSet) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.recent.addAll(set)
}

// current is the set for this box's own poll.
func (w *wantedSeries) current(now time.Time) seriesSet {
	w.mu.Lock()
	defer w.mu.Unlock()
	if now.Sub(w.agedAt) >= holdTime {
		w.older = w.recent
		w.recent = seriesSet{}
		w.agedAt = now
	}
	set := w.older
	set.addAll(w.recent)
	return set
}

func (w *wantedSeries) has(s object.Series) bool {
	slot := slotOf(s)
	w.mu.Lock()
	defer w.mu.Unlock()
	return (w.recent[slot/8]|w.older[slot/8])&(1<<(slot%8)) != 0
}

func (w *wantedSeries) noteRecord(rec *object.Record) {
	slot := slotOf(rec.Series())
	w.mu.Lock()
	defer w.mu.Unlock()
	w.newest[slot] = max(w.newest[slot], rec.Version)
}

// noteDrafts notes the records that some entries will probably make, so that those are passed on before they are synced.
func (w *wantedSeries) noteDrafts(entries []chain.Entry) {
	for draft := range catalog.Drafts(entries) {
		w.noteRecord(draft)
	}
}

// hasNews reports whether a series in a set has a record beyond a position.
func (w *wantedSeries) hasNews(set *seriesSet, position object.Version) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	for i, members := range set {
		for ; members != 0; members &= members - 1 {
			if w.newest[8*i+bits.TrailingZeros8(members)] > position {
				return true
			}
		}
	}
	return false
}
