package box

import (
	"os"
	"path/filepath"

	"harborline.example/tidewater/internal/sys/durable"
)

// peerPortFile, among the credentials, has the address at which the box last listened for other boxes. A recovery whose history doesn't name the box listens there.
const peerPortFile = "peer-port"

func (c Config) lastPeerPort() string {
	addr, _ := os.ReadFile(filepath.Join(c.CredentialsDir, peerPortFile)) // a box that has never run has none
	return string(addr)
}

func (b *box) rememberPeerPort() {
	addr := b.ports.peer.Addr().String()
	if b.cfg.lastPeerPort() == addr {
		return
	}
	if err := durable.WriteFile(filepath.Join(b.cfg.CredentialsDir, peerPortFile), []byte(addr)); err != nil {
		b.log.Warn("a recovery on this box may not hear boxes behind NAT", "err", err)
	}
}
