package box

import (
	"context"
	"net/http"
	"time"

	"harborline.example/tidewater/internal/httpd/server"
	"harborline.example/tidewater/internal/sys/sleep"
)

// A client that is refused a connection goes to a site-mate at once, but one that is accepted waits until the box has caught up.
// So a starting box keeps its riders' ports closed while a site-mate would serve them sooner.

const (
	// longestClosed bounds that. A box that is further behind can at least say why it refuses.
	longestClosed = 2 * time.Second
	openingPoll   = 5 * time.Millisecond
)

// forRiders lists the ports that serve objects.
func (p *ports) forRiders() []*server.Server {
	if p.s3 == nil {
		return []*server.Server{p.web}
	}
	return []*server.Server{p.web, p.s3}
}

// closeToRiders is called once every port has proved free.
func (p *ports) closeToRiders() {
	p.opened = make(chan struct{})
	for _, port := range p.forRiders() {
		port.Close()
	}
}

// openToRiders is the part that undoes closeToRiders.
func (b *box) openToRiders(ctx context.Context) error {
	for began := time.Now(); !b.ledger.Ready() && b.hasFitMate() && time.Since(began) < longestClosed; {
		if !sleep.For(ctx, openingPoll) {
			return nil
		}
	}
	for _, port := range b.ports.forRiders() {
		if err := port.Reopen(); err != nil {
			return err
		}
	}
	close(b.ports.opened)
	return nil
}

// hasFitMate reports whether some site-mate is not known to be down, slow or starting. It has that one probed, to find out.
func (b *box) hasFitMate() bool {
	for _, mate := range b.ledger.Roster().In(b.self.Site) {
		if mate.Box != b.self.Box && !b.mesh.Link(mate.Box).Unfit() {
			if !b.mesh.Link(mate.Box).Warm {
				b.mesh.Probe(mate.Box)
			}
			return true
		}
	}
	return false
}

// serveOnceOpen is a port's part. It waits until the riders' ports are open. So a box that answers /healthz also takes connections.
func (p *ports) serveOnceOpen(port *server.Server, frontend http.Handler) func(context.Context) error {
	return func(ctx context.Context) error {
		select {
		case <-p.opened:
			return port.Serve(ctx, frontend)
		case <-ctx.Done():
			return nil
		}
	}
}
