package ledger_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

func TestVotersChooseThemselvesInDifferentSites(t *testing.T) {
	simulate(t, shape{sites: 6, boxes: 3}, func(n *network) {
		sites := map[roster.Site]bool{}
		for _, box := range n.status().Voters {
			sites[n.members[box].Site] = true
		}
		if len(sites) != 5 {
			n.Fatalf("the voters are %v", n.status().Voters)
		}
	})
}

func TestSmallNetworksPublish(t *testing.T) {
	t.Parallel()
	for name, s := range map[string]shape{
		"two sites of two":   {sites: 2, boxes: 2},
		"two sites of three": {sites: 2, boxes: 3},
		"one trusted site":   {sites: 3, boxes: 3, trusted: func(site, _ int) bool { return site == 0 }},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, s, func(n *network) {
				first := n.publish("s0-0", "maps/a")
				n.kill(n.all...)
				n.start(n.all...)
				n.within(10*time.Second, "all are fresh again", func() bool { return n.fresh(n.all) })
				n.seen(0, first, n.all)
				n.seen(time.Second, n.publish("s0-0", "maps/a"), n.all)
			})
		})
	}
}

func TestARecordIsNotAcknowledgedFromOneSiteAlone(t *testing.T) {
	simulate(t, shape{sites: 2, boxes: 3, trusted: func(site, _ int) bool { return site == 0 }}, func(n *network) {
		n.IsolateSites("s0")
		if _, err := n.at("s0-0").publish("maps/a", object.Condition{}); reason(err) != object.NotNow {
			n.Fatalf("got %v", err)
		}
	})
}

func TestTwoDeadVotersAreReplacedWhilePublishesGoOn(t *testing.T) {
	simulate(t, shape{sites: 5, boxes: 2}, func(n *network) {
		s := n.status()
		n.kill(s.Leader, without(s.Voters, s.Leader)[0])
		began := time.Now()
		n.publish(n.alive()[0], "maps/a")
		n.Logf("first publish after %v", time.Since(began))
		n.settle(5)
		n.Logf("replaced after %v", time.Since(began)-3*time.Second)
		s = n.status()
		n.kill(s.Voters[:2]...)
		n.seen(5*time.Second, n.publish(n.alive()[0], "maps/a"), n.alive())
	})
}

func TestNobodyGoesStaleThroughAnElection(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*network, roster.Box){
		"killed": func(n *network, leader roster.Box) { n.kill(leader) },
		"paused": func(n *network, leader roster.Box) { n.Pause(leader) },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, shape{sites: 6, boxes: 2}, func(n *network) {
				leader := n.status().Leader
				others := without(n.all, leader)
				fault(n, leader)
				published := make(chan error, 1)
				go func(began time.Time) {
					_, err := n.at(others[len(others)-1]).publish("maps/a", object.Condition{})
					n.Logf("the publish took %v", time.Since(began))
					published <- err
				}(time.Now())
				for range 120 {
					time.Sleep(100 * time.Millisecond)
					if !n.fresh(others) {
						n.Fatal("a box went stale")
					}
				}
				if err := <-published; err != nil {
					n.Fatal(err)
				}
			})
		})
	}
}

func TestWithEveryVoterDeadWritesAreRefusedAndReadsGoOn(t *testing.T) {
	simulate(t, shape{sites: 5, boxes: 2}, func(n *network) {
		rec := n.publish("s0-0", "maps/a")
		n.seen(time.Second, rec, n.all)
		voters := n.status().Voters
		n.kill(voters...)
		box := n.alive()[0]
		for _, limit := range []time.Duration{5 * time.Second, 5 * time.Second, 2 * time.Second} {
			began := time.Now()
			if _, err := n.at(box).publish("maps/a", object.Condition{}); reason(err) != object.NotNow || time.Since(began) > limit {
				n.Fatalf("got %v after %v", err, time.Since(began))
			}
		}
		n.kill(box)
		n.wipe(box)
		n.all[0] = n.alive()[0] // a seed that is alive
		n.start(box)
		n.within(10*time.Second, "the wiped box is ready", n.at(box).Ready)
		n.seen(0, rec, n.alive())
		if n.at(box).Fresh(n.Context()) {
			n.Fatal("fresh with no leader")
		}
		n.start(voters...)
		n.settle(5)
		n.publish(box, "maps/a")
	})
}

// oldDisk leaves a record on just three voters, then puts one of them back on a disk from before.
// It and the two that never heard are a majority, which plain Raft would let elect a leader without the record.
func oldDisk(n *network, forgetful func(ledger.Status) roster.Box, damage func(roster.Box)) (rec object.Record, ignorant, witnesses []roster.Box) {
	s := n.status()
	old := forgetful(s)
	ignorant = without(s.Voters, s.Leader, old)[:2]
	witnesses = without(s.Voters, old, ignorant[0], ignorant[1])
	n.backUp(old)
	n.Isolate(ignorant...)
	rec = n.publish(s.Leader, "maps/precious")
	n.kill(append(witnesses, old)...)
	damage(old)
	n.Heal()
	n.start(old)
	return rec, append(ignorant, old), witnesses
}

