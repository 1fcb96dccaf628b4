package delivery_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"tidewater/internal/object"
	"tidewater/internal/peer"
	"tidewater/internal/roster"
	"tidewater/internal/sleep"
)

// A thinUplink carries site d's chunks one after another. A request that is called off has still had its turn.
type thinUplink struct {
	mu   sync.Mutex
	free time.Time
}

const thinChunkTime = 10 * time.Millisecond

type behindThinUplink struct {
	peer.Network
	uplink *thinUplink
}

func (n behindThinUplink) Call(ctx context.Context, to roster.Box, m peer.Message) (peer.Reply, error) {
	if m.Kind != peer.KindChunk || n.Self().Site != "d" || to[0] == 'd' {
		return n.Network.Call(ctx, to, m)
	}
	n.uplink.mu.Lock()
	wait := max(0, time.Until(n.uplink.free)) + thinChunkTime
	n.uplink.free = time.Now().Add(wait)
	n.uplink.mu.Unlock()
	sleep.For(ctx, wait)
	reply, err := n.Network.Call(ctx, to, m)
	reply.Transit += wait
	return reply, err
}

func TestReadersWhoChokeAnUplinkWaitTheirTurnAndAreNotAskedForTwice(t *testing.T) {
	l, uplink := line(4, 3), new(thinUplink)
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
		if turns := int(uplink.free.Sub(began) / thinChunkTime); turns > reads*11/10 {
			t.Errorf("%d reads took %d turns on the uplink", reads, turns)
		}
	})
}
