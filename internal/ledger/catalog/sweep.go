package catalog

import (
	"math"
	"strings"

	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/object"
)

// Expiry and retention have no entries of their own. Each tick begins a sweep: every box works out from its own catalogue what
// has fallen due, and all get the same answer. One entry does a bounded part of that, and the leader adds OpSweeps until it is done.

// OpSweep is the leader's. It goes on with whatever has fallen due.
const OpSweep Op = 56

// sweeps has a queue of buckets by when each is next due, and each bucket's progress.
const sweeps tables.Table = 'c'

const (
	queuePrefix    = "q" // the ledger's time, a position, bucket → present
	progressPrefix = "p" // bucket → progress

	// sweepSteps bounds one entry's work, to a few milliseconds. A step is a look at a bucket or an event, or an erasure.
	sweepSteps = 512
	// eventsAtOnce are read from a timeline with one search.
	eventsAtOnce = 64
)

// A cursor goes along a timeline some period behind the present, and has each record that it passes looked at.
type cursor struct {
	timeline timeline
	// periodMs is zero if the policy has no use for the cursor.
	periodMs func(policy) int64
	// visit reports false if the steps ran out, and it must be called again.
	visit func(*sweep, *object.Record) bool
}

func expiryPeriod(p policy) int64 { return p.ExpiryMs }
func keepPeriod(p policy) int64   { return p.KeepMs }
func forgetPeriod(policy) int64   { return forgetAfterMs }

// countPeriod makes a publish due at the next tick. A count needs no margin for a stamp that is early.
func countPeriod(p policy) int64 {
	if p.KeepVersions == 0 {
		return 0
	}
	return 1 - MaxStep.Milliseconds()
}

// cursors' order is that of progress.From, which is on disks.
var cursors = [cursorCount]cursor{
	{timeline: publishes, periodMs: expiryPeriod, visit: (*sweep).expire},
	{timeline: publishes, periodMs: keepPeriod, visit: (*sweep).age},
	{timeline: deletions, periodMs: keepPeriod, visit: (*sweep).age},
	{timeline: publishes, periodMs: countPeriod, visit: (*sweep).prune},
	{timeline: deletions, periodMs: expiryPeriod, visit: (*sweep).expire},
	{timeline: deletions, periodMs: forgetPeriod, visit: (*sweep).retireDeletion},
}

const cursorCount = 6

// A progress is how far a bucket has been swept under one policy. Another policy begins again.
type progress struct {
	Policy policy `cbor:"1,keyasint"`
	// From has, for each cursor, the least that its next event can be.
	From [cursorCount][]byte `cbor:"2,keyasint"`
	// Aged is the last version that is known to be older than the policy's KeepMs.
	Aged object.Version `cbor:"3,keyasint,omitempty"`
	// RestartMs, unless zero, is when to begin again, for links that were passed over since a later deploy had carried them.
	RestartMs int64 `cbor:"4,keyasint,omitempty"`
	// Turn is the bucket's key in the queue, if it has been given one for a later time.
	Turn []byte `cbor:"5,keyasint,omitempty"`
}

// A sweep is one bucket's part of one entry.
type sweep struct {
	*step
	progress
	bucket    string
	stepsLeft int
	// carriedMs is what dateRelease gave.
	carriedMs int64
	// forgotten is the latest deletion among the names that it has dropped.
	forgotten object.Version
	// hasEndedRelease is set once the bucket's present release has been looked through.
	hasEndedRelease bool
}

func queueKey(atMs int64, position object.Version, bucket string) string {
	return queuePrefix + numberKey(uint64(atMs)) + numberKey(position) + bucket
}

// sweepSoon has the next tick look at a bucket, which has a new record or new settings.
func (s *step) sweepSoon(bucket string) {
	if key := queueKey(s.Time.ElapsedMs+1, 0, bucket); s.Format >= Format4 && s.Get(sweeps, key) == nil {
		s.Put(sweeps, key, []byte(present))
	}
}

// noteSetting follows any change of a setting.
func (s *step) noteSetting(key string) {
	s.lacksTags = false
	s.noteAttestation(key)
	s.venuesChanged = s.venuesChanged || strings.HasPrefix(key, VenuePrefix)
	if bucket, isRule := strings.CutPrefix(key, RetentionPrefix); isRule {
		s.sweepSoon(bucket)
	}
}

// firstDue finds the key at the head of the queue, if its time has come.
func firstDue(v *tables.View, nowMs int64) (found string) {
	v.Ascend(sweeps, queuePrefix, func(key string, _ []byte) bool {
		if key < queuePrefix+numberKey(uint64(nowMs+1)) {
			found = key
		}
		return false
	})
	return found
}

