package figures

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

// An ack says that, from a time on, a name had at least this version acknowledged.
type ack struct {
	began, at time.Duration
	version   uint64
}

// acks are those of one name. Only settled ones can be searched.
type acks []ack

// settle puts the acks in order of time, and keeps a late one of an older version from lowering what was acknowledged.
func (a acks) settle() {
	slices.SortFunc(a, func(a, b ack) int { return cmp.Compare(a.at, b.at) })
	for i := 1; i < len(a); i++ {
		a[i].version = max(a[i].version, a[i-1].version)
	}
}

// firstAbove is the index of the first ack of a later version, or len(a).
func (a acks) firstAbove(version uint64) int {
	return sort.Search(len(a), func(i int) bool { return a[i].version > version })
}

// staleFor is how long a version had been superseded at some time. stale is false if it had not.
func (a acks) staleFor(version uint64, at time.Duration) (since time.Duration, stale bool) {
	missed := a.firstAbove(version)
	if missed == len(a) || a[missed].at > at {
		return 0, false
	}
	return at - a[missed].at, true
}

// An age is a band of the time since a name's newest version was acknowledged. It depends on when a read was due, and
// not on what it got, so a stale answer is counted with the reads that waited for the new version.
type age int

const (
	beingPublished age = iota
	under100ms
	under300ms
	under1s
	under3s
	under10s
	over10s
	notPublished
)

func (a age) String() string {
	return [...]string{"being published", "under 0.1 s", "0.1 to 0.3 s", "0.3 to 1 s", "1 to 3 s", "3 to 10 s", "10 s or more", "not in this run"}[a]
}

func (a acks) ageAt(at time.Duration) age {
	before := sort.Search(len(a), func(i int) bool { return a[i].at > at })
	if before == 0 && len(a) > 0 && a[0].began <= at {
		return beingPublished
	} else if before == 0 {
		return notPublished
	}
	newest := a[a.firstAbove(a[before-1].version-1)]
	switch since := at - newest.at; {
	case since < 100*time.Millisecond:
		return under100ms
	case since < 300*time.Millisecond:
		return under300ms
	case since < time.Second:
		return under1s
	case since < 3*time.Second:
		return under3s
	case since < 10*time.Second:
		return under10s
	}
	return over10s
}
