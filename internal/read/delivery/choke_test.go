package delivery_test

import (
	"context"
	"fmt"
	"io"
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/version"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/knownbug"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer"
)

// A thinUplink carries site d's chunks one after another. A request that is called off has still had its turn.
type thinUplink struct {
	mu   sync.Mutex
	free time.Time
	// slower is added to each chunk's turn.
	slower time.Duration
}

// freeAt is when all that the uplink has been given will have crossed.
func (u *thinUplink) freeAt() time.Time {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.free
}

const thinChunkTime = 10 * time.Millisecond

type behindThinUplink struct {
	peer.Network
	uplink *thinUplink
}

func (n behindThinUplink) Send(to roster.Box, m peer.Message) {
	if m.Kind != peer.KindChunkData || n.Self().Site == "d" || to[0] != 'd' {
		n.Network.Send(to, m)
		return
	}
	n.uplink.mu.Lock()
	defer n.uplink.mu.Unlock()
	wait := max(0, time.Until(n.uplink.free)) + thinChunkTime + n.uplink.slower
	n.uplink.free = time.Now().Add(wait)
	time.AfterFunc(wait, func() { n.Network.Send(to, m) })
}

func TestReadersWhoChokeAnUplinkWaitTheirTurnAndAreNotAskedForTwice(t *testing.T) {
	l := line(4, 3)
	uplink := new(thinUplink)
	l.wrap = func(net peer.Network) peer.Network { return behindThinUplink{net, uplink} }
	scenario(t, l, func(r *rig) {
		const reads = 600
		var names []object.Name
		for i := range reads {
			names = append(names, r.publish(object.Name(fmt.Sprint("b/image", i)), 40*kb, "a0", "b1", "c2").Name)
		}
		time.Sleep(time.Hour) // until they are no longer news
		began := time.Now()
		var readers sync.WaitGroup
		for i, name := range names {
			readers.Go(func() { r.get(r.members.In("d")[i%3].Box, name) })
			time.Sleep(thinChunkTime * 2 / 3)
		}
		readers.Wait()
		if turns := int(uplink.freeAt().Sub(began) / thinChunkTime); turns > reads*11/10 {
			t.Errorf("%d reads took %d turns on the uplink", reads, turns)
		}
	})
}

// A question is urgent, like a start, so it waits behind the starts that were asked for before it.
type questionsQueueToo struct{ behindThinUplink }

func (n questionsQueueToo) Call(ctx context.Context, to roster.Box, m peer.Message) (peer.Reply, error) {
	if m.Kind == peer.KindHave && n.Self().Site == "d" && to[0] != 'd' {
		n.uplink.mu.Lock()
		wait := max(0, time.Until(n.uplink.free))
		n.uplink.mu.Unlock()
		sleep.For(ctx, wait)
	}
	return n.behindThinUplink.Call(ctx, to, m)
}

func TestAChokedUplinkIsNoReasonToServeAnOldVersion(t *testing.T) {
	l := line(4, 3)
	uplink := new(thinUplink)
	l.wrap = func(net peer.Network) peer.Network { return questionsQueueToo{behindThinUplink{net, uplink}} }
	scenario(t, l, func(r *rig) {
		const reads = 900
		var names []object.Name
		for i := range reads {
			names = append(names, r.publish(object.Name(fmt.Sprint("b/image", i)), 40*kb, "a0", "b1", "c2").Name)
		}
		r.publish("b/map", 200*kb, "a0", "b1", "d0")
		newest := r.publish("b/map", 200*kb, "a0", "b1", "c2")
		time.Sleep(time.Hour)
		var readers sync.WaitGroup
		for i, name := range names {
			readers.Go(func() { r.get(r.members.In("d")[i%3].Box, name) })
			if i == 500 {
				readers.Go(func() {
					if o := r.try("d0", api.Query{Name: "b/map"}); o.err != nil || o.Record.Version != newest.Version {
						t.Errorf("got version %d, not %d, after %v (stale %v, %v)", o.Record.Version, newest.Version, o.wait, o.Stale, o.err)
					}
				})
			}
			time.Sleep(thinChunkTime * 2 / 3)
		}
		readers.Wait()
	})
}

