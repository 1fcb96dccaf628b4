package origin

import (
	"context"
	"errors"
	"maps"
	"strings"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/sleep"
)

// Open implements api.Reader.
func (r *Reader) Open(ctx context.Context, q api.Query) (api.Answer, error) {
	if q.ForCondition {
		return r.openForCondition(ctx, q)
	}
	if q.Version != 0 && q.Asked.Name != "" {
		return r.openVersion(ctx, q)
	}
	return r.open(ctx, q, (*Reader).backs)
}

// openVersion reads a version by its number. A box that was behind catches up only as it reads, and then the query may mean another name.
func (r *Reader) openVersion(ctx context.Context, q api.Query) (api.Answer, error) {
	asked := r.questionFor(&q)
	answer, err := r.openVersionAs(ctx, q, asked)
	if now := r.questionFor(&q); now != asked {
		discard(&answer)
		return r.openVersionAs(ctx, q, now)
	}
	return answer, err
}

// openVersionAs finds a version among the answers to a question, or else among the key's own.
func (r *Reader) openVersionAs(ctx context.Context, q api.Query, asked question) (api.Answer, error) {
	if asked.name.HasQuery() && !asked.isHidden() {
		answer, err := r.openAs(ctx, q, asked.name)
		if err == nil || object.AsRefusal(err).Reason != object.NotFound {
			return answer, err
		}
	}
	answer, err := r.cfg.Next.Open(ctx, q)
	if err == nil && asked.mayClimb && answer.Record.Origin != nil {
		discard(&answer)
		return api.Answer{}, errHidden(q.Name, asked, &answer, nil)
	}
	return answer, err
}

// openAs reads one of a key's stored names, and answers under the key's own.
func (r *Reader) openAs(ctx context.Context, q api.Query, stored object.Name) (api.Answer, error) {
	if stored == q.Name {
		return r.cfg.Next.Open(ctx, q)
	}
	name := q.Name
	q.Name = stored
	answer, err := r.cfg.Next.Open(ctx, q)
	if err == nil {
		answer.Record.Name = name
		return answer, nil
	}
	refusal := *object.AsRefusal(err)
	if !strings.Contains(refusal.Detail, string(stored)) {
		return answer, err
	}
	refusal.Detail = strings.ReplaceAll(refusal.Detail, string(stored), string(name))
	return answer, &refusal
}

// isAbsence reports whether a refusal says that there is no object to be had, and not that something failed.
func isAbsence(refusal *object.Refusal) bool {
	return refusal.Reason == object.NotFound || refusal.Reason == object.Forbidden || refusal.Redirect != nil
}

// open reads through the origin if a test says so.
func (r *Reader) open(ctx context.Context, q api.Query, isBacked func(*Reader, api.Query) bool) (answer api.Answer, err error) {
	if isBacked(r, q) {
		return r.openPatiently(ctx, q)
	}
	answer, err = r.openUnbacked(ctx, q)
	// A box that was behind has caught up to answer, and may have heard of the origin only then.
	if isOriginsToSay(&answer, err) && isBacked(r, q) {
		discard(&answer)
		return r.openPatiently(ctx, q)
	}
	return answer, err
}

// isOriginsToSay reports whether an origin might overrule the ledger's answer.
func isOriginsToSay(answer *api.Answer, err error) bool {
	if err != nil {
		return object.AsRefusal(err).Reason == object.NotFound
	}
	return answer.Record.Origin != nil
}

func discard(answer *api.Answer) {
	if answer.Rest != nil {
		answer.Rest.Close()
	}
}

func (r *Reader) backs(q api.Query) bool {
	return q.Version == 0 && !q.OnlySettings && r.cfg.Ledger.Bucket(q.Name.Bucket()).Origin != ""
}

// openPatiently is openBacked, but holds a read that would rather wait while no puller is in reach.
func (r *Reader) openPatiently(ctx context.Context, q api.Query) (api.Answer, error) {
	until := time.Now().Add(q.Patience)
	for {
		answer, err := r.openBacked(ctx, q)
		if !errors.Is(err, errNoPuller) || time.Until(until) <= 0 {
			return answer, err
		}
		// In a cut the next reader can't tell whether the name exists, so it holds this at no cost until the heal, and keeps the client informed.
		vigil := q
		vigil.Peek = true
		vigil.Patience = time.Until(until)
		_, _ = r.cfg.Next.Open(ctx, vigil)
		q.Patience = time.Until(until) - heldPause
		if q.Patience <= 0 || !sleep.For(ctx, heldPause) {
			return answer, err
		}
	}
}

