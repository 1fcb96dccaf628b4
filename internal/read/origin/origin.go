// Package origin puts an existing web server behind a bucket.
//
// A box that is asked for a name that was never published, or whose copy from the origin is due for a refresh, asks one trusted
// box, the same for the whole bucket (this file). That box fetches it and publishes it (pull.go), and from then on it is an object
// like any other. All that passes between them is a name, so a stolen box can do no more than a reader could.
package origin

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

const (
	// refreshWait is how long reads wait for a refresh before they take the copy that there is.
	refreshWait = time.Second
	// retryAfter is how long a failure stands, during which the origin isn't asked again for that name.
	retryAfter = 2 * time.Second
	// pullers is how many trusted boxes are tried, in turn.
	pullers = 3
	// maxQuestions bounds the names of one bucket that a box has in hand. The mesh carries 1,024 calls to a box at once.
	maxQuestions = 256
	// pullTime lets the largest object come at 1 MB/s.
	pullTime = 5 * time.Minute
	// arrivalWait is how long a version that the puller has acknowledged is awaited here.
	arrivalWait     = 3 * time.Second
	rememberedNames = 8192
	// maxFetches is how often one read has a name fetched, if the quota keeps evicting it before it is read.
	maxFetches = 3
	// dateSlack is how far two boxes' dates may differ before one of them asks about what the other has just fetched.
	dateSlack = time.Second
	// askAgainPause lets a puller hear of a purge, which spreads in about a tenth of a second.
	askAgainPause = 50 * time.Millisecond
	// heldPause is how often a held read looks at whether a failure still stands.
	heldPause = retryAfter / 4
)

var errNoPuller = object.Refuse(object.NotNow, "no trusted box can fetch this from its origin now; try again, or try another box")

// A Ledger is what origins need of *ledger.Ledger.
type Ledger interface {
	Position() object.Version
	Roster() *roster.Roster
	Newest(object.Name) (object.Record, bool)
	List(prefix, after string, limit int) []object.Record
	Forgotten(object.Name) object.Version
	Bucket(name string) object.Bucket
	Usage(bucket string) (usedBytes, quotaBytes int64)
	RoomForFetched(bucket string) int64
	Now() time.Time
	Age(object.Record) time.Duration
	Fresh(context.Context) bool
	Await(context.Context, object.Version) error
	Commit(context.Context, object.Record, object.Condition, ledger.Ticket) (object.Record, error)
}

// Config is what a Reader is made of.
type Config struct {
	Net       peer.Network
	Ledger    Ledger
	Next      api.Reader
	Publisher api.Publisher
	Census    api.Census
	Log       *slog.Logger
}

// A Reader implements api.Reader, and pulls for other boxes if its own is trusted.
type Reader struct {
	cfg Config
	// asked is this box's questions to pullers, and pulled its requests to origins.
	asked, pulled *revalidations
	// sentAgain has the latest fetch of each version whose bytes an origin has repeated, which makes no new record.
	// It goes by the upload, since two histories may give one number to different names.
	sentAgain *lru.Cache[object.UploadID, object.Origin]

	mu     sync.Mutex
	limits map[string]*limits // by bucket
}

// New makes a Reader. Call it before the network runs.
func New(cfg Config) *Reader {
	r := &Reader{cfg: cfg, asked: newInquiries(), pulled: newInquiries(), limits: map[string]*limits{}}
	r.sentAgain, _ = lru.New[object.UploadID, object.Origin](rememberedNames) // fails only for a size below one
	wire.Handle(cfg.Net, peer.KindPull, r.answer)
	return r
}

// A verdict is what the origin has made of a name.
type verdict struct {
	// Version is the name's newest, which may be a deletion. It is zero if the origin has no such key and never had.
	Version object.Version `cbor:"1,keyasint,omitempty"`
	// For is how much longer that holds.
	For time.Duration `cbor:"2,keyasint,omitempty"`
	// Redirect is set if the origin sends readers elsewhere.
	Redirect *object.Redirect `cbor:"3,keyasint,omitempty"`
	// Unshared, if set, is why the origin's answer is not for everyone.
	Unshared string `cbor:"4,keyasint,omitempty"`
	// Missing is set if the origin has answered 404.
	Missing bool `cbor:"5,keyasint,omitempty"`
	// Purged is the latest purge of the name that the verdict takes account of.
	Purged object.Version `cbor:"6,keyasint,omitempty"`
}

