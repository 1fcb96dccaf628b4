package mesh

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/budget"
	"harborline.example/tidewater/internal/transport/identity"
	"harborline.example/tidewater/internal/transport/peer"
)

// darkStrangers lists a thousand more boxes, in so many sites, whose dials hang.
func (s twoSites) darkStrangers(w *world, sites int) (strangers []roster.Box) {
	w.start(w.enrol("dark", "nowhere"), func(context.Context, roster.Member, peer.Message) ([]byte, error) { return nil, nil }).cut.Store(true)
	members := slices.Clone(w.members.Load().Members())
	for i := range 1000 {
		strangers = append(strangers, roster.Box(fmt.Sprint("far-", i)))
		members = append(members, roster.Member{Box: strangers[i], Site: roster.Site(fmt.Sprint("far", i%sites)), Addr: "dark"})
	}
	w.members.Store(roster.New(members))
	time.Sleep(15 * time.Second) // for the survey to give them up
	return strangers
}

// askBriefly gives a box the second that a read would.
func (h *host) askBriefly(ctx context.Context, box roster.Box, direct bool) error {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	_, err := h.Call(ctx, box, peer.Message{Kind: peer.KindHave, Direct: direct})
	return err
}

// pester does something to the boxes in turn, at a rate, until the test ends.
func pester(ctx context.Context, boxes []roster.Box, perSecond int, do func(roster.Box)) {
	go func() {
		for i := 0; ctx.Err() == nil; i++ {
			go do(boxes[i%len(boxes)])
			select {
			case <-time.After(time.Second / time.Duration(perSecond)):
			case <-ctx.Done():
			}
		}
	}()
	time.Sleep(3 * time.Second)
}

// An independent check once found that a cap on all dials left none for such a holder, from 30 calls a second up.
func TestAHolderInReachIsAnsweredHoweverManyStrangersAreSilent(t *testing.T) {
	for _, relay := range []bool{true, false} {
		for _, directNoise := range []bool{true, false} {
			for _, rate := range []int{30, 100} {
				t.Run(fmt.Sprintf("relay=%v,direct=%v,rate=%d", relay, directNoise, rate), func(t *testing.T) {
					scenario(t, func(t *testing.T, w *world) {
						s := newTwoSites(w)
						strangers := s.darkStrangers(w, 100)
						if !relay {
							s.gateway.part(s.farGateway)
						}
						pester(t.Context(), strangers, rate, func(box roster.Box) { _ = s.asker.askBriefly(t.Context(), box, directNoise) })
						for i := range 40 {
							if err := s.asker.askBriefly(t.Context(), s.holder.member.Box, true); err != nil {
								t.Fatalf("call %d: %v", i, err)
							}
							time.Sleep(233 * time.Millisecond)
							s.asker.part(s.holder)
							time.Sleep(200 * time.Millisecond)
							if !relay {
								continue
							}
							if err := s.asker.askBriefly(t.Context(), s.holder.member.Box, false); err != nil {
								t.Fatalf("relayed call %d: %v", i, err)
							}
						}
					})
				})
			}
		}
	}
}

// A town has sites of three boxes, and plans too small to join them all. The first site can be cut off.
type town struct {
	inside, outside []*host
}

func newTown(w *world, sites int) town {
	w.warmBoxes = 12
	w.answers = []peer.Kind{peer.KindHave}
	w.inline = func(*host, roster.Member, peer.Message) {}
	answer := func(context.Context, roster.Member, peer.Message) ([]byte, error) { return nil, nil }
	var enrolled []*identity.Credentials
	for i := range 3 * sites {
		enrolled = append(enrolled, w.enrol(roster.Box(fmt.Sprint("box", i)), roster.Site(fmt.Sprint("site", i/3))))
	}
	var hosts []*host
	for _, credentials := range enrolled {
		hosts = append(hosts, w.start(credentials, answer))
	}
	w.settle(hosts...)
	time.Sleep(10 * time.Second)
	return town{inside: hosts[:3], outside: hosts[3:]}
}

func (n town) cut(cut bool) {
	for _, h := range n.inside {
		h.siteCut.Store(cut)
	}
}

