package ledger_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

func TestAnUploadCommitsOnceOrNever(t *testing.T) {
	simulate(t, shape{sites: 2, boxes: 2}, func(n *network) {
		ctx := n.Context()
		a := n.at("s0-1")
		b := n.at("s1-1")
		ticket := a.Ticket(30 * time.Second)
		once := draft("maps/a")
		refused := draft("maps/b")
		late := draft("maps/c")
		first, _ := a.Commit(ctx, once, object.Condition{Absent: true}, ticket)
		if again, err := b.Commit(ctx, once, object.Condition{Absent: true}, ticket); err != nil || again.Version != first.Version {
			n.Fatalf("a repeat of version %d gave %d, %v", first.Version, again.Version, err)
		}
		for range 2 { // the second time, its condition would hold
			if _, err := a.Commit(ctx, refused, object.Condition{Present: true}, ticket); reason(err) != object.ConditionFailed {
				n.Fatalf("got %v", err)
			}
			n.publish("s0-0", refused.Name)
		}
		time.Sleep(30 * time.Second)
		if _, fate := b.Outcome(late.Upload, ticket); fate != ledger.Pending {
			n.Fatal("the ticket ended early")
		}
		time.Sleep(21 * time.Second)
		if _, fate := b.Outcome(late.Upload, ticket); fate != ledger.Never {
			n.Fatal("the ticket has not ended on an idle ledger")
		}
		if _, err := a.Commit(ctx, late, object.Condition{}, ticket); reason(err) != object.NotNow {
			n.Fatalf("committing after the ticket ended: %v", err)
		}
		if _, ok := a.Newest(late.Name); ok {
			n.Fatal("an upload that was never to commit did")
		}
		if r, fate := b.Outcome(once.Upload, ticket); fate != ledger.Committed || r.Version != first.Version {
			n.Fatalf("a committed upload was forgotten: %v", fate)
		}
	})
}

// A publisher frees the bytes of an unanswered commit on the strength of this, while the commit may still be on its way.
func TestACommitAndItsAbortAgreeWhicheverComesFirst(t *testing.T) {
	simulate(t, shape{sites: 5, boxes: 1}, func(n *network) {
		leader := n.status().Leader
		l := n.at(without(n.all, leader)[0])
		abort := object.Condition{Absent: true, Present: true}
		ticket := l.Ticket(time.Minute)
		early := draft("maps/a")
		late := draft("maps/a")
		first, _ := l.Commit(n.Context(), early, object.Condition{}, ticket)
		if _, err := l.Commit(n.Context(), late, abort, ticket); reason(err) != object.ConditionFailed {
			n.Fatalf("the abort gave %v", err)
		}
		n.kill(leader)
		n.wipe(leader)
		n.start(leader)
		n.settle(5)
		if again, err := l.Commit(n.Context(), early, abort, ticket); err != nil || again.Version != first.Version {
			n.Errorf("the abort of version %d gave %d, %v", first.Version, again.Version, err)
		}
		if rec, err := l.Commit(n.Context(), late, object.Condition{}, ticket); reason(err) != object.ConditionFailed {
			n.Errorf("after its abort, a commit gave %d, %v", rec.Version, err)
		}
	})
}

