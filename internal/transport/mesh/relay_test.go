package mesh

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// twoSites has two boxes in each of two sites of a large network. Only the gateways are connected across.
type twoSites struct{ asker, gateway, farGateway, holder *host }

func newTwoSites(w *world) twoSites {
	var absent []roster.Member
	for i := range 161 {
		absent = append(absent, roster.Member{Box: roster.Box(fmt.Sprint("absent-", i)), Site: "nowhere"})
	}
	w.members.Store(roster.New(absent))
	w.warmBoxes = 3 // so that the absent are strangers
	w.answers = []peer.Kind{peer.KindHave, peer.KindLedgerPropose}
	w.inline = func(h *host, from roster.Member, m peer.Message) {
		if m.Kind == peer.KindAskChunks {
			h.Send(from.Box, peer.Message{Kind: peer.KindChunkData, Class: peer.Bulk, Tag: m.Tag, Body: m.Body})
		} else {
			h.chunks <- m
		}
	}
	sayWho := func(_ context.Context, from roster.Member, m peer.Message) ([]byte, error) {
		return fmt.Appendf(nil, "%s asked %s", from.Box, m.Body), nil
	}
	var hosts []*host
	for _, m := range []roster.Member{{Box: "n0", Site: "north"}, {Box: "n1", Site: "north"}, {Box: "s0", Site: "south"}, {Box: "s1", Site: "south"}} {
		hosts = append(hosts, w.start(w.enrol(m.Box, m.Site), sayWho))
	}
	time.Sleep(10 * time.Second)
	north := gatewayIndex("north", 2, "south")
	south := gatewayIndex("south", 2, "north")
	s := twoSites{asker: hosts[1-north], gateway: hosts[north], farGateway: hosts[2+south], holder: hosts[3-south]}
	s.asker.part(s.holder)
	s.asker.part(s.farGateway)
	s.gateway.part(s.holder)
	time.Sleep(time.Second)
	return s
}

func TestAReadIsRelayedWhileEveryBoxOnItsWayHoldsItsLock(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		s := newTwoSites(w)
		ask := func() {
			s.asker.Send(s.holder.member.Box, peer.Message{Kind: peer.KindAskChunks})
			time.Sleep(100 * time.Millisecond)
		}
		ask() // after which each has a link to the asker
		for _, h := range []*host{s.asker, s.gateway, s.farGateway, s.holder} {
			h.mu.Lock()
			defer h.mu.Unlock()
		}
		ask()
		if !s.asker.Link(s.holder.member.Box).Shared || !s.asker.Link(s.gateway.member.Box).Warm || len(s.asker.chunks) != 2 {
			t.Errorf("%d of 2 chunks came", len(s.asker.chunks))
		}
	})
}

// part closes a connection as a box with too many would.
func (h *host) part(other *host) {
	h.mu.Lock()
	defer h.mu.Unlock()
	l := h.linkLocked(other.member.Box) // by chance, the two may never have met
	if c := l.current; c != nil {
		h.detachLocked(c)
		c.Retire(true)
	}
	l.nextDial = time.Now().Add(crowdedPause)
}

// ask reports how long the holder took to answer, and whether the asker had to dial it.
func (s twoSites) ask(t *testing.T, kind peer.Kind) (reply peer.Reply, took time.Duration, dialled bool) {
	began := time.Now()
	reply, err := s.asker.Call(context.Background(), s.holder.member.Box, peer.Message{Kind: kind, Body: []byte("this")})
	if want := string(s.asker.member.Box) + " asked this"; err != nil || string(reply.Body) != want {
		t.Fatalf("got %q and %v, and not %q", reply.Body, err, want)
	}
	return reply, time.Since(began), s.asker.Link(s.holder.member.Box).Warm
}

func TestAReadFromAColdBoxGoesByTheGatewaysInOneFarRoundTrip(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		s := newTwoSites(w)
		if link := s.asker.Link(s.holder.member.Box); link.Warm || !link.Shared {
			t.Fatalf("the link is %+v", link)
		}
		_, took, dialled := s.ask(t, peer.KindHave)
		if took != 24*time.Millisecond || dialled {
			t.Errorf("it took %v; dialled: %v", took, dialled)
		}
	})
}

