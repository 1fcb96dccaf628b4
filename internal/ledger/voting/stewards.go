package voting

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
)

// Stewards are the trusted boxes that do the work which grows with the network, so that voters need
// not. The leader appoints them, and they are the only boxes that it watches besides the voters.
// See journal/stewards.md.

const (
	// maxStewards bounds what watching them costs the leader.
	maxStewards = 8
	// With fewer than minStewards boxes that have no seat, followers make up the number, so that no
	// one box has all the work.
	minStewards = 3
	// reviewStewardsEvery is how often the leader asks them how they are.
	reviewStewardsEvery = 2 * time.Second
)

// An appointer is what the leader remembers about stewards, for one term.
type appointer struct {
	*node
	term uint64
	// lastFit is when each box last answered with a fresh ledger, or was found in office.
	lastFit map[roster.Box]time.Time
	// lastAsked is when each box was last asked.
	lastAsked map[roster.Box]time.Time
}

// appointStewards keeps the stewards right while this node leads.
func (n *node) appointStewards(ctx context.Context) {
	var a appointer
	for sleep.For(ctx, reviewStewardsEvery) {
		summary := n.voter.Replica.Catalog.Summary()
		term := summary.Mark.Term
		if !n.voter.LeadsIn(term) || summary.Format < catalog.Format6 || summary.VoterSet.Forming {
			continue
		}
		if a.term != term {
			a = appointer{node: n, term: term, lastFit: map[roster.Box]time.Time{}, lastAsked: map[roster.Box]time.Time{}}
			for _, box := range summary.Stewards {
				a.lastFit[box] = time.Now()
			}
		}
		a.review(ctx, summary)
	}
}

// review asks the stewards, and candidates if there is a place for one, and records any change.
func (a *appointer) review(ctx context.Context, summary catalog.Summary) {
	eligible := eligibleStewards(a.voter.Replica.Catalog.Roster(), summary.VoterSet)
	mayBeFit := func(box roster.Box) bool {
		return a.isFit(box) || time.Since(a.lastAsked[box]) > passOverTime
	}
	voters := summary.VoterSet.Voters()
	asked := slices.Concat(chooseStewards(summary, eligible, mayBeFit), summary.Stewards, voters)
	slices.Sort(asked)
	asked = slices.Compact(asked)
	statuses := a.voter.askStatuses(ctx, asked)
	// A leader that is itself late hears nobody in time. It must not take the stewards' work on.
	answered := slices.DeleteFunc(slices.Clone(voters), func(box roster.Box) bool { return !statuses[box].Led })
	isLate := len(answered) <= len(voters)/2
	for _, box := range asked {
		a.lastAsked[box] = time.Now()
		if statuses[box].Fresh || isLate && slices.Contains(summary.Stewards, box) {
			a.lastFit[box] = time.Now()
		}
	}
	maps.DeleteFunc(a.lastAsked, func(_ roster.Box, at time.Time) bool { return time.Since(at) > passOverTime })
	maps.DeleteFunc(a.lastFit, func(box roster.Box, _ time.Time) bool { return !a.isFit(box) })
	chosen := chooseStewards(summary, eligible, a.isFit)
	if slices.Equal(chosen, summary.Stewards) {
		return
	}
	a.do(ctx, func() {
		if a.leadsIn(a.term) {
			a.voter.Log.Info("appointing stewards", "boxes", chosen)
			a.proposeOwn(catalog.Command{Op: catalog.OpAppoint, Stewards: chosen})
		}
	})
}

func (a *appointer) isFit(box roster.Box) bool { return time.Since(a.lastFit[box]) < deadAfter }

// eligibleStewards lists the boxes that may be stewards, best first. Each site has a turn before any
// has two, and larger sites, which have the best uplinks, come first.
func eligibleStewards(all *roster.Roster, voterSet catalog.VoterSet) []roster.Box {
	members := slices.DeleteFunc(trusted(all.Members()), func(m roster.Member) bool {
		return m.Draining || m.Metered || m.Box == voterSet.Leader
	})
	turns := map[roster.Box]int{}
	// A voter takes no turn from its site-mates, or its site could have no steward while
	// another had two.
	seated := map[roster.Site]int{}
	unseated := map[roster.Site]int{}
	for _, m := range members {
		inSite := unseated
		if _, hasSeat := voterSet.SeatOf(m.Box); hasSeat {
			inSite = seated
		}
		turns[m.Box] = inSite[m.Site]
		inSite[m.Site]++
	}
	slices.SortStableFunc(members, func(a, b roster.Member) int {
		return cmp.Or(turns[a.Box]-turns[b.Box], len(all.In(b.Site))-len(all.In(a.Site)))
	})
	var boxes []roster.Box
	for _, m := range members {
		boxes = append(boxes, m.Box)
	}
	return boxes
}

// chooseStewards picks from the eligible boxes that are fit. Those in office keep it, and their
// order, except that a voter makes way for a box that has no seat.
func chooseStewards(summary catalog.Summary, eligible []roster.Box, isFit func(roster.Box) bool) []roster.Box {
	var unseated, seated []roster.Box
	for _, box := range slices.Concat(summary.Stewards, eligible) {
		isListed := slices.Contains(unseated, box) || slices.Contains(seated, box)
		if isListed || !slices.Contains(eligible, box) || !isFit(box) {
			continue
		}
		if _, hasSeat := summary.VoterSet.SeatOf(box); hasSeat {
			seated = append(seated, box)
		} else {
			unseated = append(unseated, box)
		}
	}
	wanted := min(max(len(unseated), minStewards), maxStewards)
	chosen := append(unseated, seated...)
	return chosen[:min(len(chosen), wanted)]
}
