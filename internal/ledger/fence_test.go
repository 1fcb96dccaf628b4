package ledger_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/internal/api/caller"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// A client waits for a box's answer until it leaves.
type client struct {
	box       *run
	hasLeft   atomic.Bool
	committed object.Version
}

func (c *client) check() error {
	if c.hasLeft.Load() {
		return object.Refuse(object.NotNow, "the client has left")
	}
	return nil
}

func (c *client) Fence(<-chan struct{}) (object.Fence, error) {
	return object.Fence{Position: c.box.Position(), IsAwaited: true}, c.check()
}

func (c *client) Committed(v object.Version) { c.committed = v }

func (c *client) context() context.Context { return caller.Assuming(c.box.net.Context(), c.check) }

// A change gives something one of two values, and a reading says which it has.
type (
	change  func(n *network, c *client, value int64) error
	reading func(*run) int64
)

const page = "app/index.html"

func putPage(_ *network, c *client, value int64) error {
	file := draft(page)
	file.Size = value
	_, err := c.box.Commit(c.box.net.Context(), file, object.Condition{Sender: c}, c.box.Ticket(time.Minute))
	return err
}

func deployFile(key string) change {
	return func(n *network, c *client, value int64) error {
		file := n.stage(n.at(n.status().Leader), key, value)
		_, err := c.box.Deploy(c.context(), "app", []object.Version{file}, object.SiteRules{}, "", 0)
		return err
	}
}

func pageSize(l *run) int64 {
	newest, _ := l.Newest(page)
	return newest.Size
}

// rivalChanges are pairs of changes of which the first could undo the second.
var rivalChanges = map[string]struct {
	first, second change
	read          reading
}{
	"two writes":           {first: putPage, second: putPage, read: pageSize},
	"a write and a deploy": {first: putPage, second: deployFile("index.html"), read: pageSize},
	"a deploy and a write": {first: deployFile("index.html"), second: putPage, read: pageSize},
	"deploys of other files": {first: deployFile("1"), second: deployFile("2"), read: func(l *run) int64 {
		newest, _ := l.Newest("app/1")
		if newest.Version == l.Bucket("app").Release {
			return 1
		}
		return 2
	}},
	"two quotas": {first: setQuota, second: setQuota, read: func(l *run) int64 { return l.Bucket("app").QuotaBytes >> 30 }},
	"two values of a setting": {first: setColour, second: setColour, read: func(l *run) int64 {
		colour, _ := l.Setting("colour")
		return int64(len(colour))
	}},
}

func setQuota(_ *network, c *client, value int64) error {
	return c.box.Configure(c.context(), "app", object.BucketChange{QuotaBytes: new(value << 30)})
}

func setColour(_ *network, c *client, value int64) error {
	return c.box.Set(c.context(), "colour", make([]byte, value))
}

// overtake holds up a change's proposal until a second has been confirmed at another box, and gives the value that is left.
func overtake(n *network, kind string, leaves bool) (value int64, err error) {
	rivals := rivalChanges[kind]
	followers := without(n.all, n.status().Leader)
	slow := &client{box: n.at(followers[0])}
	var stuck atomic.Pointer[peer.Message]
	n.SetFilter(func(from, _ roster.Box, m peer.Message) bool {
		return from != followers[0] || m.Kind != peer.KindLedgerPropose || !stuck.CompareAndSwap(nil, &m)
	})
	answer := make(chan error, 1)
	go func() { answer <- rivals.first(n, slow, 1) }()
	time.Sleep(time.Second)
	slow.hasLeft.Store(leaves)
	n.must(rivals.second(n, &client{box: n.at(followers[1])}, 2))
	_, err = slow.box.net.Call(n.Context(), n.status().Leader, *stuck.Load())
	n.must(err)
	time.Sleep(time.Second)
	n.kill(n.status().Leader) // or the box would go on waiting for the answer that was lost
	err = <-answer
	time.Sleep(5 * time.Second)
	return rivals.read(slow.box), err
}

var fiveBoxes = shape{sites: 5, boxes: 1}

func TestAChangeThatIsAbandonedInMidCommitUndoesNoLaterOneAtAnotherBox(t *testing.T) {
	for kind := range rivalChanges {
		t.Run(kind, func(t *testing.T) {
			simulate(t, fiveBoxes, func(n *network) {
				if value, err := overtake(n, kind, true); value != 2 || reason(err) != object.NotNow {
					n.Errorf("the value is %d, and the abandoned change got %v", value, err)
				}
			})
		})
	}
}