// refusal is what readers get in place of the ledger's 404, if the origin has answered with neither an object nor 404.
// A redirect has the version of that 404, and is as stale: a publish that the box hasn't heard of would have ended both.
func (v verdict) refusal(name object.Name, notFound *object.Refusal) error {
	switch {
	case v.Redirect != nil:
		return &object.Refusal{
			Reason:   object.ServiceFailed,
			Detail:   "the bucket's origin redirects " + string(name),
			Version:  notFound.Version,
			Stale:    notFound.Stale,
			Redirect: v.Redirect,
		}
	case v.Unshared != "":
		return object.Refuse(object.ServiceFailed, "%s was not published, since every reader would get it, and the bucket's origin %s", name, v.Unshared)
	}
	return nil
}

// Open implements api.Reader.
func (r *Reader) Open(ctx context.Context, q api.Query) (api.Answer, error) {
	if q.ForCondition {
		return r.openForCondition(ctx, q)
	}
	return r.open(ctx, q, (*Reader).backs)
}

// open reads through the origin if a test says so.
func (r *Reader) open(ctx context.Context, q api.Query, isBacked func(*Reader, api.Query) bool) (answer api.Answer, err error) {
	if isBacked(r, q) {
		return r.openPatiently(ctx, q)
	}
	answer, err = r.cfg.Next.Open(ctx, q)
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

// Fetched is a reader that asks the origin only for names that it may have given before. It is for
// services, which look for many names in vain, and can do nothing with a redirect.
func (r *Reader) Fetched() api.Reader { return fetched{r} }

type fetched struct{ all *Reader }

func (f fetched) Open(ctx context.Context, q api.Query) (api.Answer, error) {
	answer, err := f.all.open(ctx, q, (*Reader).mayHaveFetched)
	if err != nil && object.AsRefusal(err).Redirect != nil {
		missing := *object.AsRefusal(err)
		missing.Reason = object.NotFound
		missing.Redirect = nil
		return answer, &missing
	}
	return answer, err
}

// mayHaveFetched goes by the whole bucket for a name with no record, since one that has made way or expired may leave none.
func (r *Reader) mayHaveFetched(q api.Query) bool {
	if !r.backs(q) {
		return false
	}
	rec, known := r.cfg.Ledger.Newest(q.Name)
	switch {
	case known && !rec.Deleted:
		return true
	case !known && r.cfg.Ledger.Forgotten(q.Name) == 0:
		return false
	}
	// A service looks for a file of a folder's name first, and the origin's page there would hide the folder.
	return !r.mayBeFolder(q.Name)
}

// maxFolderPageRecords ends the look for a live name in a folder. By then it has passed more deletions than a service may
// look through, so the service's own listing is refused, and does not say that the name is missing.
const maxFolderPageRecords = 1 << 15

// mayBeFolder reports whether a name has, below it, one that is not deleted.
func (r *Reader) mayBeFolder(name object.Name) bool {
	after := ""
	for pageRecords := 1; pageRecords <= maxFolderPageRecords; pageRecords *= 2 {
		page := r.cfg.Ledger.List(string(name)+"/", after, pageRecords)
		if slices.ContainsFunc(page, func(rec object.Record) bool { return !rec.Deleted }) {
			return true
		}
		if len(page) < pageRecords {
			return false
		}
		after = string(page[len(page)-1].Name)
	}
	return true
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
		consulted := r.questionOf(q.Name)
		newest, _ := r.cfg.Ledger.Newest(q.Name)
		v, stale, err := r.consult(ctx, &q)
		if err != nil {
			return api.Answer{}, err
		}
		q.MinVersion = max(q.MinVersion, v.Version) // or a box that has yet to hear of it would say 404
		answer, err := r.cfg.Next.Open(ctx, q)
		if isOriginsToSay(&answer, err) && r.hasFallenDue(consulted, newest.Version, v) {
			if err != nil || round < maxFetches-1 {
				discard(&answer)
				continue
			}
			stale = true
		}
		answer.Stale = answer.Stale || stale
		if err == nil || object.AsRefusal(err).Reason != object.NotFound {
			return answer, err
		}
		instead := v.refusal(q.Name, object.AsRefusal(err))
		if instead != nil {
			return answer, instead
		}
		if v.Missing || r.meantToBeMissing(q.Name) {
			return answer, err
		}
	}
	return api.Answer{}, object.Refuse(object.NotNow, "%s made way for other objects, or was purged, as soon as it was fetched; try again, or raise the bucket's quota", q.Name)
}

// hasFallenDue reports whether a box has heard, since it consulted on a name's version, of a purge or of another version that is overdue.
// One that was behind catches up only as it reads.
func (r *Reader) hasFallenDue(consulted question, version object.Version, v verdict) bool {
	now := r.questionOf(consulted.name)
	if now != consulted {
		return true
	}
	rec, _ := r.cfg.Ledger.Newest(now.name)
	wasAsked := v != verdict{}
	return !wasAsked && rec.Version != version && rec.Origin != nil && r.freshFor(rec, now) <= 0
}

