package follow

import (
	"maps"
	"slices"
	"time"

	"harborline.example/tidewater/internal/roster"
)

const (
	// maxChildren is how many boxes may follow one, before the next from another site is told to look elsewhere.
	// Its site-mates have no other choice, and take up to half of that.
	maxChildren = treeFanout + siteFanout + 1
	// childLife is how long a child counts after its last poll.
	childLife = 2 * holdTime
	// crowdedTime is how long a site that had no room is passed over.
	crowdedTime = 10 * time.Minute
)

// admitChild counts a box of another site as following this one, and reports whether there is room for it
// beside the site-mates. That is only advice, which a box with no other choice ignores.
func (f *Follower) admitChild(box roster.Box, mates int) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if _, known := f.farChildren[box]; !known {
		maps.DeleteFunc(f.farChildren, func(_ roster.Box, polled time.Time) bool { return time.Since(polled) > childLife })
		if len(f.farChildren)+min(mates, siteFanout) >= maxChildren {
			return false
		}
	}
	f.farChildren[box] = time.Now()
	return true
}

// avoidCrowd has this box look for a parent in another site than that of a box with no room for it.
func (f *Follower) avoidCrowd(box roster.Box) {
	member, _ := f.replica.Catalog.Roster().Lookup(box)
	f.mu.Lock()
	_, known := f.crowded[member.Site]
	if !known {
		f.crowded[member.Site] = time.Now()
	}
	f.mu.Unlock()
	if !known {
		f.refreshUpstream()
	}
}

func (f *Follower) crowdedSites() []roster.Site {
	f.mu.Lock()
	defer f.mu.Unlock()
	maps.DeleteFunc(f.crowded, func(_ roster.Site, since time.Time) bool { return time.Since(since) > crowdedTime })
	return slices.Collect(maps.Keys(f.crowded))
}
