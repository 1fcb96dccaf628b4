package survey

import (
	"context"

	"harborline.example/tidewater/internal/observe/diagnosis"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// Health asks the boxes how they are, in one site if site is set. Of more than MaxAsked, it asks the nearest.
func (s *Surveyor) Health(ctx context.Context, site roster.Site) ([]diagnosis.Box, Coverage, error) {
	members, err := s.choose(site, nil)
	if err != nil {
		return nil, Coverage{}, err
	}
	answers, coverage, err := ask[diagnosis.Health](ctx, s, members, peer.Message{Kind: peer.KindHealth, Class: peer.Bulk})
	boxes := make([]diagnosis.Box, len(answers))
	for i, health := range answers {
		boxes[i] = diagnosis.BoxOf(members[i], health)
	}
	return boxes, coverage, err
}
