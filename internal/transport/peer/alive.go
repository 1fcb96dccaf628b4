package peer

import (
	"context"
	"fmt"
	"time"

	"harborline.example/tidewater/internal/roster"
)

const (
	// aliveInterval is several of the longest round trips, and enough for a cold handshake.
	aliveInterval = 400 * time.Millisecond
	// aliveStrikes counts intervals and not time, so that this box's own pause is held against nobody.
	aliveStrikes = 4
)

// WhileAlive returns a context for a call that may rightly take long. It ends, with
// ErrUnreachable as its cause, once the box has ignored pings for about two seconds.
func WhileAlive(ctx context.Context, net Network, to roster.Box) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		ticker := time.NewTicker(aliveInterval)
		defer ticker.Stop()
		for strikes := 0; strikes <= aliveStrikes; {
			select {
			case <-ctx.Done():
				return
			case <-ticker.C:
			}
			switch link := net.Link(to); {
			case to == net.Self().Box || time.Since(link.Heard) < aliveInterval:
				strikes = 0
			case link.Suspect:
				strikes++
			default:
				strikes = 1
				net.Probe(to)
			}
		}
		cancel(fmt.Errorf("%s went silent: %w", to, ErrUnreachable))
	}()
	return ctx, func() { cancel(nil) }
}