// openBacked reads from a bucket that has an origin. It is apart from Open to keep other reads' stacks small.
// A name may expire or be evicted at any moment, and that must not pass for the origin's 404.
// What the origin said stands in only for the ledger's 404, so it takes no client back from a version.
func (r *Reader) openBacked(ctx context.Context, q api.Query) (api.Answer, error) {
	for round := range maxFetches {
		asked := r.questionFor(&q)
		if len(asked.target) > maxTargetBytes {
			return api.Answer{}, object.Refuse(object.Malformed, "an origin is sent a path and query of at most %d bytes", maxTargetBytes)
		}
		newest, _ := r.cfg.Ledger.Newest(asked.name)
		v, stale, err := r.consult(ctx, asked, &q)
		if err != nil {
			return api.Answer{}, err
		}
		if v.isAwaited {
			q.MinPosition = max(q.MinPosition, v.Version) // or a box that has yet to hear of it would say 404
		}
		answer, err := r.openInOrder(ctx, q, asked)
		if !isOriginsToSay(&answer, err) && !asked.name.HasQuery() {
			return answer, err
		}
		// A box that was behind catches up only as it reads.
		now := r.questionFor(&q)
		if now.isHidden() && isOriginsToSay(&answer, err) && r.publishersVersion(q.Name) == 0 {
			discard(&answer)
			return api.Answer{}, errHidden(q.Name, now, &answer, err)
		}
		if now != asked || r.hasFallenDue(asked, newest.Version, v) {
			if err != nil || round < maxFetches-1 || now.name != asked.name {
				discard(&answer)
				continue
			}
			stale = true
		}
		if err == nil {
			return r.dated(answer, &q, asked, v, stale)
		}
		if object.AsRefusal(err).Reason != object.NotFound {
			return answer, err
		}
		instead := v.refusal(q.Name, object.AsRefusal(err))
		if instead != nil {
			return answer, instead
		}
		if v.Missing || r.meantToBeMissing(asked.name) {
			return answer, err
		}
	}
	return api.Answer{}, object.Refuse(object.NotNow, "%s made way for other objects, or was purged, as soon as it was fetched; try again, or raise the bucket's quota", q.Name)
}

// errHidden is the 404 of a name that the origin is not asked for. It is as stale as what the read found.
func errHidden(name object.Name, asked question, found *api.Answer, err error) error {
	why := " is another spelling of a name that a publisher has written or deleted"
	if asked.mayClimb {
		why = ` has what some servers take for ".."`
	}
	return &object.Refusal{
		Reason:  object.NotFound,
		Detail:  string(name) + why + ", so the origin is not asked for it",
		Version: asked.absentSince(),
		Stale:   found.Stale || err != nil && object.AsRefusal(err).Stale,
	}
}

// dated gives what came from the origin its age. If that is past its lifetime, or has been replaced, it is stale, or else refused.
func (r *Reader) dated(answer api.Answer, read *api.Query, asked question, v verdict, isOverdue bool) (api.Answer, error) {
	rec := &answer.Record
	if rec.Origin == nil {
		return answer, nil
	}
	if answer.Stale {
		newest, _ := r.cfg.Ledger.Newest(asked.name)
		isOverdue = isOverdue || newest.Version > rec.Version
	}
	if isOverdue && !r.mayServeStale(rec, asked, read) {
		discard(&answer)
		return api.Answer{}, object.Refuse(object.NotNow, "this box can't reach the newest %s, and its origin forbids an older one; try again, or try another box", rec.Name)
	}
	var left time.Duration
	if !isOverdue {
		left = max(r.freshFor(*rec, asked), v.For)
	}
	if v.Version == rec.Version && v.CacheControl != "" && v.CacheControl != rec.Meta[object.MetaCacheControl] {
		meta := map[string]string{}
		maps.Copy(meta, rec.Meta)
		meta[object.MetaCacheControl] = v.CacheControl
		rec.Meta = meta
	}
	answer.Age = ageOf(rec, left)
	answer.Stale = answer.Stale || isOverdue
	return answer, nil
}

