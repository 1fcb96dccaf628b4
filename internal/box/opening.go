package box

import (
	"context"
	"net/http"
	"time"

	"harborline.example/tidewater/internal/httpd/server"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer"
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
func (p *ports) closeToRiders() { p.opened = make(chan struct{}) }

// openToRiders is the part that undoes closeToRiders.
func (b *box) openToRiders(ctx context.Context) error {
	if !awaitOpening(ctx, b.ledger, b.mesh) {
		return nil
	}
	for _, port := range b.ports.forRiders() {
		if err := port.Reopen(); err != nil {
			return err
		}
	}
	close(b.ports.opened)
	return nil
}

// A startingLedger is what awaitOpening needs of the ledger.
type startingLedger interface {
	Ready() bool
	Roster() *roster.Roster
}

// awaitOpening returns when riders should be let in, or false if ctx ends first.
func awaitOpening(ctx context.Context, l startingLedger, net peer.Network) bool {
	for began := time.Now(); !l.Ready() && hasFitMate(l.Roster(), net) && time.Since(began) < longestClosed; {
		if !sleep.For(ctx, openingPoll) {
			return false
		}
	}
	return true
}

// hasFitMate reports whether some site-mate is not known to be down, slow or starting. It has that one probed, to find out.
func hasFitMate(members *roster.Roster, net peer.Network) bool {
	for _, mate := range members.In(net.Self().Site) {
		link := net.Link(mate.Box)
		if mate.Box == net.Self().Box || link.Unfit() {
			continue
		}
		if !link.Warm {
			net.Probe(mate.Box)
		}
		return true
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
