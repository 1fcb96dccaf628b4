package locate

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/version"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/liveness"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// The only evidence that a box is out of reach is a question, put to the box itself, that went unanswered. The transport
// remembers that, or every read behind a cut would wait for it again. But it speaks only of the moment when it was put, since cuts heal.

const (
	// activePeerFactor multiplies the time allowed to a box that sends other traffic meanwhile. It may be behind with
	// its questions, or it may be across a cut that loses only what this box sends.
	activePeerFactor = 3
	// lossAllowance is added for a box in another site that has yet to ignore a question. With the usual second it outlasts two lost
	// packets of a dial, or three of a connection, or the replacing of a hidden box's NAT relays. None of those is a cut.
	lossAllowance = 1500 * time.Millisecond
	// longestQuestion is as long as any read waits. A box whose answer is still in a queue by then, on the link or for its processor, is busy, and not out of reach.
	longestQuestion = 3 * version.VisibleIn
	// leastJam is a backlog for which a read is given more time than a search then takes.
	leastJam = 3 * time.Second
	// recheckInterval is how often a question reads the adaptive timeout again. That estimate decays quickly, so rarer looks would miss its peak.
	recheckInterval = 4 * liveness.Turn
	// firstRetry is the pause after a question's first quick failure. It doubles, so a box that refuses connections is dialled three times.
	firstRetry = 2 * liveness.Turn
	// silentTry is how long the box must have listened to a failed try, for that to have met silence, with its first packet sent twice.
	silentTry = 1200 * time.Millisecond
	// renewAfter is the age at which a reader has evidence renewed in the background. It leaves time to finish before the evidence expires.
	renewAfter = version.EvidenceLife - 2*time.Second
)

var errSilent = errors.New("it did not answer")

// A grant is the most patience that any open question has for the sake of the uplink or the site.
type grant struct {
	mu       sync.Mutex
	patience time.Duration
	lapses   time.Time
}

func (g *grant) note(patience time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if now := time.Now(); patience >= g.patience || now.After(g.lapses) {
		g.patience = patience
		g.lapses = now.Add(2 * recheckInterval)
	}
}

// Patience is how long a box must now ignore a question to count as out of reach. A question
// keeps the longest that the transport's has been since it was put, so a read that waits for one must go by that too.
func (l *Locator) Patience() time.Duration {
	patience := l.Liveness.Patience()
	l.granted.mu.Lock()
	defer l.granted.mu.Unlock()
	if time.Now().After(l.granted.lapses) {
		return patience
	}
	return max(patience, l.granted.patience)
}

// stillSilent reports whether a box has ignored a question put after since. If that will soon
// be too long ago, it asks again in the background, so that steady readers never wait.
func (l *Locator) stillSilent(box roster.Box, since time.Time) bool {
	ignored := l.Net.Link(box).Ignored
	if ignored.IsZero() || ignored.Before(since) {
		return false
	}
	if time.Since(ignored) >= renewAfter {
		l.renewals.DoChan(string(box), func() (any, error) { return l.askDirectly(context.Background(), box, nil) })
	}
	return true
}

// ask puts a question by the sites' shared connection if there is one, since that needs no handshake. But a relay's
// failure says nothing of the box, which is then asked itself. It fails with errBusy, or because the box is out of reach.
func (l *Locator) ask(ctx context.Context, box roster.Box, q question) (answer, error) {
	if l.Net.Link(box).Shared {
		a, err := l.askBriefly(ctx, box, q)
		if err == nil {
			return a, nil
		}
	}
	return l.askDirectly(ctx, box, q)
}

// askBriefly puts a question once, by whatever way is open, and allows it half of the usual time.
func (l *Locator) askBriefly(ctx context.Context, box roster.Box, q question) (answer, error) {
	asked := time.Now()
	ctx, cancel := l.withPatience(ctx, box, func(patience, _ time.Duration) time.Duration { return patience/2 + l.jam(asked) })
	defer cancel()
	return l.exchange(ctx, box, peer.Message{Body: wire.Encode(q)})
}

// jam is how long a choked uplink may keep an answer, or zero. A question that is only waiting there is no
// reason for a dial, or for more questions: they would join the same queue. The read has several times as long.
func (l *Locator) jam(asked time.Time) time.Duration {
	if l.Backlog == nil {
		return 0
	}
	backlog := l.Backlog(asked)
	if backlog < leastJam {
		return 0
	}
	return min(backlog, version.VisibleIn)
}

