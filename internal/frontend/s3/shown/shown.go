// Package shown remembers which stale version a publisher was last shown of a name.
//
// No stock tool reads the mark on a stale answer, and some go on to delete the name, or to rewrite its headers, for what they read.
package shown

import (
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2/simplelru"

	"harborline.example/tidewater/internal/object"
)

const (
	// maxReads are remembered, in about five megabytes at most.
	maxReads = 4096
	// life outlasts a stock tool's retries. A later write is taken to have nothing to do with the read.
	life = 10 * time.Minute
)

// A Reader is whoever reads one name from one address with one key.
type Reader struct {
	Address string
	Key     string
	Name    object.Name
}

type read struct {
	version object.Version
	at      time.Time
}

// A Memory is one box's record of its stale answers.
type Memory struct {
	mu    sync.Mutex
	reads *lru.LRU[Reader, read]
}

// New makes an empty Memory.
func New() *Memory {
	reads, _ := lru.NewLRU[Reader, read](maxReads, nil) // which fails only for a size of zero
	return &Memory{reads: reads}
}

// Note records a stale answer.
func (m *Memory) Note(who Reader, version object.Version, now time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.reads.Add(who, read{version: version, at: now})
}

// Forget is for a reader that has since read or written the newest version.
func (m *Memory) Forget(who Reader) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.reads.Remove(who)
}

// Stale gives the version of a reader's last answer, if that was stale and recent.
func (m *Memory) Stale(who Reader, now time.Time) (object.Version, bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	last, known := m.reads.Peek(who)
	return last.version, known && now.Sub(last.at) < life
}
