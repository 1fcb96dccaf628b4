package ledger_test

import (
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
)

var threeOfFiveTrusted = shape{sites: 5, boxes: 1, trusted: func(site, _ int) bool { return site < 3 }}

func TestARecoveryOnADeposedLeaderCommitsNoneOfItsUnsignedEntriesAndGivesNoNumberTwice(t *testing.T) {
	simulate(t, threeOfFiveTrusted, func(n *network) {
		deposed := n.status().Leader
		next := without(n.status().Voters, deposed)[0]
		kept := n.publish(deposed, "maps/kept")
		n.Isolate(deposed)
		var publishes sync.WaitGroup
		for range 10 {
			publishes.Go(func() { _, _ = n.at(deposed).publish("maps/refused", object.Condition{}) })
		}
		publishes.Wait()
		acknowledged := n.publish(next, "maps/acknowledged")

		n.kill(n.all...)
		n.recoverOn(deposed)
		n.start(deposed)
		l := n.at(deposed)
		if rec, found := l.Lookup(acknowledged.Version); found || !l.GivenUp(acknowledged.Version) {
			n.Errorf("version %d was not given up, and is now %q", acknowledged.Version, rec.Name)
		}
		if rec, found := l.Newest("maps/refused"); found {
			n.Errorf("a publish that was refused has become version %d", rec.Version)
		}
		n.seen(0, kept, n.alive())
	})
}

func TestARuleThatARecoveryBringsBackReleasesNothingUntilItIsConfirmed(t *testing.T) {
	simulate(t, shape{sites: 6, boxes: 1}, func(n *network) {
		check := func(err error) {
			n.Helper()
			if err != nil {
				n.Fatal(err)
			}
		}
		leader := n.status().Leader
		survivor := without(n.all, n.status().Voters...)[0]
		check(n.at(leader).Set(n.Context(), ledger.RetentionKey("maps"), []byte(`{"keep_days": 0.01}`)))
		old := n.publish(leader, "maps/a")
		n.seen(5*time.Second, n.publish(leader, "maps/a"), n.all)
		n.kill(survivor)
		check(n.at(leader).Set(n.Context(), ledger.RetentionKey("maps"), nil))

		n.kill(n.alive()...)
		n.recoverOn(survivor)
		n.start(n.all...)
		n.within(time.Minute, "every box follows", func() bool { return n.each(n.all, (*run).ErasuresFrozen) })
		n.settle(5)
		n.kill(survivor) // the hold outlasts the box that began it
		time.Sleep(time.Hour)
		n.seen(0, old, n.alive())

		other := n.at(n.alive()[0])
		check(other.ConfirmRecovery(n.Context()))
		n.within(time.Minute, "the rule is in force", func() bool {
			_, kept := other.Lookup(old.Version)
			return !kept
		})
	})
}
