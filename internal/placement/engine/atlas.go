package engine

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fxamacker/cbor/v2"

	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

const (
	// viewpoints is how many sites stand for all readers.
	viewpoints = 40
	// surveyWait is how long they get to answer. A publish waits for the first survey, so that one gets only a cold call's time.
	surveyWait      = 2 * time.Second
	firstSurveyWait = 300 * time.Millisecond
	// An atlas is drawn again soon while the network is forming, and then rarely: sites don't move.
	atlasFirstLife = 5 * time.Second
	atlasLife      = 10 * time.Minute
)

// An Atlas tells a publisher how near to readers a floor would be. Only a box that takes
// publishes ever draws one.
type Atlas struct {
	net     peer.Network
	members func() *roster.Roster
	wanted  chan struct{}
	drawn   chan struct{} // closed after the first survey
	views   atomic.Pointer[[]placement.Viewpoint]
}

// NewAtlas makes an Atlas, and has the box answer others' surveys.
func NewAtlas(net peer.Network, members func() *roster.Roster) *Atlas {
	a := &Atlas{net: net, members: members, wanted: make(chan struct{}, 1), drawn: make(chan struct{})}
	a.views.Store(new([]placement.Viewpoint))
	net.Handle(peer.KindDistances, func(context.Context, roster.Member, peer.Message) ([]byte, error) {
		row := map[roster.Site]uint16{}
		for _, n := range net.Neighbours() {
			row[n.Site] = uint16(n.RTT.Milliseconds())
		}
		return cbor.Marshal(row)
	})
	return a
}

// Reach is placement.Reach, from what is known now. It waits for the first survey: a
// floor that is chosen blind stays where it is, and costs every first read for as long as it lasts.
func (a *Atlas) Reach(floor []roster.Member) time.Duration {
	select {
	case a.wanted <- struct{}{}:
	default:
	}
	<-a.drawn
	return placement.Reach(floor, *a.views.Load())
}

// Run surveys the network whenever the atlas is wanted and old, until ctx ends.
func (a *Atlas) Run(ctx context.Context) {
	drawn := sync.OnceFunc(func() { close(a.drawn) })
	defer drawn()
	for life, wait := atlasFirstLife, firstSurveyWait; ; life, wait = min(8*life, atlasLife), surveyWait {
		select {
		case <-a.wanted:
		case <-ctx.Done():
			return
		}
		a.survey(ctx, wait)
		drawn()
		select {
		case <-time.After(life):
		case <-ctx.Done():
			return
		}
	}
}

func (a *Atlas) survey(ctx context.Context, wait time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	members, key := a.members(), roster.Score(a.net.Self().Box, 0)
	sites := slices.SortedFunc(slices.Values(members.Sites()), func(x, y roster.Site) int {
		return cmp.Compare(roster.Score(x, key), roster.Score(y, key))
	})
	views := make([]placement.Viewpoint, min(len(sites), viewpoints))
	var calls sync.WaitGroup
	for i := range views {
		calls.Go(func() {
			site := members.In(sites[i])
			reply, err := a.net.Call(ctx, roster.Pick(site, key, 1)[0].Box, peer.Message{Kind: peer.KindDistances})
			var row map[roster.Site]uint16
			if err != nil || cbor.Unmarshal(reply.Body, &row) != nil {
				return
			}
			// Boxes are put where the people are, so their number stands for readers.
			views[i] = placement.Viewpoint{Weight: float64(len(site)), RTT: map[roster.Site]time.Duration{sites[i]: 0}}
			for _, other := range sites {
				if ms, ok := row[other]; ok {
					views[i].RTT[other] = time.Duration(ms) * time.Millisecond
				}
			}
		})
	}
	calls.Wait()
	a.views.Store(&views)
}
