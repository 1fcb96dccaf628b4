package catalog

import (
	"hash/maphash"
	"strings"
	"sync/atomic"

	"harborline.example/tidewater/internal/object"
)

// The cache holds up to 65,536 records, about 30 MB once so many names are read. A miss costs a few reads of the store.
const (
	cacheSets = 16384
	cacheWays = 4
)

// A newestCache holds the decoded newest records of names that are being read. A hit takes no lock.
// Callers keep put apart from forget and clear; puts may race with each other.
type newestCache struct {
	seed  maphash.Seed
	turn  atomic.Uint32
	slots [cacheSets][cacheWays]atomic.Pointer[object.Record]
}

func newNewestCache() *newestCache { return &newestCache{seed: maphash.MakeSeed()} }

func (c *newestCache) set(name object.Name) *[cacheWays]atomic.Pointer[object.Record] {
	return &c.slots[maphash.String(c.seed, string(name))%cacheSets]
}

func (c *newestCache) get(name object.Name) *object.Record {
	set := c.set(name)
	for i := range set {
		if r := set[i].Load(); r != nil && r.Name == name {
			return r
		}
	}
	return nil
}

func (c *newestCache) put(r *object.Record) {
	set := c.set(r.Name)
	for i := range set {
		if set[i].CompareAndSwap(nil, r) {
			return
		}
	}
	set[c.turn.Add(1)%cacheWays].Store(r)
}

// forget looks in every way, since racing puts may have stored a name twice.
func (c *newestCache) forget(name object.Name) {
	set := c.set(name)
	for i := range set {
		if r := set[i].Load(); r != nil && r.Name == name {
			set[i].Store(nil)
		}
	}
}

func (c *newestCache) forgetUnder(prefix string) {
	for set := range c.slots {
		for way := range cacheWays {
			if r := c.slots[set][way].Load(); r != nil && strings.HasPrefix(string(r.Name), prefix) {
				c.slots[set][way].Store(nil)
			}
		}
	}
}

func (c *newestCache) clear() {
	for set := range c.slots {
		for way := range cacheWays {
			c.slots[set][way].Store(nil)
		}
	}
}

// versionSlots is about 7 MB of records. It has room for the pages that a release checks at once, each of which is looked up six times.
const versionSlots = 16384

// A versionCache holds the decoded records of versions that other boxes ask for, or tell of. It is used as a newestCache is.
type versionCache [versionSlots]atomic.Pointer[object.Record]

func (c *versionCache) get(v object.Version) *object.Record {
	if r := c[v%versionSlots].Load(); r != nil && r.Version == v {
		return r
	}
	return nil
}

func (c *versionCache) put(r *object.Record) { c[r.Version%versionSlots].Store(r) }

func (c *versionCache) forget(v object.Version) { c[v%versionSlots].Store(nil) }

func (c *versionCache) clear() {
	for slot := range c {
		c[slot].Store(nil)
	}
}
