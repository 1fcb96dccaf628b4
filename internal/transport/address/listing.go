package address

import (
	"context"
	"time"

	"harborline.example/tidewater/internal/roster"
)

// Every box stores every entry. A new way to reach this box is listed at once, and so is a public address that the leader sees too. Anything
// less is paid for from a budget, since others can bring it about: a NAT relay that lies about the address it sees, or a second copy of this box.
const (
	minorEntryEvery = 10 * time.Minute
	minorEntryBurst = 8 * minorEntryEvery
)

// A listing is what the roster says of where a box is.
type listing struct {
	addr  string
	reach roster.Reach
}

func listingOf(m roster.Member) listing { return listing{addr: m.Addr, reach: m.Reach.Unpack()} }

func (s Status) listing() listing { return listing{addr: s.Addr, reach: s.reach} }

// leadsTo reports whether a dial would go the same way by both. The observed address plays no part in that.
func (l listing) leadsTo(other listing) bool {
	l.reach.Observed = other.reach.Observed
	return l == other
}

// keepListed puts the roster right after each round. It runs apart, since a write can take long.
func (t *Tracker) keepListed(ctx context.Context) {
	var told listing
	var budgetFullAt time.Time
	for {
		select {
		case <-t.relist:
		case <-ctx.Done():
			return
		}
		member, isMember := t.Register.Roster().Lookup(t.self.Box)
		current, takesReach := t.Register.Listable()
		listed := listingOf(member)
		want := t.Status().listing()
		if !takesReach {
			want.reach = roster.Reach{}
		}
		// The leader lists the address that it sees itself, which need not be the one that the NAT relays do.
		if !isMember || !current || want == listed || want == told && want.leadsTo(listed) {
			continue
		}
		isMinor := want.leadsTo(listed) || want.leadsTo(told)
		owed := max(0, time.Until(budgetFullAt)) + minorEntryEvery
		if isMinor && owed > minorEntryBurst {
			continue
		}
		if err := t.Register.Relist(ctx, want.addr, want.reach.Pack()); err != nil {
			t.Log.Debug("can't list this box's address yet", "err", err)
			continue
		}
		member, _ = t.Register.Roster().Lookup(t.self.Box)
		isConfirmed := want.reach.Observed != listed.reach.Observed && want != told && listingOf(member) == want
		told = want
		if isMinor && !isConfirmed {
			budgetFullAt = time.Now().Add(owed)
		}
	}
}
