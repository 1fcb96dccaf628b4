package ledger_test

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// revoke shuts a box out as soon as the order returns, as the mesh would.
func (n *network) revoke(at, box roster.Box) {
	if err := n.at(at).Revoke(n.Context(), box); n.unlessTooFew(err) != nil {
		n.Errorf("revoking %s: %v", box, err)
		return
	}
	n.kill(box)
}

// retire removes a box at its own request, and switches it off if it is told that it has left.
func (n *network) retire(box roster.Box) error {
	err := n.unlessTooFew(n.at(box).Remove(n.Context(), box))
	if err == nil {
		n.kill(box)
	}
	return err
}

func (n *network) commits(box roster.Box) {
	n.Helper()
	n.within(10*time.Second, "the ledger commits", func() bool {
		return n.unlessTooFew(n.at(box).Set(n.Context(), "sign", []byte("of life"))) == nil
	})
}

func TestVotersThatAreRevokedOneAfterAnotherLeaveAMajority(t *testing.T) {
	simulate(t, shape{sites: 5, boxes: 2}, func(n *network) {
		s := n.status()
		for _, box := range without(s.Voters, s.Leader)[:3] {
			n.revoke(s.Leader, box)
		}
		n.commits(s.Leader)
		n.settle(5)
	})
}

func TestAllFiveVotersMayBeRevokedAtOnce(t *testing.T) {
	simulate(t, shape{sites: 5, boxes: 2}, func(n *network) {
		voters := n.status().Voters
		spare := without(n.all, voters...)[0]
		var orders sync.WaitGroup
		for _, box := range voters {
			orders.Go(func() { n.revoke(spare, box) })
		}
		orders.Wait()
		n.commits(spare)
		n.settle(5)
	})
}

// The dead have only just died, so the leader still takes them for alive.
func TestAVoterCanBeRevokedThoughTheOthersHaveNoMajorityWithoutIt(t *testing.T) {
	t.Parallel()
	for name, voters := range map[string]int{"one of three is dead": 3, "two of five are dead": 5} {
		t.Run(name, func(t *testing.T) {
			simulate(t, shape{sites: voters, boxes: 1}, func(n *network) {
				leader := n.status().Leader
				others := without(n.all, leader)
				dead := others[1 : 1+voters/2]
				n.kill(dead...)
				n.revoke(leader, others[0])
				n.require(n.unlessTooFew(n.at(leader).Uninvite(n.Context(), "any"))) // which even one voter takes
				n.start(dead...)
				n.joinTrusted("spare", "s9")
				time.Sleep(15 * time.Second) // for which a box that was found dead is passed over
				n.settle(voters)
				n.commits(leader)
			})
		})
	}
}

func TestOfVotersThatAllLeaveAtOnceThreeAreKept(t *testing.T) {
	simulate(t, shape{sites: 5, boxes: 1}, func(n *network) {
		var orders sync.WaitGroup
		for _, box := range n.all {
			orders.Go(func() {
				if err := n.retire(box); err != nil && reason(err) != object.NotNow {
					n.Error(err)
				}
			})
		}
		orders.Wait()
		if len(n.alive()) != 3 {
			n.Fatalf("%v are left", n.alive())
		}
		n.commits(n.alive()[0])
	})
}

func TestALeaderHasHandedOverWhenItIsToldThatItHasLeft(t *testing.T) {
	simulate(t, shape{sites: 4, boxes: 1}, func(n *network) {
		if err := n.retire(n.status().Leader); err != nil {
			n.Fatal(err)
		}
		n.commits(n.alive()[0])
	})
}

func TestADrainingVoterKeepsItsSeatUntilTheDeadHaveBeenReplaced(t *testing.T) {
	simulate(t, shape{sites: 8, boxes: 1}, func(n *network) {
		s := n.status()
		others := without(s.Voters, s.Leader)
		n.kill(others[:2]...)
		if err := n.at(s.Leader).SetDraining(n.Context(), others[2], true); err != nil {
			n.Fatal(err)
		}
		n.within(30*time.Second, "it has been replaced", func() bool { return !slices.Contains(n.status().Voters, others[2]) })
		n.commits(s.Leader)
		n.settle(5)
	})
}

// Each order is given at another box, and checks that some other holder of a version is left.
func TestBoxesThatAreRevokedAtOnceDoNotEachRelyOnTheOthers(t *testing.T) {
	simulate(t, shape{sites: 3, boxes: 1}, func(n *network) {
		holders := []roster.Box{"holder-0", "holder-1", "holder-2"}
		for _, box := range holders {
			if err := n.at("s0-0").Enrol(n.Context(), roster.Member{Box: box, Site: "s9"}); err != nil {
				n.Fatal(err)
			}
		}
		time.Sleep(time.Second)
		errLast := errors.New("it has the last copy")
		var orders sync.WaitGroup
		for i, box := range holders {
			l := n.at(n.all[i])
			orders.Go(func() {
				err := l.RevokeIf(n.Context(), box, func() error {
					left := len(l.Roster().In("s9"))
					time.Sleep(time.Second) // the holders are asked
					if left == 1 {
						return errLast
					}
					return nil
				})
				if err != nil && err != errLast {
					n.Error(err)
				}
			})
		}
		orders.Wait()
		time.Sleep(time.Second)
		if left := n.at("s0-0").Roster().In("s9"); len(left) != 1 {
			n.Errorf("these holders are left: %v", left)
		}
	})
}
