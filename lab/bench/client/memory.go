package client

import "sync"

// memory is the newest version of each name that each client has seen. Its maps hold
// no pointers, so that millions of entries cost the garbage collector nothing.
type memory [64]struct {
	sync.Mutex
	seen map[memoryKey]uint64
}

type memoryKey struct {
	client int64
	name   int32
}

func (m *memory) recall(client int64, name int32) uint64 {
	shard := &m[uint64(client)%uint64(len(m))]
	shard.Lock()
	defer shard.Unlock()
	return shard.seen[memoryKey{client, name}]
}

func (m *memory) note(client int64, name int32, version uint64) {
	shard := &m[uint64(client)%uint64(len(m))]
	shard.Lock()
	defer shard.Unlock()
	if shard.seen == nil {
		shard.seen = map[memoryKey]uint64{}
	}
	key := memoryKey{client, name}
	shard.seen[key] = max(shard.seen[key], version)
}
