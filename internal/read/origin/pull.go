package origin

import (
	"bytes"
	"context"
	"crypto/md5"
	"fmt"
	"hash"
	"io"
	"maps"
	"net/http"
	"net/url"
	"path"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/httpd/reply"
	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// missingFor is how long an origin's 404 stands: as long as a publish may take to be seen.
const missingFor = 10 * time.Second

// A pullReply is final. An error in its place means that another trusted box should be tried.
type pullReply struct {
	Verdict verdict       `cbor:"1,keyasint"`
	Reason  object.Reason `cbor:"2,keyasint,omitempty"`
	Detail  string        `cbor:"3,keyasint,omitempty"`
	// AsOf is the puller's position in the ledger, if the bucket is private. A box passes the reply on only once it has
	// got as far, and so has heard of the setting, and of any revocation that came before the origin's answer.
	AsOf object.Version `cbor:"4,keyasint,omitempty"`
}

func (r *Reader) answer(ctx context.Context, from roster.Member, asked string) (pullReply, error) {
	name, err := object.ParseName(asked)
	if err != nil {
		return pullReply{}, err
	}
	if !r.cfg.Net.Self().Trusted || !r.cfg.Ledger.Fresh(ctx) || r.cfg.Ledger.Bucket(name.Bucket()).Origin == "" {
		return pullReply{}, object.Refuse(object.NotNow, "this box can't publish from that origin")
	}
	v, err := r.verdictOn(ctx, name, from.Box)
	reply := pullReply{Verdict: v}
	if err != nil {
		refusal := object.AsRefusal(err)
		reply = pullReply{Reason: refusal.Reason, Detail: refusal.Detail}
	}
	if r.cfg.Ledger.Bucket(name.Bucket()).Private {
		reply.AsOf = r.cfg.Ledger.Position()
	}
	return reply, nil
}

// verdictOn asks the origin about a name, unless the ledger or an earlier answer still holds.
func (r *Reader) verdictOn(ctx context.Context, name object.Name, asker roster.Box) (verdict, error) {
	q := r.questionOf(name)
	rec, known := r.cfg.Ledger.Newest(name)
	if known && rec.Origin == nil {
		return verdict{Version: rec.Version, Purged: q.purged}, nil
	}
	if known && r.freshFor(rec, q) > 0 {
		return verdict{Version: rec.Version, For: r.freshFor(rec, q), Purged: q.purged}, nil
	}
	return r.pulled.about(q, rec.Version, func(ctx context.Context, q question) (verdict, error) {
		return r.limited(ctx, q, asker)
	}).await(ctx)
}

func (r *Reader) limitsOf(bucket string) *limits {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.limits[bucket] == nil {
		r.limits[bucket] = newLimits()
	}
	return r.limits[bucket]
}

// limited is pull within the origin's limits. A scan uses up the allowance for new names, and never holds up a refresh.
func (r *Reader) limited(ctx context.Context, q question, asker roster.Box) (verdict, error) {
	name := q.name
	l := r.limitsOf(name.Bucket())
	busy := verdict{For: -1} // nothing was learnt about the name
	select {
	case l.requests <- struct{}{}:
		defer func() { <-l.requests }()
	case <-time.After(stepTime):
		return busy, errBusy(name)
	}
	rec, known := r.cfg.Ledger.Newest(name)
	if known && rec.Origin == nil {
		return verdict{Version: rec.Version, Purged: q.purged}, nil
	}
	// A name that has expired or made way is no guess either. A scan can't make up such names.
	isGuess := !known || rec.Deleted && rec.Origin.LifetimeMs > 0
	if isGuess && !l.mayGuess(asker, time.Now()) {
		return busy, errBusy(name)
	}
	v, err := r.pull(ctx, q, rec)
	if err != nil {
		r.cfg.Log.Warn("can't fetch from an origin", "name", name, "err", err)
	}
	if isGuess && (err != nil || v.Version == rec.Version) {
		l.chargeMiss(asker, time.Now())
	}
	return v, err
}

// pull asks the origin for a name, and publishes the answer if it differs from old, the name's newest record if it has one.
func (r *Reader) pull(ctx context.Context, q question, old object.Record) (verdict, error) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	p := attempt{question: q, old: old, bucket: r.cfg.Ledger.Bucket(q.name.Bucket())}
	p.intact = p.present() && len(r.cfg.Census.Unreachable(ctx, []object.Version{old.Version})) == 0
	if p.intact {
		p.conditions = conditions(r.lastFetchOf(old), serverOf(p.bucket.Origin), q.purged)
	}
	answer, err := r.request(ctx, p)
	if err == nil && p.changesHeaders(answer) {
		answer.conn.Close()
		p.conditions = nil // headers belong to a version, and a new one needs the bytes
		answer, err = r.request(ctx, p)
	}
	if err != nil {
		return verdict{}, err
	}
	answer.whenLong = func() error {
		if !r.limitsOf(q.name.Bucket()).admitLong(ctx) {
			return errBusy(q.name)
		}
		return nil
	}
	v, err := r.record(ctx, p, answer)
	v.Purged = q.purged
	if err == nil || object.AsRefusal(err).Reason != object.ConditionFailed {
		return v, err
	}
	rival, _ := r.cfg.Ledger.Newest(q.name)
	v = verdict{Version: rival.Version, Purged: q.purged}
	if rival.Origin != nil {
		v.Purged = rival.Origin.Purged // that pull may have begun before the purge
	}
	return v, nil
}

