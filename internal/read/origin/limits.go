package origin

import (
	"context"
	"sync"
	"time"

	"harborline.example/tidewater/internal/roster"
)

const (
	// maxRequests is how many requests an origin has from the network at once.
	maxRequests = 16
	// maxQueryRequests of those may have a query, so that a flood of slow ones leaves some for plain keys.
	maxQueryRequests = maxRequests * 3 / 4
	// An answer with no length that has been waited for longTime may never end, as a camera's doesn't. Half may be such.
	longTime        = time.Second
	maxLongRequests = maxRequests / 2

	// An origin gets so many requests for new keys that it turns out not to give.
	missBurst       = 60
	missesPerSecond = 10
	// missesPerFind are repaid for each new key that it does give. A sparse map has some of those, and a scan has none.
	missesPerFind = 20
	// Any reader can make up queries, and each answer is written to the ledger. These allow a screen of tiles a second at a box.
	queryBurst       = 200
	queriesPerSecond = 50
	// A box that is charged no more than this is not where a scan is, and goes on when scans have spent all the rest.
	quietBurst     = 3
	quietPerSecond = 0.1
)

// limits protect one origin, and its readers from each other.
type limits struct {
	requests, queryRequests, longRequests chan struct{} // a token for each that is under way
	room                                  room
	shelter, queryShelter                 shelter
	// changedQueries is apart from newQueries, so that a scan holds up no refresh.
	misses, newQueries, changedQueries *rate
	// ownRedirects, which are fetched for each reader, are apart so that a crowd is no scan.
	ownRedirects *rate
}

func newLimits() *limits {
	return &limits{
		requests:       make(chan struct{}, maxRequests),
		queryRequests:  make(chan struct{}, maxQueryRequests),
		longRequests:   make(chan struct{}, maxLongRequests),
		room:           newRoom(),
		shelter:        newShelter(),
		queryShelter:   newShelter(),
		ownRedirects:   newRate(queryBurst, queriesPerSecond),
		misses:         newRate(missBurst, missesPerSecond),
		newQueries:     newRate(queryBurst, queriesPerSecond),
		changedQueries: newRate(queryBurst, queriesPerSecond),
	}
}

// enter waits up to stepTime for a turn at the origin. If it gets one, call leave.
func (l *limits) enter(hasQuery bool) (leave func(), ok bool) {
	var held []chan struct{}
	leave = func() {
		for _, tokens := range held {
			<-tokens
		}
	}
	needed := []chan struct{}{l.requests}
	if hasQuery {
		needed = []chan struct{}{l.queryRequests, l.requests}
	}
	late := time.After(stepTime)
	for _, tokens := range needed {
		select {
		case tokens <- struct{}{}:
			held = append(held, tokens)
		case <-late:
			leave()
			return nil, false
		}
	}
	return leave, true
}

// admitLong reports whether one more answer may be long. If so, it counts until ctx ends.
func (l *limits) admitLong(ctx context.Context) bool {
	select {
	case l.longRequests <- struct{}{}:
		context.AfterFunc(ctx, func() { <-l.longRequests })
		return true
	default:
		return false
	}
}

// A rate limits one kind of request. One box can have half of it, so that a scan there leaves the rest for others.
// What a request costs is known only when it ends, so it is checked before and charged after.
type rate struct {
	mu    sync.Mutex
	all   allowance
	byBox map[roster.Box]*boxRate
}

type boxRate struct{ share, quiet allowance }

func newRate(burst, perSecond float64) *rate {
	return &rate{all: allowance{burst: burst, perSecond: perSecond}, byBox: map[roster.Box]*boxRate{}}
}

func (r *rate) allows(asker roster.Box, now time.Time) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	box := r.byBox[asker]
	return box == nil || box.share.left(now) && (r.all.left(now) || box.quiet.left(now))
}

func (r *rate) charge(asker roster.Box, now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	box := r.byBox[asker]
	if box == nil {
		box = &boxRate{
			share: allowance{burst: r.all.burst / 2, perSecond: r.all.perSecond / 2},
			quiet: allowance{burst: quietBurst, perSecond: quietPerSecond},
		}
		r.byBox[asker] = box
	}
	// No debt runs up beyond a burst or so, or a box, or all of them, would pay for a scan long after it.
	box.share.charge(now)
	if r.all.left(now) || !box.quiet.left(now) {
		r.all.charge(now)
	}
	if box.quiet.left(now) {
		box.quiet.charge(now)
	}
}

// repay takes back up to some of what a box has been charged.
func (r *rate) repay(asker roster.Box, requests float64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	box := r.byBox[asker]
	if box != nil {
		box.share.repay(requests)
		r.all.repay(requests)
	}
}

// An allowance is a token bucket.
type allowance struct {
	burst, perSecond float64
	// repaid is when what has been spent will have been earned back.
	repaid time.Time
}

func (a *allowance) left(now time.Time) bool {
	return a.repaid.Sub(now).Seconds()*a.perSecond < a.burst
}

func (a *allowance) charge(now time.Time) {
	if a.repaid.Before(now) {
		a.repaid = now
	}
	a.repaid = a.repaid.Add(a.timeFor(1))
}

func (a *allowance) repay(requests float64) { a.repaid = a.repaid.Add(-a.timeFor(requests)) }

func (a *allowance) timeFor(requests float64) time.Duration {
	return time.Duration(requests * float64(time.Second) / a.perSecond)
}
