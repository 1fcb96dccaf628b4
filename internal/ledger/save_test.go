package ledger_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// unlessTooFew forgives an order that took effect and was not acknowledged, if fewer than three members are running.
func (n *network) unlessTooFew(err error) error {
	if !errors.Is(err, ledger.ErrUnsaved) {
		return err
	}
	var latest *run
	for _, box := range n.alive() {
		if r := n.at(box); r != nil && (latest == nil || r.Position() > latest.Position()) {
			latest = r
		}
	}
	members := slices.DeleteFunc(n.alive(), func(box roster.Box) bool {
		_, isMember := latest.Roster().Lookup(box)
		return !isMember
	})
	if len(members) < 3 {
		return nil
	}
	return err
}

// commitUnsaved publishes where the record must be committed, and reach too few boxes to be acknowledged.
func (n *network) commitUnsaved(box roster.Box, name object.Name) object.Record {
	n.Helper()
	_, err := n.at(box).publish(name, object.Condition{})
	rec, committed := n.at(box).Newest(name)
	if !errors.Is(err, ledger.ErrUnsaved) || !committed {
		n.Fatalf("publishing %s at %s: %v; committed: %v", name, box, err, committed)
	}
	return rec
}

func TestWithTwoBoxesAliveEveryOrderTakesEffectAndNoneIsAcknowledged(t *testing.T) {
	simulate(t, shape{sites: 3, boxes: 2, trusted: func(_, box int) bool { return box == 0 }}, func(n *network) {
		leader := n.status().Leader
		dead := without(n.all, leader, without(n.status().Voters, leader)[0])
		n.kill(dead...)
		l := n.at(leader)
		ctx := n.Context()
		orders := map[string]func() error{
			"a setting":  func() error { return l.Set(ctx, "colour", []byte("blue")) },
			"a bucket's": func() error { return l.Configure(ctx, "staff", object.BucketChange{Private: new(true)}) },
			"uninvite":   func() error { return l.Uninvite(ctx, "token") },
			"allow":      func() error { return l.AllowDisk(ctx, "s1-1", 1<<30) },
			"drain":      func() error { return l.SetDraining(ctx, "s1-1", true) },
			"revoke":     func() error { return l.Revoke(ctx, "s2-1") },
		}
		for name, give := range orders {
			if err := give(); !errors.Is(err, ledger.ErrUnsaved) {
				n.Errorf("%s: %v", name, err)
			}
		}
		if !l.Bucket("staff").Private || !l.Revoked("s2-1") {
			n.Error("they have not taken effect")
		}
		if err := l.Enrol(ctx, roster.Member{Box: "new", Site: "s0"}); err != nil {
			n.Errorf("no box could join: %v", err)
		}

		n.start("s0-1")
		n.within(10*time.Second, "the third has caught up", func() bool { return n.at("s0-1").Revoked("s2-1") })
		for name, give := range orders {
			if err := give(); err != nil {
				n.Errorf("%s, with an ordinary box back: %v", name, err)
			}
		}
	})
}

func TestAtEachAcknowledgementThreeReplicasInTwoSitesHaveTheRecord(t *testing.T) {
	for name, s := range map[string]shape{
		"five sites":                 {sites: 5, boxes: 1},
		"most voters share one site": {sites: 2, boxes: 3, trusted: func(site, box int) bool { return site == 0 || box == 0 }},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, s, func(n *network) {
				var writers sync.WaitGroup
				for i, box := range slices.Repeat(n.status().Voters, 4) {
					writers.Go(func() {
						time.Sleep(time.Duration(i) * 7 * time.Millisecond)
						for range 10 {
							rec, err := n.at(box).publish("maps/a", object.Condition{})
							have := slices.DeleteFunc(n.alive(), func(b roster.Box) bool { return n.at(b).Position() < rec.Version })
							isElsewhere := func(b roster.Box) bool { return n.members[b].Site != n.members[box].Site }
							if err != nil || len(have) < 3 || !slices.ContainsFunc(have, isElsewhere) {
								n.Errorf("version %d is on %v: %v", rec.Version, have, err)
							}
						}
					})
				}
				writers.Wait()
			})
		})
	}
}

func TestABoxThatIsFurtherOnInAnotherHistoryDoesNotCountAsHavingAnEntry(t *testing.T) {
	simulate(t, shape{sites: 3, boxes: 1}, func(n *network) {
		leader := n.status().Leader
		stray := without(n.all, leader)[0]
		n.kill(stray)
		wire.Handle(n.Add(n.members[stray]), peer.KindLedgerSave, answerFromElsewhere)
		defer n.Kill(stray)
		n.commitUnsaved(leader, "maps/a")
	})
}

func answerFromElsewhere(_ context.Context, _ roster.Member, position object.Version) (catalog.Place, error) {
	return catalog.Place{Position: position + 1000, HistoryID: 7}, nil
}

// A hop between sites is 10 ms. There is one to the leader, two for the commit, one to tell a third voter, and one for its word.
func TestAQuietLedgerAcknowledgesInFiveHopsAtAnyVoter(t *testing.T) {
	simulate(t, shape{sites: 5, boxes: 1}, func(n *network) {
		for _, box := range n.all {
			var took []time.Duration
			for range 5 {
				time.Sleep(370 * time.Millisecond)
				began := time.Now()
				n.publish(box, "maps/a")
				took = append(took, time.Since(began))
			}
			slices.Sort(took)
			if took[2] > 50*time.Millisecond {
				n.Errorf("at %s they took %v", box, took)
			}
		}
	})
}

func TestWritesThatAreCommittedTogetherShareTheirQuestions(t *testing.T) {
	simulate(t, shape{sites: 5, boxes: 1}, func(n *network) {
		var questions atomic.Int64
		n.SetFilter(func(_, _ roster.Box, m peer.Message) bool {
			if m.Kind == peer.KindLedgerSave {
				questions.Add(1)
			}
			return true
		})
		l := n.at(n.status().Leader)
		var writers sync.WaitGroup
		for i := range 500 {
			writers.Go(func() {
				if _, err := l.publish(object.Name(fmt.Sprint("maps/", i)), object.Condition{}); err != nil {
					n.Error(err)
				}
			})
		}
		writers.Wait()
		if questions.Load() > 60 {
			n.Errorf("500 writes asked %d questions", questions.Load())
		}
	})
}