func TestReadsGoRoundABrokenRelay(t *testing.T) {
	for name, sabotage := range map[string]func(twoSites){
		"the gateway is silent":       func(s twoSites) { s.gateway.cut.Store(true) },
		"the far gateway is dead":     func(s twoSites) { s.farGateway.stop() },
		"the gateways are not joined": func(s twoSites) { s.gateway.part(s.farGateway) },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(t *testing.T, w *world) {
				s := newTwoSites(w)
				sabotage(s)
				s.asker.Probe(s.holder.member.Box) // as the first read to be late would
				time.Sleep(100 * time.Millisecond)
				if _, took, _ := s.ask(t, peer.KindHave); took > 100*time.Millisecond {
					t.Errorf("the next took %v", took)
				}
			})
		})
	}
}

func TestACallThatTheFarGatewayTakesDownWithItGoesByAnotherWay(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		s := newTwoSites(w)
		time.AfterFunc(5*time.Millisecond, s.farGateway.stop) // the call is between the gateways
		s.ask(t, peer.KindHave)
	})
}

func TestADirectRequestIsAnsweredWhateverTheRelaysDo(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		s := newTwoSites(w)
		s.gateway.cut.Store(true)
		s.farGateway.cut.Store(true)
		began := time.Now()
		if err := s.asker.askBriefly(t.Context(), s.holder.member.Box, true); err != nil || time.Since(began) > 100*time.Millisecond {
			t.Errorf("it gave %v after %v", err, time.Since(began))
		}
	})
}

func TestARefusalOrALateAnswerCausesNoDial(t *testing.T) {
	for name, handler := range map[string]peer.Handler{
		"a refusal": func(context.Context, roster.Member, peer.Message) ([]byte, error) {
			return nil, object.Refuse(object.NotNow, "busy")
		},
		"a late answer": func(context.Context, roster.Member, peer.Message) ([]byte, error) {
			time.Sleep(5 * time.Second)
			return nil, nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(t *testing.T, w *world) {
				s := newTwoSites(w)
				s.holder.handlers[peer.KindHave] = handler
				_, err := s.asker.Call(t.Context(), s.holder.member.Box, peer.Message{Kind: peer.KindHave})
				if errors.Is(err, peer.ErrUnreachable) || s.asker.Link(s.holder.member.Box).Warm || s.gateway.Link(s.holder.member.Box).Warm {
					t.Errorf("it gave %v, and the link is %+v", err, s.asker.Link(s.holder.member.Box))
				}
			})
		})
	}
}

func TestAnOrdinaryBoxCanNeitherCarryAProposalNorSendOneInAnothersName(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		s := newTwoSites(w)
		for _, kind := range []peer.Kind{peer.KindLedgerPropose, kindEcho, peer.KindForward} {
			forged := envelope{from: s.asker.member.Box, to: s.holder.member.Box, kind: kind, body: nil}.encode()
			if _, err := s.farGateway.Call(context.Background(), s.holder.member.Box, peer.Message{Kind: peer.KindForward, Body: forged}); err == nil {
				t.Errorf("a forged call of kind %d was answered", kind)
			}
		}
		if _, _, dialled := s.ask(t, peer.KindLedgerPropose); !dialled {
			t.Error("a proposal went through ordinary boxes")
		}
	})
}

func TestACutShortEnvelopeIsRefused(t *testing.T) {
	whole := envelope{from: "from", to: "to", kind: peer.KindHave, body: nil}.encode()
	for n := range whole {
		if _, ok := parseEnvelope(slices.Clip(whole[:n])); ok {
			t.Errorf("%d bytes of %d passed", n, len(whole))
		}
	}
}

func TestADeadBoxOutsideThePlanIsNotProbedButForgiven(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		n := newTown(w, 20)
		asker := n.outside[len(n.outside)-1]
		asker.mu.Lock()
		cold := slices.IndexFunc(n.outside, func(h *host) bool { return h != asker && asker.links[h.member.Box] == nil })
		asker.mu.Unlock()
		holder := n.outside[cold].member.Box
		n.outside[cold].stop()
		if asker.echo(holder) == nil || !asker.Link(holder).Suspect {
			t.Fatal("a box that isn't there is not suspect")
		}
		failed := time.Now()
		time.Sleep(suspicionLife + tick)
		asker.mu.Lock()
		dialled := asker.links[holder].dialledAt
		asker.mu.Unlock()
		if dialled.After(failed) || asker.Link(holder).Suspect {
			t.Errorf("it was last dialled at %v, and the link is %+v", dialled, asker.Link(holder))
		}
	})
}

