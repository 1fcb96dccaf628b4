package service

import (
	"sync"
	"time"

	"harborline.example/tidewater/internal/object"
)

// A box's room for services and for calls is shared between buckets, so that one bucket's callers can't shut the rest out.
// Package sandbox does the same for workers.

// victimLocked picks the copy that makes way for a newcomer, if any may. One that is out of use goes first. Unless a call
// is waiting no other does, or services would take turns to compile. Next is the least called of the bucket that has most.
func (s *Services) victimLocked(newcomer object.Name, callWaiting bool) (victim *hosted) {
	now := time.Now()
	hosts := map[string]int{}
	for name := range s.hosted {
		hosts[name.Bucket()]++
	}
	best := 0
	for name, h := range s.hosted {
		lead := hosts[name.Bucket()] - hosts[newcomer.Bucket()]
		rank := 2 * hosts[name.Bucket()]
		switch {
		case h.calls == 0 && !h.copy.NeedsWorker(now):
			rank = 2 * (maxHosted + 1)
		case !callWaiting || lead < 0:
			continue
		case h.calls == 0:
			rank++
		case lead < 2: // a copy with calls in hand goes only if that makes the shares more even
			continue
		}
		if rank > best || rank == best && h.copy.Poorer(victim.copy) {
			victim = h
			best = rank
		}
	}
	return victim
}

// callSlots bounds the calls in hand. A bucket may have no more than it leaves free.
type callSlots struct {
	mu       sync.Mutex
	taken    int
	byBucket map[string]int
}

func (c *callSlots) take(bucket string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.byBucket[bucket] >= maxCalls-c.taken {
		return false
	}
	if c.byBucket == nil {
		c.byBucket = map[string]int{}
	}
	c.byBucket[bucket]++
	c.taken++
	return true
}

func (c *callSlots) free(bucket string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.taken--
	c.byBucket[bucket]--
	if c.byBucket[bucket] == 0 {
		delete(c.byBucket, bucket)
	}
}
