package server

import (
	"crypto/tls"
	"log/slog"
	"sync"
	"time"
)

// reloadEvery is how soon a certificate that has been replaced on disk is in use.
const reloadEvery = time.Minute

// LoadTLS reads a certificate and its key from PEM files, and reads
// them again from time to time, so that renewing them needs no restart.
func LoadTLS(certFile, keyFile string, log *slog.Logger) (*tls.Config, error) {
	first, err := tls.LoadX509KeyPair(certFile, keyFile)
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	current, loaded := &first, time.Now()
	return &tls.Config{MinVersion: tls.VersionTLS12, GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		mu.Lock()
		defer mu.Unlock()
		if time.Since(loaded) >= reloadEvery {
			loaded = time.Now()
			if next, err := tls.LoadX509KeyPair(certFile, keyFile); err != nil {
				log.Warn("can't read the TLS certificate again, and will keep the old one", "err", err)
			} else {
				current = &next
			}
		}
		return current, nil
	}}, nil
}
