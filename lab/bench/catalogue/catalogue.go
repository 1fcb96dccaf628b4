// Package catalogue is the lab's own knowledge of what it has published, or is about to:
// the truth against which answers and files are checked.
package catalogue

import (
	"slices"
	"sync"
	"time"

	"harborline.example/tidewater/lab/bench/content"
)

// A Catalogue is safe for concurrent use.
type Catalogue struct {
	mu     sync.RWMutex
	names  map[string]*Name
	prints map[content.Fingerprint]content.Content
}

// New makes an empty Catalogue.
func New() *Catalogue {
	return &Catalogue{names: map[string]*Name{}, prints: map[content.Fingerprint]content.Content{}}
}

// Name returns what is known of a name, which may be nothing yet.
func (c *Catalogue) Name(name string) *Name {
	c.mu.RLock()
	n := c.names[name]
	c.mu.RUnlock()
	if n != nil {
		return n
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.names[name] == nil {
		c.names[name] = &Name{ID: int32(len(c.names))}
	}
	return c.names[name]
}

// Expect announces a publish. It must be called before any of its bytes are sent.
func (c *Catalogue) Expect(publish content.Content) {
	fingerprint := publish.Fingerprint()
	if known, _ := c.Identify(fingerprint); known == publish {
		return
	}
	n := c.Name(publish.Name)
	n.mu.Lock()
	n.unnumbered = append(n.unnumbered, publish)
	n.mu.Unlock()
	c.mu.Lock()
	c.prints[fingerprint] = publish
	c.mu.Unlock()
}

// Identify finds the publish that a file with this fingerprint would be a copy of.
func (c *Catalogue) Identify(f content.Fingerprint) (content.Content, bool) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	publish, ok := c.prints[f]
	return publish, ok
}

// A Name is one name's publishes.
type Name struct {
	// ID is small, and unique to the name.
	ID int32

	mu sync.Mutex
	// unnumbered are the publishes whose version is not known. One whose
	// acknowledgement was lost stays here, since it may yet be read.
	unnumbered []content.Content
	numbered   []numbered
	// newest is the highest version acknowledged, and firstAt the time of the first acknowledgement.
	newest  uint64
	firstAt time.Duration
}

type numbered struct {
	version uint64
	content.Content
}

// Acknowledge records a publish's version, and returns the time of the acknowledgement.
// It reads the clock under the lock, so that every read due after that time knows of it.
func (n *Name) Acknowledge(publish content.Content, version uint64, now func() time.Duration) time.Duration {
	n.mu.Lock()
	defer n.mu.Unlock()
	at := now()
	if n.newest == 0 {
		n.firstAt = at
	}
	n.newest = max(n.newest, version)
	n.numberLocked(publish, version)
	return at
}

// Number records that a version's bytes proved to be those of publish.
func (n *Name) Number(publish content.Content, version uint64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.numberLocked(publish, version)
}

func (n *Name) numberLocked(publish content.Content, version uint64) {
	if i := slices.Index(n.unnumbered, publish); i >= 0 {
		n.unnumbered = slices.Delete(n.unnumbered, i, i+1)
		n.numbered = append(n.numbered, numbered{version, publish})
	}
}

// Newest is the highest version acknowledged so far, or zero.
func (n *Name) Newest() uint64 {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.newest
}

// AcknowledgedBy reports whether any publish had been acknowledged at that time.
func (n *Name) AcknowledgedBy(at time.Duration) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.newest != 0 && n.firstAt <= at
}

// Candidates lists the publishes that a version could be. known is true if its publish is certain.
// A read may overtake the acknowledgement, and then only its bytes can tell.
func (n *Name) Candidates(version uint64) (publishes []content.Content, known bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, p := range slices.Backward(n.numbered) {
		if p.version == version {
			return []content.Content{p.Content}, true
		}
	}
	return slices.Clone(n.unnumbered), false
}

// Earliest is the number of the first publish that could be version least or newer, and for which match holds; or zero.
func (n *Name) Earliest(least uint64, match func(content.Content) bool) (number uint64) {
	n.mu.Lock()
	defer n.mu.Unlock()
	consider := func(c content.Content) {
		if match(c) && (number == 0 || c.Number < number) {
			number = c.Number
		}
	}
	for _, c := range n.unnumbered {
		consider(c)
	}
	for _, p := range n.numbered {
		if p.version >= least {
			consider(p.Content)
		}
	}
	return number
}
