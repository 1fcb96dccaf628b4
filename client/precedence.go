package client

import (
	"context"
	"sync"
)

// A Client gives no version that is older than one which it has given. So a download that lasts longer than its name
// stays unchanged would be overtaken every time, as by a watch. Once it has been, the name's new reads wait for it.

// A precedence is held by the downloads of one name that have been overtaken.
type precedence struct {
	holders int
	ended   chan struct{}
}

// precedences has those that are held, by name. The zero value is ready.
type precedences struct {
	mu     sync.Mutex
	byName map[string]*precedence
}

// take has a name's new reads wait, until release is called once.
func (ps *precedences) take(name string) (release func()) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if ps.byName == nil {
		ps.byName = map[string]*precedence{}
	}
	p := ps.byName[name]
	if p == nil {
		p = &precedence{ended: make(chan struct{})}
		ps.byName[name] = p
	}
	p.holders++
	return func() {
		ps.mu.Lock()
		defer ps.mu.Unlock()
		p.holders--
		if p.holders == 0 {
			delete(ps.byName, name)
			close(p.ended)
		}
	}
}

// await returns once a name's present precedence, if it has one, has ended.
func (ps *precedences) await(ctx context.Context, name string) error {
	ps.mu.Lock()
	p := ps.byName[name]
	ps.mu.Unlock()
	if p == nil {
		return nil
	}
	select {
	case <-p.ended:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