func TestAVoterWithAnOldOrEmptyDiskCannotLoseARecord(t *testing.T) {
	t.Parallel()
	who := map[string]func(ledger.Status) roster.Box{
		"leader":   func(s ledger.Status) roster.Box { return s.Leader },
		"follower": func(s ledger.Status) roster.Box { return without(s.Voters, s.Leader)[0] },
	}
	for role, forgetful := range who {
		for _, disk := range []string{"old", "empty"} {
			for _, allRestart := range []bool{false, true} {
				t.Run(fmt.Sprint(role, "/", disk, "/all restart=", allRestart), func(t *testing.T) {
					simulate(t, shape{sites: 5, boxes: 1}, func(n *network) {
						damage := map[string]func(roster.Box){"old": n.restore, "empty": n.wipe}[disk]
						rec, ignorant, witnesses := oldDisk(n, forgetful, damage)
						if allRestart {
							n.kill(ignorant...)
							n.start(ignorant...)
						}
						time.Sleep(15 * time.Second)
						if _, err := n.at(ignorant[0]).publish("maps/usurper", object.Condition{}); err == nil {
							n.Fatal("three voters that lack an acknowledged record committed another")
						}
						n.start(witnesses[0]) // a majority plus one
						n.within(15*time.Second, "there is a leader", func() bool { return n.fresh(n.alive()) })
						n.seen(0, rec, n.alive())
						n.start(witnesses[1])
						n.settle(5)
						n.seen(time.Second, n.publish(ignorant[2], "maps/next"), n.all)
					})
				})
			}
		}
	}
}

func TestHalfOfFourVotersMayLoseTheirDisks(t *testing.T) {
	simulate(t, shape{sites: 2, boxes: 2}, func(n *network) {
		rec := n.publish("s0-0", "maps/a")
		lost := []roster.Box{"s0-0", "s1-0"}
		n.kill(lost...)
		n.wipe(lost[0])
		n.wipe(lost[1])
		n.start(lost...)
		time.Sleep(time.Second)
		n.settle(4)
		n.seen(0, rec, n.all)
		n.publish("s0-0", "maps/a")
	})
}

func TestARestartedVoterComesBackWithoutAnElection(t *testing.T) {
	simulate(t, shape{sites: 5, boxes: 1}, func(n *network) {
		leader := n.status().Leader
		for _, box := range without(n.all, leader) {
			n.backUp(box)
			rec := n.publish(box, "maps/a")
			n.kill(box)
			n.restore(box)
			n.start(box)
			if !n.at(box).Fresh(n.Context()) {
				n.Fatal("it did not catch up in time for its first read")
			}
			n.seen(0, rec, []roster.Box{box})
			n.Logf("voting again after %v", n.settle(5))
		}
		if n.status().Leader != leader {
			n.Fatal("the leader changed")
		}
	})
}

func TestALeaderThatIsRevokedOrDrainedGivesUpItsSeat(t *testing.T) {
	simulate(t, shape{sites: 7, boxes: 1}, func(n *network) {
		first := n.status().Leader
		other := n.at(without(n.all, first)[0])
		if err := other.Revoke(n.Context(), first); err != nil || !other.Revoked(first) {
			n.Fatal("not revoked:", err)
		}
		n.settle(5)
		second := n.status().Leader
		if err := other.SetDraining(n.Context(), second, true); err != nil {
			n.Fatal(err)
		}
		n.within(20*time.Second, "it has gone", func() bool { return !slices.Contains(n.status().Voters, second) })
		n.settle(5)
		if voters := n.status().Voters; len(without(voters, first, second)) != 5 {
			n.Fatalf("%s and %s should have left %v", first, second, voters)
		}
	})
}

func TestForcedRecoveryStartsANewEpoch(t *testing.T) {
	simulate(t, shape{sites: 5, boxes: 2}, func(n *network) {
		kept := n.publish("s0-0", "maps/kept")
		n.seen(time.Second, kept, n.all)
		voters := n.status().Voters
		survivor := without(n.all, voters...)[0]
		thirdParty := without(n.all, voters...)[1]
		n.kill(survivor)
		lost := n.publish(thirdParty, "maps/lost")
		n.kill(voters...)

		n.recoverOn(survivor)
		n.start(survivor)
		n.settle(5)
		next := n.publish(thirdParty, "maps/next")
		if next.Version <= lost.Version || next.Version >= 1<<53 {
			n.Fatalf("version %d came after %d", next.Version, lost.Version)
		}
		n.start(voters...) // they were not gone after all, and must not carry on with the old epoch
		n.seen(10*time.Second, next, n.all)
		n.seen(0, kept, n.all)
		n.settle(5)
		if !n.each(n.all, func(r *run) bool {
			_, ok := r.Newest(lost.Name)
			return !ok
		}) {
			n.Fatal("a box still has a version from the history that was given up")
		}
	})
}

