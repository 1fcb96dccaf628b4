package mesh

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/liveness"
	"harborline.example/tidewater/internal/transport/peer"
)

// answersAQuestion calls a box as a read's search does: it waits for each call, and spaces them further after each failure.
func (h *host) answersAQuestion(to roster.Box, limit time.Duration) bool {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	for pause := 2 * liveness.Turn; ctx.Err() == nil; pause *= 2 {
		again := time.Now().Add(pause)
		if _, err := h.Call(ctx, to, peer.Message{Kind: kindEcho, Direct: true}); err == nil {
			return true
		}
		sleep.For(ctx, time.Until(again))
	}
	return false
}

func TestAHiddenBoxIsReachedInAQuestionsTimeJustAsSeveralOfItsNATRelaysAreCutOff(t *testing.T) {
	for _, lost := range []int{1, 2, 4} {
		for _, isConnected := range []bool{true, false} {
			t.Run(fmt.Sprintf("%d lost, connected %v", lost, isConnected), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					// Every NAT relay is 66 to 96 ms from both ends.
					v := newVenues(t, 17, 1, DefaultWarmBoxes, func(site int) bool { return site >= 5 })
					time.Sleep(2 * time.Minute)
					const holder = "s16-0"
					asker := v.box("s15-0")
					c := asker.current(holder)
					cut := map[roster.Box]bool{c.natRelay: true}
					for _, natRelay := range v.members.Load().NATRelays(holder, v.reachOf(holder).NATRelays) {
						if len(cut) < lost {
							cut[natRelay.Box] = true
						}
					}
					for natRelay := range cut {
						v.box(natRelay).siteCut.Store(true)
					}
					if !isConnected {
						asker.detach(c)
					}
					began := time.Now()
					if !asker.answersAQuestion(holder, 2*asker.cfg.Liveness.Patience()) {
						t.Error("it would be taken for out of reach")
					}
					t.Log(time.Since(began))
				})
			})
		}
	}
}
