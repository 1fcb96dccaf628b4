package peers

import (
	"crypto/rand"
	_ "embed"
	"os"
	"path/filepath"
	"syscall"

	"harborline.example/tidewater/lab/bench/system"
)

var (
	//go:embed tls.conf.tmpl
	tlsTemplate string
	//go:embed terminator.conf.tmpl
	terminatorTemplate string
)

const (
	// ticketKeyBytes is the size of nginx's key for AES-256.
	ticketKeyBytes = 80
	// mostFiles is more than the lab can have riders connected.
	mostFiles = 65536
)

// A secured is what every box needs to serve riders by TLS.
type secured struct {
	*system.Certificate
	// TicketKeyFile is the same for all, so a rider's ticket resumes at any box, and after a restart.
	TicketKeyFile string
	// Files is how many connections a box's nginx may have.
	Files uint64
}

// secure gives nil for a system that has no certificate.
func secure(config system.Config) (*secured, error) {
	if config.Certificate == nil {
		return nil, nil
	}
	var files syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files); err != nil {
		return nil, err
	}
	s := &secured{Certificate: config.Certificate, TicketKeyFile: filepath.Join(config.Dir, "tickets.key"), Files: min(files.Max, mostFiles)}
	key := make([]byte, ticketKeyBytes)
	rand.Read(key)
	return s, os.WriteFile(s.TicketKeyFile, key, 0o600)
}

// terminator configures the nginx that stands before a cache which has no TLS, and returns its command line.
// hitch would pass HTTP/2 through, and Varnish keeps a thread for each such connection, even an idle one.
func terminator(s setup) ([]string, error) {
	binary, err := find(nginx{}.program())
	if err != nil {
		return nil, err
	}
	file := filepath.Join(s.RunDir, "terminator.conf")
	return []string{binary, "-p", s.RunDir, "-e", "stderr", "-c", file}, render(file, tlsTemplate+terminatorTemplate, struct {
		setup
		Root bool
	}{s, os.Geteuid() == 0})
}