func TestABoxWhoseJoinARecoveryGaveUpComesBackIntoTheRoster(t *testing.T) {
	simulate(t, oneTrustedInEachSite, func(n *network) {
		const survivor = "s2-0"
		const newcomer = "s0-2"
		n.kill(survivor)
		n.members[newcomer] = roster.Member{Box: newcomer, Site: "s0"}
		n.start(newcomer)
		n.within(10*time.Second, "it joins", n.at(newcomer).Ready)
		time.Sleep(5 * time.Second) // by when it has had its answer, and asks no more

		n.kill("s0-0", "s1-0")
		n.recoverOn(survivor)
		n.start(survivor)
		n.within(time.Minute, "it is in the recovered roster, and ready", func() bool {
			_, enrolled := n.at(survivor).Roster().Lookup(newcomer)
			return enrolled && n.at(newcomer).Ready()
		})
	})
}

func TestTheOnlyVoterOnAnEmptyDiskDoesNotLeadByAnOldRecordOfItsProgress(t *testing.T) {
	const voter = "s0-0"
	oneTrusted := shape{sites: 3, boxes: 2, trusted: func(site, box int) bool { return site+box == 0 }, remembers: true}
	simulate(t, oneTrusted, func(n *network) {
		progress := n.config(voter).Progress.Path
		copied, err := os.ReadFile(progress)
		if err != nil {
			n.Fatal(err)
		}
		time.Sleep(time.Second)
		behind := []roster.Box{"s1-0", "s2-0"}
		n.kill(behind...)
		n.giveRosterOrder(voter, nil)
		n.kill(without(n.all, behind...)...)
		n.wipe(voter)
		if err := os.WriteFile(progress, copied, 0o600); err != nil {
			n.Fatal(err)
		}

		n.start(append(behind, voter)...)
		time.Sleep(time.Minute)
		if n.at(voter).Fresh(n.Context()) {
			n.Errorf("it leads without an acknowledged record: %+v", n.at(voter).Status())
		}
	})
}

func TestAVoterThatHasTheLongestLogAndCannotBeElectedBarsNoOther(t *testing.T) {
	t.Parallel()
	for name, hinder := range map[string]func(n *network, box roster.Box, others []roster.Box){
		"its disk takes no writes": func(n *network, box roster.Box, _ []roster.Box) {
			if err := os.Mkdir(filepath.Join(n.config(box).Dir, "seat.new"), 0o700); err != nil { // which is in the way of its file
				n.Fatal(err)
			}
		},
		"it reaches only two others": func(n *network, box roster.Box, others []roster.Box) {
			n.SetFilter(func(from, to roster.Box, _ peer.Message) bool {
				isCut := func(a, b roster.Box) bool { return a == box && slices.Contains(others[2:], b) }
				return !isCut(from, to) && !isCut(to, from)
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, shape{sites: 5, boxes: 1}, func(n *network) {
				leader := n.status().Leader
				others := without(n.all, leader)
				rec := n.publish(leader, "maps/a")
				n.seen(time.Second, rec, others)
				n.kill(others...)
				if _, err := n.at(leader).publish("maps/doomed", object.Condition{}); err == nil {
					n.Fatal("it committed alone")
				}
				n.kill(leader)
				hinder(n, leader, others)

				n.start(n.all...)
				n.within(30*time.Second, "the other four have a leader", func() bool { return n.fresh(others) })
				n.seen(5*time.Second, n.publish(others[0], "maps/b"), others)
				n.seen(0, rec, others)
			})
		})
	}
}

func TestTwoOfThreeVotersElectALeaderThoughTheThirdCannotWrite(t *testing.T) {
	simulate(t, shape{sites: 3, boxes: 1}, func(n *network) {
		leader := n.status().Leader
		others := without(n.all, leader)
		n.seen(time.Second, n.publish(leader, "maps/a"), others)
		n.kill(others...)
		if _, err := n.at(leader).publish("maps/doomed", object.Condition{}); err == nil {
			n.Fatal("it committed alone")
		}
		n.kill(leader)
		if err := os.Mkdir(filepath.Join(n.config(leader).Dir, "seat.new"), 0o700); err != nil { // which is in the way of its file
			n.Fatal(err)
		}

		n.start(n.all...)
		n.within(10*time.Second, "the other two have a leader", func() bool { return n.fresh(others) })
		if _, kept := n.at(others[0]).Newest("maps/doomed"); !kept {
			n.Error("they have not gone on from the best log, which might have had the only copy of a committed entry")
		}
		n.seen(5*time.Second, n.publish(others[0], "maps/b"), others)
	})
}
