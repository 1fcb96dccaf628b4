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
	MaxStep = catalog.MaxStep
	// maxDateAge is how old the log's date may be when a lease is confirmed. A box that is fresh takes that date for the present.
	maxDateAge = replica.ClockTolerance - replica.LeaseTime
)

// A reading is one voter's two clocks.
type reading struct {
	_ struct{} `cbor:",toarray"`
	// UptimeMs is monotonic. A restart sets it back.
	UptimeMs, UnixMs int64
}

// agree works out what a majority of voters vouch for: that so much time has passed
// between two readings, and that the date is this. Either is zero if no majority does.
func agree(before, now map[roster.Box]reading, voters int, expected time.Time) catalog.Time {
	return catalog.Time{ElapsedMs: agreePassed(before, now, voters), UnixMs: agreeDate(now, voters, expected.UnixMilli())}
}

func agreePassed(before, now map[roster.Box]reading, voters int) (ms int64) {
	passed := passedAtEach(before, now)
	majority := voters/2 + 1
	if len(passed) < majority {
		return 0
	}
	return min(max(passed[len(passed)-majority], 0), MaxStep.Milliseconds())
}

// agreeDate gives the median, which lies among any majority that are close together. Of two in the middle either
// may be the one wrong clock, so it takes the nearer to what is expected from the last date.
func agreeDate(now map[roster.Box]reading, voters int, expectedUnixMs int64) (unixMs int64) {
	var dates []int64
	for _, r := range now {
		dates = append(dates, r.UnixMs)
	}
	slices.Sort(dates)
	majority := voters/2 + 1
	for i := 0; i+majority <= len(dates); i++ {
		if dates[i+majority-1]-dates[i] > replica.ClockTolerance.Milliseconds() {
			continue
		}
		lower := dates[(len(dates)-1)/2]
		upper := dates[len(dates)/2]
		if expectedUnixMs-lower > upper-expectedUnixMs {
			return upper
		}
		return lower
	}
	return 0
}

// passedAtEach gives, in order, how much time each voter has seen pass. One that has restarted meanwhile goes by its
// wall clock, which may jump, and so counts for no more than another's monotonic clock shows.
func passedAtEach(before, now map[roster.Box]reading) (passed []int64) {
	var longest int64
	for box, was := range before {
		longest = max(longest, now[box].UptimeMs-was.UptimeMs)
	}
	for box, was := range before {
		r, answered := now[box]
		if !answered {
			continue
		}
		ms := r.UptimeMs - was.UptimeMs
		if byWall := r.UnixMs - was.UnixMs; was.UnixMs != 0 && r.UptimeMs < byWall {
			ms = max(ms, min(byWall, longest))
		}
		passed = append(passed, ms)
	}
	slices.Sort(passed)
	return passed
}

// carryOver adds to the present readings one for each voter that gave none: its last, moved on by the time that has been counted since.
func carryOver(before, now map[roster.Box]reading, ms int64) {
	for box, was := range before {
		if _, answered := now[box]; !answered {
			now[box] = reading{UptimeMs: was.UptimeMs + ms, UnixMs: was.UnixMs + ms}
		}
	}
}

// A sighting is the ledger's elapsed time as a voter has it, and that voter's uptime when it first saw it so.
type sighting struct {
	_                   struct{} `cbor:",toarray"`
	ElapsedMs, UptimeMs int64
}

// sightTime notes when the elapsed time moves on. That is after the clocks were read for it, so nothing that follows has been counted.
func (v *Voter) sightTime() {
	elapsedMs := v.Replica.Catalog.Summary().Time.ElapsedMs
	if last := v.sighted.Load(); last == nil || last.ElapsedMs != elapsedMs {
		v.sighted.Store(&sighting{ElapsedMs: elapsedMs, UptimeMs: time.Since(v.opened).Milliseconds()})
	}
}

// uncounted is how much time a majority of voters have seen pass since the ledger's reached some point.
// An earlier leader took its last readings with it, so a new one makes that up from theirs.
func uncounted(statuses map[roster.Box]voterStatus, elapsedMs int64, voters int) (ms int64) {
	since := map[roster.Box]reading{}
	for box, s := range statuses {
		if s.Sighted != nil && s.Sighted.ElapsedMs == elapsedMs {
			since[box] = reading{UptimeMs: s.Sighted.UptimeMs}
		}
	}
	// The rest of MaxStep is for the records that are committed between these readings and their entry.
	return min(agreePassed(since, clocksOf(statuses), voters), LedgerTick.Milliseconds())
}

