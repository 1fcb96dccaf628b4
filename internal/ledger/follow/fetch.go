package follow

import (
	"context"
	"fmt"

	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// An Offer is a box's answer to one poll. Nothing in it has been checked.
type Offer struct {
	// Position is how far the box says that it has got.
	Position object.Version
	Run      chain.Run
	// Forgotten means that its log does not reach back that far.
	Forgotten bool
	// Led means that it has lately had news from a leader.
	Led bool
	// OtherLedger means that its ledger has another origin. Nothing else is set with it.
	OtherLedger bool
}

// FetchHead asks a box with a ledger of some origin for its last run, which has its signed head. Like Fetch, it is for a box that is not running.
func FetchHead(ctx context.Context, net peer.Network, box roster.Box, origin uint64) (Offer, error) {
	offer, err := fetch(ctx, net, box, poll{Bare: true, Origin: origin})
	if err != nil || offer.Position == 0 {
		return offer, err
	}
	return Fetch(ctx, net, box, origin, offer.Position-1)
}

// Fetch asks a box once for what follows a position.
func Fetch(ctx context.Context, net peer.Network, box roster.Box, origin uint64, after object.Version) (Offer, error) {
	return fetch(ctx, net, box, poll{Position: after, Origin: origin})
}

// FetchSalvaged is Fetch for what a box has only behind damage.
func FetchSalvaged(ctx context.Context, net peer.Network, box roster.Box, origin uint64, after object.Version) (Offer, error) {
	return fetch(ctx, net, box, poll{Position: after, Origin: origin, Salvage: true})
}

func fetch(ctx context.Context, net peer.Network, box roster.Box, p poll) (Offer, error) {
	a, err := wire.Ask[answer](ctx, net, box, peer.KindLedgerPoll, peer.Urgent, p)
	if err != nil {
		return Offer{}, fmt.Errorf("poll %s: %w", box, err)
	}
	return Offer{Position: a.Position, Run: a.Run.Run, Forgotten: a.Forgotten, Led: a.Confirmed, OtherLedger: a.Origin != 0}, nil
}
