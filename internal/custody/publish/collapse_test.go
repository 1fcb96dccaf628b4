package publish_test

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/custody/publish"
	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/custody/store/storetest"
	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/peertest"
)

// These are of the box that collapsed among 4,000: see journal/bugs/publisher-collapse.md.
const (
	publishGap = time.Second / 27
	// otherWorkFactor stretches the prices, since the box's other work left it about a quarter of a core.
	otherWorkFactor = 4
	lookCost        = 420 * time.Nanosecond
	handshakeCost   = 600 * time.Microsecond
	// pingPatience is how late a ping's answer may be before its box is suspected.
	pingPatience = 200 * time.Millisecond
)

// A busyBox is a publisher's network, with one simulated core. Its messages and its pings' answers wait their turn there.
type busyBox struct {
	peer.Network

	mu     sync.Mutex
	freeAt time.Time
	pings  map[roster.Box]ping
}

type ping struct{ sent, answered time.Time }

// work queues some, and says when it will be done.
func (b *busyBox) work(cost time.Duration) time.Time {
	b.mu.Lock()
	defer b.mu.Unlock()
	if now := time.Now(); b.freeAt.Before(now) {
		b.freeAt = now
	}
	b.freeAt = b.freeAt.Add(otherWorkFactor * cost)
	return b.freeAt
}

func (b *busyBox) Call(ctx context.Context, to roster.Box, m peer.Message) (peer.Reply, error) {
	var cost time.Duration
	if m.Kind == peer.KindStage { // among so many, a holder is never one that is connected already
		cost = handshakeCost
	}
	if !sleep.For(ctx, time.Until(b.work(cost))) {
		return peer.Reply{}, ctx.Err()
	}
	return b.Network.Call(ctx, to, m)
}

func (b *busyBox) Probe(box roster.Box) {
	answered := b.work(0)
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.pings[box].answered.Before(time.Now()) {
		b.pings[box] = ping{sent: time.Now(), answered: answered}
	}
}

func (b *busyBox) Link(box roster.Box) peer.Link {
	b.work(lookCost)
	b.mu.Lock()
	defer b.mu.Unlock()
	p := b.pings[box]
	if p.answered.Before(time.Now()) {
		return peer.Link{Heard: p.answered}
	}
	return peer.Link{Suspect: time.Since(p.sent) > pingPatience}
}

// A willingLedger commits anything at once.
type willingLedger struct {
	publish.Ledger
	members *roster.Roster
}

func (l willingLedger) Roster() *roster.Roster                    { return l.members }
func (l willingLedger) SilentBoxes() []roster.Box                 { return nil }
func (l willingLedger) AwaitFresh(context.Context) bool           { return true }
func (l willingLedger) Watch(func(ledger.Change))                 {}
func (l willingLedger) Ticket(time.Duration) ledger.Ticket        { return ledger.Ticket{} }
func (l willingLedger) Shares(context.Context, ledger.Place) bool { return true }

func (l willingLedger) SignIntent(object.Record, ledger.Ticket) ([]byte, error) {
	return []byte("signed"), nil
}

func (l willingLedger) Commit(_ context.Context, draft object.Record, _ object.Condition, _ ledger.Ticket) (object.Record, error) {
	return draft, nil
}

// newBusyPublisher makes one with 4,000 boxes that would each take a copy.
func newBusyPublisher(t *testing.T) (*publish.Publisher, *busyBox) {
	net, members := newWillingBoxes(t, 4000)
	box := &busyBox{Network: net, pings: map[roster.Box]ping{}}
	return publish.New(publish.Config{Net: box, Ledger: willingLedger{members: members}}), box
}

// newWillingBoxes makes boxes that would each take a copy, and gives the last one's network.
func newWillingBoxes(t *testing.T, boxes int) (last peer.Network, _ *roster.Roster) {
	const perSite = 8
	world := peertest.New(1)
	t.Cleanup(func() {
		world.Close()
		time.Sleep(time.Hour) // for messages still in flight
	})
	for i := range boxes {
		net := world.Add(roster.Member{Box: roster.Box(fmt.Sprint("b", i)), Site: roster.Site(fmt.Sprint("s", i/perSite)), Trusted: true, DiskBytes: roomy})
		floor, err := store.OpenFloor(storetest.New(roomy).Mount(), store.NewBudget(roomy))
		if err != nil {
			t.Fatal(err)
		}
		publish.Receive(net, floor, willingLedger{})
		last = net
	}
	return last, world.Roster()
}

// While it is behind, every holder seems late. If looking for others costs more than it has to spare, it stays behind for ever.
func TestAPublisherAmongFourThousandBoxesRecoversFromAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stall = 5 * time.Second
		publisher, box := newBusyPublisher(t)
		var publishing sync.WaitGroup
		importFor := func(span time.Duration) (refused *atomic.Int64) {
			refused = new(atomic.Int64)
			for range span / publishGap {
				publishing.Go(func() {
					menu := api.Upload{Name: "venue/menu", Size: 100, Body: bytes.NewReader(make([]byte, 100))}
					if _, err := publisher.Publish(t.Context(), menu); err != nil {
						refused.Add(1)
					}
				})
				time.Sleep(publishGap)
			}
			return refused
		}
		before := importFor(5 * time.Second)
		time.Sleep(time.Second)
		box.work(stall / otherWorkFactor)
		during := importFor(stall + 15*time.Second)
		after := importFor(10 * time.Second)
		behind := time.Until(box.work(0))
		publishing.Wait()
		t.Logf("refused: %d before the stall, %d in it and just after, and %d later; the core ended %v behind", before.Load(), during.Load(), after.Load(), behind)
		if before.Load() > 0 || during.Load() == 0 {
			t.Fatal("the stall alone must be what refuses publishes, or this test shows nothing")
		}
		if after.Load() > 0 {
			t.Error("it did not recover")
		}
	})
}

func (willingLedger) Copysets() []object.Copyset { return nil }

func (willingLedger) CopysetOn([]roster.Box) object.CopysetID { return 0 }
