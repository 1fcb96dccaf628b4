package catalog

import (
	"hash/maphash"
	"maps"
	"slices"
)

// mapShards keeps a change among 100,000 keys to copying a few hundred.
const mapShards = 256

var shardSeed = maphash.MakeSeed()

// A shardedMap is read with no lock, so a change makes a new one, which shares all but one shard with the old. The zero value is empty.
type shardedMap[V any] [mapShards]map[string]V

func shardOf(key string) uint64 { return maphash.String(shardSeed, key) % mapShards }

func (m *shardedMap[V]) find(key string) (value V, exists bool) {
	value, exists = m[shardOf(key)][key]
	return value, exists
}

func (m *shardedMap[V]) get(key string) V { return m[shardOf(key)][key] }

// own gives a key's shard, to be changed in a copy of the map that nobody reads yet.
func (m *shardedMap[V]) own(key string) map[string]V {
	shard := map[string]V{}
	maps.Copy(shard, m[shardOf(key)])
	m[shardOf(key)] = shard
	return shard
}

// fill sets a key of a map that shares nothing, and that nobody reads yet.
func (m *shardedMap[V]) fill(key string, value V) {
	shard := &m[shardOf(key)]
	if *shard == nil {
		*shard = map[string]V{}
	}
	(*shard)[key] = value
}

// all yields the entries in no order.
func (m *shardedMap[V]) all(yield func(string, V) bool) {
	for _, shard := range m {
		for key, value := range shard {
			if !yield(key, value) {
				return
			}
		}
	}
}

func (m *shardedMap[V]) sortedKeys() (keys []string) {
	for key := range m.all {
		keys = append(keys, key)
	}
	slices.Sort(keys)
	return keys
}
