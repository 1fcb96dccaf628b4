package snapshot

import (
	"context"
	"log/slog"

	"harborline.example/tidewater/internal/ledger/replica"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// Fetch fills the empty replica in dir with a snapshot that one box gives. It is for a box that is not running, and so has no Service.
func Fetch(ctx context.Context, net peer.Network, from roster.Box, dir string, into *replica.Replica) error {
	s := New(Config{
		Dir:       dir,
		Net:       askingOnly{net},
		Replica:   into,
		Parent:    func() roster.Box { return "" },
		Sources:   func() []roster.Box { return []roster.Box{from} },
		Spares:    func() []roster.Box { return nil },
		Receiving: func(object.Version) {},
		Log:       slog.New(slog.DiscardHandler),
	})
	return s.take(ctx, 0)
}

// askingOnly is a network on which no handler is registered.
type askingOnly struct{ peer.Network }

func (askingOnly) Handle(peer.Kind, peer.Handler) {}
