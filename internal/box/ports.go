package box

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"

	"harborline.example/tidewater/internal/frontend/server"
	"harborline.example/tidewater/internal/transport/mesh"
)

// The doors' limits on open connections. Together with the mesh's they stay under 20,000 open files.
const (
	maxWebConnections   = 12_000
	maxS3Connections    = 2_000
	maxAdminConnections = 256
)

// ports are the sockets that a box listens on.
type ports struct {
	peer           net.Listener
	web, s3, admin *server.Server // s3 may be nil
}

func (p *ports) open(ctx context.Context, cfg Config) (err error) {
	var secure *tls.Config
	if cfg.TLSCert != "" {
		if secure, err = server.LoadTLS(cfg.TLSCert, cfg.TLSKey, cfg.Log); err != nil {
			return fmt.Errorf("--tls-cert and --tls-key: %w", err)
		}
	}
	if p.peer, err = mesh.Listen(ctx, cfg.PeerListen); err != nil {
		return fmt.Errorf("--peer-listen: %w", err)
	}
	if p.web, err = server.Listen(cfg.Listen, maxWebConnections, secure, cfg.Log); err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	if p.admin, err = server.Listen(cfg.AdminListen, maxAdminConnections, secure, cfg.Log); err != nil {
		return fmt.Errorf("--admin-listen: %w", err)
	}
	if cfg.S3Listen != "" {
		if p.s3, err = server.Listen(cfg.S3Listen, maxS3Connections, secure, cfg.Log); err != nil {
			return fmt.Errorf("--s3-listen: %w", err)
		}
	}
	return nil
}

func (p *ports) close() {
	if p.peer != nil {
		p.peer.Close()
	}
	for _, s := range []*server.Server{p.web, p.s3, p.admin} {
		if s != nil {
			s.Close()
		}
	}
}
