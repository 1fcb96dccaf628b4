// Package survey answers an operator's questions about the whole network by asking its boxes.
// No box knows where every copy is, and nothing here runs unless a person asks.
package survey

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/observe/diagnosis"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

const (
	// MaxAsked bounds one survey. A larger network is sampled, nearest sites first, or asked site by site.
	MaxAsked = 256
	// maxAsking bounds the connections that a survey opens at once.
	maxAsking = 32
	// askTimeout allows for a TLS handshake over the longest link, several times over.
	askTimeout = 1500 * time.Millisecond
)

// Config is what one box knows for itself.
type Config struct {
	Net    peer.Network
	Roster func() *roster.Roster
	// Copies lists this box's copies of a name.
	Copies func(object.Name) []Copy
	// Holders names the boxes that should have a name's floor copies. They are always asked.
	Holders func(context.Context, object.Name) []roster.Box
	// Health describes this box.
	Health func() diagnosis.Health
}

// A Surveyor asks other boxes, and answers them.
type Surveyor struct {
	cfg  Config
	turn chan struct{} // held by the one survey that may run at a time
}

// New makes a Surveyor, and registers its handlers.
func New(cfg Config) *Surveyor {
	cfg.Net.Handle(peer.KindCopies, func(_ context.Context, _ roster.Member, m peer.Message) ([]byte, error) {
		name, err := object.ParseName(string(m.Body))
		if err != nil {
			return nil, err
		}
		copies := cfg.Copies(name)
		return cbor.Marshal(copies[:min(len(copies), maxCopies)])
	})
	cfg.Net.Handle(peer.KindHealth, func(context.Context, roster.Member, peer.Message) ([]byte, error) {
		return cbor.Marshal(cfg.Health())
	})
	return &Surveyor{cfg, make(chan struct{}, 1)}
}

// Coverage says how much of the network a survey heard from.
type Coverage struct {
	Boxes  int          `json:"boxes"`
	Asked  int          `json:"asked"`
	Silent []roster.Box `json:"silent"`
}

// choose picks the boxes to ask: one site's, or else those in first and then the nearest.
func (s *Surveyor) choose(site roster.Site, first []roster.Box) ([]roster.Member, error) {
	r := s.cfg.Roster()
	members := slices.Clone(r.Members())
	if site != "" {
		members = slices.Clone(r.In(site))
		if len(members) == 0 {
			return nil, object.Refuse(object.NotFound, "there is no site %q; see: tidewater status", site)
		}
	}
	distance := func(m roster.Member) time.Duration {
		if slices.Contains(first, m.Box) {
			return -1
		}
		if rtt, measured := s.cfg.Net.RTT(m.Site); measured {
			return rtt
		}
		return time.Hour
	}
	if len(members) > MaxAsked {
		slices.SortStableFunc(members, func(a, b roster.Member) int { return cmp.Compare(distance(a), distance(b)) })
		members = members[:MaxAsked]
	}
	return members, nil
}

// ask puts one question to members. A silent box's answer is nil.
func ask[T any](ctx context.Context, s *Surveyor, members []roster.Member, m peer.Message) ([]*T, Coverage, error) {
	select {
	case s.turn <- struct{}{}:
		defer func() { <-s.turn }()
	case <-ctx.Done():
		return nil, Coverage{}, ctx.Err()
	}
	answers := make([]*T, len(members))
	slots := make(chan struct{}, maxAsking)
	var asking sync.WaitGroup
	for i, member := range members {
		slots <- struct{}{}
		asking.Go(func() {
			defer func() { <-slots }()
			ctx, cancel := context.WithTimeout(ctx, askTimeout)
			defer cancel()
			var answer T
			if reply, err := s.cfg.Net.Call(ctx, member.Box, m); err == nil && cbor.Unmarshal(reply.Body, &answer) == nil {
				answers[i] = &answer
			}
		})
	}
	asking.Wait()
	coverage := Coverage{Boxes: len(s.cfg.Roster().Members()), Asked: len(members), Silent: []roster.Box{}}
	for i, answer := range answers {
		if answer == nil {
			coverage.Silent = append(coverage.Silent, members[i].Box)
		}
	}
	return answers, coverage, nil
}