func (n town) strangers() (boxes []roster.Box) {
	for _, h := range n.outside {
		boxes = append(boxes, h.member.Box)
	}
	return boxes
}

// read does to a box what a miss does: it asks for chunks unless the box is a suspect, and doubts it when none come.
func (h *host) read(box roster.Box) {
	if !h.Link(box).Suspect {
		h.Send(box, peer.Message{Kind: peer.KindAskChunks})
		time.Sleep(50 * time.Millisecond)
		h.Probe(box)
	}
}

func TestABoxLearnsOnceThatItIsCutOffAndThenDialsLittle(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		n := newTown(w, 20)
		reader := n.inside[0]
		n.cut(true)
		pester(t.Context(), n.strangers(), 50, reader.read)
		time.Sleep(2 * time.Second)
		for _, box := range n.strangers() {
			if !reader.Link(box).Suspect {
				t.Errorf("%s is no suspect", box)
			}
		}
		if !reader.Stats().CutOff || reader.Link(n.inside[1].member.Box).Suspect {
			t.Errorf("cut off: %v; its site-mate is %+v", reader.Stats().CutOff, reader.Link(n.inside[1].member.Box))
		}

		const seconds = 30
		time.Sleep(10 * time.Second)
		before := reader.Stats().Dials
		time.Sleep(seconds * time.Second)
		if dials := reader.Stats().Dials - before; dials > 4*seconds {
			t.Errorf("%d dials in %d s", dials, seconds)
		}
	})
}

func TestABoxGuessesAtNothingAndKnowsWhoIsBeyondTheCutUntilItHeals(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		n := newTown(w, 20)
		reader := n.inside[0]
		check := func(isCut bool) {
			t.Helper()
			if reader.budget.Take(budget.Guess, budget.Cost{Messages: 1}) == isCut {
				t.Errorf("cut off: %v; room for a guess: %v", isCut, isCut)
			}
			if beyond := slices.ContainsFunc(n.strangers(), func(box roster.Box) bool { return reader.Link(box).BeyondCut }); beyond != isCut {
				t.Errorf("cut off: %v; a box is beyond a cut: %v", isCut, beyond)
			}
			if reader.Link(n.inside[1].member.Box).BeyondCut {
				t.Error("a site-mate is beyond the cut")
			}
		}
		n.cut(true)
		noise, quiet := context.WithCancel(t.Context())
		pester(noise, n.strangers(), 50, reader.read)
		quiet()
		time.Sleep(time.Minute)
		check(true)
		n.cut(false)
		time.Sleep(time.Minute)
		check(false)
	})
}

func TestAHealWakesThoseWhoWaitAndTheirReadsShareConnections(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		n := newTown(w, 20)
		reader := n.inside[0]
		n.cut(true)
		noise, quiet := context.WithCancel(t.Context())
		pester(noise, n.strangers(), 50, reader.read)
		time.Sleep(30 * time.Second)
		quiet()

		answered := make(chan error, len(n.outside))
		for _, box := range n.strangers() {
			go func() {
				_ = reader.Await(t.Context(), box)
				answered <- reader.askBriefly(t.Context(), box, false)
			}()
		}
		time.Sleep(10 * time.Second)
		if len(answered) > 0 {
			t.Fatalf("%d stopped waiting during the cut", len(answered))
		}
		n.cut(false)
		time.Sleep(2 * time.Second)
		if len(answered) != len(n.outside) {
			t.Fatalf("%d of %d had ended 2 s after the heal", len(answered), len(n.outside))
		}
		for range n.outside {
			if err := <-answered; err != nil {
				t.Error(err)
			}
		}
		reader.mu.Lock()
		defer reader.mu.Unlock()
		opened := 0
		for _, l := range reader.links {
			if l.current != nil && l.current.outbound && !l.planned {
				opened++
			}
		}
		if sites := len(n.outside) / 3; opened > sites {
			t.Errorf("it has opened %d connections beyond its plan, to %d sites", opened, sites)
		}
	})
}

