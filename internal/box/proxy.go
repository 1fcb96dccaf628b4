package box

import (
	"os"
	"path/filepath"

	"harborline.example/tidewater/internal/sys/durable"
)

// proxyFile, among the credentials, has the --proxy that the box last ran with. A recovery reaches other boxes in the same way.
const proxyFile = "proxy"

func (c Config) lastProxy() string {
	addr, _ := os.ReadFile(filepath.Join(c.CredentialsDir, proxyFile)) // most boxes have none
	return string(addr)
}

func (b *box) rememberProxy() error {
	if b.cfg.lastProxy() == b.cfg.Proxy {
		return nil
	}
	if err := durable.WriteFile(filepath.Join(b.cfg.CredentialsDir, proxyFile), []byte(b.cfg.Proxy)); err != nil {
		b.log.Warn("a recovery on this box will have to be given --proxy", "err", err)
	}
	return nil
}
