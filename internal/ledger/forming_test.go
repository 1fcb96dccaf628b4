package ledger_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/ledger/replica"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// newNetwork has had only its first trusted box join.
func newNetwork(sites, boxes int) shape {
	s := onlyTheFirstIsTrusted(sites, boxes)
	s.forming = true
	return s
}

func (n *network) joinTrusted(box roster.Box, site roster.Site) {
	n.members[box] = roster.Member{Box: box, Site: site, Trusted: true}
	n.all = append(n.all, box)
	n.start(box)
}

func (n *network) expectOnlyEnrolments(boxes []roster.Box) {
	n.Helper()
	for _, box := range boxes {
		l := n.at(box)
		_, published := l.publish("maps/early", object.Condition{})
		for what, err := range map[string]error{"a publish": published, "a setting": l.Set(n.Context(), "early", []byte("x"))} {
			if reason(err) != object.NotNow {
				n.Fatalf("%s at %s gave %v", what, box, err)
			}
		}
		if _, taken := l.Setting("early"); taken {
			n.Fatalf("%s has the setting", box)
		}
	}
}

func TestANewNetworkTakesOnlyEnrolmentsUntilItHasThreeTrustedBoxesInTwoSites(t *testing.T) {
	simulate(t, newNetwork(3, 1), func(n *network) {
		for _, box := range []roster.Box{"t1", "t2"} {
			n.joinTrusted(box, "s0")
			n.within(5*time.Second, "it is enrolled", n.at(box).Ready)
			time.Sleep(5 * time.Second)
			n.expectOnlyEnrolments(n.all)
			if !n.each(n.all, func(r *run) bool { return reason(r.CaughtUp(n.Context())) == object.NotNow }) {
				n.Fatal("a box would answer a read")
			}
		}
		n.joinTrusted("t3", "s1")
		n.within(5*time.Second, "it is enrolled", n.at("t3").Ready)
		n.seen(2*time.Second, n.publish("t3", "maps/a"), n.all)
		n.settle(4)
	})
}

func TestTheFirstBoxMayRestartOrLoseItsDiskBeforeTheNetworkHasFormed(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*network, roster.Box){"restart": func(*network, roster.Box) {}, "empty disk": (*network).wipe} {
		t.Run(name, func(t *testing.T) {
			s := newNetwork(3, 1)
			s.remembers = true
			simulate(t, s, func(n *network) {
				n.kill(soleVoter)
				fault(n, soleVoter)
				n.start(soleVoter)
				voters := n.addVoters()
				n.seen(5*time.Second, n.publish(voters[0], "maps/a"), n.all)
			})
		})
	}
}

func TestTheFirstThreeSitThoughAllStoppedAsTheirSeatsWereMade(t *testing.T) {
	simulate(t, newNetwork(3, 1), func(n *network) {
		n.SetFilter(func(_, _ roster.Box, m peer.Message) bool { return m.Kind != peer.KindRaft })
		n.joinTrusted("t1", "s1")
		n.joinTrusted("t2", "s2")
		n.within(10*time.Second, "the seats are made", func() bool { return len(n.at(soleVoter).Voters()) == 3 })
		n.kill(n.all...)
		for _, box := range []roster.Box{"t1", "t2"} { // whether or not they had yet sat
			n.require(os.RemoveAll(filepath.Join(n.config(box).Dir, "seat")))
		}
		n.SetFilter(nil)
		n.start(n.all...)
		n.settle(3)
		n.seen(5*time.Second, n.publish("t1", "maps/a"), n.all)
	})
}