func TestAnOrdinaryBoxMayWriteOnlyAboutItself(t *testing.T) {
	simulate(t, shape{sites: 2, boxes: 2, trusted: func(site, _ int) bool { return site == 0 }}, func(n *network) {
		thief := n.at("s1-0")
		promoted := n.members["s1-0"]
		promoted.Trusted = true
		for what, c := range map[string]catalog.Command{
			"publish":        {Op: catalog.OpPublish, Record: draft("maps/a")},
			"set a token":    {Op: catalog.OpSet, Key: "token", Value: []byte("mine")},
			"become trusted": {Op: catalog.OpAnnounce, Member: promoted},
			"move another":   {Op: catalog.OpAnnounce, Member: n.members["s1-1"]},
			"drain another":  {Op: catalog.OpDrain, Member: n.members["s1-1"]},
			"remove another": {Op: catalog.OpRemove, Member: n.members["s1-1"]},
			"revoke itself":  {Op: catalog.OpRevoke, Member: n.members["s1-0"]},
			"take a seat":    {Op: catalog.OpSeat, Seat: catalog.Seat{ID: 1, Box: "s1-0"}},
		} {
			c.Until = 1000
			m := peer.Message{Kind: peer.KindLedgerPropose, Body: wire.Encode(map[int]any{1: c})}
			if _, err := thief.net.Call(n.Context(), n.status().Leader, m); err == nil || reason(err) == object.NotNow {
				n.Errorf("%s: %v", what, err)
			}
		}
		if err := thief.SetDraining(n.Context(), "s1-0", true); err != nil {
			n.Fatal(err)
		}
		n.kill("s1-0")
		moved := n.members["s1-0"]
		moved.Addr = "elsewhere:1"
		n.members["s1-0"] = moved
		n.start("s1-0")
		n.within(5*time.Second, "its new address is known", func() bool {
			m, _ := n.at("s0-0").Roster().Lookup("s1-0")
			return m.Addr == moved.Addr && m.Draining
		})
	})
}

func TestBadWritesAreRefusedForGood(t *testing.T) {
	simulate(t, shape{sites: 2, boxes: 2}, func(n *network) {
		ctx := n.Context()
		l := n.at("s1-1")
		rec := n.publish("s0-0", "maps/a")
		impostor := n.members["s0-1"]
		impostor.Key[0]++
		_ = l.Revoke(ctx, "stolen")
		_, badName := l.publish("no key", object.Condition{})
		_, notItsOwn := l.Erase(ctx, "maps/b", rec.Version)
		for what, got := range map[string][2]object.Reason{
			"a bad name":             {reason(badName), object.Malformed},
			"a huge setting":         {reason(l.Set(ctx, "k", []byte(strings.Repeat("x", 1<<20)))), object.TooLarge},
			"another name's version": {reason(notItsOwn), object.NotFound},
			"a name that is taken":   {reason(l.Enrol(ctx, impostor)), object.ConditionFailed},
			"a revoked name":         {reason(l.Enrol(ctx, roster.Member{Box: "stolen"})), object.Forbidden},
			"an unknown box":         {reason(l.Remove(ctx, "nobody")), object.NotFound},
		} {
			if got[0] != got[1] {
				n.Errorf("%s: reason %d, not %d", what, got[0], got[1])
			}
		}
	})
}

func TestAStreamThatExpiresKeepsOnlyItsLastMinutes(t *testing.T) {
	simulate(t, shape{sites: 2, boxes: 2}, func(n *network) {
		l := n.at("s1-1")
		const (
			expiry      = time.Minute
			segmentTime = 5 * time.Second
			lag         = 30 * time.Second
		)
		if err := l.Configure(n.Context(), "live", object.BucketChange{ExpireAfterMs: new(expiry.Milliseconds())}); err != nil {
			n.Fatal(err)
		}
		n.publish("s0-0", "lively/a")
		segment := func(i int) object.Name { return object.Name(fmt.Sprint("live/", i, ".ts")) }
		for i := range 100 {
			n.publish("s0-0", segment(i))
			n.publish("s0-0", "live/index.m3u8")
			time.Sleep(segmentTime)
			if young := i - int(expiry/segmentTime) + 3; young >= 0 {
				if rec, _ := l.Newest(segment(young)); rec.Version == 0 || rec.Deleted {
					n.Fatalf("%s expired early", segment(young))
				}
			}
			// Segments, their deletions, and the playlist's versions.
			if got, most := len(l.Versions("live/", "", 0, 1000)), 3*int((expiry+lag)/segmentTime); got > most {
				n.Fatalf("after %d segments there are %d records, and there should never be over %d", i, got, most)
			}
		}
		time.Sleep(2 * (expiry + lag))
		if left := l.Versions("live", "", 0, 1000); len(left) != 1 || left[0].Name != "lively/a" {
			n.Errorf("only the other bucket's record should be left: %v", left)
		}
	})
}