// Nothing is cut, and nobody lies. The uplink is idle when the reads begin, and takes 26 s over them.
func TestABurstThatQueuesPastAReadsTimeGetsTheNewestVersions(t *testing.T) {
	l := line(4, 1)
	uplink := &thinUplink{slower: 790 * time.Millisecond}
	l.wrap = func(net peer.Network) peer.Network { return behindThinUplink{net, uplink} }
	scenario(t, l, func(r *rig) {
		var newest []object.Record
		for i := range 16 {
			name := object.Name(fmt.Sprint("b/image", i))
			r.publish(name, kb, "d0")
			newest = append(newest, r.publish(name, 60*kb, "a0"))
		}
		time.Sleep(time.Hour)
		var readers sync.WaitGroup
		for _, rec := range newest {
			readers.Go(func() {
				if o := r.try("d0", api.Query{Name: rec.Name}); o.err != nil || o.Record.Version != rec.Version {
					t.Errorf("got version %d, not %d, after %v (%v)", o.Record.Version, rec.Version, o.wait, o.err)
				}
			})
			time.Sleep(time.Millisecond)
		}
		readers.Wait()
	})
}

func TestBytesThatAreLateFromTwoHoldersInTouchAreNoReasonToServeAnOldVersion(t *testing.T) {
	l := line(4, 1)
	uplink := new(thinUplink)
	l.wrap = func(net peer.Network) peer.Network { return behindThinUplink{net, uplink} }
	scenario(t, l, func(r *rig) {
		r.publish("b/map", kb, "d0")
		r.publish("b/map", kb, "a0", "b0")
		time.Sleep(time.Hour)
		uplink.mu.Lock()
		uplink.free = time.Now().Add(15 * time.Second) // a site-mate's readers have filled it
		uplink.mu.Unlock()
		if o := r.try("d0", api.Query{Name: "b/map"}); !refusedFor(o, object.NotNow) {
			t.Errorf("got version %d after %v (%v)", o.Record.Version, o.wait, o.err)
		}
	})
}

// A full uplink drops packets, and a connection that loses several in a row carries nothing for seconds, while the others go on.
func TestAHolderWhoseConnectionStallsInABurstIsNotTakenForCutOff(t *testing.T) {
	l := line(4, 1)
	uplink := &thinUplink{slower: 190 * time.Millisecond}
	l.wrap = func(net peer.Network) peer.Network { return behindThinUplink{net, uplink} }
	scenario(t, l, func(r *rig) {
		r.publish("b/map", kb, "d0")
		newest := r.publish("b/map", kb, "a0")
		clip := r.publish("b/clip", 2*mb, "b0")
		time.Sleep(time.Hour)
		stallEnds := time.Now().Add(4 * time.Second)
		r.world.SetFilter(func(from, to roster.Box, _ peer.Message) bool {
			return from != "a0" && to != "a0" || time.Now().After(stallEnds)
		})
		var readers sync.WaitGroup
		readers.Go(func() { r.get("d0", clip.Name) })
		o := r.try("d0", api.Query{Name: newest.Name})
		readers.Wait()
		if o.Record.Version != newest.Version {
			t.Errorf("got version %d after %v (%v)", o.Record.Version, o.wait, o.err)
		}
	})
}

// slowClip has a box read a clip that keeps site d's uplink full for 20 s, and then calls during.
func slowClip(t *testing.T, at roster.Box, during func(r *rig, old, newest object.Record)) {
	l := line(4, 2)
	uplink := &thinUplink{slower: 190 * time.Millisecond}
	l.wrap = func(net peer.Network) peer.Network { return behindThinUplink{net, uplink} }
	scenario(t, l, func(r *rig) {
		old := r.publish("b/map", kb, "d0")
		newest := r.publish("b/map", kb, "a0", "a1", "c0")
		clip := r.publish("b/clip", 6*mb, "b0")
		time.Sleep(time.Hour)
		var clips sync.WaitGroup
		defer clips.Wait()
		clips.Go(func() {
			if err := r.boxes[at].Pull(r.t.Context(), clip, clip.Holders, true, io.Discard); err != nil {
				t.Error(err)
			}
		})
		during(r, old, newest)
	})
}

func TestABoxWhoseSiteMateHasTakenAllOfTheUplinkIsNotTakenForCutOff(t *testing.T) {
	slowClip(t, "d1", func(r *rig, _, newest object.Record) {
		stallEnds := time.Now().Add(4 * time.Second)
		r.world.SetFilter(func(_, to roster.Box, _ peer.Message) bool {
			return to[0] == 'b' || to[0] == 'd' || time.Now().After(stallEnds)
		})
		if o := r.try("d0", api.Query{Name: newest.Name}); o.Record.Version != newest.Version {
			t.Errorf("got version %d after %v (%v)", o.Record.Version, o.wait, o.err)
		}
	})
}

