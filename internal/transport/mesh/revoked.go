package mesh

import (
	"fmt"
	"io"

	"harborline.example/tidewater/internal/roster"
)

// A guarded stream carries nothing, either way, from the moment at which this box knows that the other has been revoked.
// A handshake goes by what was known then, and a box that starts on an empty disk knows nothing.
type guarded struct {
	mesh   *Mesh
	stream *secured
}

func (m *Mesh) guard(stream *secured) io.ReadWriter { return guarded{mesh: m, stream: stream} }

func (m *Mesh) refuseIfRevoked(box roster.Box) error {
	if m.cfg.Revoked(box) {
		return fmt.Errorf("%w: %s has been revoked", errRefused, box)
	}
	return nil
}

// Read checks afterwards, since it may have waited for any time.
func (g guarded) Read(p []byte) (int, error) {
	n, err := g.stream.Read(p)
	if refusal := g.mesh.refuseIfRevoked(g.stream.peer.Box); refusal != nil {
		return 0, refusal
	}
	return n, err
}

func (g guarded) Write(p []byte) (int, error) {
	if err := g.mesh.refuseIfRevoked(g.stream.peer.Box); err != nil {
		return 0, err
	}
	return g.stream.Write(p)
}