func TestRetentionReleasesOnlyWhatNoRuleKeeps(t *testing.T) {
	simulate(t, shape{sites: 2, boxes: 2}, func(n *network) {
		l := n.at("s1-1")
		const twoMinutes = 2.0 / 60 / 24
		for bucket, rule := range map[string]ledger.Retention{"two": {KeepVersions: 2}, "brief": {KeepDays: twoMinutes}, "zero": {}} {
			value, _ := json.Marshal(rule)
			if err := l.Set(n.Context(), ledger.RetentionKey(bucket), value); err != nil {
				n.Fatal(err)
			}
		}
		for range 4 {
			for _, name := range []object.Name{"two/a", "two/b", "twofold/a", "brief/a", "zero/a"} {
				n.publish("s0-0", name)
			}
		}
		expect := func(want map[string]int) {
			for prefix, count := range want {
				if got := len(l.Versions(prefix, "", 0, 100)); got != count {
					n.Errorf("%s has %d versions, not %d", prefix, got, count)
				}
			}
		}
		time.Sleep(time.Minute)
		expect(map[string]int{"two/a": 2, "two/b": 2, "twofold/": 4, "brief/": 4, "zero/": 4})
		time.Sleep(2 * time.Minute)
		expect(map[string]int{"two/": 4, "brief/": 1, "zero/": 4})
		if newest, _ := l.Newest("brief/a"); newest.Deleted {
			n.Error("the newest version was erased")
		}
	})
}

func TestNothingIsErasedOnceItsRuleIsAcknowledgedToBeLifted(t *testing.T) {
	t.Parallel()
	const roundTrip = 100 * time.Millisecond
	keep := func(versions int) func(*run) error {
		value, _ := json.Marshal(ledger.Retention{KeepVersions: versions})
		return func(l *run) error { return l.Set(l.net.Context(), ledger.RetentionKey("maps"), value) }
	}
	expireAfter := func(d time.Duration) func(*run) error {
		return func(l *run) error {
			return l.Configure(l.net.Context(), "maps", object.BucketChange{ExpireAfterMs: new(d.Milliseconds())})
		}
	}
	for name, policy := range map[string]struct{ impose, lift func(*run) error }{
		"a rule that is taken off": {keep(1), func(l *run) error { return l.Set(l.net.Context(), ledger.RetentionKey("maps"), nil) }},
		"a limit that is raised":   {keep(1), keep(5000)},
		"an expiry that is lifted": {expireAfter(time.Minute), expireAfter(0)},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, shape{sites: 3, boxes: 1}, func(n *network) {
				const versions = 4900 // more than a tick and the first round of its sweep release
				leader := n.status().Leader
				l := n.at(leader)
				var publishes sync.WaitGroup
				for range versions {
					publishes.Go(func() { n.publish(leader, "maps/a") })
				}
				publishes.Wait()
				left := func() int { return len(l.Versions("maps/", "", 0, versions)) }
				n.SetRTT(func(_, _ roster.Site) time.Duration { return roundTrip })

				if err := policy.impose(l); err != nil {
					n.Fatal(err)
				}
				n.within(2*time.Minute, "a sweep begins", func() bool { return l.Status().Records < versions })
				time.Sleep(roundTrip / 4)
				if err := policy.lift(l); err != nil {
					n.Fatal(err)
				}
				kept := left()

				time.Sleep(time.Minute)
				if left() != kept || kept < 200 {
					n.Errorf("%d versions were there when it was acknowledged, and %d are now", kept, left())
				}
			})
		})
	}
}

func TestARuleSparesANameThatWasJustDeleted(t *testing.T) {
	simulate(t, shape{sites: 2, boxes: 2}, func(n *network) {
		l := n.at("s1-1")
		for bucket, rule := range map[string]ledger.Retention{"counted": {KeepVersions: 2}, "timed": {KeepVersions: 2, KeepDays: 1}} {
			value, _ := json.Marshal(rule)
			name := n.publish("s0-0", object.Name(bucket+"/a")).Name
			if _, err := l.Delete(n.Context(), name, object.Condition{}); err != nil || l.Set(n.Context(), ledger.RetentionKey(bucket), value) != nil {
				n.Fatal(err)
			}
		}
		time.Sleep(time.Minute)
		if left := l.Versions("counted/", "", 0, 100); len(left) != 2 {
			n.Errorf("the count should hold for a day, and there is %+v", left)
		}
		if left := l.Versions("timed/", "", 0, 100); len(left) != 2 {
			n.Errorf("the version should stay for a day, and there is %+v", left)
		}
	})
}

