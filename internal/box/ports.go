package box

import (
	"context"
	"fmt"
	"net"
	"path/filepath"
	"syscall"

	"harborline.example/tidewater/internal/auth/certificate"
	"harborline.example/tidewater/internal/frontend/steer"
	"harborline.example/tidewater/internal/httpd/connlimit"
	"harborline.example/tidewater/internal/httpd/server"
	"harborline.example/tidewater/internal/sys/memory"
	"harborline.example/tidewater/internal/transport/mesh"
)

// mostFiles bounds the ports' queues where the system sets hardly any limit on open files.
const mostFiles = 1 << 18

// ports are the sockets that a box listens on.
type ports struct {
	room           connlimit.Shares
	peer           net.Listener
	web, s3, admin *server.Server     // s3 may be nil
	http3          *server.HTTP3      // the web port's UDP side; nil for plain HTTP
	redirect       *server.Server     // may be nil
	dns            *steer.DNSPort     // may be nil
	certificates   *certificate.Store // nil for plain HTTP
	opened         chan struct{}      // is closed once riders are let in
}

func (p *ports) open(ctx context.Context, cfg Config) (err error) {
	if cfg.speaksHTTPS() {
		files := certificate.Files{Cert: cfg.TLSCert, Key: cfg.TLSKey, Kept: filepath.Join(cfg.CredentialsDir, "riders.pem")}
		p.certificates, err = certificate.Open(files, cfg.Log)
		if err != nil {
			return fmt.Errorf("--tls-cert and --tls-key: %w", err)
		}
	}
	var files syscall.Rlimit
	err = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files)
	if err != nil {
		return fmt.Errorf("read the limit on open files: %w", err)
	}
	p.room = connlimit.Share(memory.Limit(), int(min(files.Cur, mostFiles)))
	secure := p.certificates.TLS()
	p.peer, err = mesh.Listen(ctx, cfg.PeerListen)
	if err != nil {
		return fmt.Errorf("--peer-listen: %w", err)
	}
	p.admin, err = server.Listen(cfg.AdminListen, p.room.Minor, secure, cfg.Log)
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
		p.redirect, err = server.Listen(cfg.RedirectListen, p.room.Minor, nil, cfg.Log)
		if err != nil {
			return fmt.Errorf("--redirect-listen: %w", err)
		}
	}
	p.web, err = server.Prepare(cfg.Listen, p.room.Web, secure, cfg.Log)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	if cfg.S3Listen != "" {
		p.s3, err = server.Prepare(cfg.S3Listen, p.room.S3, secure, cfg.Log)
		if err != nil {
			return fmt.Errorf("--s3-listen: %w", err)
		}
		if p.s3.Addr().String() == p.web.Addr().String() {
			return fmt.Errorf("--s3-listen: %w, by --listen", syscall.EADDRINUSE)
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
