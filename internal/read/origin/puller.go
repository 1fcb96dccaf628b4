package origin

import (
	"context"
	"strings"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// A pullRequest asks the bucket's puller to bring a name up to date.
type pullRequest struct {
	Name object.Name `cbor:"1,keyasint"`
	// Target is set if it is not the key's own.
	Target *string `cbor:"2,keyasint,omitzero"`
	// ForWrite is set if a publisher's condition is to be tested.
	ForWrite bool `cbor:"3,keyasint,omitempty"`
	// WantsCheck is as in api.Query.
	WantsCheck bool `cbor:"4,keyasint,omitempty"`
}

// An asker is whom a request is charged to.
type asker struct {
	box         roster.Box
	isPublisher bool
}

// A pullReply is final. An error in its place means that another trusted box should be tried.
type pullReply struct {
	Verdict verdict       `cbor:"1,keyasint"`
	Reason  object.Reason `cbor:"2,keyasint,omitempty"`
	Detail  string        `cbor:"3,keyasint,omitempty"`
	// AsOf is the puller's position in the ledger, if the bucket is private. A box passes the reply on only once it has
	// got as far, and so has heard of the setting, and of any revocation that came before the origin's answer.
	AsOf object.Version `cbor:"4,keyasint,omitempty"`
}

// answerName is answer, for the message that has only a name.
func (r *Reader) answerName(ctx context.Context, from roster.Member, name object.Name) (pullReply, error) {
	return r.answer(ctx, from, pullRequest{Name: name})
}

func (r *Reader) answer(ctx context.Context, from roster.Member, request pullRequest) (pullReply, error) {
	bucket := request.Name.Bucket()
	if !r.cfg.Net.Self().Trusted || !r.cfg.Ledger.Fresh(ctx) || r.cfg.Ledger.Bucket(bucket).Origin == "" {
		return pullReply{}, object.Refuse(object.NotNow, "this box can't publish from that origin")
	}
	q, err := r.questionOf(request)
	if err != nil {
		return pullReply{}, err
	}
	if request.WantsCheck {
		q.wantsCheck = r.hasGuessedLifetime(q.name)
	}
	v, err := r.verdictOn(ctx, q, asker{box: from.Box, isPublisher: request.ForWrite && from.Trusted})
	v.Server = object.OriginServer(q.origin)
	v.QueriesSince = q.queriesSince
	reply := pullReply{Verdict: v}
	if err != nil {
		refusal := object.AsRefusal(err)
		reply = pullReply{Reason: refusal.Reason, Detail: strings.ToValidUTF8(refusal.Detail, "?")}
		newest, _ := r.cfg.Ledger.Newest(q.name)
		if until := r.pulled.confirmedUntil(q, newest.Version); !until.IsZero() {
			reply.Verdict = verdict{Confirmed: newest.Version, Lapsed: time.Since(until)}
		}
	}
	if settings := r.cfg.Ledger.Bucket(bucket); settings.HasPrivate() {
		reply.AsOf = r.cfg.Ledger.Position()
	}
	return reply, nil
}

// verdictOn asks the origin about a name, unless the ledger or an earlier answer still holds.
func (r *Reader) verdictOn(ctx context.Context, q question, by asker) (verdict, error) {
	settled := max(r.publishersVersion(q.name), r.publishersVersion(q.name.WithoutQuery()), q.hiddenBy)
	if settled != 0 || q.mayClimb {
		return verdict{Version: settled, Purged: q.purged}, nil
	}
	rec, known := r.cfg.Ledger.Newest(q.name)
	if known && rec.Origin != nil && r.freshFor(rec, q) > 0 {
		return verdict{Version: rec.Version, For: r.freshFor(rec, q), Purged: q.purged}, nil
	}
	pull := func(ctx context.Context, q question) (verdict, error) { return r.limited(ctx, q, by) }
	return r.pulled.awaitOwn(ctx, r.pulled.about(q, rec.Version, pull), q, pull)
}

func (r *Reader) hasGuessedLifetime(name object.Name) bool {
	rec, _ := r.cfg.Ledger.Newest(name)
	return rec.Origin != nil && isGuessed(&rec)
}

func (r *Reader) limitsOf(bucket string) *limits {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.limits[bucket] == nil {
		r.limits[bucket] = newLimits()
	}
	return r.limits[bucket]
}

// limited is pull within the origin's limits. A scan uses up the rate for new names, and never holds up a refresh.
func (r *Reader) limited(ctx context.Context, q question, by asker) (verdict, error) {
	l := r.limitsOf(q.name.Bucket())
	busy := verdict{For: -1} // nothing was learnt about the name
	leave, ok := l.enter(q.name.HasQuery())
	if !ok {
		return busy, errBusy(q.name)
	}
	defer leave()
	rec, known := r.cfg.Ledger.Newest(q.name)
	if known && rec.Origin == nil {
		return verdict{Version: rec.Version, Purged: q.purged}, nil
	}
	// A name that has expired or made way is no guess either. A scan can't make up such names.
	isGuess := !known || rec.Deleted && rec.Origin.LifetimeMs > 0
	charged := l.rateFor(q.name, isGuess, by)
	if charged != nil && !charged.allows(by.box, time.Now()) {
		return busy, errBusy(q.name)
	}
	v, err := r.pull(ctx, q, rec)
	if err != nil {
		r.cfg.Log.Warn("can't fetch from an origin", "name", q.name.WithoutQuery(), "err", err)
	}
	if v.OneReaders != nil && l.ownRedirects.allows(by.box, time.Now()) {
		l.ownRedirects.charge(by.box, time.Now())
		return v, err
	}
	if v.OneReaders != nil { // the refusal stands for a while, and is charged as any other answer
		v = verdict{}
		err = errBusy(q.name)
	}
	isNews := err == nil && v.Version != rec.Version
	switch {
	case charged == l.misses && isNews:
		charged.repay(by.box, missesPerFind)
	case charged == l.misses || charged == l.newQueries || charged == l.changedQueries && isNews:
		charged.charge(by.box, time.Now())
	}
	return v, err
}

// rateFor is nil for a request that no stranger can multiply: a plain key's refresh, or the test of a publisher's condition.
func (l *limits) rateFor(name object.Name, isGuess bool, by asker) *rate {
	switch {
	case name.HasQuery() && isGuess:
		return l.newQueries
	case name.HasQuery():
		return l.changedQueries
	case isGuess && !by.isPublisher:
		return l.misses
	}
	return nil
}
