package naming

import (
	"context"
	"maps"
	"math/rand/v2"
	"sync"
	"time"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

const (
	// batchGap is the least time between two batches, to a parent or into the log. Every box wakes for each entry.
	batchGap = 200 * time.Millisecond
	// batchRequests bounds a batch, and what one box may have waiting at another.
	batchRequests = 256
	// maxRequestBytes is generous for two names and two signatures. With batchRequests, it keeps a batch within a message.
	maxRequestBytes = 1024
	// maxHops is over twice the depth of the tree among 40,000 boxes.
	maxHops = 16
	// detourAfter is how long a request has to come back as an entry before it is sent by another way.
	detourAfter = 4 * time.Second
	// overdueCheckInterval is how often a box that has requests out looks for any that have waited so long.
	overdueCheckInterval = time.Second
	// idleWait is how long a loop with nothing to do sleeps. Any long time would do, since whatever brings it work wakes it.
	idleWait = time.Hour
	// maxOwn bounds the requests of its own that a box keeps, to send again. Custody repeats any that is lost.
	maxOwn = 4096
	// One box may have an entry changed every authorGap, and save up authorBurst of that time. A drain goes at about this rate.
	authorGap   = 10 * time.Millisecond
	authorBurst = 5 * time.Second
	// proposeTime ends a proposal of a leader that has lost its majority.
	proposeTime = 5 * time.Second
)

// CourierConfig is what a Courier needs.
type CourierConfig struct {
	Net     peer.Network
	Catalog Catalog
	Signer  Signer
	// Parent is the box that this one follows, if any. Leading reports whether it is the leader itself.
	Parent  func() roster.Box
	Leading func() bool
	// Propose has the leader put a command in the log.
	Propose func(context.Context, catalog.Command) error
}

// A Courier takes requests to the leader. They go up the tree by which entries come down, in batches,
// so that a trusted box has no more connections or messages for them than it has children.
type Courier struct {
	cfg  CourierConfig
	self roster.Box
	wake chan struct{}
	roll rollCall

	mu      sync.Mutex
	waiting map[roster.Box][]request // by the box that brought them
	own     map[subject]ownRequest

	// Only Run's goroutine uses these.
	spentUntil map[roster.Box]time.Time // each author's allowance, at the leader
	seen       map[signedNaming]uint64  // until which tick each could be replayed, at its author's cost
}

// A signedNaming is what a request's signatures cover.
type signedNaming struct {
	naming catalog.Naming
	until  uint64
}

// A subject is what a request is about.
type subject struct {
	version object.Version
	box     roster.Box
}

type ownRequest struct {
	request
	sent     time.Time
	detoured bool
}

// NewCourier makes a Courier, and registers its handler.
func NewCourier(cfg CourierConfig) *Courier {
	c := &Courier{
		cfg:        cfg,
		self:       cfg.Net.Self().Box,
		wake:       make(chan struct{}, 1),
		roll:       rollCall{net: cfg.Net, hailed: map[roster.Box]hailing{}},
		waiting:    map[roster.Box][]request{},
		own:        map[subject]ownRequest{},
		spentUntil: map[roster.Box]time.Time{},
		seen:       map[signedNaming]uint64{},
	}
	wire.Handle(cfg.Net, peer.KindNamings, c.receive)
	return c
}

// Consent gives this box's word that a sponsor may have it named as a holder of a version.
func (c *Courier) Consent(v object.Version, sponsor roster.Box) Consent {
	return c.consentTo(catalog.Naming{Version: v, Box: c.self, Sponsor: sponsor})
}

func (c *Courier) consentTo(n catalog.Naming) Consent {
	until := c.cfg.Catalog.Summary().Tick + requestTicks
	return Consent{Until: until, Signature: c.cfg.Signer.SignAsBox(statement(n, until))}
}

// Sponsor asks that a box which has consented be named as a holder of a version. It does not wait, and the request may be lost.
func (c *Courier) Sponsor(v object.Version, box roster.Box, consent Consent) {
	n := catalog.Naming{Version: v, Box: box, Sponsor: c.self}
	consent.Until = min(consent.Until, c.cfg.Catalog.Summary().Tick+2*requestTicks) // this box's word is not to be kept either
	c.submit(request{Naming: n, Consent: consent, Sponsorship: c.cfg.Signer.SignAsBox(statement(n, consent.Until))})
}

// Resign asks that this box be taken off a version's holders. It does not wait, and the request may be lost.
func (c *Courier) Resign(v object.Version) {
	n := catalog.Naming{Version: v, Box: c.self, Seen: c.cfg.Catalog.Summary().Mark.Position}
	c.submit(request{Naming: n, Consent: c.consentTo(n)})
}

// Resigning reports whether this box has signed a resignation that could still be recorded.
func (c *Courier) Resigning(v object.Version) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	r, isOut := c.own[subject{version: v, box: c.self}]
	return isOut && r.Naming.Resigns() && r.isLive(c.cfg.Catalog)
}

