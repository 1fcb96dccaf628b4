package store

import (
	"bytes"
	"hash/maphash"
	"iter"
	"slices"
	"sort"
	"sync"

	"harborline.example/tidewater/internal/object"
)

// indexShards leaves about 30 entries in each at a million copies, so that a search misses the cache only a few times.
const indexShards = 1 << 15

// An index has an entry for each upload that has a file or a sidecar. It is a set of short sorted lists, since a map
// would take up to twice the room.
type index struct {
	seed maphash.Seed

	mu     sync.RWMutex // never held across I/O
	shards map[uint64][]file
	files  int
}

func newIndex() *index { return &index{seed: maphash.MakeSeed(), shards: map[uint64][]file{}} }

func (x *index) shardOf(upload object.UploadID) uint64 {
	return maphash.Comparable(x.seed, upload) % indexShards
}

func search(shard []file, upload object.UploadID) (int, bool) {
	return sort.Find(len(shard), func(i int) int { return bytes.Compare(upload[:], shard[i].upload[:]) })
}

// get returns an upload's entry, or the zero one.
func (x *index) get(upload object.UploadID) file {
	x.mu.RLock()
	defer x.mu.RUnlock()
	shard := x.shards[x.shardOf(upload)]
	if i, found := search(shard, upload); found {
		return shard[i]
	}
	return file{}
}

// edit changes an upload's entry, atomically. change must not block.
func (x *index) edit(upload object.UploadID, change func(file) file) {
	x.mu.Lock()
	defer x.mu.Unlock()
	number := x.shardOf(upload)
	shard := x.shards[number]
	i, found := search(shard, upload)
	var was file
	if found {
		was = shard[i]
	}
	now := change(was)
	now.upload = upload
	if was.exists() {
		x.files--
	}
	if now.exists() {
		x.files++
	}
	isNeeded := now.exists() || now.sidecar != slot{}
	switch {
	case found && isNeeded:
		shard[i] = now
	case found:
		x.shards[number] = refit(slices.Delete(shard, i, i+1))
	case isNeeded:
		x.shards[number] = slices.Insert(refit(shard), i, now)
	}
}

// refit gives a shard an eighth to spare if it is full or half empty. Append would double it.
func refit(shard []file) []file {
	if len(shard) < cap(shard) && len(shard) >= cap(shard)/2 {
		return shard
	}
	return append(slices.Grow([]file(nil), len(shard)+len(shard)/8+1), shard...)
}

// all yields every entry, in no order. It copies one shard at a time, and holds no lock while it yields.
func (x *index) all() iter.Seq[file] {
	return func(yield func(file) bool) {
		var shard []file
		for number := range uint64(indexShards) {
			x.mu.RLock()
			shard = append(shard[:0], x.shards[number]...)
			x.mu.RUnlock()
			for _, e := range shard {
				if !yield(e) {
					return
				}
			}
		}
	}
}

func (x *index) countFiles() int {
	x.mu.RLock()
	defer x.mu.RUnlock()
	return x.files
}
