package cache

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"harborline.example/tidewater/internal/sys/buffer"
)

const (
	// writeDelay gathers chunks to be written and synced together.
	writeDelay = time.Second
	// Gathering stops at gatheredBytes. If the disk falls maxUnwrittenBytes behind, nothing more is kept.
	gatheredBytes     = 1 << 20
	maxUnwrittenBytes = 16 << 20
	// Every wipeTicks, up to wipeBytes of dropped chunks are written over. By then new ones have taken the place of most.
	wipeTicks = 5
	wipeBytes = 8 << 20
)

// A batch is the chunks that are written and synced together. Its fields are guarded by the Cache's mu.
type batch struct {
	number uint64
	chunks map[chunkKey]buffer.Bytes
	// saved is nil until a reader waits for the batch. It ends when that is synced, or saveWait later.
	saved  context.Context
	finish context.CancelFunc
}

func (c *Cache) writeLaterLocked(key chunkKey, data buffer.Bytes) {
	c.gathering.chunks[key] = data.Hold()
	c.unwrittenBytes += len(data.Data)
	c.flushLaterLocked()
	if c.unwrittenBytes > gatheredBytes {
		signal(c.flushWanted)
	}
}

func (c *Cache) flushLaterLocked() {
	if !c.isFlushDue {
		c.isFlushDue = true
		c.flushTimer.Reset(writeDelay)
	}
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// unwrittenLocked is a chunk that is held, and has yet to be written, or else is empty. It gives no reference.
func (c *Cache) unwrittenLocked(key chunkKey) buffer.Bytes {
	if data, ok := c.gathering.chunks[key]; ok {
		return data
	}
	if data, ok := c.flushing.chunks[key]; ok {
		return data
	}
	return c.refused[key]
}

func (c *Cache) removeUnwrittenLocked(from *batch, key chunkKey) {
	data := from.chunks[key]
	delete(from.chunks, key)
	c.unwrittenBytes -= len(data.Data)
	data.Release()
}

// Run keeps the disk and memory up to date until ctx ends, and then writes what is left.
func (c *Cache) Run(ctx context.Context) {
	var tending sync.WaitGroup
	defer tending.Wait()
	defer c.closePack()
	defer c.wipe()
	defer c.Flush()
	tending.Go(func() { c.tend(ctx) })
	for ticks := 0; ; {
		select {
		case <-c.flushTimer.C:
		case <-c.flushWanted:
		case <-c.ticked:
			ticks++
			if ticks%wipeTicks == 0 {
				c.wipe()
			}
			c.closePack()
			c.keepHeadroom()
			continue
		case <-ctx.Done():
			return
		}
		c.Flush()
		c.tidy()
	}
}

func (c *Cache) wipe() {
	c.writing.Lock()
	defer c.writing.Unlock()
	_ = errors.Join(c.pack.Wipe(wipeBytes), c.pack.Sync()) // nothing that is held depends on it
}

func (c *Cache) closePack() {
	c.writing.Lock()
	defer c.writing.Unlock()
	c.pack.Close()
}

// Flush writes and syncs what has been put and dropped so far. If any chunk can't be written, it counts a loss.
func (c *Cache) Flush() {
	c.writing.Lock()
	defer c.writing.Unlock()
	c.mu.Lock()
	deleteDropped := c.takeDroppedLocked()
	c.flushing = c.gathering
	c.gathering = batch{number: c.flushing.number + 1, chunks: map[chunkKey]buffer.Bytes{}}
	c.isFlushDue = false
	c.flushTimer.Stop()
	select {
	case <-c.flushWanted:
	default:
	}
	keys := slices.SortedFunc(maps.Keys(c.flushing.chunks), func(a, b chunkKey) int {
		return cmp.Or(cmp.Compare(a.Version, b.Version), a.Chunk-b.Chunk)
	})
	c.mu.Unlock()

	deleteDropped()
	for _, key := range keys {
		c.write(key)
	}
	c.writeRefused()
	_ = c.pack.Sync() // a disk that fails refuses no read, and every chunk is verified when it is read

	c.mu.Lock()
	defer c.mu.Unlock()
	c.syncedBatch = c.flushing.number
	if c.flushing.saved != nil {
		c.wasSaveSlow = c.flushing.saved.Err() != nil
		c.flushing.finish()
	}
}

// write moves a chunk of the batch that is being flushed into the pack, unless it has been dropped.
func (c *Cache) write(key chunkKey) {
	c.mu.RLock()
	data := c.flushing.chunks[key].Hold()
	reserved := c.reserved
	c.mu.RUnlock()
	if data.Data == nil {
		return
	}
	defer data.Release()
	err := c.pack.Put(key, data.Data, reserved)

	c.mu.Lock()
	defer c.mu.Unlock()
	if _, isHeld := c.flushing.chunks[key]; isHeld && err != nil {
		c.keepRefusedLocked(key, data)
	}
	c.removeUnwrittenLocked(&c.flushing, key)
}

// takeDroppedLocked empties the list of what the pack has yet to delete, and returns what does that. Hold writing until it has been called.
func (c *Cache) takeDroppedLocked() (deleteDropped func()) {
	dropped := c.dropped
	c.dropped = nil
	return func() {
		for _, key := range dropped {
			c.pack.Delete(key)
		}
	}
}
