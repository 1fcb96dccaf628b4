package mesh

import (
	"context"

	"harborline.example/tidewater/internal/roster"
)

// Meet connects to the box at an address, though the roster may list it elsewhere, or not at all.
func (m *Mesh) Meet(ctx context.Context, addr string) (roster.Box, error) {
	select {
	case <-m.running:
	case <-ctx.Done():
		return "", ctx.Err()
	}
	wire, stream, err := m.handshake(ctx, anyBox, route{addr: addr}, m.protocols()...)
	if err != nil {
		return "", err
	}
	m.adopt(wire, stream, true)
	return stream.peer.Box, nil
}