func TestAChangeThatIsOvertakenStillTakesEffectIfItsClientWaits(t *testing.T) {
	for kind, rivals := range rivalChanges {
		t.Run(kind, func(t *testing.T) {
			simulate(t, fiveBoxes, func(n *network) {
				followers := without(n.all, n.status().Leader)
				slow := &client{box: n.at(followers[0])}
				overtaken := make(chan struct{})
				n.SetFilter(func(from, _ roster.Box, m peer.Message) bool {
					if from == followers[0] && m.Kind == peer.KindLedgerPropose {
						<-overtaken
					}
					return true
				})
				answer := make(chan error, 1)
				go func() { answer <- rivals.first(n, slow, 1) }()
				time.Sleep(time.Second)
				err := rivals.second(n, &client{box: n.at(followers[1])}, 2)
				close(overtaken)
				n.must(err)
				if err := <-answer; rivals.read(slow.box) != 1 || err != nil {
					n.Errorf("the value is %d, and the change got %v", rivals.read(slow.box), err)
				}
			})
		})
	}
}

func TestAChangeThatIsOvertakenAndLosesItsLeaderStillTakesEffectIfItsClientWaits(t *testing.T) {
	for kind := range rivalChanges {
		t.Run(kind, func(t *testing.T) {
			simulate(t, fiveBoxes, func(n *network) {
				value, err := overtake(n, kind, false)
				if value != 1 || err != nil {
					n.Errorf("the value is %d, and the change got %v", value, err)
				}
			})
		})
	}
}

// contend has some clients at each box write one name with no pause, and gives the longest that any waited.
func contend(n *network, perBox int, beside func()) time.Duration {
	const lasts = 10 * time.Second
	var mu sync.Mutex
	var longest time.Duration
	var clients sync.WaitGroup
	end := time.Now().Add(lasts)
	for i := range len(n.all) * perBox {
		clients.Go(func() {
			for began := time.Now(); began.Before(end); began = time.Now() {
				c := &client{box: n.at(n.all[i/perBox])}
				rec, err := c.box.publish(page, object.Condition{Sender: c})
				if err != nil || c.committed != rec.Version {
					n.Errorf("it got version %d and %v, and its sender was told of %d", rec.Version, err, c.committed)
				}
				mu.Lock()
				longest = max(longest, time.Since(began))
				mu.Unlock()
			}
		})
	}
	beside()
	clients.Wait()
	return longest
}

// oneFarSite has the last site 80 ms from the others, which are close together.
func oneFarSite(a, b roster.Site) time.Duration {
	if a != b && (a == "s4" || b == "s4") {
		return 80 * time.Millisecond
	}
	return 5 * time.Millisecond
}

func TestNearBoxesThatKeepWritingANameDoNotStarveAFarOne(t *testing.T) {
	for _, perBox := range []int{1, 8} {
		t.Run(fmt.Sprint(perBox, " at each"), func(t *testing.T) {
			simulate(t, fiveBoxes, func(n *network) {
				n.SetRTT(oneFarSite)
				// A version takes a round trip to the leader and one among the voters. Each client may go first once, and each box twice more.
				var round time.Duration
				for _, site := range []roster.Site{"s0", "s1", "s2", "s3", "s4"} {
					round += oneFarSite("s0", site) + oneFarSite("s0", "s1")
				}
				if longest := contend(n, perBox, func() {}); longest > max(time.Second, time.Duration(perBox+2)*round) {
					n.Errorf("a write waited %v", longest)
				}
			})
		})
	}
}

func TestWritesOfOneOfItsFilesDoNotStarveADeploy(t *testing.T) {
	simulate(t, fiveBoxes, func(n *network) {
		n.SetRTT(oneFarSite)
		contend(n, 1, func() {
			time.Sleep(time.Second)
			began := time.Now()
			err := deployFile("index.html")(n, &client{box: n.at("s4-0")}, 1)
			if took := time.Since(began); err != nil || took > time.Second {
				n.Errorf("it got %v after %v", err, took)
			}
		})
	})
}

// A vanishingClient's box is cut off as soon as its write has been turned back.
type vanishingClient struct {
	client
	cut   func()
	looks int
}

func (c *vanishingClient) Fence(<-chan struct{}) (object.Fence, error) {
	c.looks++
	if c.looks > 1 {
		c.cut()
	}
	return object.Fence{Position: 1, IsAwaited: true}, nil
}

func TestABoxThatIsCutOffInItsTurnHoldsUpItsRivalsOnlyBriefly(t *testing.T) {
	simulate(t, fiveBoxes, func(n *network) {
		followers := without(n.all, n.status().Leader)
		n.publish(followers[1], page)
		isCut := make(chan struct{})
		lost := &vanishingClient{cut: sync.OnceFunc(func() {
			n.Isolate(followers[0])
			close(isCut)
		})}
		var writing sync.WaitGroup
		writing.Go(func() { _, _ = n.at(followers[0]).publish(page, object.Condition{Sender: lost}) })
		<-isCut
		began := time.Now()
		err := putPage(n, &client{box: n.at(followers[1])}, 2)
		if took := time.Since(began); err != nil || took > 3*time.Second {
			n.Errorf("it got %v after %v", err, took)
		}
		writing.Wait()
	})
}