func (r *Reader) noteSentAgain(rec object.Record, fetch object.Origin) {
	r.sentAgain.Add(rec.Upload, fetch)
}

// lastFetchOf is what the origin said when it last sent a version's bytes.
func (r *Reader) lastFetchOf(rec object.Record) object.Origin {
	again, found := r.sentAgain.Get(rec.Upload)
	if found {
		return again
	}
	return *rec.Origin
}

// An attempt is what one pull knew before it asked the origin.
type attempt struct {
	question
	bucket object.Bucket
	// old is the name's newest record, or zero.
	old object.Record
	// intact is set if old has bytes and a box still has them. Otherwise "unchanged" would be no answer.
	intact bool
	// conditions are the request's. If there are none, a 304 is no answer either.
	conditions http.Header
}

func (p attempt) present() bool { return p.old.Version != 0 && !p.old.Deleted }

// changesHeaders reports whether an answer says that the bytes are as they were, and that one of the headers kept with them is not.
func (p attempt) changesHeaders(answer *response) bool {
	if answer.StatusCode != http.StatusNotModified || len(p.conditions) == 0 {
		return false
	}
	if whyNotShared(answer.StatusCode, answer.Header) != "" {
		return false // that takes effect with no bytes
	}
	_, sent, _ := reply.Meta(answer.Header) // it gives none if they can't be kept
	for name, value := range sent {
		if p.old.Meta[name] != value {
			return true
		}
	}
	return false
}

// untouched lets whatever is written to the name meanwhile, by a publisher or another puller, stand.
func (p attempt) untouched() object.Condition { return object.Condition{Below: p.old.Version + 1} }

// request asks the origin. The only redirect that it follows is the one from a folder's index document
// to the folder, which many servers make: at a host name the two are one key, and a reader would go round for ever.
func (r *Reader) request(ctx context.Context, p attempt) (*response, error) {
	header := http.Header{}
	maps.Copy(header, p.conditions)
	answer, err := getKey(ctx, p.bucket.Origin, p.name.Key(), header)
	if err != nil || answer.redirect == nil {
		return answer, err
	}
	folder, document := path.Split(p.name.Key())
	target, err := url.PathUnescape(answer.redirect.Location)
	if err == nil && answer.redirect.InBucket && target == folder && document == p.bucket.IndexKey() {
		return getKey(ctx, p.bucket.Origin, folder, header)
	}
	return answer, nil
}

// record writes to the ledger what the origin's answer calls for.
func (r *Reader) record(ctx context.Context, p attempt, answer *response) (verdict, error) {
	status := answer.StatusCode
	holds := lifetime(answer.Header, r.cfg.Ledger.Now())
	unchanged := status == http.StatusNotModified && len(p.conditions) > 0
	unshared := whyNotShared(status, answer.Header)
	switch {
	case status == http.StatusNotFound || status == http.StatusGone:
		return r.withdraw(ctx, p, verdict{For: missingFor, Missing: true}, missingFor)
	case status != http.StatusOK && !unchanged && answer.redirect == nil:
		return verdict{}, failure(fmt.Sprintf("answered %d", status), nil)
	case unshared != "":
		return r.withdraw(ctx, p, verdict{For: retryAfter, Unshared: unshared}, 0)
	case answer.redirect != nil:
		return r.withdraw(ctx, p, verdict{For: min(holds, missingFor), Redirect: answer.redirect}, 0)
	case unchanged && answer.Header.Get("Cache-Control") == "" && answer.Header.Get("Expires") == "":
		return verdict{Version: p.old.Version, For: time.Duration(p.old.Origin.LifetimeMs) * time.Millisecond}, nil
	case unchanged:
		return verdict{Version: p.old.Version, For: holds}, nil
	}
	rec, err := r.publish(ctx, p, answer, holds)
	return verdict{Version: rec.Version, For: holds}, err
}

