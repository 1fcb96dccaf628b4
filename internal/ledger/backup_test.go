package ledger_test

import (
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// settled is time enough for each box to choose the nearest voter, and to be forgotten by the backup parents that it had before.
const settled = 2 * time.Minute

// Every box that another follows is stopped in turn, at a different point of the lease renewal, and a record is published at once.
func TestAStoppedRelayCostsAFewHundredMilliseconds(t *testing.T) {
	t.Parallel()
	for name, s := range map[string]shape{"stations": {sites: 9, boxes: 3}, "lone boxes": {sites: 9, boxes: 1, trusted: onlyVotersTrusted}, "malls": {sites: 2, boxes: 16}} {
		t.Run(name, func(t *testing.T) {
			simulate(t, s, func(n *network) {
				n.SetRTT(farApart)
				time.Sleep(settled)
				leader := n.status().Leader
				var relays []roster.Box
				for _, box := range n.all {
					if p := n.at(box).Status().Following; p != "" && p != leader && !slices.Contains(relays, p) {
						relays = append(relays, p)
					}
				}
				if len(relays) == 0 {
					n.Fatal("there is no relay to stop")
				}
				var slowest time.Duration
				for _, relay := range relays {
					n.Pause(relay)
					for range 4 {
						slowest = max(slowest, n.seen(500*time.Millisecond, n.publish(leader, "maps/a"), without(n.all, relay)))
					}
					n.Resume(relay)
					time.Sleep(5130 * time.Millisecond)
				}
				n.Logf("%d relays; the slowest record was known everywhere after %v", len(relays), slowest)
			})
		})
	}
}

// Nobody calls a backup parent, so one may have been stopped for a while, unnoticed, when the parent stops too.
func TestRelaysMayStopTogetherWithAnyVoter(t *testing.T) {
	simulate(t, shape{sites: 9, boxes: 2, trusted: onlyVotersTrusted}, func(n *network) {
		n.SetRTT(farApart)
		s := n.status()
		heads := slices.DeleteFunc(n.thirdParties(), func(box roster.Box) bool { return n.inSite(box)[0] != box })
		for _, voter := range without(s.Voters, s.Leader) {
			time.Sleep(settled)
			stopped := append(without(heads), voter)
			for _, box := range stopped {
				n.Pause(box)
			}
			n.Logf("known after %v", n.seen(500*time.Millisecond, n.publish(s.Leader, "maps/a"), without(n.all, stopped...)))
			for _, box := range stopped {
				n.Resume(box)
			}
		}
	})
}

func TestASitesFirstTwoBoxesMayStopTogether(t *testing.T) {
	simulate(t, shape{sites: 7, boxes: 4}, func(n *network) {
		time.Sleep(settled)
		relays := n.thirdParties()[:2]
		n.Pause(relays[0])
		n.Pause(relays[1])
		n.Logf("known after %v", n.seen(500*time.Millisecond, n.publish(n.status().Leader, "maps/a"), without(n.all, relays...)))
	})
}

// notifies publishes a record, and returns who told each box of it.
func (n *network) notifies() map[roster.Box][]roster.Box {
	var mu sync.Mutex
	told := map[roster.Box][]roster.Box{}
	n.SetFilter(func(from, to roster.Box, m peer.Message) bool {
		mu.Lock()
		defer mu.Unlock()
		if m.Kind == peer.KindLedgerNews && !slices.Contains(told[to], from) {
			told[to] = append(told[to], from)
		}
		return true
	})
	n.publish(n.status().Leader, "maps/a")
	time.Sleep(time.Second)
	mu.Lock()
	defer mu.Unlock()
	return maps.Clone(told)
}

// Among 4,000 boxes, hundreds had a voter for their second backup parent, and it made 700 handshakes a second to tell them all.
func TestOnlyAFirstBackupParentDialsItsSubscriber(t *testing.T) {
	simulate(t, shape{sites: 9, boxes: 3}, func(n *network) {
		time.Sleep(settled)
		warm := n.notifies()
		n.SetCold(true)
		cold := n.notifies()
		for _, box := range n.thirdParties() {
			if len(warm[box]) != 2 || len(cold[box]) != 1 {
				n.Errorf("%s was told by %v over open connections, and by %v with none", box, warm[box], cold[box])
			}
		}
	})
}

func TestABackupParentThatOnceFailedToAnswerIsTakenBack(t *testing.T) {
	simulate(t, shape{sites: 7, boxes: 4}, func(n *network) {
		time.Sleep(settled)
		site := n.inSite(n.thirdParties()[0])
		backupParent := site[1]
		subscriber := site[3]
		n.Pause(backupParent)
		time.Sleep(settled)
		n.Resume(backupParent)
		time.Sleep(settled)
		if told := n.notifies()[subscriber]; !slices.Contains(told, backupParent) {
			n.Errorf("%s is told by %v, and not by %s", subscriber, told, backupParent)
		}
	})
}

// A stadium's first two boxes stand in for most of the others. Among 4,000 boxes such notices were most of the busiest boxes' work.
func TestABackupParentWithManySubscribersTellsEachLessOften(t *testing.T) {
	simulate(t, shape{sites: 2, boxes: 40}, func(n *network) {
		const seconds = 10
		time.Sleep(5 * time.Second)
		var mu sync.Mutex
		sent := map[roster.Box]int{}
		n.SetFilter(func(from, _ roster.Box, m peer.Message) bool {
			mu.Lock()
			defer mu.Unlock()
			if m.Kind == peer.KindLedgerNews {
				sent[from]++
			}
			return true
		})

		leader := n.status().Leader
		for end := time.Now().Add(seconds * time.Second); time.Now().Before(end); time.Sleep(200 * time.Millisecond) {
			n.publish(leader, "maps/a")
		}

		mu.Lock()
		defer mu.Unlock()
		most := slices.Max(slices.Collect(maps.Values(sent))) / seconds
		if most > 90 {
			n.Errorf("a box sent %d notices a second", most)
		}
	})
}
