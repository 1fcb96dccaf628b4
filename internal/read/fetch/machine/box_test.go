package machine

import (
	"maps"
	"slices"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// A box drives a Machine and its Transfers as package fetch does, but lets events of several versions come before one Flush.
type box struct {
	*Machine
	step      *Step
	transfers map[object.Version]*Transfer
	// locks counts the times that the Machine's lock has been taken.
	locks int
}

func newBox(view View) *box {
	b := &box{transfers: map[object.Version]*Transfer{}}
	b.Machine = New(view, b)
	b.step = b.NewStep()
	return b
}

func (b *box) Lock()   { b.locks++ }
func (b *box) Unlock() {}

func (b *box) on(v object.Version, now time.Duration) *Step {
	if b.transfers[v] == nil {
		b.transfers[v] = new(Transfer)
	}
	b.step.Begin(b.transfers[v], now)
	return b.step
}

func (b *box) Want(w Want, hashes object.ChunkHashes, now time.Duration) {
	b.on(w.Record.Version, now).Want(&w, hashes)
}

func (b *box) Leave(who any, v object.Version, chunk int) { b.on(v, b.step.now).Leave(who, chunk) }

func (b *box) Refused(from roster.Box, v object.Version, chunk int, why Refusal, instead []Source) {
	b.on(v, b.step.now).Refused(from, chunk, why, instead)
}

func (b *box) Found(search Search, sources []Source, err error, now time.Duration) {
	b.on(search.Record.Version, now).Found(search, sources, err)
}

// ring rings each Transfer's own alarm that is due.
func (b *box) ring(now time.Duration) {
	for _, v := range slices.Sorted(maps.Keys(b.transfers)) {
		if at := b.on(v, now).RingAt(); at != 0 && at <= now {
			b.step.Ring()
		}
	}
}

func (b *box) Tick(now time.Duration) {
	b.ring(now)
	if len(b.agenda) > 0 {
		b.step.Begin(nil, now)
		b.step.Tick()
	}
}

// Flush gives the soonest of all the alarms as its Wake.
func (b *box) Flush(now time.Duration) Effects {
	b.step.now = now
	if len(b.agenda) > 0 {
		b.step.Begin(nil, now)
	}
	effects := b.step.Flush()
	b.step.End()
	for v, t := range b.transfers {
		if len(t.jobs) == 0 {
			delete(b.transfers, v)
		} else if !t.isJoined && (effects.Wake == 0 || t.due < effects.Wake) {
			effects.Wake = t.due
		}
	}
	return effects
}

// appendIf appends the sources that use the uplink, or those that don't.
func appendIf(usesUplink bool, to, sources []Source) []Source {
	for _, s := range sources {
		if s.usesUplink() == usesUplink {
			to = append(to, s)
		}
	}
	return to
}