func (c *Courier) submit(r request) {
	c.mu.Lock()
	defer c.mu.Unlock()
	about := subject{version: r.Naming.Version, box: r.Naming.Box}
	earlier, isOut := c.own[about]
	underWay := isOut && !earlier.detoured && earlier.isLive(c.cfg.Catalog)
	noRoom := !isOut && len(c.own) >= maxOwn
	if underWay || noRoom {
		return
	}
	c.own[about] = ownRequest{request: r, sent: time.Now()}
	c.waiting[c.self] = append(c.waiting[c.self], r)
	nudge(c.wake)
}

func (c *Courier) receive(_ context.Context, from roster.Member, batch []request) (struct{}, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, r := range batch {
		r.Hops = max(r.Hops, 0) + 1
		if r.mayBePassedOn() && len(c.waiting[from.Box]) < batchRequests {
			c.waiting[from.Box] = append(c.waiting[from.Box], r)
		}
	}
	nudge(c.wake)
	return struct{}{}, nil
}

// mayBePassedOn reports whether a request is of a likely size, and has not gone round in circles. Hops may have overflowed.
func (r request) mayBePassedOn() bool {
	return r.Hops > 0 && r.Hops <= maxHops && r.bytes() <= maxRequestBytes
}

func (r request) bytes() int {
	return len(r.Naming.Box) + len(r.Naming.Sponsor) + len(r.Consent.Signature) + len(r.Sponsorship)
}

// Run carries requests until ctx ends. With none it sleeps.
func (c *Courier) Run(ctx context.Context) {
	defer c.roll.calls.Wait()
	for ctx.Err() == nil {
		batch := c.takeBatch()
		if len(batch) > 0 {
			c.deliver(ctx, batch)
		}
		awaited := c.detourOverdue()
		switch {
		case len(batch) > 0:
			sleep.For(ctx, batchGap)
		case awaited:
			sleep.OrWake(ctx, overdueCheckInterval, c.wake)
		default:
			sleep.OrWake(ctx, idleWait, c.wake)
		}
	}
}

// takeBatch takes from each box's queue in turn, so that one which floods the tree delays only the boxes below it.
func (c *Courier) takeBatch() []request {
	c.mu.Lock()
	defer c.mu.Unlock()
	var batch []request
	for len(c.waiting) > 0 {
		for box, queue := range c.waiting {
			if len(batch) == batchRequests {
				return batch
			}
			batch = append(batch, queue[0])
			c.waiting[box] = queue[1:]
			if len(queue) == 1 {
				delete(c.waiting, box)
			}
		}
	}
	return batch
}

func (c *Courier) deliver(ctx context.Context, batch []request) {
	if c.cfg.Leading() {
		c.record(ctx, batch)
		return
	}
	parent := c.cfg.Parent()
	if parent != "" {
		c.send(parent, batch)
	}
}

func (c *Courier) send(to roster.Box, batch []request) {
	c.cfg.Net.Send(to, peer.Message{Kind: peer.KindNamings, Class: peer.Bulk, Body: wire.Encode(batch)})
}