// NeedsSweep reports whether an OpSweep would have anything to do.
func (c *Catalog) NeedsSweep() (needs bool) {
	isFrozen := c.ErasuresFrozen()
	hasAlarm := c.Alarm() != ""
	isHeld := isFrozen || hasAlarm || c.mirror().summary.awaitsFirstAttestation()
	c.store.View(func(v *tables.View) {
		needs = v.Get(sweeps, backfillKey) != nil || !isHeld && firstDue(v, mirrorOf(v).summary.Time.ElapsedMs) != ""
		needs = needs || !hasAlarm && (stagingsNeedSweep(v, isFrozen) || !isFrozen && hasGraceEnded(v))
	})
	return needs || c.mirror().summary.Ungrouped != 0 || len(c.mirror().summary.Switches) > 0
}

// sweep carries out an OpSweep, or a tick's share. During a hold no cursor moves.
func (s *step) sweep() {
	s.sweepSwitches()
	s.sweepStagings()
	if s.Format < Format4 || s.groupIntoCopysets() || s.backfill() || s.erasuresFrozen() || s.awaitsFirstAttestation() {
		return
	}
	firstChange := len(s.changes)
	for stepsLeft := sweepSteps; stepsLeft > 0; {
		key := firstDue(&s.View, s.Time.ElapsedMs)
		if key == "" {
			break
		}
		s.Delete(sweeps, key)
		w := sweep{step: s, bucket: key[len(queueKey(0, 0, "")):], stepsLeft: stepsLeft - 1}
		if switchOf(&s.View, w.bucket) == nil { // or else it is queued again once that is settled
			w.run()
		}
		stepsLeft = w.stepsLeft
	}
	for i := firstChange; i < len(s.changes); i++ {
		s.changes[i].ByRule = s.changes[i].Erased
	}
}

// run moves the bucket's cursors as far as time and steps allow, and queues the bucket for when they can next move.
// One that has a backlog goes behind all that are due, so it holds up no other.
func (w *sweep) run() {
	w.resume()
	nextMs := int64(math.MaxInt64)
	for i := range cursors {
		nextMs = min(nextMs, w.advance(cursors[i], &w.From[i]))
	}
	nextMs = min(nextMs, w.eraseLeftovers())
	w.saveHorizon()
	if w.RestartMs != 0 {
		nextMs = min(nextMs, w.RestartMs)
	}
	w.Turn = nil
	if nextMs < math.MaxInt64 {
		w.Turn = []byte(queueKey(max(nextMs, w.Time.ElapsedMs), w.Mark.Position, w.bucket))
		w.Put(sweeps, string(w.Turn), []byte(present))
	}
	if row := encodeRow(w.progress); string(row) != string(w.Get(sweeps, progressPrefix+w.bucket)) {
		w.Put(sweeps, progressPrefix+w.bucket, row)
	}
}

func (w *sweep) resume() {
	w.progress, _ = get[progress](&w.View, sweeps, progressPrefix+w.bucket)
	if len(w.Turn) > 0 {
		w.Delete(sweeps, string(w.Turn))
	}
	p := w.policyOf(w.bucket)
	if p != w.Policy || w.RestartMs != 0 && w.RestartMs <= w.Time.ElapsedMs {
		w.progress = progress{Policy: p}
	}
	if p.ExpiryMs > 0 {
		w.carriedMs = w.dateRelease(w.bucket)
	}
}

// advance moves one cursor, and returns the time at which its next event is due, or MaxInt64.
func (w *sweep) advance(c cursor, from *[]byte) (nextMs int64) {
	periodMs := c.periodMs(w.Policy)
	for periodMs != 0 {
		if next := event(*from); next != "" && !w.hasPassed(next.atMs(), periodMs) {
			return dueMs(next.atMs(), periodMs) // with no search, which would step over all that a faster cursor has deleted
		}
		events := w.eventsFrom(c.timeline, event(*from), periodMs)
		if len(events) == 0 {
			break
		}
		for _, e := range events {
			if !w.hasPassed(e.atMs(), periodMs) {
				*from = []byte(e[:numberKeyBytes])
				break
			}
			if w.stepsLeft <= 0 {
				return w.Time.ElapsedMs
			}
			if r, exists := e.record(&w.View, w.bucket); exists && !c.visit(w, &r) {
				return w.Time.ElapsedMs
			}
			w.stepsLeft--
			*from = append(append((*from)[:0], e...), 0)
		}
	}
	return math.MaxInt64
}

// eventsFrom reads the next few events of a timeline, as far as the first that is not due.
func (w *sweep) eventsFrom(t timeline, from event, periodMs int64) (events []event) {
	prefix := t.prefix(w.bucket)
	w.AscendPrefix(timelines, prefix, prefix+string(from), func(key string, _ []byte) bool {
		e := event(key[len(prefix):])
		events = append(events, e)
		return len(events) < eventsAtOnce && w.hasPassed(e.atMs(), periodMs)
	})
	return events
}

func (w *sweep) hasPassed(stampMs, periodMs int64) bool {
	return dueMs(stampMs, periodMs) <= w.Time.ElapsedMs
}
