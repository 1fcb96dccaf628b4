package origin

import (
	"context"
	"math"
	"time"

	"golang.org/x/sync/semaphore"
)

// shelterTime is long enough for a reader's box to hear of a version, and to begin to fetch its bytes.
const shelterTime = 500 * time.Millisecond

// A shelter keeps what a bucket has just fetched from making way before its reader has it.
//
// The oldest makes way first. So nothing does within shelterTime of its commit, if no more commits in that time than the bucket
// may keep. Only a bucket that would replace all it has in that time is slowed.
type shelter struct{ shares *semaphore.Weighted }

func newShelter() shelter { return shelter{shares: semaphore.NewWeighted(roomShares)} }

// enter returns when some bytes may commit, in a bucket that may keep keptBytes. Call leave once they have, or have failed.
// After stepTime it returns in any case: they may well be read in time, and otherwise are fetched again.
func (s shelter) enter(ctx context.Context, bytes, keptBytes int64) (leave func(committed bool)) {
	shares := int64(min(math.Ceil(roomShares*float64(bytes)/float64(max(keptBytes, 1))), roomShares))
	waiting, cancel := context.WithTimeout(ctx, stepTime)
	defer cancel()
	if s.shares.Acquire(waiting, shares) != nil {
		return func(bool) {}
	}
	return func(committed bool) {
		if !committed {
			s.shares.Release(shares)
			return
		}
		time.AfterFunc(shelterTime, func() { s.shares.Release(shares) })
	}
}
