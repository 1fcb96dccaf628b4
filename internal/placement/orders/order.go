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
	// A child renews its order every renewEvery, and a parent forgets one that has not for leaseTime.
	renewEvery = 5 * time.Second
	leaseTime  = 3 * renewEvery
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
	// A call is next due at callAt. isCalling is set while one is, and asking is the box that has yet to answer it.
	callAt    time.Duration
	isCalling bool
	asking    roster.Box
	failures  int
	// owed is how many versions must come in time to make up for those missed since firstMissed.
	owed        int
	firstMissed time.Duration

	children []child
}

type child struct {
	placement.Branch
	renewed time.Duration
	below   []roster.Site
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
	if !ok || len(o.orders) >= maxOrders {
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
func (o *StandingOrders) isNeededLocked(r *standingOrder) (isNeeded bool, reason string) {
	now := o.now()
	if !r.series.isGoing(now) && now-r.opened >= renewEvery { // a site-mate may have had the ledger's news first
		return false, "nothing more is being published"
	}
	if slices.ContainsFunc(r.children, func(c child) bool { return c.Site == o.self.Site || r.root.Box == o.self.Box }) {
		return true, ""
	}
	return r.series.credit.Stands(now)
}

func (o *StandingOrders) reviewOrderLocked(r *standingOrder) {
	now := o.now()
	r.children = slices.DeleteFunc(r.children, func(c child) bool { return now-c.renewed >= leaseTime })
	maps.DeleteFunc(r.shunned, func(_ roster.Box, since time.Duration) bool { return now-since >= shunTime })
	if isNeeded, reason := o.isNeededLocked(r); !isNeeded {
		o.closeLocked(r, reason)
		return
	}
	isFailing := len(r.path) > 0 && r.failures == 0 && o.net.Link(r.parent()).Unfit()
	if now >= r.callAt || isFailing {
		o.callSoonLocked(r)
	}
}

// closeLocked leaves the parent first, so that it has room for one of the children.
func (o *StandingOrders) closeLocked(r *standingOrder, reason string) {
	delete(o.orders, r.id)
	o.decideLocked(placement.Lapse, r, reason)
	o.sendEnd(r.id, r.parent())
	for _, c := range r.children {
		o.sendEnd(r.id, c.Box)
	}
}

func (o *StandingOrders) sendEnd(id object.Series, to roster.Box) {
	if to != "" {
		o.net.Send(to, peer.Message{Kind: peer.KindOrderEnd, Body: wire.Encode(end{Series: id})})
	}
}