// askDirectly puts a question until it is answered or has had its time. A failure is not believed sooner than
// silence: it may be that of a connection from before a heal, or of a dial that this box was too slow for.
func (l *Locator) askDirectly(ctx context.Context, box roster.Box, q question) (answer, error) {
	asked := time.Now()
	active := func() bool { return l.Net.Link(box).Heard.After(asked) }
	natRelays := l.natRelaysHeardSinceIgnored(box)
	hasLostNATRelay := func() bool {
		return slices.ContainsFunc(natRelays, func(natRelay roster.Box) bool { return !l.Net.Link(natRelay).Heard.After(asked) })
	}
	var isStillQueued atomic.Bool
	calling, cancel := l.withPatience(ctx, box, func(patience, waited time.Duration) time.Duration {
		if waited >= patience && (l.Net.Link(box).Stalling || l.isFar(box) && l.Queued(box, asked)) {
			isStillQueued.Store(waited >= longestQuestion)
			return min(waited+liveness.Turn, longestQuestion)
		}
		if active() {
			return activePeerFactor * patience
		}
		if l.Net.Link(box).Ignored.IsZero() || hasLostNATRelay() {
			return patience + l.benefitOfTheDoubt(box, patience)
		}
		return patience
	})
	defer cancel()

	for _, natRelay := range natRelays { // an empty question, so that one which is still there is heard
		go l.exchange(calling, natRelay, peer.Message{Direct: true, Body: wire.Encode(question{})})
	}
	request := peer.Message{Direct: true, Body: wire.Encode(q)}
	refused := false
	for pause := firstRetry; calling.Err() == nil; pause = min(2*pause, time.Second) {
		began := time.Now()
		a, err := l.exchange(calling, box, request)
		if err == nil {
			return a, nil
		}
		if _, refusal := errors.AsType[*object.Refusal](err); refusal {
			refused = true
		}
		if l.Liveness.Since(began) >= silentTry {
			l.awaitHeal(calling, box)
		}
		sleep.For(calling, pause-time.Since(began))
	}
	if refused && active() || isStillQueued.Load() {
		return answer{}, errBusy
	}
	if context.Cause(calling) == errSilent {
		l.Net.Ignored(box, asked)
	}
	return answer{}, context.Cause(calling)
}

// awaitHeal keeps a question from dialling across a known cut twice. The transport's own probes watch for the heal, and they
// are few, while the boxes that readers ask grow with the network. A hidden box's dial says little of its own site.
func (l *Locator) awaitHeal(ctx context.Context, box roster.Box) {
	member, _ := l.Catalog.Roster().Lookup(box)
	for !member.Hidden() && l.Net.Link(box).BeyondCut && sleep.For(ctx, recheckInterval) {
	}
}

// natRelaysHeardSinceIgnored lists those of a hidden box's NAT relays that have been heard since it last ignored a question.
// If one is silent now, that is a new loss, and the box has had no time yet to be reached through another.
func (l *Locator) natRelaysHeardSinceIgnored(box roster.Box) (heard []roster.Box) {
	ignored := l.Net.Link(box).Ignored
	member, _ := l.Catalog.Roster().Lookup(box)
	if ignored.IsZero() || !member.Hidden() {
		return nil
	}
	for _, natRelay := range member.Reach.Unpack().NATRelays {
		if natRelay != "" && natRelay != l.self.Box && l.Net.Link(natRelay).Heard.After(ignored) {
			heard = append(heard, natRelay)
		}
	}
	return heard
}

// benefitOfTheDoubt is the further time that a box has at the onset of a silence.
func (l *Locator) benefitOfTheDoubt(box roster.Box, patience time.Duration) time.Duration {
	if !l.isFar(box) {
		return 0
	}
	if member, _ := l.Catalog.Roster().Lookup(box); member.Hidden() {
		return max(lossAllowance, patience) // its NAT relay is dialled first, through the same queue
	}
	return lossAllowance
}

// isFar reports whether a box is in another site.
func (l *Locator) isFar(box roster.Box) bool {
	member, _ := l.Catalog.Roster().Lookup(box)
	return member.Site != l.self.Site
}

// withPatience returns a context that ends, with errSilent, once this box has listened for as long as
// allow gives. That is a function of the longest that the transport's patience with a box has been meanwhile, and of the wait so far.
func (l *Locator) withPatience(ctx context.Context, box roster.Box, allow func(patience, waited time.Duration) time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	began := time.Now()
	var patience, common time.Duration
	var next atomic.Pointer[time.Timer] // most questions are answered before it fires, and so wake nothing
	var look func()
	look = func() {
		if ctx.Err() != nil {
			return
		}
		patience = max(patience, l.Liveness.PatienceWith(box))
		common = max(common, l.Liveness.Patience())
		l.granted.note(common) // so a box's own lateness buys it no more of a read's time
		waited := l.Liveness.Since(began)
		left := allow(patience, waited) - waited
		if left <= 0 {
			cancel(errSilent)
			return
		}
		next.Store(time.AfterFunc(min(max(left, liveness.Turn), recheckInterval), look))
	}
	look()
	return ctx, func() {
		cancel(nil)
		if timer := next.Load(); timer != nil {
			timer.Stop()
		}
	}
}

func (l *Locator) exchange(ctx context.Context, box roster.Box, m peer.Message) (answer, error) {
	m.Kind = peer.KindHave
	m.Class = peer.Urgent
	reply, err := l.Net.Call(ctx, box, m)
	if err != nil {
		return answer{}, err
	}
	return wire.Decode[answer](reply.Body)
}