// Times are simulated.
func TestAHolderBeyondACutIsGivenUpInTimeThoughTheUplinkIsFull(t *testing.T) {
	for _, busy := range []roster.Box{"d0", "d1"} {
		t.Run(string(busy), func(t *testing.T) {
			slowClip(t, busy, func(r *rig, old, _ object.Record) {
				r.world.IsolateSites("a", "c")
				if o := r.try("d0", api.Query{Name: old.Name}); o.Record.Version != old.Version || !o.Stale || o.wait >= version.VisibleIn {
					t.Errorf("got version %d after %v (%v)", o.Record.Version, o.wait, o.err)
				}
			})
		})
	}
}

// falseQueue reads a name in a cut, while a site-mate reports a queue on the uplink for some time. It must get the old version, or "not now" as its time ends.
func falseQueue(t *testing.T, lasts time.Duration) (o outcome) {
	const longestRead = 3 * version.VisibleIn
	l := line(4, 2)
	nets := map[roster.Box]peer.Network{}
	l.wrap = func(net peer.Network) peer.Network {
		nets[net.Self().Box] = net
		return net
	}
	scenario(t, l, func(r *rig) {
		old := r.publish("b/map", kb, "d0")
		r.publish("b/map", kb, "a0", "b0", "c0")
		time.Sleep(time.Hour)
		r.world.IsolateSites("d")
		lying, stop := context.WithTimeout(r.t.Context(), lasts)
		defer stop()
		go reportFalseQueue(lying, nets["d1"], "d0")
		o = r.try("d0", api.Query{Name: old.Name})
		isOld := o.Record.Version == old.Version && o.Stale
		ranOutOfTime := refusedFor(o, object.NotNow) && o.wait >= longestRead-2*time.Second
		if !isOld && !ranOutOfTime || o.wait > longestRead+time.Second {
			t.Errorf("got version %d after %v (%v)", o.Record.Version, o.wait, o.err)
		}
	})
	return o
}

func TestASiteMateThatReportsAQueueInACutForAWhileOnlyDelaysTheOldVersion(t *testing.T) {
	if o := falseQueue(t, version.VisibleIn); o.err != nil {
		t.Errorf("after %v: %v", o.wait, o.err)
	}
}

func TestKnownIssueASiteMateThatReportsAQueueInACutOnlyDelaysTheOldVersion(t *testing.T) {
	knownbug.Expect(t, "false-queue-holds-a-read", falseQueue(t, time.Hour).err)
}

func TestKnownIssueAFalseReportOfAQueueHoldsAReadForUnderTenSeconds(t *testing.T) {
	knownbug.Expect(t, "false-queue-holds-a-read", tooLong(falseQueue(t, time.Minute).wait))
}

func TestALostFloorCopyIsFetchedAtTheLinksSpeedAndAMoveIsNot(t *testing.T) {
	l := line(4, 1)
	uplink := new(thinUplink)
	l.wrap = func(net peer.Network) peer.Network { return behindThinUplink{net, uplink} }
	scenario(t, l, func(r *rig) {
		const chunks = 400
		// busy is the share of a pull's time, which is simulated, for which the uplink carried it.
		busy := func(name object.Name, hasDeadline bool) float64 {
			rec := r.publish(name, chunks*object.ChunkBytes, "a0")
			began := time.Now()
			if err := r.boxes["d0"].Pull(r.t.Context(), rec, rec.Holders, hasDeadline, io.Discard); err != nil {
				r.t.Fatal(err)
			}
			return float64(chunks*thinChunkTime) / float64(time.Since(began))
		}
		if moved, lost := busy("b/moved", false), busy("b/lost", true); moved > 0.5 || lost < 0.75 {
			r.t.Errorf("a move took %.0f%% of the uplink, and a repair %.0f%%", 100*moved, 100*lost)
		}
	})
}

func TestACopyThatIsWellUnderWayOutlastsABreakInItsLink(t *testing.T) {
	l := line(4, 1)
	uplink := &thinUplink{slower: 100 * time.Millisecond}
	l.wrap = func(net peer.Network) peer.Network { return behindThinUplink{net, uplink} }
	scenario(t, l, func(r *rig) {
		rec := r.publish("b/clip", 600*object.ChunkBytes, "a0")
		time.AfterFunc(30*time.Second, func() { r.world.IsolateSites("d") })
		time.AfterFunc(55*time.Second, r.world.Heal)
		if err := r.boxes["d0"].Pull(r.t.Context(), rec, rec.Holders, true, io.Discard); err != nil {
			r.t.Error(err)
		}
	})
}