func TestWhenACutHealsMissesGoByTheGatewayAgain(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		s := newTwoSites(w)
		pester(t.Context(), s.darkStrangers(w, 100), 20, func(box roster.Box) { _ = s.asker.askBriefly(t.Context(), box, false) })
		s.holder.cut.Store(true)
		s.farGateway.cut.Store(true)
		s.gateway.Probe(s.farGateway.member.Box)
		if s.asker.askBriefly(t.Context(), s.holder.member.Box, false) == nil {
			t.Fatal("an answer crossed the cut")
		}
		s.holder.cut.Store(false)
		s.farGateway.cut.Store(false)
		s.asker.mu.Lock()
		s.asker.links[s.holder.member.Box].planned = false
		s.asker.mu.Unlock()
		time.Sleep(5 * time.Second)
		if !s.asker.Link(s.holder.member.Box).Shared {
			t.Error("a miss would not try the gateway")
		}
		_, _, dialled := s.ask(t, peer.KindHave)
		if dialled {
			t.Error("it shook hands with the holder")
		}
	})
}

// Silent sites are probed in turn, so among a hundred that stay silent, one that comes back may go unnoticed for a lap.
func TestASiteThatHealsAloneIsFoundByAQuestionAtOnceOrByAProbeWithinALap(t *testing.T) {
	const darkSites = 100
	for name, find := range map[string]func(*testing.T, twoSites) error{
		"a question": func(t *testing.T, s twoSites) error {
			time.Sleep(connectTimeout) // for a dial from before the heal to end
			return s.asker.askBriefly(t.Context(), s.holder.member.Box, true)
		},
		"a probe": func(t *testing.T, s twoSites) error {
			lap, cancel := context.WithTimeout(t.Context(), (darkSites+5)*tick)
			defer cancel()
			return s.asker.Await(lap, s.holder.member.Box)
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(t *testing.T, w *world) {
				s := newTwoSites(w)
				pester(t.Context(), s.darkStrangers(w, darkSites), 20, func(box roster.Box) { _ = s.asker.askBriefly(t.Context(), box, false) })
				s.holder.cut.Store(true)
				s.farGateway.cut.Store(true)
				for range 5 {
					if s.asker.askBriefly(t.Context(), s.holder.member.Box, true) == nil {
						t.Fatal("an answer crossed the cut")
					}
				}
				s.gateway.Probe(s.farGateway.member.Box)
				time.Sleep(time.Minute)
				s.holder.cut.Store(false)
				s.farGateway.cut.Store(false)
				began := time.Now()
				if err := find(t, s); err != nil {
					t.Fatal(err)
				}
				t.Logf("it was found after %v", time.Since(began))
			})
		})
	}
}

func TestASiteThatIsAwaitedIsFoundInSecondsWhenItHealsAlone(t *testing.T) {
	for _, cut := range []time.Duration{60 * time.Second, 77 * time.Second} { // at two points of the probes' lap
		t.Run(cut.String(), func(t *testing.T) { awaitALoneHeal(t, cut) })
	}
}

func awaitALoneHeal(t *testing.T, cut time.Duration) {
	scenario(t, func(t *testing.T, w *world) {
		s := newTwoSites(w)
		pester(t.Context(), s.darkStrangers(w, 100), 20, func(box roster.Box) { _ = s.asker.askBriefly(t.Context(), box, true) })
		s.holder.cut.Store(true)
		s.farGateway.cut.Store(true)
		for range 5 {
			_ = s.asker.askBriefly(t.Context(), s.holder.member.Box, true)
		}
		found := make(chan error, 1)
		go func() { found <- s.asker.Await(t.Context(), s.holder.member.Box) }()
		time.Sleep(cut)
		if len(found) > 0 {
			t.Fatal("it stopped waiting during the cut")
		}
		s.holder.cut.Store(false)
		s.farGateway.cut.Store(false)
		time.Sleep(5 * time.Second)
		if len(found) == 0 {
			t.Error("it is still waiting 5 s after the heal")
		}
	})
}

