package service_test

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

func TestACallThatOneHostMayHaveCommittedIsNotRefusedAsUnwrittenByTheNext(t *testing.T) {
	n := newNetwork(t, time.Hour, "kiosk-0")
	var tries atomic.Int64
	var laterReason atomic.Int64
	for _, box := range []roster.Box{"north-0", "north-1"} {
		host := n.world.Add(roster.Member{Box: box, Site: "north", Trusted: true})
		host.Handle(peer.KindServiceProbe, func(context.Context, roster.Member, peer.Message) ([]byte, error) {
			return wire.Encode(struct{}{}), nil
		})
		host.Handle(peer.KindServiceCall, func(context.Context, roster.Member, peer.Message) ([]byte, error) {
			const reasonKey = 2
			const detailKey = 3
			const versionKey = 4
			if tries.Add(1) == 1 {
				return wire.Encode(map[int]any{reasonKey: object.NotNow, detailKey: "it may have been written", versionKey: 1}), nil
			}
			return wire.Encode(map[int]any{reasonKey: laterReason.Load(), detailKey: "nothing was written", versionKey: 1}), nil
		})
	}
	n.publish(writableBucket+"/order.wasm", greeter(t, "Hello"))
	for _, reason := range []object.Reason{object.Conflict, object.NoRoom, object.ServiceFailed, object.ServiceTimedOut, object.NotNow} {
		tries.Store(0)
		laterReason.Store(int64(reason))
		a := n.do("kiosk-0", http.MethodPost, "/-/run/"+writableBucket+"/order.wasm", "", "Idempotency-Key", "key")
		n.expect(a, http.StatusServiceUnavailable, "may have been written")
		if tries.Load() != 2 {
			t.Errorf("the call was tried %d times, and not at each host", tries.Load())
		}
	}
}