// dating is how far a new leader has got with the date. It takes no proposal until that is in its log, and confirms
// no lease until it is committed. So whoever has heard from a leader has heard the date, however soon a cut follows.
type dating uint8

const (
	dateUnread dating = iota
	dateProposed
	dateSettled // it is committed, or the voters agree on none
)

// A dateReading is a date that the voters agreed on, and what this box's run time was before they were asked.
type dateReading struct {
	unixMs int64
	asked  time.Duration
}

// runTime is how long the node has existed, with the machine's suspensions.
func (n *node) runTime() time.Duration {
	return time.Since(n.made) + n.voter.Replica.Lease.Suspensions.Total()
}

// ageOf is how old a date is at most, by the last that this node proposed.
func (n *node) ageOf(unixMs int64) time.Duration {
	last := n.lastDate.Load()
	if last == nil {
		return 0
	}
	return time.UnixMilli(last.unixMs).Add(n.runTime() - last.asked).Sub(time.UnixMilli(unixMs))
}

// Date is the present, by the last reading of the voters' clocks that this box took as their leader. It is ahead by a round trip at most.
// The date in the log may be a whole tick behind, at a box that has just started.
func (v *Voter) Date() (date time.Time, hasRead bool) {
	n := v.node.Load()
	if n == nil || n.lastDate.Load() == nil {
		return date, false
	}
	return time.UnixMilli(0).Add(n.ageOf(0)), true
}

// isOutOfDate reports whether the log's date is too old to vouch for. A leader can stand still for any
// time without being replaced, before it reads the clocks or between that and the commit.
func (n *node) isOutOfDate(summary catalog.Summary) bool {
	return summary.Dated && n.ageOf(summary.Time.UnixMs) > maxDateAge
}

// owesDate reports whether the log is out of date, and would be even with all that this node has proposed.
func (n *node) owesDate(summary catalog.Summary) bool {
	last := n.lastDate.Load()
	return summary.Dated && last != nil && n.ageOf(last.unixMs) > maxDateAge
}

// proposeTime appends a tick or a date, for which the voters were asked at some run time.
func (n *node) proposeTime(c catalog.Command, asked time.Duration) {
	if c.Time.UnixMs != 0 {
		n.lastDate.Store(&dateReading{unixMs: c.Time.UnixMs, asked: asked})
	}
	n.proposeOwn(c)
}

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
			return agree(nil, clocksOf(statuses), len(voters), n.voter.Replica.Date().Earliest)
		}
		asked := n.runTime()
		date := dateOf(n.voter.askStatusesUntil(ctx, voters, func(s map[roster.Box]voterStatus) bool { return dateOf(s).UnixMs != 0 }))
		n.do(ctx, func() {
			if !n.leadsIn(term) || n.leaderState.dating != dateUnread {
				return
			}
			n.leaderState.dating = dateSettled
			if date.UnixMs != 0 {
				n.leaderState.dating = dateProposed
				n.proposeTime(catalog.Command{Op: catalog.OpDate, Time: date}, asked)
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

// keepTime puts the voters' time in the log while this node leads: first what its predecessor left uncounted, then a tick at a time, and the date
// as soon as they agree, if they did not at the election, or if this node has stood still.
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
		if before == nil || due || !summary.Dated || n.owesDate(summary) {
			voters := summary.VoterSet.Voters()
			asked := n.runTime()
			statuses := n.voter.askStatuses(ctx, voters)
			now := clocksOf(statuses)
			c := catalog.Command{Op: catalog.OpTick, Time: agree(before, now, len(voters), n.voter.Replica.Date().Earliest)}
			if !due {
				c.Op = catalog.OpDate
				c.Time.ElapsedMs = 0
			}
			if before == nil {
				c.Time.ElapsedMs = uncounted(statuses, summary.Time.ElapsedMs, len(voters))
			}
			n.do(ctx, func() {
				if !n.leadsIn(term) {
					return
				}
				summary := n.voter.Replica.Catalog.Summary()
				undated := n.leaderState.dating == dateSettled && !summary.Dated
				if due || c.Time.ElapsedMs > 0 || n.owesDate(summary) || undated && c.Time.UnixMs != 0 {
					n.proposeTime(c, asked)
				}
			})
			if due || before == nil {
				carryOver(before, now, max(c.Time.ElapsedMs, time.Since(ticked).Milliseconds()))
				before = now
				ticked = time.Now()
			}
		}
		sleep.For(ctx, min(replica.RenewEvery, LedgerTick-time.Since(ticked)))
	}
}
