package ledger_test

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/ledger/voting"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

var threeVoters = shape{sites: 3, boxes: 1}

// imageAll backs every box up, and returns what puts them all back. That leaves no sign.
func (n *network) imageAll() (putBack func()) {
	for _, box := range n.all {
		n.backUp(box)
	}
	return func() {
		n.history = nil // this fork can't be prevented
		n.kill(n.all...)
		for _, box := range n.all {
			n.restore(box)
		}
		n.start(n.all...)
		n.settle(len(n.all))
	}
}

// passScan returns soon after the leader has applied the rules, so that it won't again for some seconds.
func (n *network) passScan() {
	position := n.status().Position
	n.within(2*voting.LedgerTick, "a tick", func() bool { return n.status().Position > position })
	time.Sleep(2 * time.Second)
}

func (n *network) must(err error) {
	n.Helper()
	if err != nil {
		n.Fatal(err)
	}
}

// expectFile waits until a version has been released, and checks what every box would do with its file.
func (n *network) expectFile(rec object.Record, want ledger.UploadOutcome) {
	n.Helper()
	n.within(time.Minute, "it is released", func() bool {
		return n.each(n.alive(), func(l *run) bool {
			_, found := l.Lookup(rec.Version)
			return !found && l.Position() > rec.Version
		})
	})
	for _, box := range n.alive() {
		l := n.at(box)
		if got := l.VersionOutcome(rec.Upload, rec.Version, l.PlaceOf(rec.Version)); got != want {
			n.Errorf("at %s the outcome of version %d is %d, not %d", box, rec.Version, got, want)
		}
	}
}

func keepOne(l *run, isOn bool) error {
	var rule []byte
	if isOn {
		rule = []byte(`{"keep_versions": 1}`)
	}
	return l.Set(l.net.Context(), ledger.RetentionKey("maps"), rule)
}

func expireSoon(l *run, isOn bool) error {
	var afterMs int64
	if isOn {
		afterMs = voting.LedgerTick.Milliseconds()
	}
	return l.Configure(l.net.Context(), "maps", object.BucketChange{ExpireAfterMs: &afterMs})
}

func TestARuleThatARestoreBringsBackDeletesNoFile(t *testing.T) {
	t.Parallel()
	for name, order := range map[string]func(*run, bool) error{"a count": keepOne, "an expiry": expireSoon} {
		t.Run(name, func(t *testing.T) {
			simulate(t, threeVoters, func(n *network) {
				leader := n.status().Leader
				old := n.publish(leader, "maps/a")
				n.publish(leader, "maps/a")
				time.Sleep(time.Minute)
				n.passScan()
				n.must(order(n.at(leader), true))
				putBack := n.imageAll()
				n.must(order(n.at(leader), false))
				time.Sleep(time.Minute)
				n.seen(0, old, n.all)

				putBack()
				n.expectFile(old, ledger.InDoubt)
				since := n.publish(leader, "maps/b")
				n.publish(leader, "maps/b")
				n.expectFile(since, ledger.Never)
				time.Sleep(doubtFor + time.Minute)
				n.expectFile(old, ledger.Never)
			})
		})
	}
}

func TestAnElectionAndARollingRestartPutNoReleaseInDoubt(t *testing.T) {
	simulate(t, threeVoters, func(n *network) {
		old := n.publish(n.all[0], "maps/a")
		for _, box := range n.all {
			n.kill(box)
			time.Sleep(5 * time.Second)
			n.start(box)
			n.settle(len(n.all))
		}
		n.publish(n.all[0], "maps/a")
		n.must(keepOne(n.at(n.all[0]), true))
		n.expectFile(old, ledger.Never)
	})
}

func TestAFileThatADeployUsedAgainOutlastsARestoreThatGivesTheDeployUp(t *testing.T) {
	simulate(t, threeVoters, func(n *network) {
		box := n.all[0]
		n.must(n.at(box).Set(n.Context(), ledger.RetentionKey("app"), []byte(`{"keep_versions": 2}`)))
		reused, _ := n.at(box).Lookup(n.stage(n.at(box), "a", 1))
		n.deploy(n.at(box), reused.Version)
		n.deploy(n.at(box), n.stage(n.at(box), "a", 2))
		putBack := n.imageAll()
		n.deploy(n.at(box), reused.Version)

		putBack()
		n.deploy(n.at(box), n.stage(n.at(box), "a", 3))
		n.expectFile(reused, ledger.InDoubt)
		n.must(n.at(box).NotePutBack(n.Context()))
		time.Sleep(time.Second)
		n.expectFile(reused, ledger.Foreign)
	})
}

// The entries that reach the voters late have a cold start of their own, whose terms are beyond those that the voters skipped to.
func TestARestoreIsAColdStartThoughTheVotersCatchUpInTheirSeats(t *testing.T) {
	t.Parallel()
	for when, held := range map[string]raftpb.MessageType{"before the election": raftpb.MsgPreVote, "before its first commit": raftpb.MsgApp} {
		t.Run(when, func(t *testing.T) {
			simulate(t, oneTrustedInEachSite, func(n *network) {
				voters := n.status().Voters
				for _, box := range voters {
					n.backUp(box)
				}
				for range 2 {
					n.kill(n.all...)
					n.start(n.all...)
					n.settle(len(voters))
				}
				old := n.publish(voters[0], "maps/a")
				last := n.publish(voters[0], "maps/a")
				n.seen(time.Minute, last, n.all)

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
				n.settle(len(voters))
				n.must(keepOne(n.at(voters[0]), true))
				n.expectFile(old, ledger.InDoubt)
			})
		})
	}
}

// A chown of a box's credentials gives the sign of a restore.
func TestASignFromABoxThatCameBackUnderALeaderSetsNoOldReleaseAside(t *testing.T) {
	simulate(t, threeVoters, func(n *network) {
		box := n.all[0]
		n.must(n.at(box).Set(n.Context(), ledger.RetentionKey("app"), []byte(`{"keep_versions": 1}`)))
		old, _ := n.at(box).Lookup(n.stage(n.at(box), "a", 1))
		n.deploy(n.at(box), old.Version)
		n.kill(n.all...)
		n.start(n.all...)
		n.settle(len(n.all))
		n.deploy(n.at(box), n.stage(n.at(box), "a", 2))
		n.expectFile(old, ledger.InDoubt)

		n.kill(box)
		time.Sleep(5 * time.Second)
		n.start(box)
		n.settle(len(n.all))
		n.must(n.at(box).NotePutBack(n.Context()))
		time.Sleep(time.Second)
		n.expectFile(old, ledger.InDoubt)
	})
}
