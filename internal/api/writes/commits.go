package writes

import (
	"hash/maphash"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"harborline.example/tidewater/internal/object"
)

const (
	// mostRemembered commits, of about 180 bytes each, are the largest release and the names that a box writes in some minutes.
	mostRemembered = object.MaxReleaseFiles + 16_384
	// scopes is so many more than the tokens and buckets that write at one box that two seldom share one.
	scopes = 4096
)

// commits remembers, for a name and a token, the latest write to commit. A write may lie unread for any time, so what
// is pushed out is not forgotten, but counts for every name of its token and bucket. That errs only toward refusing.
type commits struct {
	seed      maphash.Seed
	byName    *lru.Cache[uint64, scopedCommit]
	pushedOut [scopes]commit
}

type commit struct{ arrived, ended time.Time }

type scopedCommit struct {
	commit
	scope uint64
}

func newCommits() *commits {
	c := &commits{seed: maphash.MakeSeed()}
	c.byName, _ = lru.NewWithEvict(mostRemembered, c.pushOut) // fails only for a size below one
	return c
}

func (c *commits) note(name object.Name, token string, done commit) {
	key := c.hash(string(name), token)
	if latest, _ := c.byName.Peek(key); !latest.arrived.After(done.arrived) {
		c.byName.Add(key, scopedCommit{commit: done, scope: c.scopeOf(name, token)})
	}
}

func (c *commits) pushOut(_ uint64, old scopedCommit) {
	c.pushedOut[old.scope] = c.pushedOut[old.scope].merge(old.commit)
}

// latestOf is no earlier than any commit of a name and token.
func (c *commits) latestOf(name object.Name, token string) commit {
	latest, _ := c.byName.Peek(c.hash(string(name), token))
	return latest.merge(c.pushedOut[c.scopeOf(name, token)])
}

func (c *commits) scopeOf(name object.Name, token string) uint64 {
	return c.hash(name.Bucket(), token) % scopes
}

// hash stands for a name, which would keep its whole request's line alive.
func (c *commits) hash(name, token string) uint64 {
	return maphash.Comparable(c.seed, [...]string{name, token})
}

func (c commit) merge(other commit) commit {
	return commit{arrived: laterOf(c.arrived, other.arrived), ended: laterOf(c.ended, other.ended)}
}

func laterOf(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