func TestASuspectIsStillAskedByTheRelays(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		s := newTwoSites(w)
		s.asker.mu.Lock()
		s.asker.linkLocked(s.holder.member.Box).alive.Fail()
		s.asker.mu.Unlock()
		if _, _, dialled := s.ask(t, peer.KindHave); dialled || s.asker.Link(s.holder.member.Box).Suspect {
			t.Errorf("the link is %+v", s.asker.Link(s.holder.member.Box))
		}
	})
}

func TestNoticesToAColdBoxAndBackAreRelayedWithTheirTagsAndNoneIsLost(t *testing.T) {
	for name, prepare := range map[string]func(twoSites){
		"by warm connections":          func(twoSites) {},
		"when a relay must first dial": func(s twoSites) { s.gateway.part(s.farGateway) },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(t *testing.T, w *world) {
				s := newTwoSites(w)
				prepare(s)
				const notices = 128
				body := make([]byte, 64<<10)
				seen := map[byte]bool{}
				for i := range notices {
					s.asker.Send(s.holder.member.Box, peer.Message{Kind: peer.KindAskChunks, Tag: [16]byte{15: byte(i)}, Body: body})
				}
				time.Sleep(time.Second)
				for len(s.asker.chunks) > 0 {
					if m := <-s.asker.chunks; cap(m.Body) == len(body) && m.Class == peer.Bulk {
						seen[m.Tag[15]] = true
					}
				}
				if dialled := s.asker.Link(s.holder.member.Box).Warm; len(seen) != notices || dialled {
					t.Errorf("%d of %d came back; dialled: %v", len(seen), notices, dialled)
				}
			})
		})
	}
}

func TestChunksGoBackByTheWayThatTheirRequestCame(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		s := newTwoSites(w)
		// The holder's own choice would be this site-mate of the asker's, which has stopped and has not yet been missed.
		stopped := w.start(w.enrol("n2", "north"), nil)
		time.Sleep(time.Second)
		if err := s.holder.echo(stopped.member.Box); err != nil {
			t.Fatal(err)
		}
		stopped.cut.Store(true)
		own := s.holder.warmWay(s.asker.member.Box, ownMessage)
		if own == nil || own.peer.Box != stopped.member.Box {
			t.Fatal("the holder would choose another way")
		}
		s.asker.current(s.gateway.member.Box).send(notice{
			Message: peer.Message{Kind: peer.KindAskChunks},
			from:    s.asker.member.Box,
			to:      s.holder.member.Box,
		})
		time.Sleep(100 * time.Millisecond)
		if len(s.asker.chunks) != 1 {
			t.Error("the answer was lost")
		}
	})
}

func TestAThiefCannotPoseAsADeadBox(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		s := newTwoSites(w)
		thief := s.farGateway
		dead := s.asker.member.Box
		victim := s.holder
		s.asker.stop()
		time.Sleep(time.Second)
		_ = victim.echo(dead)
		before := victim.Link(dead)

		thief.current(victim.member.Box).send(notice{Message: peer.Message{Kind: peer.KindChunkData}, from: dead, to: victim.member.Box})
		time.Sleep(10 * time.Millisecond)
		after := victim.Link(dead)
		if !after.Suspect || after.Heard != before.Heard {
			t.Errorf("a forged notice changed the link from %+v to %+v", before, after)
		}
	})
}

func TestARelayedAnswerIsNotHeardFromItsBox(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		s := newTwoSites(w)
		before := s.asker.Link(s.holder.member.Box).Heard
		_, _, dialled := s.ask(t, peer.KindHave)
		after := s.asker.Link(s.holder.member.Box).Heard
		if dialled || after != before {
			t.Errorf("it was heard at %v, and then at %v; dialled: %v", before, after, dialled)
		}
	})
}

func TestNothingOfCustodysIsRelayedUnlessItIsSigned(t *testing.T) {
	for number := range 256 {
		kind := peer.Kind(number)
		if kind.Part() == "custody" && relayable(kind) && kind != peer.KindLetter {
			t.Errorf("messages of kind %d may be relayed", kind)
		}
	}
}

func TestAThiefInAThirdSiteCannotSendANoticeInAnothersName(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		s := newTwoSites(w)
		thief := w.start(w.enrol("e0", "east"), nil)
		time.Sleep(time.Second)
		victim := s.asker.member.Box
		_, _ = thief.Call(t.Context(), victim, peer.Message{Kind: peer.KindPing, Direct: true})

		thief.current(victim).send(notice{Message: peer.Message{Kind: peer.KindChunkData}, from: s.holder.member.Box, to: victim})
		time.Sleep(time.Second)
		if len(s.asker.chunks) > 0 {
			t.Error("the forged notice was delivered")
		}
	})
}
