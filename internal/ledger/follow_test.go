package ledger_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// farApart gives sites round trips of 5 to 80 ms.
func farApart(a, b roster.Site) time.Duration {
	if a == b {
		return 2 * time.Millisecond
	}
	return time.Duration(5+(roster.Score(a, 1)^roster.Score(b, 1))%76) * time.Millisecond
}

// onlyVotersTrusted leaves no trusted box to become a steward, so the other sites' first boxes are relays.
func onlyVotersTrusted(site, box int) bool { return site < 5 && box == 0 }

func TestAPublishIsKnownEverywhereAtOnceAndEntersEachSiteOnce(t *testing.T) {
	simulate(t, shape{sites: 12, boxes: 4}, func(n *network) {
		n.SetRTT(farApart)
		time.Sleep(5 * time.Second)
		voters := n.status().Voters // who take entries from Raft, and whom their site-mates don't follow
		var polls atomic.Int64
		n.SetFilter(func(from, to roster.Box, m peer.Message) bool {
			isBetweenSites := n.members[from].Site != n.members[to].Site
			if m.Kind == peer.KindLedgerPoll && isBetweenSites && !slices.Contains(voters, from) {
				polls.Add(1)
			}
			return true
		})
		time.Sleep(10 * time.Second)
		idle := polls.Load()
		if idle > 12*12 {
			n.Errorf("%d polls between 12 idle sites in 10 s", idle)
		}
		var slowest time.Duration
		for _, box := range n.all {
			slowest = max(slowest, n.seen(400*time.Millisecond, n.publish(box, "maps/a"), n.all))
		}
		n.Logf("%d idle polls between sites in 10 s; slowest publish known everywhere after %v", idle, slowest)
	})
}

func TestFollowersGoRoundDeadAndPausedParents(t *testing.T) {
	simulate(t, shape{sites: 8, boxes: 4, trusted: onlyVotersTrusted}, func(n *network) {
		voters := n.status().Voters
		var parents []roster.Box
		for _, box := range n.thirdParties() {
			if p := n.at(box).Status().Following; p != "" && !slices.Contains(voters, p) && !slices.Contains(parents, p) {
				parents = append(parents, p)
			}
		}
		n.kill(parents[0])
		n.Pause(parents[1])
		n.CutOneWay(parents[2], without(n.inSite(parents[2]), parents[2])[0])
		healthy := without(n.all, parents[:2]...)
		n.Logf("known after %v", n.seen(4*time.Second, n.publish(voters[0], "maps/a"), healthy))
		for range 50 {
			n.seen(time.Second, n.publish(voters[0], "maps/a"), healthy)
			if !n.fresh(healthy) {
				n.Fatal("a healthy box went stale")
			}
			time.Sleep(200 * time.Millisecond)
		}
		n.Resume(parents[1])
		n.within(5*time.Second, "its site follows it again", func() bool {
			return n.each(without(n.inSite(parents[1]), parents[1]), func(r *run) bool { return r.Status().Following == parents[1] })
		})
	})
}

func (n *network) inSite(box roster.Box) []roster.Box {
	return slices.DeleteFunc(without(n.all), func(b roster.Box) bool { return n.members[b].Site != n.members[box].Site })
}

// thirdParties are the boxes of the sites that have no voter.
func (n *network) thirdParties() []roster.Box {
	boxes := n.all
	for _, voter := range n.status().Voters {
		boxes = without(boxes, n.inSite(voter)...)
	}
	return boxes
}

func TestStaleSiteMatesCannotRefreshEachOther(t *testing.T) {
	simulate(t, shape{sites: 7, boxes: 3}, func(n *network) {
		cutOff := n.thirdParties()
		n.Isolate(cutOff...)
		rec := n.publish(n.status().Leader, "maps/a")
		time.Sleep(7 * time.Second)
		for range 100 {
			time.Sleep(200 * time.Millisecond)
			if !n.each(cutOff, func(r *run) bool { return !r.Fresh(n.Context()) }) {
				n.Fatal("a box that is cut off thinks that it is fresh")
			}
		}
		n.Heal()
		n.seen(3*time.Second, rec, n.all)
		n.within(2*time.Second, "all are fresh", func() bool { return n.fresh(n.all) })
	})
}