func TestATrustedBoxThatComesBackAloneIsFoundInSecondsHoweverManySitesAreSilent(t *testing.T) {
	for _, cut := range []time.Duration{60 * time.Second, 77 * time.Second} { // at two points of the probes' lap
		scenario(t, func(t *testing.T, w *world) {
			s := newTwoSites(w)
			strangers := s.darkStrangers(w, 500)
			trusted := append(slices.Clone(strangers[:4]), s.holder.member.Box)
			members := slices.Clone(w.members.Load().Members())
			for i, m := range members {
				members[i].Trusted = slices.Contains(trusted, m.Box)
			}
			w.members.Store(roster.New(members))
			s.holder.cut.Store(true)
			s.farGateway.cut.Store(true)
			pester(t.Context(), strangers, 40, func(box roster.Box) { _ = s.asker.askBriefly(t.Context(), box, true) })
			for range 5 {
				_ = s.asker.askBriefly(t.Context(), s.holder.member.Box, true)
				_ = s.asker.askBriefly(t.Context(), s.farGateway.member.Box, true)
			}
			time.Sleep(time.Minute)
			go s.asker.Await(t.Context(), strangers[:100]...) // as held reads do
			found := make(chan error, 1)
			go func() { found <- s.asker.Await(t.Context(), trusted...) }()
			time.Sleep(cut)
			if len(found) > 0 {
				t.Fatal("it stopped waiting during the cut")
			}
			s.holder.passive.Store(true) // it has hundreds of silent sites of its own to try
			s.gateway.passive.Store(true)
			s.holder.cut.Store(false)
			time.Sleep(5 * time.Second)
			if len(found) == 0 {
				t.Errorf("it is still waiting 5 s after a cut of %v", cut)
			}
		})
	}
}

func TestTheLargeSideOfACutSuspectsTheSilentSiteAndNoOther(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		n := newTown(w, 20)
		reader := n.outside[len(n.outside)-1]
		n.cut(true)
		pester(t.Context(), []roster.Box{n.inside[0].member.Box, n.inside[1].member.Box}, 2, reader.read)
		time.Sleep(20 * time.Second)
		if third := n.inside[2].member.Box; !reader.Link(third).Suspect {
			t.Errorf("%s, which was never asked, is no suspect", third)
		}
		for _, box := range n.strangers() {
			if reader.Link(box).Suspect {
				t.Errorf("%s is a suspect", box)
			}
		}
	})
}

func TestTwoDeadBoxesDoNotCondemnTheirSite(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		n := newTown(w, 20)
		reader := n.outside[len(n.outside)-1]
		n.inside[0].cut.Store(true)
		n.inside[1].cut.Store(true)
		pester(t.Context(), []roster.Box{n.inside[0].member.Box, n.inside[1].member.Box}, 2, reader.read)
		time.Sleep(20 * time.Second)
		third := n.inside[2].member.Box
		for range 20 {
			if err := reader.askBriefly(t.Context(), third, false); err != nil || reader.Link(third).Suspect {
				t.Fatalf("%s is %+v, and gave %v", third, reader.Link(third), err)
			}
			time.Sleep(3 * time.Second)
		}
	})
}

func TestAnIgnoredQuestionIsRememberedUntilTheBoxIsHeard(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		a, b := w.pair(nil)
		time.Sleep(time.Minute)
		b.cut.Store(true)
		asked := time.Now()
		time.Sleep(time.Second)
		a.Ignored("b", asked)
		time.Sleep(20 * time.Second)
		if link := a.Link("b"); !link.Suspect || link.Ignored != asked {
			t.Errorf("in the cut: %+v", link)
		}
		b.cut.Store(false)
		time.Sleep(2 * time.Second)
		a.Ignored("b", asked) // by a question that was slow to give up
		if link := a.Link("b"); link.Suspect || !link.Ignored.IsZero() {
			t.Errorf("after the heal: %+v", link)
		}
	})
}

func TestASiteMeasuresEachOtherSiteOnceAndAllItsBoxesKnowTheResult(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		const sites = 30
		n := newTown(w, sites)
		for _, h := range n.inside {
			if known := len(h.Neighbours()); known != sites-1 {
				t.Errorf("%s knows the round trip to %d sites", h.member.Box, known)
			}
			if dials := h.Stats().Dials; dials >= sites-1 {
				t.Errorf("%s has dialled %d times", h.member.Box, dials)
			}
		}
	})
}
