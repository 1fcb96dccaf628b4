package voting

import (
	"context"
	"slices"
	"time"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/replica"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
)

const (
	// LedgerTick is the least time between two ticks. Requests expire by their count.
	LedgerTick = 10 * time.Second
	// MaxStep is the most that one tick adds to the time elapsed, and so the most by which a record's stamp is early.
	MaxStep = LedgerTick * 3 / 2
)

// A reading is one voter's two clocks.
type reading struct {
	_ struct{} `cbor:",toarray"`
	// UptimeMs is monotonic. A restart sets it back, which can only make less time seem to have passed.
	UptimeMs, UnixMs int64
}

// agree works out what a majority of voters vouch for: that so much time has passed
// between two readings, and that the date is this. Either is zero if no majority does.
func agree(before, now map[roster.Box]reading, voters int) (t catalog.Time) {
	var passed, dates []int64
	for box, r := range now {
		if was, ok := before[box]; ok {
			passed = append(passed, r.UptimeMs-was.UptimeMs)
		}
		dates = append(dates, r.UnixMs)
	}
	slices.Sort(passed)
	slices.Sort(dates)
	majority := voters/2 + 1
	if len(passed) >= majority {
		t.ElapsedMs = min(max(passed[len(passed)-majority], 0), MaxStep.Milliseconds())
	}
	for i := 0; i+majority <= len(dates); i++ {
		if dates[i+majority-1]-dates[i] <= replica.ClockTolerance.Milliseconds() {
			t.UnixMs = dates[(len(dates)-1)/2] // the median, which lies among any majority that are close together
		}
	}
	return t
}

// dating is how far a new leader has got with the date. It takes no proposal until that is in its log, and confirms
// no lease until it is committed. So whoever has heard from a leader has heard the date, however soon a cut follows.
type dating uint8

const (
	dateUnread dating = iota
	dateProposed
	dateSettled // it is committed, or the voters agree on none
)

// dateTerms reads the voters' clocks at each election that this node wins. It waits for no more than a majority that agree.
func (n *node) dateTerms(ctx context.Context) {
	for {
		select {
		case <-n.elected:
		case <-ctx.Done():
			return
		}
		var term uint64
		n.do(ctx, func() { term = n.raft.BasicStatus().Term })
		voters := n.voter.Replica.Catalog.Summary().VoterSet.Voters()
		dateOf := func(statuses map[roster.Box]voterStatus) catalog.Time {
			return agree(nil, clocksOf(statuses), len(voters))
		}
		date := dateOf(n.voter.askStatusesUntil(ctx, voters, func(s map[roster.Box]voterStatus) bool { return dateOf(s).UnixMs != 0 }))
		n.do(ctx, func() {
			if !n.leadsIn(term) || n.leaderState.dating != dateUnread {
				return
			}
			n.leaderState.dating = dateSettled
			if date.UnixMs != 0 {
				n.leaderState.dating = dateProposed
				n.proposeOwn(catalog.Command{Op: catalog.OpDate, Time: date})
			}
		})
	}
}

func clocksOf(statuses map[roster.Box]voterStatus) map[roster.Box]reading {
	clocks := map[roster.Box]reading{}
	for box, s := range statuses {
		clocks[box] = s.Clocks
	}
	return clocks
}

// keepTime puts the voters' time in the log while this node leads: a tick at a time, and the date as soon as they agree, if they did not at the election.
func (n *node) keepTime(ctx context.Context) {
	var term uint64
	var ticked time.Time
	var before map[roster.Box]reading
	for ctx.Err() == nil {
		reorganised := n.voter.Replica.Reorganised.Next()
		summary := n.voter.Replica.Catalog.Summary()
		if n.leader.Load() != n.disk.id || summary.VoterSet.Leader != n.voter.Net.Self().Box {
			select {
			case <-reorganised: // an election is an entry
			case <-time.After(LedgerTick):
			case <-ctx.Done():
			}
			continue
		}
		if term != summary.Mark.Term {
			term = summary.Mark.Term
			before = nil
		}
		due := before != nil && time.Since(ticked) >= LedgerTick
		if before == nil || due || !summary.Dated {
			voters := summary.VoterSet.Voters()
			now := clocksOf(n.voter.askStatuses(ctx, voters))
			c := catalog.Command{Op: catalog.OpTick, Time: agree(before, now, len(voters))}
			if !due {
				c.Op = catalog.OpDate
				c.Time.ElapsedMs = 0
			}
			n.do(ctx, func() {
				if !n.leadsIn(term) {
					return
				}
				undated := n.leaderState.dating == dateSettled && !n.voter.Replica.Catalog.Summary().Dated
				if due || undated && c.Time.UnixMs != 0 {
					n.proposeOwn(c)
				}
			})
			if due || before == nil {
				before = now
				ticked = time.Now()
			}
		}
		sleep.For(ctx, min(replica.RenewEvery, LedgerTick-time.Since(ticked)))
	}
}
