package box

import (
	"context"
	"time"

	"harborline.example/tidewater/internal/frontend/steer"
	"harborline.example/tidewater/internal/sys/sleep"
)

// A router may forward the peer port alone, and a cloud's NAT forwards every port. So riders get the advertised host only if it is seen to serve them.

// The pause between looks doubles from the first of these to the second.
const (
	firstForwardPause   = 250 * time.Millisecond
	longestForwardPause = 10 * time.Second
)

// addressForRiders is a peer address of this box, whose host riders can use too.
func (b *box) addressForRiders() string {
	s := b.whereabouts.status()
	seen := b.whereabouts.forwardsRiders.Load()
	isForwarded := b.cfg.PublicURL != "" || seen != nil && *seen == s.Place
	if isForwarded && !s.Undialable {
		return s.Addr
	}
	return s.InSite()
}

// watchForward keeps forwardsRiders up to date. It sends nothing unless the box is dialled by a port forward.
func (b *box) watchForward(ctx context.Context) error {
	listening := b.ports.web.Addr().String()
	for pause := firstForwardPause; sleep.For(ctx, pause); pause = min(2*pause, longestForwardPause) {
		s := b.whereabouts.status()
		outer := b.cfg.riderAddress(listening, s.Addr).URL
		if s.Undialable || outer == b.cfg.riderAddress(listening, s.InSite()).URL {
			continue
		}
		seen := &s.Place
		if !steer.LeadsTo(ctx, outer, b.self.Site) {
			seen = nil
		}
		b.whereabouts.forwardsRiders.Store(seen)
	}
	return nil
}
