package mesh

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/mesh/splice"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// standBetween has a NAT relay answer each introduction by dialling the asker itself, and passing the bytes on.
func (h *host) standBetween() {
	synctest.Wait()
	h.handlers[peer.KindIntroduce] = nil
	wire.Handle(h.Mesh, peer.KindIntroduce, func(ctx context.Context, asker roster.Member, request introduction) (summonsResult, error) {
		if asker.Box == h.member.Box {
			return h.answerIntroduction(ctx, asker, request)
		}
		toWard, err := h.beDialledBack(ctx, request.To, h.member.Box)
		if err != nil {
			return notDialled, err
		}
		toAsker, err := h.present(ctx, asker.Box, request.Ticket)
		if err != nil {
			return notDialled, err
		}
		go splice.Join(h.life, toWard, toAsker, new(atomic.Int64))
		return dialled, nil
	})
}

func TestANATRelayThatPresentsATicketItselfIsNotTakenForTheHiddenBoxsAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := newVenues(t, 6, 1, DefaultWarmBoxes, everySecond)
		time.Sleep(time.Minute)
		v.box("s2-0").standBetween()
		leader := v.box("s0-0")
		if err := leader.connectBy(t.Context(), "s3-0", route{natRelay: "s2-0"}); err != nil {
			t.Fatal(err)
		}
		if seen := leader.SeenAt("s3-0"); seen != "203.0.113.3" {
			t.Errorf("it is seen at %q", seen)
		}
	})
}

// So it is when a box wakes from a long pause. Its readers wait under a second for the ledger's news, which it asks of no suspect.
func TestAHiddenBoxWhoseConnectionsWereAllClosedDialsAgainAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v := newVenues(t, 6, 1, DefaultWarmBoxes, everySecond)
		time.Sleep(time.Minute + tick/10)
		routed := []roster.Box{"s0-0", "s2-0", "s4-0"}
		for _, box := range routed {
			v.box(box).current("s3-0").Close(errSilent)
		}
		time.Sleep(minBackoff * 3 / 4)
		for _, box := range routed {
			if link := v.box("s3-0").Link(box); !link.Warm || link.Suspect {
				t.Errorf("its link to %s is %+v", box, link)
			}
		}
	})
}