// meantToBeMissing reports whether a name was deleted by a publisher or for the origin's 404, or has no origin any more.
func (r *Reader) meantToBeMissing(name object.Name) bool {
	rec, _ := r.cfg.Ledger.Newest(name)
	deleted := rec.Deleted && (rec.Origin == nil || rec.Origin.LifetimeMs > 0)
	return deleted || r.cfg.Ledger.Bucket(name.Bucket()).Origin == ""
}

// consult has a name brought up to date, if it is due. stale says that this failed, and that there is a copy to fall back on.
// The verdict has a Version only if the read must wait for that one.
func (r *Reader) consult(ctx context.Context, read *api.Query) (v verdict, stale bool, err error) {
	name := read.Name
	q := r.questionOf(name)
	rec, known := r.cfg.Ledger.Newest(name)
	if known && (rec.Origin == nil || r.freshFor(rec, q) > 0) {
		return verdict{}, false, nil
	}
	in := r.asked.about(q, rec.Version, r.ask)
	if known && !rec.Deleted && !read.ForCondition {
		v, err = in.awaitBriefly(ctx, read.RefreshBy)
		if err != nil {
			return verdict{}, true, nil
		}
		v.Version = 0 // an older one may stand in for it in a cut
		return v, false, nil
	}
	v, err = in.await(ctx)
	if err == nil {
		return v, false, nil
	}
	now, _ := r.cfg.Ledger.Newest(name)
	if now.Version > rec.Version {
		return verdict{}, false, nil // it has come some other way
	}
	return verdict{}, false, err
}

func (r *Reader) questionOf(name object.Name) question {
	return question{name: name, purged: r.cfg.Ledger.Bucket(name.Bucket()).Purges.Latest(name.Key())}
}

// freshFor is how much longer a record stands for what the origin has, going by its own fetch alone.
func (r *Reader) freshFor(rec object.Record, q question) time.Duration {
	if rec.Origin.LifetimeMs == 0 || rec.Origin.Purged < q.purged {
		return 0 // whichever box's clock is ahead
	}
	age := r.cfg.Ledger.Now().Sub(time.UnixMilli(rec.PublishedUnixMs))
	if age < -dateSlack {
		return 0 // the date was wrong then, or is now, so the record's age is unknown
	}
	// The ledger's own time is coarse, but it is never ahead, and remembers the true age when a wrong date has come round.
	age = max(age, r.cfg.Ledger.Age(rec))
	return time.Duration(rec.Origin.LifetimeMs)*time.Millisecond - age
}

// ask has the bucket's puller bring a name up to date, and waits for the result to reach this box.
// It asks again while the answer dates from before a purge that this box knows of.
func (r *Reader) ask(ctx context.Context, q question) (verdict, error) {
	for range arrivalWait / askAgainPause {
		v, err := r.askPullers(ctx, q.name)
		if err != nil {
			return v, err
		}
		if v.Purged >= q.purged {
			return v, r.awaitArrival(ctx, v.Version)
		}
		if !sleep.For(ctx, askAgainPause) {
			break
		}
	}
	return verdict{}, object.Refuse(object.NotNow, "the box that fetches %s from its origin has yet to hear of a purge; try again", q.name)
}

func (r *Reader) awaitArrival(ctx context.Context, v object.Version) error {
	ctx, cancel := context.WithTimeout(ctx, arrivalWait)
	defer cancel()
	if r.cfg.Ledger.Await(ctx, v) != nil {
		return object.Refuse(object.NotNow, "this box is behind the one that asks the bucket's origin; try again, or try another box")
	}
	return nil
}

// askPullers tries the bucket's pullers in turn.
func (r *Reader) askPullers(ctx context.Context, name object.Name) (verdict, error) {
	trusted := slices.DeleteFunc(slices.Clone(r.cfg.Ledger.Roster().Members()), func(m roster.Member) bool { return !m.Trusted })
	for _, puller := range roster.Pick(trusted, roster.Score(name.Bucket(), 0), pullers) {
		alive, cancel := peer.WhileAlive(ctx, r.cfg.Net, puller.Box)
		reply, err := wire.Ask[pullReply](alive, r.cfg.Net, puller.Box, peer.KindPull, peer.Urgent, name)
		cancel()
		if err != nil {
			continue
		}
		err = r.awaitArrival(ctx, reply.AsOf)
		if err != nil {
			return verdict{}, err
		}
		if reply.Reason != 0 {
			return verdict{}, &object.Refusal{Reason: reply.Reason, Detail: reply.Detail}
		}
		return reply.Verdict, nil
	}
	return verdict{}, errNoPuller
}
