package mesh

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/roster"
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
	time.Sleep(15 * time.Second) // for the survey to give them up, and for them to be forgiven
	return strangers
}

// askBriefly gives a box the second that a read would.
func (h *host) askBriefly(ctx context.Context, box roster.Box) error {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	_, err := h.Call(ctx, box, peer.Message{Kind: peer.KindHave})
	return err
}

// pester asks the boxes in turn, at a rate, until the test ends.
func (h *host) pester(ctx context.Context, boxes []roster.Box, perSecond int) {
	go func() {
		for i := 0; ctx.Err() == nil; i++ {
			go h.askBriefly(ctx, boxes[i%len(boxes)])
			select {
			case <-time.After(time.Second / time.Duration(perSecond)):
			case <-ctx.Done():
			}
		}
	}()
	time.Sleep(3 * time.Second)
}

// An independent check found that a cap on all dials left none for such a holder, from 30 calls a second up.
func TestAHolderInReachIsAnsweredHoweverManyStrangersAreSilent(t *testing.T) {
	for _, relay := range []bool{true, false} {
		for _, guesses := range []bool{true, false} {
			for _, rate := range []int{30, 100} {
				t.Run(fmt.Sprintf("relay=%v,guesses=%v,rate=%d", relay, guesses, rate), func(t *testing.T) {
					scenario(t, func(t *testing.T, w *world) {
						s := newTwoSites(w)
						strangers, noise := s.darkStrangers(w, 100), t.Context()
						if !relay {
							s.gateway.part(s.farGateway)
						}
						if guesses {
							noise = peer.Guessing(noise)
						}
						s.asker.pester(noise, strangers, rate)
						for i := range 40 {
							s.asker.mu.Lock()
							s.asker.links[s.holder.member.Box].planned = false
							s.asker.mu.Unlock()
							if err := s.asker.askBriefly(t.Context(), s.holder.member.Box); err != nil {
								t.Fatalf("call %d: %v", i, err)
							}
							if time.Sleep(233 * time.Millisecond); s.asker.Link(s.holder.member.Box).Warm {
								s.asker.part(s.holder)
								time.Sleep(200 * time.Millisecond)
							}
						}
					})
				})
			}
		}
	}
}

func TestGuessesAcrossACutDialEachSiteOnceAndStillTakeWarmWays(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		s, guess := newTwoSites(w), peer.Guessing(t.Context())
		strangers := s.darkStrangers(w, 100)
		for _, box := range strangers {
			go s.asker.askBriefly(guess, box)
		}
		time.Sleep(100 * time.Millisecond)
		if err := s.asker.askBriefly(guess, s.holder.member.Box); err != nil {
			t.Errorf("a guess at a box that the gateway can reach: %v", err)
		}
		time.Sleep(2 * time.Second)
		dialled := slices.DeleteFunc(slices.Clone(strangers), func(box roster.Box) bool { return !s.asker.Link(box).Suspect })
		sites := map[roster.Site]bool{}
		for _, box := range dialled {
			m, _ := w.members.Load().Lookup(box)
			sites[m.Site] = true
		}
		if len(dialled) != 100 || len(sites) != 100 {
			t.Errorf("%d strangers were dialled in vain, in %d sites of 100", len(dialled), len(sites))
		}
		if err := s.asker.askBriefly(guess, strangers[999]); err == peer.ErrNotTried {
			t.Error("the room for guesses was not given back")
		}
	})
}

func TestWhenACutHealsMissesGoByTheGatewayAgain(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		s := newTwoSites(w)
		s.asker.pester(t.Context(), s.darkStrangers(w, 100), 20)
		s.holder.cut.Store(true)
		s.farGateway.cut.Store(true)
		s.gateway.Doubt(s.farGateway.member.Box)
		if s.asker.askBriefly(t.Context(), s.holder.member.Box) == nil {
			t.Fatal("an answer crossed the cut")
		}
		s.holder.cut.Store(false)
		s.farGateway.cut.Store(false)
		s.asker.mu.Lock()
		s.asker.links[s.holder.member.Box].planned = false
		s.asker.mu.Unlock()
		time.Sleep(gatewayBackoff / 2)
		if _, _, dialled := s.ask(t, peer.KindHave); dialled {
			t.Error("it shook hands with the holder")
		}
	})
}

func TestBehindACutASilentStrangerIsLeftAloneForLongerButNotForTenSeconds(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		s := newTwoSites(w)
		strangers := s.darkStrangers(w, 100)
		s.asker.pester(t.Context(), strangers[1:], 50)
		_ = s.asker.askBriefly(t.Context(), strangers[0])
		if time.Sleep(4500 * time.Millisecond); !s.asker.Link(strangers[0]).Suspect {
			t.Error("it was forgiven as soon as ever")
		}
		if time.Sleep(2500 * time.Millisecond); s.asker.Link(strangers[0]).Suspect {
			t.Error("it is still a suspect after 8 s")
		}
	})
}
