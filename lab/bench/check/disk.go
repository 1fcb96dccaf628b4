package check

import (
	"fmt"
	"iter"

	"harborline.example/tidewater/lab/bench/history"
	"harborline.example/tidewater/lab/bench/workload"
)

// checkDisks holds each box to its disk_mb. A cache that passes it gets only a note:
// its files have headers in them, and its limit is enforced after the fact.
func (c *checker) checkDisks(uses iter.Seq2[history.DiskUse, error]) error {
	room := map[string]int64{}
	for _, site := range c.sites {
		room[site.Name] = site.DiskBytes()
	}
	over := map[string]bool{}
	worst := 0.0
	err := history.Each(func(u history.DiskUse) {
		used := u.FloorBytes + u.OtherBytes + u.KeptBytes
		limit := room[workload.SiteOf(u.Box)]
		worst = max(worst, float64(used)/float64(limit))
		switch {
		case c.caches:
		case u.At < 0 && u.OtherBytes > 0:
			c.violate(DiskRoom, "%s held %d bytes above the floor when the clock started", u.Box, u.OtherBytes)
		case used > limit && !over[u.Box]:
			over[u.Box] = true
			c.violate(DiskRoom, "%s held %d bytes of objects at %s, and has room for %d", u.Box, used, seconds(u.At), limit)
		}
	}, uses)
	if c.caches && worst > 1 {
		c.Notes = append(c.Notes, fmt.Sprintf("a cache's files reached %.0f%% of its disk_mb", 100*worst))
	}
	return err
}
