package delivery_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/version"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// Sites a and z are cut off together, and a hundred boxes are nearer to a than z is.
func TestACopyThatMovedFarAwayIsFoundBehindACut(t *testing.T) {
	scenario(t, line(26, 4), func(r *rig) {
		rec := r.publish("b/menu", 20*kb, "z3")
		r.name(rec, "m0", "z3")
		r.world.Pause("z0")
		r.world.IsolateSites("a", "z")
		if o := r.try("a0", api.Query{Name: rec.Name, Version: rec.Version}); o.err != nil {
			t.Error(o.err)
		}
	})
}

// An askingNet counts the reads' messages as they are sent, since those across a cut never arrive.
type askingNet struct {
	peer.Network
	sent *atomic.Int64
	// leavingSite leaves out the questions to site-mates.
	leavingSite bool
}

func (n askingNet) Call(ctx context.Context, to roster.Box, m peer.Message) (peer.Reply, error) {
	if m.Kind == peer.KindHave && !(n.leavingSite && to[0] == n.Self().Box[0]) {
		n.sent.Add(1)
	}
	return n.Network.Call(ctx, to, m)
}

func (n askingNet) Send(to roster.Box, m peer.Message) {
	if m.Kind == peer.KindAskChunks {
		n.sent.Add(1)
	}
	n.Network.Send(to, m)
}

func countingAsks(l layout, sent *atomic.Int64) layout {
	l.wrap = func(net peer.Network) peer.Network { return askingNet{Network: net, sent: sent} }
	return l
}

func TestASearchInVainAsksNoOtherSiteButTheHolders(t *testing.T) {
	sent := new(atomic.Int64)
	leaving := line(26, 10)
	leaving.wrap = func(net peer.Network) peer.Network { return askingNet{Network: net, sent: sent, leavingSite: true} }
	scenario(t, leaving, func(r *rig) {
		rec := r.publish("b/menu", 20*kb, "m0")
		r.world.IsolateSites("m")
		lead, _ := r.roles("a", rec.Name)
		if o := r.try(lead, api.Query{Name: rec.Name}); o.err == nil || sent.Load() > 2 {
			t.Errorf("%d messages were sent, and the read gave %v", sent.Load(), o.err)
		}
	})
}

// A waitingClient counts the signs of life that it is sent.
type waitingClient struct{ interims atomic.Int64 }

func (c *waitingClient) Processing() { c.interims.Add(1) }

func TestHeldReadsSendNothingUntilTheHealAndKeepTheirClientsWaiting(t *testing.T) {
	const (
		reads = 200
		held  = 20 * time.Second
	)
	sent := new(atomic.Int64)
	scenario(t, countingAsks(line(3, 2), sent), func(r *rig) {
		var recs []object.Record
		for i := range reads {
			recs = append(recs, r.publish(object.Name(fmt.Sprint("b/", i)), kb, "a0", "b0"))
		}
		r.world.IsolateSites("c")
		var reading sync.WaitGroup
		client := new(waitingClient)
		for _, rec := range recs {
			reading.Go(func() {
				if o := r.try("c0", api.Query{Name: rec.Name, Patience: time.Minute, Interim: client}); o.err != nil {
					t.Error(o.err)
				}
			})
		}
		time.Sleep(5 * time.Second)
		before := sent.Load()
		told := client.interims.Load()
		time.Sleep(held)
		if more := sent.Load() - before; more > 0 {
			t.Errorf("held reads sent %d messages", more)
		}
		if each := (client.interims.Load() - told) / reads; each <= int64(held/time.Second) {
			t.Errorf("each client was sent %d interim answers in %v", each, held)
		}
		r.world.Heal()
		reading.Wait()
	})
}

func TestAHeldReadIsAnsweredByANewVersionThatIsInReach(t *testing.T) {
	scenario(t, line(3, 2), func(r *rig) {
		r.publish("b/map", kb, "a0")
		r.world.IsolateSites("a")
		time.AfterFunc(5*time.Second, func() { r.publish("b/map", kb, "b0") })
		if o := r.try("c0", api.Query{Name: "b/map", Patience: time.Minute}); o.err != nil || o.wait > 6*time.Second { // of simulated time
			t.Errorf("it gave %v after %v", o.err, o.wait)
		}
	})
}

func TestABoxThatReachesNoSiteMateLetsItsClientsTryThem(t *testing.T) {
	scenario(t, line(3, 2), func(r *rig) {
		rec := r.publish("b/map", kb, "a0", "c1")
		r.world.Isolate("c0")
		client := new(waitingClient)
		if o := r.try("c0", api.Query{Name: rec.Name, Patience: 10 * time.Second, Interim: client}); o.err == nil || client.interims.Load() > 0 {
			t.Errorf("it gave %v, after %d interim answers", o.err, client.interims.Load())
		}
	})
}

// News of a copy is told once. It was once withheld from a site whose only box was paused.
func TestASiteThatWasPausedStillHearsOfItsNeighboursCopies(t *testing.T) {
	scenario(t, line(3, 1), func(r *rig) {
		rec := r.publish("b/map", 20*kb, "a0")
		r.world.Pause("c0")
		r.boxes["b0"].Locator.Net.Probe("c0")
		r.get("b0", rec.Name)
		time.Sleep(3 * time.Second)
		r.world.Resume("c0")
		time.Sleep(time.Second)
		r.world.IsolateSites("a")
		r.get("c0", rec.Name)
	})
}

// A lyingNet sends wrong bytes for every chunk, and takes its time.
type lyingNet struct{ peer.Network }

func (n lyingNet) Send(to roster.Box, m peer.Message) {
	if m.Kind != peer.KindChunkData {
		n.Network.Send(to, m)
		return
	}
	m.Body = make([]byte, len(m.Body))
	time.AfterFunc(time.Second, func() { n.Network.Send(to, m) })
}

func TestAReadIsRefusedOnTimeThoughABoxKeepsClaimingACopyAndSendingWrongBytes(t *testing.T) {
	l := line(2, 1)
	l.wrap = func(net peer.Network) peer.Network { return lyingNet{net} }
	scenario(t, l, func(r *rig) {
		rec := r.publish("b/map", 20*kb, "b0")
		o := r.try("a0", api.Query{Name: rec.Name})
		if !errors.As(o.err, new(*object.Refusal)) || o.wait > version.VisibleIn+time.Second/2 { // of simulated time
			t.Errorf("it gave %v after %v", o.err, o.wait)
		}
	})
}
