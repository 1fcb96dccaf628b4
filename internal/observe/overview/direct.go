package overview

import (
	"cmp"
	"context"
	"slices"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

const (
	// MaxAsked is the most boxes that are asked directly. A larger network is sampled, nearest sites first, or asked site by site.
	MaxAsked = 256
	// askTimeout allows for a TLS handshake over the longest link, several times over.
	askTimeout = 1500 * time.Millisecond
	// unmeasuredRTT puts a site whose distance is not known after all the others.
	unmeasuredRTT = time.Hour
)

// Coverage says how much of the network was asked a question, and who didn't answer.
type Coverage struct {
	Boxes  int          `json:"boxes"`
	Asked  int          `json:"asked"`
	Silent []roster.Box `json:"silent"`
}

// choose picks the boxes to ask: one site's, or else those in first and then the nearest.
func (o *Overview) choose(site roster.Site, first []roster.Box) ([]roster.Member, error) {
	r := o.cfg.Roster()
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
		if rtt, measured := o.cfg.Net.RTT(m.Site); measured {
			return rtt
		}
		return unmeasuredRTT
	}
	if len(members) > MaxAsked {
		slices.SortStableFunc(members, func(a, b roster.Member) int { return cmp.Compare(distance(a), distance(b)) })
		members = members[:MaxAsked]
	}
	return members, nil
}

// askDirectly puts one question to each of members. A silent box's answer is nil.
func askDirectly[T any](ctx context.Context, o *Overview, members []roster.Member, kind peer.Kind, question []byte) ([]*T, Coverage, error) {
	select {
	case o.askingDirectly <- struct{}{}:
		defer func() { <-o.askingDirectly }()
	case <-ctx.Done():
		return nil, Coverage{}, ctx.Err()
	}
	answers := askEach(ctx, members, func(ctx context.Context, box roster.Box) (answer T, err error) {
		ctx, cancel := context.WithTimeout(ctx, askTimeout)
		defer cancel()
		answer, _, err = call[T](ctx, o.cfg.Net, box, kind, question)
		return answer, err
	})
	coverage := Coverage{Boxes: len(o.cfg.Roster().Members()), Asked: len(members), Silent: []roster.Box{}}
	for i, answer := range answers {
		if answer == nil {
			coverage.Silent = append(coverage.Silent, members[i].Box)
		}
	}
	return answers, coverage, nil
}
