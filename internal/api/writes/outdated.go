package writes

import (
	"hash/maphash"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"harborline.example/tidewater/internal/object"
)

// mostRemembered commits, of about 150 bytes each, are the names that a box writes in some minutes.
const mostRemembered = 16_384

// Committed says that the write has changed what its name holds. That outdates its token's earlier writes: those that
// are open now, and those that the port has yet to come to. One that is outdated is refused if its client has left.
func (t *Turn) Committed() {
	t.queue.mu.Lock()
	defer t.queue.mu.Unlock()
	turns := t.queue.byName[t.name]
	for _, earlier := range turns[:slices.Index(turns, t)] {
		earlier.isOutdated = earlier.isOutdated || earlier.token == t.token
	}
	t.queue.commits.note(t)
}

// overtakerLocked gives a later write that has gone ahead of t, and is committing. How that ends decides whether t may.
func (t *Turn) overtakerLocked(now time.Time) *Turn {
	turns := t.queue.byName[t.name]
	for _, later := range turns[slices.Index(turns, t)+1:] {
		if later.state == committing && later.token == t.token && t.hasLeftLocked(now) {
			return later
		}
	}
	return nil
}

// identifyLocked gives a write its token, whose later ones may have committed already.
func (t *Turn) identifyLocked(token string) {
	t.token = token
	t.isOutdated = t.isOutdated || t.queue.commits.hasLaterThan(t.name, token, t.sentBy)
}

func earlierOf(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

// commits remembers, for a name and a token, when the latest write to commit had arrived.
type commits struct {
	seed    maphash.Seed
	arrived *lru.Cache[uint64, time.Time]
}

func newCommits() commits {
	arrived, _ := lru.New[uint64, time.Time](mostRemembered) // fails only for a size below one
	return commits{seed: maphash.MakeSeed(), arrived: arrived}
}

// keyOf is a hash, since a name would keep its whole request's line alive.
func (c commits) keyOf(name object.Name, token string) uint64 {
	type writer struct {
		name  object.Name
		token string
	}
	return maphash.Comparable(c.seed, writer{name: name, token: token})
}

func (c commits) note(t *Turn) {
	if !c.hasLaterThan(t.name, t.token, t.arrived) {
		c.arrived.Add(c.keyOf(t.name, t.token), t.arrived)
	}
}

func (c commits) hasLaterThan(name object.Name, token string, than time.Time) bool {
	latest, _ := c.arrived.Peek(c.keyOf(name, token))
	return latest.After(than)
}
