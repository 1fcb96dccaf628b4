package web

import (
	"strings"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/frontend/web/rules"
	"harborline.example/tidewater/internal/frontend/web/site"
	"harborline.example/tidewater/internal/object"
)

// A vacancy is where a read may leave its answer ready, and how the ledger stood before it began. Most reads have the zero one.
type vacancy struct {
	slot          *readySlot
	position      object.Version
	settingsStamp any
	// encoding is the client's own. A site's rules may change the ask's.
	encoding object.Encoding
}

// isRepeatable reports whether what a read has found rests only on its name's newest record and the settings, and is one chunk on this box.
func (l *lookup) isRepeatable(a *ask) bool {
	answer := &l.answer
	isOwnFile := a.target.Kind == site.Own && len(a.target.Passed) == 0
	isBestChoice := !answer.Stale && (answer.Encoding == a.encoding || answer.Record.Variant(a.encoding) == 0)
	isSmallHit := answer.Source == api.FromBox && 0 < answer.Span.Length && answer.Span.Length <= object.ChunkBytes
	mayExpire := l.resolved.Settings.Origin != "" || answer.Record.Origin != nil
	isPrivate := l.resolved.Settings.Private || answer.Private
	return isOwnFile && isBestChoice && isSmallHit && !mayExpire && !isPrivate
}

// draft begins the ready answer of a read that is about to be answered, or gives nil if there is to be none.
func (r *ReadyAnswers) draft(a *ask, l *lookup) *readyAnswer {
	if l.vacancy.slot == nil || !l.isRepeatable(a) {
		return nil
	}
	rec := &l.answer.Record
	stored, ok := r.ledger.Lookup(rec.Variant(l.answer.Encoding))
	if !ok || stored.IsLarge() || rec.Version > l.vacancy.position {
		return nil
	}
	// A later read may give the version a copy. If it has a predecessor, that read must wait for the sync, as no ready one does.
	if rec.Previous != 0 && !r.hits.Keeps(&stored) {
		return nil
	}
	draft := &readyAnswer{
		// The request's strings may be parts of its whole header.
		address:       address{host: strings.Clone(a.host), path: strings.Clone(a.path), encoding: l.vacancy.encoding},
		settingsStamp: l.vacancy.settingsStamp,
		name:          rec.Name,
		version:       rec.Version,
		stored:        stored,
		siteBucket:    a.site.Bucket,
		noCookie:      l.resolved.Settings.NoCookie,
	}
	for name, value := range rec.Meta {
		if a.passesOn(name) {
			draft.meta = append(draft.meta, rules.Header{Name: name, Value: value})
		}
	}
	return draft
}

// note enters one of the answer's headers.
func (draft *readyAnswer) note(name, value string) {
	if name != "Set-Cookie" {
		draft.headers = append(draft.headers, rules.Header{Name: name, Value: value})
	}
}

// finish makes the draft ready, once its read has been answered.
func (draft *readyAnswer) finish(l *lookup) {
	draft.shown = l.jar.Shown.Unmarked()
	l.vacancy.slot.answer.Store(draft)
}
