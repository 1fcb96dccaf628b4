package ledger_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/ledger/replica"
	"harborline.example/tidewater/internal/ledger/voting"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

var oneTrustedInEachSite = shape{sites: 3, boxes: 2, trusted: func(_, box int) bool { return box == 0 }}

// restoreAllVoters puts every trusted box back from before a publish. The ordinary boxes have it, in their
// catalogues alone: their logs begin after it, as they would after 16 MB of entries. No snapshot gets through until the filter is lifted.
func restoreAllVoters(n *network) (rec object.Record, voters, ordinary []roster.Box) {
	voters = n.status().Voters
	ordinary = without(n.all, voters...)
	for _, box := range voters {
		n.backUp(box)
	}
	rec = n.publish(voters[0], "maps/precious")
	n.trimLogs(ordinary)
	n.seen(5*time.Second, n.publish(voters[0], "maps/later"), ordinary)
	n.kill(voters...)
	for _, box := range voters {
		n.restore(box)
	}
	n.withholdSnapshots()
	return rec, voters, ordinary
}

func (n *network) withholdSnapshots() {
	n.SetFilter(func(_, _ roster.Box, m peer.Message) bool { return m.Kind != peer.KindLedgerSnapshot })
}

func TestRestoredVotersCatchUpByAnOrdinaryBoxsSignedCheckpoint(t *testing.T) {
	simulate(t, oneTrustedInEachSite, func(n *network) {
		rec, voters, _ := restoreAllVoters(n)
		n.SetFilter(nil)
		n.start(voters...)
		n.seen(10*time.Second, rec, voters)
		n.settle(3)
		n.publishesAgain(voters)
	})
}

// trimLogs has boxes forget the entries that their catalogues have on disk, which is all that they have now.
func (n *network) trimLogs(boxes []roster.Box) {
	time.Sleep(3 * time.Minute) // by when each has flushed
	n.kill(boxes...)
	for _, box := range boxes {
		if err := os.RemoveAll(filepath.Join(n.config(box).Dir, "log")); err != nil {
			n.Fatal(err)
		}
	}
	n.start(boxes...)
}

func (n *network) waitsFor(boxes []roster.Box, words string) bool {
	return n.each(boxes, func(r *run) bool {
		s := r.Status()
		return !s.Fresh && strings.Contains(s.WaitingFor, words)
	})
}

func TestRestoredVotersWaitUntilAnOrdinaryBoxsCatalogueIsRecoveredFrom(t *testing.T) {
	simulate(t, oneTrustedInEachSite, func(n *network) {
		rec, voters, ordinary := restoreAllVoters(n)
		n.start(voters...)
		for range 10 {
			if again, err := n.at(voters[0]).publish("maps/usurper", object.Condition{}); err == nil {
				n.Fatalf("version %d was given, after %d", again.Version, rec.Version)
			}
		}
		n.within(5*time.Second, "they say why", func() bool { return n.waitsFor(voters, "the entries up to") })

		n.kill(voters[0], ordinary[0])
		n.wipe(voters[0])
		if err := os.CopyFS(n.config(voters[0]).Dir, os.DirFS(n.config(ordinary[0]).Dir)); err != nil {
			n.Fatal(err)
		}
		n.recoverOn(voters[0])
		n.start(voters[0], ordinary[0])
		n.SetFilter(nil)
		n.seen(30*time.Second, rec, n.all)
		n.settle(3)
		n.seen(5*time.Second, n.publish(voters[1], "maps/next"), n.all)
	})
}

// They have taken their seats with their old logs, and the entries that they lack come by following.
func TestRestoredVotersThatCatchUpInTheirSeatsElectALeader(t *testing.T) {
	t.Parallel()
	for when, held := range map[string]raftpb.MessageType{"before the election": raftpb.MsgPreVote, "before its first commit": raftpb.MsgApp} {
		t.Run(when, func(t *testing.T) {
			simulate(t, oneTrustedInEachSite, func(n *network) {
				voters := n.status().Voters
				for _, box := range voters {
					n.backUp(box)
				}
				var last object.Record
				for range 30 {
					last = n.publish(voters[0], "maps/precious")
				}
				n.seen(5*time.Second, last, n.all)
				n.kill(n.all...)
				n.SetFilter(func(_, _ roster.Box, m peer.Message) bool {
					var message raftpb.Message
					return m.Kind != peer.KindRaft || message.Unmarshal(m.Body) != nil || message.Type != held
				})
				for _, box := range voters {
					n.restore(box)
				}
				n.start(voters...)
				time.Sleep(5 * time.Second)
				n.start(without(n.all, voters...)...)
				n.seen(time.Minute, last, voters)
				n.SetFilter(nil)
				n.settle(3)
				n.seen(5*time.Second, n.publish(voters[0], "maps/next"), n.all)
			})
		})
	}
}

func TestACopyOfARecoveredDiskDoesNotLeadAlone(t *testing.T) {
	simulate(t, shape{sites: 5, boxes: 1}, func(n *network) {
		const box = "s0-0"
		n.kill(box, "s1-0", "s2-0")
		n.recoverOn(box)
		n.backUp(box)
		n.start(box, "s1-0", "s2-0")
		n.settle(5)
		rec := n.publish("s3-0", "maps/precious")
		n.kill(box)
		n.restore(box)
		n.Isolate(box)
		n.start(box)
		time.Sleep(15 * time.Second)
		if n.at(box).Fresh(n.Context()) {
			n.Fatal("it leads, without an acknowledged record")
		}
		n.Heal()
		n.seen(10*time.Second, rec, n.all)
	})
}

// showForEver has a stolen box show the voters a signed head every second, and not say which ledger it is of.
func (n *network) showForEver(thief roster.Box, head chain.Mark) (stop func()) {
	voters := n.status().Voters
	testimony := wire.Encode(map[int]any{2: head, 3: mac(chain.Committed(head))})
	n.kill(thief)
	stolen := n.Add(n.members[thief])
	go func() {
		for sleep.For(stolen.Context(), time.Second) {
			for _, box := range voters {
				_, _ = stolen.Call(stolen.Context(), box, peer.Message{Kind: peer.KindLedgerHead, Class: peer.Urgent, Body: testimony})
			}
		}
	}()
	time.Sleep(5 * time.Second)
	return func() { n.Kill(thief) }
}

// headOf is how far the ledger in a directory has got. No box may have it open.
func (n *network) headOf(dir string, before func(*replica.Replica) error) chain.Mark {
	r, err := replica.Open(dir, replica.Progress{}, signer{trusted: true}, slog.New(slog.DiscardHandler))
	if err != nil {
		n.Fatal(err)
	}
	defer r.Close()
	if err := before(r); err != nil {
		n.Fatal(err)
	}
	return r.Catalog.Summary().Mark
}

// A first box that is started from its earliest credentials signs entries of a second ledger, until it gives way.
func TestAThiefThatKeptAHeadOfASecondLedgerCannotStopTheFirst(t *testing.T) {
	t.Parallel()
	for name, furtherOn := range map[string]object.Version{"that the first has passed": 0, "beyond the first": 1000} {
		t.Run(name, func(t *testing.T) {
			simulate(t, oneTrustedInEachSite, func(n *network) {
				dir := n.TempDir()
				head := n.headOf(dir, func(r *replica.Replica) error { return voting.Found(dir, r, n.members["s0-0"], 0) })
				head.Position += furtherOn
				defer n.showForEver("s1-1", head)()
				n.seen(5*time.Second, n.publish("s0-0", "maps/a"), n.alive())
			})
		})
	}
}