// mayServeStale reports whether a record may be given to a reader though the origin has not confirmed it.
func (r *Reader) mayServeStale(rec *object.Record, q question, read *api.Query) bool {
	mayHaveSeenLater := rec.Version < q.queriesSince && rec.Version < max(read.MinVersion, read.MinPosition)
	if mayHaveSeenLater || mayBeOneReaders(rec) || r.mayHaveBeenTakenDown(rec, q) {
		return false
	}
	allowed := min(directivesIn(rec).staleFor(), directives(rec.Origin.ToCDNs).staleFor())
	age := max(r.cfg.Ledger.Now().Sub(time.UnixMilli(rec.PublishedUnixMs)), r.cfg.Ledger.Age(*rec))
	overdue := age - lifetimeOf(rec, false)
	if until := r.asked.confirmedUntil(q, rec.Version); !until.IsZero() {
		overdue = min(overdue, time.Since(until))
	}
	return allowed > 0 && overdue <= allowed
}

// hasFallenDue reports whether a box has heard, since it took a name's version for fresh, of another that is overdue.
func (r *Reader) hasFallenDue(asked question, version object.Version, v verdict) bool {
	rec, _ := r.cfg.Ledger.Newest(asked.name)
	wasAsked := v != verdict{}
	return !wasAsked && rec.Version != version && rec.Origin != nil && r.freshFor(rec, asked) <= 0
}

// meantToBeMissing reports whether a name was deleted by a publisher or for the origin's 404, or has no origin any more.
func (r *Reader) meantToBeMissing(name object.Name) bool {
	rec, _ := r.cfg.Ledger.Newest(name)
	deleted := rec.Deleted && (rec.Origin == nil || rec.Origin.LifetimeMs > 0)
	return deleted || r.cfg.Ledger.Bucket(name.Bucket()).Origin == ""
}

// consult has a name brought up to date, if it is due. stale says that this failed, and that there is a copy to fall back on.
func (r *Reader) consult(ctx context.Context, q question, read *api.Query) (v verdict, stale bool, err error) {
	rec, known := r.cfg.Ledger.Newest(q.name)
	q.wantsCheck = read.WantsCheck && rec.Origin != nil && isGuessed(&rec)
	if q.isHidden() || known && (rec.Origin == nil || r.freshFor(rec, q) > 0) {
		return verdict{}, false, nil
	}
	err = api.AwaitHandshake(ctx)
	if err != nil {
		return verdict{}, false, err
	}
	forWrite := read.ForCondition
	ask := func(ctx context.Context, q question) (verdict, error) { return r.ask(ctx, q, forWrite) }
	in := r.asked.about(q, rec.Version, ask)
	hasCopy := known && !rec.Deleted
	if hasCopy && !forWrite && r.mayServeStale(&rec, q, read) {
		v, err = in.awaitBriefly(ctx, read.RefreshBy)
		if err == nil {
			v.isAwaited = v.Missing // or else an older version may stand in for it in a cut
			return v, false, nil
		}
		if !errors.Is(err, errTaken) {
			return verdict{}, true, nil
		}
	}
	v, err = r.asked.awaitOwn(ctx, in, q, ask)
	v.isAwaited = true
	if err == nil {
		return v, false, nil
	}
	now, _ := r.cfg.Ledger.Newest(q.name)
	if now.Version > rec.Version {
		return verdict{}, false, nil // it has come some other way
	}
	if hasCopy && !forWrite && r.mayServeStale(&rec, q, read) { // the failure may have told of a later confirmation
		return verdict{}, true, nil
	}
	return verdict{}, false, err
}

// freshFor is how much longer a record stands for what the origin has, going by its own fetch alone.
func (r *Reader) freshFor(rec object.Record, q question) time.Duration {
	if rec.Origin.LifetimeMs == 0 || rec.Origin.Purged < q.purged || mayBeOneReaders(&rec) {
		return 0 // whichever box's clock is ahead
	}
	if q.origin != "" && !rec.Origin.IsFrom(q.origin) || r.isOutranked(&rec, q) {
		return 0
	}
	age := r.cfg.Ledger.Now().Sub(time.UnixMilli(rec.PublishedUnixMs))
	if age < -dateSlack {
		return 0 // the date was wrong then, or is now, so the record's age is unknown
	}
	// The ledger's own time is coarse, but it is never ahead, and remembers the true age when a wrong date has come round.
	age = max(age, r.cfg.Ledger.Age(rec))
	return lifetimeOf(&rec, q.wantsCheck) - age
}