// A leader that is short of CPU still commits, but its answers and its confirmations are seconds old.
func TestAWriteOutwaitsALedgerThatIsSlowButMoving(t *testing.T) {
	simulate(t, shape{sites: 3, boxes: 2}, func(n *network) {
		status := n.status()
		writer := without(status.Voters, status.Leader)[0]
		n.SetFilter(func(from, _ roster.Box, m peer.Message) bool {
			if from == writer && m.Kind == peer.KindLedgerPropose {
				time.Sleep(8 * time.Second)
			}
			return from != writer || m.Kind != peer.KindLedgerPoll
		})
		outcome := make(chan error, 1)
		go func() {
			_, err := n.at(writer).publish("maps/slow", object.Condition{})
			outcome <- err
		}()
		for len(outcome) == 0 {
			n.publish(status.Leader, "maps/other")
			time.Sleep(time.Second)
		}
		if err := <-outcome; err != nil {
			t.Error(err)
			time.Sleep(time.Minute) // for the proposal that is still on its way
		}
	})
}

func TestManyBucketsExpireAsSoonAsOne(t *testing.T) {
	const (
		buckets = 200
		expiry  = time.Minute
		late    = 30 * time.Second // as promised
	)
	simulate(t, shape{sites: 3, boxes: 1}, func(n *network) {
		leader := n.status().Leader
		l := n.at(leader)
		var writes sync.WaitGroup
		for i := range buckets {
			writes.Go(func() {
				bucket := fmt.Sprint("live-", i)
				if err := l.Configure(n.Context(), bucket, object.BucketChange{ExpireAfterMs: new(expiry.Milliseconds())}); err != nil {
					n.Error(err)
				}
				n.publish(leader, object.Name(bucket+"/a"))
			})
		}
		writes.Wait()
		n.SetRTT(func(_, _ roster.Site) time.Duration { return 80 * time.Millisecond })

		time.Sleep(expiry + late)
		for i := range buckets {
			if rec, isThere := l.Newest(object.Name(fmt.Sprint("live-", i, "/a"))); isThere {
				n.Fatalf("%s is still there", rec.Name)
			}
		}
	})
}

// The voters are all in one site, so they alone are no floor.
func TestADeletionNeedsOnlySomeOtherSiteInReach(t *testing.T) {
	const sites = 8
	simulate(t, shape{sites: sites, boxes: 3, trusted: func(site, _ int) bool { return site == 0 }}, func(n *network) {
		for _, box := range n.all {
			if site := n.members[box].Site; site != "s0" && site != "s6" {
				n.kill(box)
			}
		}
		time.Sleep(15 * time.Second) // for those that are left to find another box to follow
		for range 10 {
			if _, err := n.at("s0-0").Delete(n.Context(), "maps/old", object.Condition{}); err != nil {
				n.Fatal(err)
			}
		}
	})
}

func TestANameExpiresThoughNoLeaderLastsATick(t *testing.T) {
	const (
		expiry    = 30 * time.Second
		late      = 30 * time.Second // as promised
		historyID = 6 * time.Second
	)
	simulate(t, shape{sites: 5, boxes: 1}, func(n *network) {
		if err := n.at("s0-0").Configure(n.Context(), "live", object.BucketChange{ExpireAfterMs: new(expiry.Milliseconds())}); err != nil {
			n.Fatal(err)
		}
		time.Sleep(historyID)
		published := time.Now()
		n.publish("s0-0", "live/a")
		var leaderless time.Duration
		for {
			leader := n.status().Leader
			_, isThere := n.at(leader).Newest("live/a")
			switch age := time.Since(published); {
			case !isThere && age < expiry:
				n.Fatalf("it expired after only %v", age)
			case !isThere:
				return
			case age > expiry+late+leaderless:
				n.Fatalf("it is still there after %v, of which %v had no leader", age, leaderless)
			}
			n.kill(leader)
			leaderless += n.within(time.Minute, "another box leads", func() bool { return n.status().Leader != leader })
			n.start(leader)
			time.Sleep(historyID)
		}
	})
}