func TestTheNewestVersionSpreadsFromThePublishersBoxWithNoVoterLeft(t *testing.T) {
	simulate(t, shape{sites: 20, boxes: 2}, func(n *network) {
		voters := n.status().Voters
		thirdParties := n.thirdParties()
		publisher := thirdParties[len(thirdParties)-1]
		side := append(n.inSite(publisher), slices.Concat(n.inSite(thirdParties[0]), n.inSite(thirdParties[8]))...)
		n.Isolate(append(voters, publisher)...)
		time.Sleep(5 * time.Second)
		rec := n.publish(publisher, "maps/a")
		n.kill(voters...)
		n.Heal()
		n.Isolate(side...)
		n.Logf("its side of a cut after %v", n.seen(10*time.Second, rec, side))
		n.Heal()
		n.Logf("the rest after %v", n.seen(10*time.Second, rec, n.alive()))
	})
}

func TestAHostileParentCanNeitherForgeNorWithhold(t *testing.T) {
	t.Parallel()
	forged := chain.Entry{Term: 1, Command: wire.Encode(map[int]any{1: 1, 3: 1 << 30, 4: draft("maps/forged")})}
	for name, lie := range map[string]func(position object.Version) map[int]any{
		"nothing new, and fresh": func(position object.Version) map[int]any { return map[int]any{1: position, 4: true} },
		"endless promises":       func(position object.Version) map[int]any { return map[int]any{1: position + 9, 4: true} },
		"take a snapshot":        func(position object.Version) map[int]any { return map[int]any{1: position + 9, 3: true} },
		"a forged entry": func(position object.Version) map[int]any {
			e := forged
			e.Position = position + 1
			return map[int]any{1: e.Position, 2: chain.Run{Entries: []chain.Entry{e}, Head: chain.Mark{}.Then(e), Seal: []byte("trust me")}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, shape{sites: 4, boxes: 3, trusted: func(site, _ int) bool { return site < 2 }}, func(n *network) {
				n.kill("s3-0")
				thief := n.Add(n.members["s3-0"])
				defer n.Kill("s3-0")
				thief.Handle(peer.KindLedgerPoll, func(_ context.Context, _ roster.Member, m peer.Message) ([]byte, error) {
					var poll struct {
						Position object.Version `cbor:"1,keyasint"`
					}
					err := cbor.Unmarshal(m.Body, &poll)
					return wire.Encode(lie(poll.Position)), err
				})
				for range 5 {
					time.Sleep(3 * time.Second)
					n.Logf("known after %v", n.seen(8*time.Second, n.publish("s0-0", "maps/a"), n.alive()))
				}
				if _, ok := n.at("s3-1").Newest("maps/forged"); ok {
					n.Fatal("a forged record got in")
				}
			})
		})
	}
}

// fill publishes records of a realistic size, and so much padding, from many clients at each of some boxes.
func (n *network) fill(boxes []roster.Box, clients, records, padding int) {
	var next atomic.Int64
	var wg sync.WaitGroup
	for i := range clients {
		wg.Go(func() {
			r := n.at(boxes[i%len(boxes)])
			for k := next.Add(1); k <= int64(records); k = next.Add(1) {
				d := draft(object.Name(fmt.Sprintf("fill/%016x.png", roster.Score("", uint64(k)))))
				d.Root = object.Hash{1}
				d.MD5 = d.Upload
				d.Holders = n.all[:3]
				d.ContentType = "image/png" + strings.Repeat(" ", padding)
				if _, err := r.Commit(n.Context(), d, object.Condition{}, r.Ticket(30*time.Second)); err != nil {
					n.Error(err)
					return
				}
			}
		})
	}
	wg.Wait()
}