func TestAnEarlyBackupOfTheFirstBoxNeitherAnswersNorForks(t *testing.T) {
	t.Parallel()
	for _, boxes := range []int{1, 3} {
		for _, trimmed := range []bool{false, true} {
			t.Run(fmt.Sprintf("with %d boxes as old, and the log trimmed: %v", boxes, trimmed), func(t *testing.T) {
				simulate(t, newNetwork(boxes, 1), func(n *network) {
					asOld := slices.Clone(n.all)
					n.kill(asOld[1:]...)
					rec, voters := n.outgrowFirstBoxsBackup()
					if trimmed {
						n.trimLogs(voters)
					}
					n.Isolate(asOld...)
					n.start(asOld...)
					time.Sleep(30 * time.Second)
					if !n.at(soleVoter).Status().Fresh {
						n.Fatal("it has not led, so this shows nothing")
					}
					n.expectOnlyEnrolments(asOld)
					if !n.each(asOld, func(r *run) bool { return r.CaughtUp(n.Context()) != nil }) {
						n.Fatal("a box would answer a read, without an acknowledged record")
					}

					n.Heal()
					n.at(soleVoter).Met(voters[0])
					n.within(time.Minute, "all have the record", func() bool {
						if !n.each(voters, func(r *run) bool { return r.Status().Fresh && r.Status().Rival == "" }) {
							n.Fatal("the network was disturbed")
						}
						return n.each(asOld, func(r *run) bool { return r.Position() >= rec.Version && r.CaughtUp(n.Context()) == nil })
					})
					n.seen(0, rec, n.all)
					n.settle(5)
					n.seen(5*time.Second, n.publish(soleVoter, "maps/next"), n.all)
				})
			})
		}
	}
}

func TestAHeadThatAnEarlyBackupOfTheFirstBoxSignedCannotStopTheVoters(t *testing.T) {
	simulate(t, newNetwork(3, 1), func(n *network) {
		_, voters := n.outgrowFirstBoxsBackup()
		n.Isolate(soleVoter)
		n.start(soleVoter)
		time.Sleep(2 * time.Minute)
		n.kill(soleVoter)
		head := n.headOf(n.config(soleVoter).Dir, func(*replica.Replica) error { return nil })
		defer n.showForEver("s2-0", head)()
		n.seen(5*time.Second, n.publish(voters[0], "maps/next"), voters)
	})
}

func TestARecoveredLedgerTakesOnlyEnrolmentsUntilItHasThreeVotersAgain(t *testing.T) {
	simulate(t, oneTrustedInEachSite, func(n *network) {
		rec := n.publish("s0-0", "maps/a")
		n.seen(time.Second, rec, n.all)
		n.kill("s0-0", "s1-0", "s2-0")
		n.recoverOn("s0-0")
		n.start("s0-0", "s1-0")
		n.within(20*time.Second, "all are fresh", func() bool { return n.fresh(n.alive()) })
		n.expectOnlyEnrolments([]roster.Box{"s0-0", "s1-0"})
		n.require(n.at("s1-0").CaughtUp(n.Context()))
		n.seen(0, rec, n.alive())

		n.joinTrusted("t1", "s2")
		n.settle(3)
		n.seen(5*time.Second, n.publish("t1", "maps/b"), n.alive())
	})
}

func TestACopyOfARecoveredDiskDoesNotLeadBoxesThatAreAsOld(t *testing.T) {
	simulate(t, oneTrustedInEachSite, func(n *network) {
		const behind = "s2-1"
		n.kill(behind, "s0-0", "s1-0", "s2-0")
		n.recoverOn("s0-0")
		n.backUp("s0-0")
		n.start("s0-0", "s1-0", "s2-0")
		n.settle(3)
		rec := n.publish("s1-0", "maps/precious")
		n.kill("s0-0")
		n.restore("s0-0")
		n.Isolate("s0-0", behind)
		n.start("s0-0", behind)
		if n.leadsWithout(rec) {
			n.Fatal("it leads, without an acknowledged record")
		}
		n.Heal()
		n.seen(10*time.Second, rec, n.all)
		n.settle(3)
	})
}

func TestALedgerThatRevocationsLeaveWithOneVoterFormsAgain(t *testing.T) {
	simulate(t, oneTrustedInEachSite, func(n *network) {
		n.revoke("s0-0", "s1-0")
		n.commits("s0-0")
		n.revoke("s0-0", "s2-0")
		n.expectOnlyEnrolments([]roster.Box{"s0-0"})
		n.joinTrusted("t1", "s1")
		n.joinTrusted("t2", "s2")
		n.settle(3)
		n.seen(5*time.Second, n.publish("t1", "maps/a"), n.alive())
	})
}
