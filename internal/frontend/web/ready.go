package web

import (
	"context"
	"hash/maphash"
	"net/http"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/auth/session"
	"harborline.example/tidewater/internal/frontend/web/rules"
	"harborline.example/tidewater/internal/httpd/reply"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/buffer"
)

// Most of a small hit's cost is working out an answer that the last rider was given too. So what a read has decided is kept, and
// is given again for as long as all that it rested on still holds: the box is fresh, the name and the buckets' settings are as they
// were, and the client has seen nothing that the box hasn't. Nothing is decided here. In any doubt, the read takes its usual way.

const (
	// readySlots answers take about 8 MB.
	readySlots = 8192
	// maxReadyHostBytes is a DNS name and a port. A path is bounded by its key.
	maxReadyHostBytes = 260
)

// A ReadyLedger is what ReadyAnswers need of the ledger.
type ReadyLedger interface {
	CaughtUp(context.Context) error
	Fresh(context.Context) bool
	Position() object.Version
	IsUnconfirmed(object.Version) bool
	// SettingsStamp is equal to an earlier one only if no bucket's settings, release or host names have changed since.
	SettingsStamp() any
	Newest(object.Name) (object.Record, bool)
	Lookup(object.Version) (object.Record, bool)
}

// Hits are the bytes that the box has.
type Hits interface {
	// Has reports whether it has all of a span.
	Has(*object.Record, object.Span) bool
	// Keeps reports whether it has a version of one chunk in a copy, and not in memory alone.
	Keeps(*object.Record) bool
	// Hit gives a span that lies in one chunk, and counts that as a client's read.
	Hit(*object.Record, object.Span) (buffer.Bytes, bool)
}

// ReadyAnswers are the answers to plain reads of small, public objects that are read often. They hold none of the objects' bytes.
type ReadyAnswers struct {
	ledger ReadyLedger
	hits   Hits
	seed   maphash.Seed
	slots  [readySlots]readySlot
}

// NewReadyAnswers has none yet.
func NewReadyAnswers(ledger ReadyLedger, hits Hits) *ReadyAnswers {
	return &ReadyAnswers{ledger: ledger, hits: hits, seed: maphash.MakeSeed()}
}

// has takes the bytes to be on the box if there is no way to know.
func (r *ReadyAnswers) has(rec *object.Record, span object.Span) bool {
	return r == nil || r.hits.Has(rec, span)
}

// An address is all of a plain request that bears on its answer, but for its cookies.
type address struct {
	host, path string
	encoding   object.Encoding
}

// A readySlot is given to an address that is read twice running, so one that is seldom read costs nothing and displaces nothing.
type readySlot struct {
	answer   atomic.Pointer[readyAnswer]
	lastRead atomic.Uint64 // an address's hash
}

// A readyAnswer is shared by its readers. Only its position changes.
type readyAnswer struct {
	address
	// position is the last at which it was found to be right, and settingsStamp is the ledger's from before it was worked out.
	position      atomic.Uint64
	settingsStamp any
	name          object.Name
	version       object.Version
	// stored is the version that has the bytes.
	stored     object.Record
	siteBucket string
	shown      session.Versions
	noCookie   bool
	// meta are the publisher's headers, and headers the others, but for cookies.
	headers, meta []rules.Header
}

// isPlain reports whether a read is a GET of all of the newest version, with nothing else to bear on its answer.
// A preference for waiting has no bearing on an answer that is at hand.
func (a *ask) isPlain() bool {
	return a.conditions == conditions{prefer: a.prefer} && a.rawQuery == "" && !a.head && !a.namesBucket && len(a.host) <= maxReadyHostBytes
}

// find gives a read's answer if that is ready. If not, it may give the lookup a vacancy.
func (r *ReadyAnswers) find(ctx context.Context, a *ask, l *lookup) *readyAnswer {
	if r == nil || !a.isPlain() {
		return nil
	}
	position := r.ledger.Position()
	if !l.jar.IsWithin(position) {
		return nil
	}
	stamp := r.ledger.SettingsStamp()
	at := address{host: a.host, path: a.path, encoding: a.encoding}
	hash := maphash.Comparable(r.seed, at)
	slot := &r.slots[hash%readySlots]
	isRepeat := slot.lastRead.Load() == hash
	if !isRepeat {
		slot.lastRead.Store(hash)
	}
	ready := slot.answer.Load()
	if ready != nil && ready.address == at && ready.settingsStamp == stamp && r.isNewest(ready, position) {
		if r.ledger.CaughtUp(ctx) != nil || !r.ledger.Fresh(ctx) || r.ledger.Position() != position { // either may have waited for news
			return nil
		}
		return ready
	}
	if isRepeat {
		l.vacancy = vacancy{slot: slot, position: position, settingsStamp: stamp, encoding: a.encoding}
	}
	return nil
}

// isNewest reports whether the entries up to a position have left an answer's name and bytes
// alone, and put them in no doubt.
func (r *ReadyAnswers) isNewest(ready *readyAnswer, position object.Version) bool {
	// The name is looked up at any position, since that brings in an entry for it that the ledger has deferred.
	if newest, _ := r.ledger.Newest(ready.name); newest.Version != ready.version {
		return false
	}
	if ready.position.Load() == uint64(position) {
		return true
	}
	_, isKept := r.ledger.Lookup(ready.stored.Version)
	if !isKept || r.ledger.IsUnconfirmed(ready.version) {
		return false
	}
	ready.position.Store(uint64(position))
	return true
}

// sendReady answers a read, unless the box no longer has the bytes.
func (fe *Frontend) sendReady(w http.ResponseWriter, add adder, jar *session.Jar, ready *readyAnswer, began time.Time) (isSent bool) {
	answer := api.Answer{Span: object.Span{Length: ready.stored.Size}, Source: api.FromBox}
	bytes, ok := fe.cfg.Ready.hits.Hit(&ready.stored, answer.Span)
	if !ok {
		return false
	}
	answer.Record.Name = ready.name
	answer.First = bytes.Data
	answer.FirstRef = bytes.Ref
	fe.cfg.Tally.Read(&answer, nil, time.Since(began))
	for _, h := range ready.headers {
		add(h.Name, h.Value)
	}
	for _, h := range ready.meta {
		w.Header().Set(h.Name, h.Value)
	}
	if !ready.noCookie {
		jar.Show(&ready.shown)
		addCookies(add, jar, reply.HeaderBytes(w))
	}
	w.WriteHeader(http.StatusOK)
	reply.Body(w, &answer)
	return true
}
