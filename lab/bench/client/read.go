package client

import (
	"cmp"
	"context"
	"sync"
	"time"

	"harborline.example/tidewater/lab/bench/catalogue"
	"harborline.example/tidewater/lab/bench/history"
	"harborline.example/tidewater/lab/bench/workload"
)

// A read is one get, from when it is due until it ends, over however many boxes it tries.
// A silent box is not abandoned when the next is asked: their tries race, and the
// object's bytes count from whichever is further on.
type read struct {
	*Clients
	name      *catalogue.Name
	route     []*pool
	rider     *rider // nil if it has no connection of its own
	remembers bool
	exactly   uint64
	ctx       context.Context
	cancel    context.CancelFunc

	mu sync.Mutex
	// row.Outcome is empty until the read ends. row.Version is fixed by the first byte of the object.
	row   history.Row
	tries []*try
	// lastByte is when row.Bytes last grew.
	lastByte time.Duration
	brokeOff bool
	watchdog *time.Timer
}

func (r *read) run(ctx context.Context) history.Row {
	r.ctx, r.cancel = context.WithCancel(ctx)
	defer r.cancel()
	r.name = r.Catalogue.Name(r.row.Object)

	r.mu.Lock()
	now := r.Clock()
	r.row.Late = now - r.row.Due
	r.lastByte = r.row.Due
	if r.row.Late >= r.Patience.GiveUp {
		r.endLocked(history.Timeout, "the lab was too late to ask")
		r.mu.Unlock()
		return r.row
	}
	r.watchdog = time.AfterFunc(r.Patience.Silence, r.watch)
	first := r.nextTryLocked(now)
	r.row.MinVersion = first.least
	r.mu.Unlock()

	first.run()
	<-r.ctx.Done()

	r.mu.Lock()
	defer r.mu.Unlock()
	r.watchdog.Stop()
	r.endLocked(history.Broken, "the run was interrupted")
	return r.row
}

func (r *read) nextTryLocked(now time.Duration) *try {
	t := &try{read: r, pool: r.route[len(r.tries)], heard: now, version: r.exactly, asked: r.row.Range}
	if r.row.Bytes > 0 {
		t.version = r.row.Version
		t.resumeAt = r.row.Bytes
	} else if r.remembers {
		t.least = r.memory.recall(r.row.Client, r.name.ID)
	}
	if r.row.Op == workload.Call {
		// They would be taken as the service's versions.
		t.version = 0
		t.least = 0
	}
	if r.pinned && t.version == 0 {
		t.version = max(r.name.Newest(), t.least)
	}
	r.tries = append(r.tries, t)
	t.number = len(r.tries)
	r.row.Tries++
	return t
}

// watch runs whenever the read may have run out of patience.
func (r *read) watch() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.reviewLocked()
}

// reviewLocked asks the next box if all those asked so far have failed or are silent, or gives up.
func (r *read) reviewLocked() {
	if r.row.Outcome != "" || r.ctx.Err() != nil {
		return
	}
	now := r.Clock()
	open := false
	silentAt := now
	for _, t := range r.tries {
		if !t.failed {
			open = true
			silentAt = max(silentAt, t.heard+r.Patience.Silence)
		}
	}
	next := r.lastByte + r.Patience.GiveUp
	switch more := len(r.tries) < len(r.route); {
	case now >= next:
		r.endLocked(history.Timeout, r.row.Note)
	case more && silentAt <= now:
		t := r.nextTryLocked(now)
		t.hedge = open
		go t.run()
		next = min(next, now+r.Patience.Silence)
	case more:
		next = min(next, silentAt)
	case !open && r.brokeOff:
		r.endLocked(history.Broken, r.row.Note)
	case !open:
		r.endLocked(history.Refused, r.row.Note)
	}
	if r.row.Outcome != "" {
		r.cancel()
	} else {
		r.watchdog.Reset(next - now)
	}
}

// endLocked fixes the outcome, unless that has been done. The caller then cancels the other tries.
func (r *read) endLocked(outcome history.Outcome, note string) {
	if r.row.Outcome != "" {
		return
	}
	r.row.Outcome = outcome
	r.row.Note = note
	r.row.Finish = r.Clock() - r.row.Due
	if r.row.Bytes < history.WaitBytes {
		r.row.Wait = r.row.Finish
	}
}

// A verdict is how one try ended.
type verdict struct {
	outcome history.Outcome
	// final is set if the answer settles the read. Otherwise the next box may do better.
	final bool
	// later is set if the box says that its site-mates would do no better. The read has then failed.
	later bool
	note  string
	// excuse is the publish that makes a 416 right. Only the checker can tell whether it had begun.
	excuse uint64
}

func (r *read) conclude(t *try, v verdict) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.row.Outcome == "" {
		if t.status != 0 {
			r.row.AnsweredBy = t.pool.box
			r.row.Status = t.status
		}
		// Once bytes have come, a late "no" from a box that was asked earlier settles nothing.
		// A "later" always ends the read, as a workload's get is defined.
		if v.later || v.final && (r.row.Bytes == 0 || v.outcome == history.Wrong) {
			r.row.Version = max(r.row.Version, t.answered)
			r.row.Publish = cmp.Or(r.row.Publish, v.excuse)
			r.endLocked(v.outcome, v.note)
		} else {
			t.failed = true
			r.row.Note = v.note
			r.brokeOff = r.brokeOff || v.outcome == history.Broken
			r.reviewLocked()
		}
	}
	if r.row.Outcome != "" {
		r.cancel()
	}
}

// progress is a try's report that the first bytes of the read, of total, have been found right.
type progress struct {
	bytes, total int64
	publish      uint64
}

// advance reports whether the try should go on.
func (r *read) advance(t *try, p progress) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.row.Outcome != "" || r.row.Bytes > 0 && t.answered != r.row.Version {
		return false
	}
	now := r.Clock()
	t.heard = now
	if p.bytes <= r.row.Bytes && p.total > 0 {
		return true
	}
	if r.row.Bytes == 0 {
		if r.remembers {
			r.memory.note(r.row.Client, r.name.ID, t.answered)
		}
		r.row.Version = t.answered
		r.row.FirstFrom = t.pool.box
		r.row.FirstByte = now - r.row.Due
		r.row.Source = t.source
		r.row.MarkedStale = t.stale
	}
	if r.row.Bytes < history.WaitBytes {
		r.row.Wait = now - r.row.Due
	}
	r.row.Bytes = p.bytes
	r.row.Publish = p.publish
	r.lastByte = now
	r.row.AnsweredBy = t.pool.box
	r.row.Status = t.status
	if p.bytes == p.total {
		r.endLocked(history.OK, "")
		if p.total <= history.WaitBytes {
			r.row.Wait = r.row.Finish
		}
	}
	return r.row.Outcome == ""
}

// hear notes that a box has sent something, though perhaps none of the object.
func (r *read) hear(t *try) {
	r.mu.Lock()
	defer r.mu.Unlock()
	t.heard = r.Clock()
}