// withdraw completes the verdict on a name for which the origin gives no object. If it gave one before, that is deleted.
// Boxes answer 404 from the deletion alone for as long as it holds.
func (r *Reader) withdraw(ctx context.Context, p attempt, v verdict, holds time.Duration) (verdict, error) {
	v.Version = p.old.Version
	if !p.present() {
		return v, nil
	}
	deletion := object.Record{Name: p.name, Deleted: true, Origin: &object.Origin{LifetimeMs: holds.Milliseconds(), Purged: p.purged}}
	rec, err := r.cfg.Ledger.Commit(ctx, deletion, p.untouched(), ledger.Ticket{})
	v.Version = rec.Version
	return v, err
}

// publish gives back the old record if the origin, for want of a validator, has sent the same again.
func (r *Reader) publish(ctx context.Context, p attempt, from *response, holds time.Duration) (_ object.Record, err error) {
	old := p.old
	u := api.Upload{Name: p.name, Condition: p.untouched()}
	fetch := object.Origin{LifetimeMs: holds.Milliseconds(), Purged: p.purged, Server: serverOf(p.bucket.Origin)}
	fetch.ETag, fetch.LastModified = validatorsOf(from.Header)
	u.Origin = new(fetch)
	u.ContentType, u.Meta, err = reply.Meta(from.Header)
	if err != nil {
		return old, failure("sent headers that can't be kept", err)
	}
	_, quota := r.cfg.Ledger.Usage(p.name.Bucket())
	admitted, leave, err := r.limitsOf(p.name.Bucket()).room.admit(ctx, p.name, from, quota)
	if err != nil {
		return old, err
	}
	defer leave()
	body := &changedOnly{from: admitted, sum: md5.New()}
	if p.intact && u.ContentType == old.ContentType && maps.Equal(u.Meta, old.Meta) {
		body.old = old.MD5[:]
	}
	u.Size = from.ContentLength
	u.Body = body
	rec, err := r.publishSheltered(ctx, u, body)
	if err == nil {
		return rec, nil
	}
	if body.turnsOutSame() {
		r.noteSentAgain(old, fetch)
		return old, nil
	}
	if refusal := object.AsRefusal(err); refusal.Reason == object.Malformed || refusal.Reason == object.TooLarge {
		err = failure("sent what can't be an object ("+refusal.Detail+")", nil) // the reader did nothing wrong
	}
	return old, err
}

// publishSheltered publishes an upload whose Body is body, once that pushes out nothing which has only just been fetched.
func (r *Reader) publishSheltered(ctx context.Context, u api.Upload, body *changedOnly) (object.Record, error) {
	bucket := u.Name.Bucket()
	leave := func(bool) {}
	u.Permit = func() error {
		leave = r.limitsOf(bucket).shelter.enter(ctx, body.readBytes.Load(), r.cfg.Ledger.RoomForFetched(bucket))
		return nil
	}
	rec, err := r.cfg.Publisher.Publish(ctx, u)
	leave(err == nil)
	return rec, err
}

// A changedOnly is a body that fails at its end, and so publishes nothing, if it turns out to have the old hash.
type changedOnly struct {
	old []byte

	mu        sync.Mutex // a publish that has failed may still be reading
	from      io.Reader
	sum       hash.Hash
	same      atomic.Bool
	readBytes atomic.Int64
}

// turnsOutSame reads what a failed publish has left, since the same bytes need no room, and no publish.
func (b *changedOnly) turnsOutSame() bool {
	if b.old != nil {
		_, _ = io.Copy(io.Discard, b) // the same bytes end in an error too
	}
	return b.same.Load()
}

func (b *changedOnly) Read(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	n, err := b.from.Read(p)
	b.sum.Write(p[:n])
	b.readBytes.Add(int64(n))
	if err == io.EOF && bytes.Equal(b.sum.Sum(nil), b.old) {
		b.same.Store(true)
		return 0, object.Refuse(object.ConditionFailed, "the origin has sent the same object again")
	}
	return n, err
}
