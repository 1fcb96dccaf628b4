package overview

import (
	"context"

	"harborline.example/tidewater/internal/auth/certificate"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// Certificates asks the boxes which riders' certificate they serve, in one site if site is set.
func (o *Overview) Certificates(ctx context.Context, site roster.Site) (map[roster.Box]certificate.Serving, Coverage, error) {
	members, err := o.choose(site, nil)
	if err != nil {
		return nil, Coverage{}, err
	}
	answers, coverage, err := askDirectly[certificate.Serving](ctx, o, members, peer.KindRiderCertificate, nil)
	serving := map[roster.Box]certificate.Serving{}
	for i, answer := range answers {
		if answer != nil {
			serving[members[i].Box] = *answer
		}
	}
	return serving, coverage, err
}