// A snapshot is as old as it took to fetch. What followed is a round trip or two away, and worth a read's wait.
func TestABoxDoesNotAnswerFromASnapshotThatItIsAboutToLeaveBehind(t *testing.T) {
	simulate(t, shape{sites: 7, boxes: 1}, func(n *network) {
		leader := n.status().Leader
		box := n.thirdParties()[0]
		n.kill(box)
		n.wipe(box)
		n.fill([]roster.Box{leader}, 256, 4000, 5<<10) // more than the log keeps
		time.Sleep(3 * time.Minute)
		n.SetFilter(func(_, _ roster.Box, m peer.Message) bool {
			if m.Kind == peer.KindLedgerSnapshot {
				time.Sleep(3 * time.Second) // for each round of pages, so that the whole outlasts a lease
			}
			return true
		})
		n.start(box)
		time.Sleep(5 * time.Second)
		last := n.publish(leader, "maps/last")
		n.within(time.Minute, "it has the snapshot", func() bool { return n.at(box).Position() > 0 })
		if n.at(box).Position() >= last.Version {
			n.Fatal("the snapshot was to be out of date")
		}
		if fresh := n.at(box).Fresh(n.Context()); !fresh || n.at(box).Position() < last.Version {
			n.Errorf("it would have answered from position %d of %d; fresh: %v", n.at(box).Position(), last.Version, fresh)
		}
	})
}

func TestBoxesThatTheLogHasLeftBehindTakeASnapshot(t *testing.T) {
	simulate(t, shape{sites: 3, boxes: 2, trusted: func(site, _ int) bool { return site < 2 }}, func(n *network) {
		s := n.status()
		laggard := without(s.Voters, s.Leader)[0]
		n.Isolate(laggard)
		n.fill([]roster.Box{s.Leader}, 256, 4000, 5<<10) // 21 MB, so the logs are trimmed and the seats' files compacted
		time.Sleep(3 * time.Minute)
		last := n.publish(s.Leader, "maps/last")
		n.Heal()
		n.seen(10*time.Second, last, n.all)

		n.kill("s2-1")
		n.wipe("s2-1")
		n.all = append([]roster.Box{"s2-0", "s2-0", "s2-0"}, n.all...) // it knows only of an ordinary box
		n.start("s2-1")
		n.all = n.all[3:]
		n.within(10*time.Second, "it is ready", n.at("s2-1").Ready)

		n.kill(s.Leader) // the laggard's vote is needed now
		last = n.publish(laggard, "maps/last")
		n.kill(n.alive()...)
		n.start(n.all...)
		n.settle(4)
		n.seen(0, last, n.all)
		if !n.each(n.all, func(r *run) bool { return len(r.List("fill/", "", 5000)) == 4000 }) {
			n.Fatal("a box lacks records")
		}
	})
}

func TestAThiefCannotMakeACutOffSiteThatDoesNotFollowItSeemFresh(t *testing.T) {
	simulate(t, shape{sites: 7, boxes: 3, trusted: func(_, box int) bool { return box == 0 }}, func(n *network) {
		sites := without(n.all, n.status().Leader)
		far := n.members[sites[len(sites)-1]].Site
		near := n.members[sites[len(sites)-4]].Site
		thief := roster.Box(far + "-2")
		n.kill(thief)
		stolen := n.Add(n.members[thief])
		wire.Handle(stolen, peer.KindLedgerPoll, func(_ context.Context, _ roster.Member, poll map[int]any) (map[int]any, error) {
			return map[int]any{1: poll[1], 4: true}, nil // there is nothing new, and it is sure of that
		})
		n.IsolateSites(near, far)
		for range 20 {
			for _, box := range without(n.all, thief) {
				stolen.Send(box, peer.Message{Kind: peer.KindLedgerNews, Body: wire.Encode(1 << 40)})
			}
			time.Sleep(time.Second)
		}
		for _, box := range n.all {
			if n.members[box].Site == near && n.at(box).Status().Fresh {
				n.Errorf("%s takes itself to be up to date", box)
			}
		}
	})
}
