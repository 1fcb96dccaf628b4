package ledger_test

import (
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

const soleVoter = "s0-0"

// onlyTheFirstIsTrusted is a network from before Format4, which goes on with its one voter.
func onlyTheFirstIsTrusted(sites, boxes int) shape {
	return shape{sites: sites, boxes: boxes, trusted: func(site, box int) bool { return site+box == 0 }}
}

// addVoters has four trusted boxes join. They are nobody's seeds.
func (n *network) addVoters() []roster.Box {
	added := []roster.Box{"t1", "t2", "t3", "t4"}
	for _, box := range added {
		n.members[box] = roster.Member{Box: box, Site: roster.Site("of-" + box), Trusted: true}
	}
	n.all = append(n.all, added...)
	n.start(added...)
	n.settle(5)
	return added
}

// outgrowFirstBoxsBackup leaves the first box stopped, on a disk from when it was the only voter. The others have a record that it lacks.
func (n *network) outgrowFirstBoxsBackup() (rec object.Record, voters []roster.Box) {
	n.backUp(soleVoter)
	voters = n.addVoters()
	rec = n.publish(voters[0], "maps/precious")
	n.seen(5*time.Second, rec, n.alive())
	n.kill(soleVoter)
	n.restore(soleVoter)
	return rec, voters
}

// leadsWithout watches the first box for a while, and reports whether it was ever fresh while it lacked a record.
func (n *network) leadsWithout(rec object.Record) bool {
	for range 150 {
		isFresh := n.at(soleVoter).Status().Fresh
		if got, _ := n.at(soleVoter).Lookup(rec.Version); isFresh && got.Upload != rec.Upload {
			return true
		}
		time.Sleep(100 * time.Millisecond)
	}
	return false
}

func TestABackupOfAnOnlyVoterFromBeforeFormat4DoesNotLeadAlone(t *testing.T) {
	t.Parallel()
	t.Run("in a cut", func(t *testing.T) {
		simulate(t, onlyTheFirstIsTrusted(3, 2), func(n *network) {
			rec, voters := n.outgrowFirstBoxsBackup()
			n.Isolate(soleVoter)
			n.start(soleVoter)
			if n.leadsWithout(rec) {
				n.Fatal("it leads, without an acknowledged record")
			}
			n.Heal()
			n.seen(10*time.Second, rec, n.all)
			n.settle(5)
			n.seen(5*time.Second, n.publish(voters[0], "maps/next"), n.all)
		})
	})
	t.Run("with its ordinary boxes down", func(t *testing.T) {
		simulate(t, onlyTheFirstIsTrusted(3, 2), func(n *network) {
			ordinary := without(n.all, soleVoter)
			rec, voters := n.outgrowFirstBoxsBackup()
			n.kill(ordinary...)
			n.start(soleVoter)
			if n.leadsWithout(rec) {
				n.Fatal("it leads, without an acknowledged record")
			}
			n.settle(5)
			n.seen(5*time.Second, n.publish(voters[0], "maps/next"), n.alive())
		})
	})
}

func TestAnOnlyVoterThatWasShownALaterHeadWaitsThoughOnlyABoxThatIsBehindAnswersNow(t *testing.T) {
	simulate(t, onlyTheFirstIsTrusted(3, 2), func(n *network) {
		const behind = "s2-0"
		n.backUp(soleVoter)
		n.kill(behind)
		ahead := without(n.all, soleVoter, behind)
		n.giveRosterOrder(soleVoter, ahead)
		n.trimLogs(ahead)
		n.giveRosterOrder(soleVoter, ahead)
		n.kill(soleVoter)
		n.restore(soleVoter)
		n.SetFilter(func(_, _ roster.Box, m peer.Message) bool { return m.Kind != peer.KindLedgerSnapshot }) // or it would catch up, and rightly lead
		n.start(soleVoter)
		time.Sleep(15 * time.Second)
		n.kill(ahead...)
		n.start(behind)
		time.Sleep(30 * time.Second)
		if s := n.at(soleVoter).Status(); s.Fresh || s.WaitingFor == "" {
			n.Fatalf("it does not wait: %+v", s)
		}
	})
}

func TestTheOnlyVoterLeadsAgainOnceOneOtherBoxAnswers(t *testing.T) {
	simulate(t, onlyTheFirstIsTrusted(4, 3), func(n *network) {
		last := n.all[len(n.all)-1]
		n.kill(n.all...)
		n.wipe(last) // as if it had only just joined
		n.start(soleVoter)
		time.Sleep(15 * time.Second)
		if !n.waitsFor([]roster.Box{soleVoter}, "to answer") {
			n.Fatalf("it does not wait: %+v", n.at(soleVoter).Status())
		}
		n.start(last)
		n.within(3*time.Minute, "it leads", func() bool { return n.at(soleVoter).Status().Fresh })
		n.start(without(n.all, soleVoter, last)...)
		n.within(20*time.Second, "all are fresh", func() bool { return n.fresh(n.all) })
	})
}
