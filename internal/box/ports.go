package box

import (
	"context"
	"fmt"
	"net"
	"path/filepath"

	"harborline.example/tidewater/internal/auth/certificate"
	"harborline.example/tidewater/internal/frontend/steer"
	"harborline.example/tidewater/internal/httpd/connlimit"
	"harborline.example/tidewater/internal/httpd/server"
	"harborline.example/tidewater/internal/transport/mesh"
)

// Each port's room. Together with the mesh's, the connections stay under 20,000 open files. The memory, with
// the collector's slack, keeps a box under 300 MB.
const (
	maxWebConnections      = 12_000
	maxWebBytes            = 80 << 20
	maxS3Connections       = 3_500
	maxS3Bytes             = 32 << 20
	maxAdminConnections    = 256
	maxAdminBytes          = 8 << 20
	maxRedirectConnections = 256
	maxRedirectBytes       = 8 << 20
)

// ports are the sockets that a box listens on.
type ports struct {
	peer           net.Listener
	web, s3, admin *server.Server     // s3 may be nil
	redirect       *server.Server     // may be nil
	dns            *steer.DNSPort     // may be nil
	certificates   *certificate.Store // nil for plain HTTP
}

func (p *ports) open(ctx context.Context, cfg Config) (err error) {
	if cfg.TLSCert != "" {
		files := certificate.Files{Cert: cfg.TLSCert, Key: cfg.TLSKey, Kept: filepath.Join(cfg.CredentialsDir, "riders.pem")}
		p.certificates, err = certificate.Open(files, cfg.Log)
		if err != nil {
			return fmt.Errorf("--tls-cert and --tls-key: %w", err)
		}
	}
	secure := p.certificates.TLS()
	p.peer, err = mesh.Listen(ctx, cfg.PeerListen)
	if err != nil {
		return fmt.Errorf("--peer-listen: %w", err)
	}
	p.web, err = server.Listen(cfg.Listen, connlimit.Limits{Connections: maxWebConnections, Bytes: maxWebBytes}, secure, cfg.Log)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	p.admin, err = server.Listen(cfg.AdminListen, connlimit.Limits{Connections: maxAdminConnections, Bytes: maxAdminBytes}, secure, cfg.Log)
	if err != nil {
		return fmt.Errorf("--admin-listen: %w", err)
	}
	if cfg.DNSListen != "" {
		p.dns, err = steer.ListenDNS(cfg.DNSListen)
		if err != nil {
			return fmt.Errorf("--dns-listen: %w", err)
		}
	}
	if cfg.RedirectListen != "" {
		p.redirect, err = server.Listen(cfg.RedirectListen, connlimit.Limits{Connections: maxRedirectConnections, Bytes: maxRedirectBytes}, nil, cfg.Log)
		if err != nil {
			return fmt.Errorf("--redirect-listen: %w", err)
		}
	}
	if cfg.S3Listen != "" {
		p.s3, err = server.Listen(cfg.S3Listen, connlimit.Limits{Connections: maxS3Connections, Bytes: maxS3Bytes}, secure, cfg.Log)
		if err != nil {
			return fmt.Errorf("--s3-listen: %w", err)
		}
	}
	return nil
}

func (p *ports) close() {
	if p.peer != nil {
		p.peer.Close()
	}
	if p.dns != nil {
		p.dns.Close()
	}
	for _, s := range []*server.Server{p.web, p.s3, p.admin, p.redirect} {
		if s != nil {
			s.Close()
		}
	}
}
