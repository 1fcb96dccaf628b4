package overview

import (
	"context"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"harborline.example/tidewater/internal/observe/diagnosis"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// Health asks the boxes how they are, in one site if site is set. It asks each itself if they are few, and otherwise one in each site.
func (o *Overview) Health(ctx context.Context, site roster.Site) ([]diagnosis.Box, Coverage, error) {
	if site == "" && len(o.cfg.Roster().Members()) > MaxAsked {
		boxes := o.VisitAll(ctx)
		return boxes, coverageOf(boxes), ctx.Err()
	}
	members, err := o.choose(site, nil)
	if err != nil {
		return nil, Coverage{}, err
	}
	return o.askHealth(ctx, members)
}

// HealthOf is Health for some sites, which are in order.
func (o *Overview) HealthOf(ctx context.Context, sites []roster.Site) ([]diagnosis.Box, error) {
	all := o.cfg.Roster()
	var members []roster.Member
	for _, site := range sites {
		members = append(members, all.In(site)...)
	}
	if len(members) <= MaxAsked {
		boxes, _, err := o.askHealth(ctx, members)
		return boxes, err
	}
	return slices.DeleteFunc(o.visitSites(ctx, sites), func(b diagnosis.Box) bool {
		_, isChosen := slices.BinarySearch(sites, b.Site)
		return !isChosen
	}), ctx.Err()
}

func (o *Overview) askHealth(ctx context.Context, members []roster.Member) ([]diagnosis.Box, Coverage, error) {
	answers, coverage, err := askDirectly[diagnosis.Health](ctx, o, members, peer.KindHealth, nil)
	boxes := make([]diagnosis.Box, len(answers))
	for i, health := range answers {
		boxes[i] = diagnosis.BoxOf(members[i], health)
	}
	return boxes, coverage, err
}

func coverageOf(boxes []diagnosis.Box) Coverage {
	coverage := Coverage{Boxes: len(boxes), Silent: []roster.Box{}}
	for _, b := range boxes {
		if b.Unasked {
			continue
		}
		coverage.Asked++
		if b.Health == nil {
			coverage.Silent = append(coverage.Silent, b.Name)
		}
	}
	return coverage
}

func (o *Overview) answerHealth(context.Context, roster.Member, peer.Message) ([]byte, error) {
	return cbor.Marshal(o.cfg.Health())
}