// record puts a batch's good requests in the log, as one entry.
func (c *Courier) record(ctx context.Context, batch []request) {
	now := time.Now()
	maps.DeleteFunc(c.spentUntil, func(_ roster.Box, until time.Time) bool { return now.Sub(until) > authorBurst })
	tick := c.cfg.Catalog.Summary().Tick
	maps.DeleteFunc(c.seen, func(_ signedNaming, until uint64) bool { return until < tick })
	entry := newDraft(c.cfg.Catalog)
	for _, r := range batch {
		signed := signedNaming{naming: r.Naming, until: r.Consent.Until}
		_, isReplay := c.seen[signed]
		rec, _ := entry.record(r.Naming.Version)
		crowds := r.Naming.Crowds(rec, c.cfg.Catalog.Roster(), c.roll.isSilent)
		changes := r.isLive(c.cfg.Catalog)
		usurps := r.Naming.AsksToRove(rec) && !c.roll.isSilent(rec.Rover())
		if isReplay && (crowds || usurps || !changes) || !changes && !r.mayTeach(c.cfg.Catalog) {
			continue
		}
		if c.spentUntil[r.author()].After(now) || entry.has(r.Naming) {
			continue
		}
		// Only a request that its author signed is charged, or a forger could use up another box's allowance.
		if !r.isSigned(c.cfg.Catalog.Roster(), c.cfg.Signer) {
			continue
		}
		c.charge(r.author(), now)
		c.seen[signed] = min(signed.until, tick+2*requestTicks) // no honest sponsor's word lasts longer
		switch {
		case crowds:
			c.roll.hail(ctx, rec.Holders) // so that the silent are known when it comes again
		case usurps:
			entry.repeat(rec.Version)
			if changes {
				c.roll.hail(ctx, []roster.Box{rec.Rover()})
			}
		default:
			entry.add(r.Naming)
		}
	}
	if len(entry.command.Kinships) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, proposeTime)
	defer cancel()
	_ = c.cfg.Propose(ctx, entry.command) // their authors see that they were not recorded
}

func (c *Courier) charge(author roster.Box, now time.Time) {
	spent, known := c.spentUntil[author]
	if !known {
		spent = now.Add(-authorBurst)
	}
	c.spentUntil[author] = spent.Add(authorGap)
}

// detourOverdue sends this box's overdue requests once more, by way of a box picked at random, since one of its own
// ancestors may be dropping them. It forgets those that can no longer take effect, and reports whether any are left.
func (c *Courier) detourOverdue() (awaited bool) {
	var overdue []request
	c.mu.Lock()
	for about, r := range c.own {
		switch {
		case time.Since(r.sent) < detourAfter:
		case !r.isLive(c.cfg.Catalog):
			delete(c.own, about)
		default:
			if !r.detoured {
				overdue = append(overdue, r.request)
			}
			c.own[about] = ownRequest{request: r.request, sent: time.Now(), detoured: true}
		}
	}
	awaited = len(c.own) > 0
	c.mu.Unlock()

	if len(overdue) == 0 {
		return awaited
	}
	via, found := c.anyWarmBox()
	if found {
		c.send(via, overdue[:min(len(overdue), batchRequests)])
	}
	return awaited
}

// anyWarmBox picks a box to which a connection is open, so that a lost request never costs a dial.
func (c *Courier) anyWarmBox() (roster.Box, bool) {
	members := c.cfg.Catalog.Roster().Members()
	first := rand.N(max(1, len(members)))
	for i := range members {
		box := members[(first+i)%len(members)].Box
		link := c.cfg.Net.Link(box)
		if box != c.self && link.Warm && !link.Suspect {
			return box, true
		}
	}
	return "", false
}

// nudge wakes a loop, once for any number of nudges.
func nudge(loop chan<- struct{}) {
	select {
	case loop <- struct{}{}:
	default:
	}
}
