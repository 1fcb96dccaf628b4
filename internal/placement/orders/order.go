package orders

import (
	"maps"
	"slices"
	"time"

	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

const (
	// A child renews its order once in about renewalBytes, but within these periods.
	renewalBytes         = 512 << 10
	leastRenewalPeriod   = 5 * time.Second
	longestRenewalPeriod = 30 * time.Second
	// endMargin allows for a parent's having had the news of a series sooner than its child.
	endMargin = time.Second
	// shunTime is how long a parent that has failed to send a version is not asked again.
	shunTime = 30 * time.Second
)

// A standingOrder is this box's place in one series' tree.
type standingOrder struct {
	id     object.Series
	root   roster.Member
	series *series
	opened time.Duration
	// after was the newest version then. Only later ones are sent.
	after object.Version

	// path has the boxes above this one, top first. It is empty at the root, and while the box has no parent.
	path []roster.Box
	// joined is when the parent took the order, and joinedSpeed the uplink's speed then.
	joined      time.Duration
	joinedSpeed float64
	// above are the boxes to ask first when the parent is lost: those that were above this one, nearest first.
	above   []roster.Box
	shunned map[roster.Box]time.Duration
	// registrars may be introducing this box to others.
	registrars []roster.Box
	// The last call ended at called, and the next is due at callAt. isCalling is set while one is,
	// and asking is the box that has yet to answer it.
	called, callAt time.Duration
	isCalling      bool
	asking         roster.Box
	failures       int
	// isEndedByAsked is set if that box has ended the order meanwhile. Its answer may be from before that.
	isEndedByAsked bool
	// owed is how many versions must come in time to make up for those missed since firstMissed.
	owed        int
	firstMissed time.Duration

	children []child
}

type child struct {
	placement.Branch
	// until is when it is forgotten, unless it renews its order.
	until time.Duration
	below []roster.Site
}

// leaseFor is how long a parent keeps a child that renews its order once in a period. It outlasts a
// renewal that is lost.
func leaseFor(period time.Duration) time.Duration {
	return 2*min(max(period, leastRenewalPeriod), longestRenewalPeriod) + leastRenewalPeriod
}

func (r *standingOrder) parent() roster.Box {
	if len(r.path) == 0 {
		return ""
	}
	return r.path[len(r.path)-1]
}

// openLocked begins an order. It returns nil if the box has too many, or the series' publisher is unknown.
func (o *StandingOrders) openLocked(id object.Series, reason string) *standingOrder {
	root, ok := o.rootOfLocked(id)
	if !ok || len(o.orders) >= maxOrders || o.isSparedLocked(root) {
		return nil
	}
	r := &standingOrder{id: id, root: root, series: o.seriesLocked(id), opened: o.now(), shunned: map[roster.Box]time.Duration{}}
	r.after = r.series.newest.version
	o.orders[id] = r
	o.decideLocked(placement.Order, r, reason)
	o.callSoonLocked(r)
	o.nudge()
	return r
}

// isSparedLocked reports whether the box stays out of the trees of a root's series. One that is short of CPU would
// pay for every version, read or not, and would pass each on late. Its readers fetch what they want.
func (o *StandingOrders) isSparedLocked(root roster.Member) bool {
	return root.Box != o.self.Box && o.host.IsShortOfCPU()
}

func (o *StandingOrders) decideLocked(rule placement.Rule, r *standingOrder, reason string) {
	newest := r.series.newest
	o.host.Note(placement.Decision{At: time.Now(), Rule: rule, Name: newest.name, Version: newest.version, Reason: reason})
}

func (o *StandingOrders) callSoonLocked(r *standingOrder) {
	if !r.isCalling && r.root.Box != o.self.Box {
		r.isCalling = true
		o.unplaced = append(o.unplaced, r)
		o.nudge()
	}
}

// isNeededLocked reports whether an order should stay, or else why not. Only the publisher keeps one for other sites'
// sake alone, so no box can make another site's uplink take in what nobody there reads.
func (o *StandingOrders) isNeededLocked(r *standingOrder, now time.Duration) (isNeeded bool, reason string) {
	if !r.series.isGoing(now) && now-r.opened >= leastRenewalPeriod { // a site-mate may have had the ledger's news first
		return false, "nothing more is being published"
	}
	if o.isSparedLocked(r.root) {
		return false, "the box is short of CPU"
	}
	if slices.ContainsFunc(r.children, func(c child) bool { return c.Site == o.self.Site || r.root.Box == o.self.Box }) {
		return true, ""
	}
	return o.isWantedLocked(r.id, r.series)
}

func (o *StandingOrders) reviewOrderLocked(r *standingOrder) {
	now := o.now()
	r.children = slices.DeleteFunc(r.children, func(c child) bool { return now >= c.until })
	maps.DeleteFunc(r.shunned, func(_ roster.Box, since time.Duration) bool { return now-since >= shunTime })
	if isNeeded, reason := o.isNeededLocked(r, now); !isNeeded {
		o.closeLocked(r, reason)
		return
	}
	isFailing := len(r.path) > 0 && r.failures == 0 && o.net.Link(r.parent()).Unfit()
	mayClimb := placement.IsWider(o.speed, r.joinedSpeed) && now-r.called >= leastRenewalPeriod
	if now >= r.callAt || isFailing || mayClimb {
		o.callSoonLocked(r)
	}
}

// closeLocked leaves the parent first, so that it has room for one of the children.
func (o *StandingOrders) closeLocked(r *standingOrder, reason string) {
	delete(o.orders, r.id)
	o.decideLocked(placement.Lapse, r, reason)
	o.sendLapse(r)
	for _, c := range r.children {
		o.sendEnd(r.id, c.Box)
	}
}

// sendLapse tells the boxes that would otherwise go on sending to this one, or referring others to it.
func (o *StandingOrders) sendLapse(r *standingOrder) {
	o.sendEnd(r.id, r.parent())
	for _, registrar := range r.registrars {
		o.net.Send(registrar, peer.Message{Kind: peer.KindOrderEnd, Body: wire.Encode(end{Series: r.id, Lapsed: true})})
	}
	r.registrars = nil
}

func (o *StandingOrders) sendEnd(id object.Series, to roster.Box) {
	if to != "" {
		o.net.Send(to, peer.Message{Kind: peer.KindOrderEnd, Body: wire.Encode(end{Series: id})})
	}
}
