package mesh

import (
	"context"
	"testing"
	"time"

	"harborline.example/tidewater/internal/transport/peer"
)

// A stuckContext keeps whoever waits on it from running, until the context within has ended.
type stuckContext struct{ context.Context }

func (c stuckContext) Done() <-chan struct{} {
	<-c.Context.Done()
	return c.Context.Done()
}

// makeLate has a box's clock find it a second late, and later from then on.
func (h *host) makeLate(t *testing.T) {
	go h.cfg.Liveness.Run(stuckContext{t.Context()}, func(time.Duration) bool { return false })
	time.Sleep(1500 * time.Millisecond)
}

// askForChunks returns the kind of the answer, and how long it took.
func (s twoSites) askForChunks(t *testing.T, tag [16]byte) (peer.Kind, time.Duration) {
	began := time.Now()
	s.asker.Send(s.holder.member.Box, peer.Message{Kind: peer.KindAskChunks, Tag: tag, Body: []byte("runs")})
	answer := <-s.asker.chunks
	if string(answer.Body) != "runs" {
		t.Fatalf("the answer was %q", answer.Body)
	}
	return answer.Kind, time.Since(began)
}

func TestARequestIsTurnedBackBeforeALateBoxUnlessItsSenderInsists(t *testing.T) {
	for name, c := range map[string]struct {
		late   func(twoSites) *host
		within time.Duration
	}{
		"the gateway":     {late: func(s twoSites) *host { return s.gateway }, within: 0},
		"the far gateway": {late: func(s twoSites) *host { return s.farGateway }, within: 2 * time.Millisecond},
		"the holder":      {late: func(s twoSites) *host { return s.holder }, within: 22 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(t *testing.T, w *world) {
				s := newTwoSites(w)
				c.late(s).makeLate(t)
				if kind, _ := s.askForChunks(t, peer.MayTurnBack()); kind != peer.KindChunkData {
					t.Fatalf("before anyone knew, the answer was of kind %d", kind)
				}
				if kind, took := s.askForChunks(t, peer.MayTurnBack()); kind != peer.KindTurnedBack || took > c.within {
					t.Errorf("the next was of kind %d, after %v", kind, took)
				}
				if kind, _ := s.askForChunks(t, [16]byte{}); kind != peer.KindChunkData {
					t.Errorf("one that insisted got kind %d", kind)
				}
				time.Sleep(longestLateLife)
				if kind, _ := s.askForChunks(t, peer.MayTurnBack()); kind != peer.KindChunkData {
					t.Errorf("once the word had lapsed, the answer was of kind %d", kind)
				}
			})
		})
	}
}

func TestALateBoxTurnsNothingBack(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		s := newTwoSites(w)
		for _, h := range []*host{s.asker, s.gateway, s.farGateway, s.holder} {
			h.makeLate(t)
		}
		for range 2 {
			if kind, _ := s.askForChunks(t, peer.MayTurnBack()); kind != peer.KindChunkData {
				t.Errorf("the answer was of kind %d", kind)
			}
		}
	})
}

func TestAPublisherLearnsFromAHolderThatItIsLate(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		s := newTwoSites(w)
		holder := s.farGateway.member.Box
		s.farGateway.makeLate(t)
		_, _ = s.gateway.Call(t.Context(), holder, peer.Message{Kind: peer.KindStage}) // which it has no handler for
		time.Sleep(time.Second)
		if link := s.gateway.Link(holder); !link.Late || link.Unfit() {
			t.Errorf("the link is %+v", link)
		}
	})
}
