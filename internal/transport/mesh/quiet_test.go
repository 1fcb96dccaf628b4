package mesh

import (
	"context"
	"fmt"
	"testing"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// sentOf counts the messages of a kind that some boxes have sent.
func sentOf(kind peer.Kind, hosts ...*host) (messages int64) {
	for _, h := range hosts {
		for _, sent := range h.Stats().Sent {
			if sent.Kind == kind {
				messages += sent.Messages
			}
		}
	}
	return messages
}

func TestAFarBoxThatIsLateIsDialledOnlyByThoseWhoAwaitItAndIsBackOnceItDials(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		v := newVenue(w, 4)
		late := v.mates[0]
		late.passive.Store(true)
		v.setCable(late, time.Hour)
		dials := func() (total int64) {
			for _, h := range v.others {
				total += h.Stats().Dials
			}
			return total
		}
		before := dials()
		for _, h := range v.others {
			h.Probe(late.member.Box)
		}
		time.Sleep(silentRest)
		if n := dials() - before; n > 0 {
			t.Errorf("it was dialled %d times", n)
		}

		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		if err := v.others[0].Await(ctx, late.member.Box); err != nil {
			t.Errorf("one that awaits it got %v", err)
		}

		late.passive.Store(false)
		time.Sleep(3 * time.Second)
		for _, h := range v.others {
			if link := h.Link(late.member.Box); !link.Warm || link.Suspect {
				t.Errorf("%s says of it: %+v", h.member.Box, link)
			}
		}
	})
}

func TestARelayedAnswerStandsInForAProbeAndABoxThatGivesNoneIsStillSuspected(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		s := newTwoSites(w)
		holder := s.holder.member.Box
		before := sentOf(peer.KindForward, s.asker)
		for range 10 {
			s.asker.Send(holder, peer.Message{Kind: peer.KindAskChunks})
			s.asker.Probe(holder)
			<-s.asker.chunks
			time.Sleep(time.Second)
		}
		// The boxes that are absent have other sites sampled now and then.
		if n := sentOf(peer.KindForward, s.asker) - before; n >= 5 {
			t.Errorf("%d probes were relayed to a box that answered", n)
		}
		s.holder.cut.Store(true)
		s.asker.Probe(holder)
		time.Sleep(500 * time.Millisecond)
		if !s.asker.Link(holder).Suspect {
			t.Error("a silent box is no suspect")
		}
	})
}

func TestEquallyBusySiteMatesSeldomTryEachOther(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		v := venue{world: w}
		for i := range 10 {
			v.mates = append(v.mates, w.start(w.enrol(roster.Box(fmt.Sprint("mate", i)), "venue"), nil))
		}
		w.settle(v.mates...)
		time.Sleep(5 * time.Second)
		const length = 20 * time.Second
		v.queueAt(v.mates, 6*time.Millisecond, length, nil)
		perSecond := float64(sentOf(peer.KindPing, v.mates...)) / length.Seconds() / float64(len(v.mates))
		t.Logf("each box sent %.1f probes and answers a second", perSecond)
		if perSecond > 10 {
			t.Error("that is over half of its budget")
		}
	})
}

func TestOnlyASitesGatewayDialsAWayRoundAFarBoxThatStandsAside(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		s := newTwoSites(w)
		holder := s.holder.member.Box
		if err := s.asker.echo(s.farGateway.member.Box); err != nil {
			t.Fatal(err)
		}
		for _, h := range []*host{s.asker, s.gateway} {
			h.mu.Lock()
			h.links[holder].nextDial = time.Now().Add(refusedBackoff) // not crowded, and not due
			h.mu.Unlock()
		}
		s.farGateway.StandAside(true)
		time.Sleep(10 * time.Second)
		if s.asker.Link(holder).Warm {
			t.Error("a box that is no gateway dialled")
		}
		venue{world: w}.setCable(s.farGateway, time.Second)
		if _, took, _ := s.ask(t, peer.KindHave); took > 200*time.Millisecond {
			t.Errorf("its call took %v", took)
		}
	})
}
