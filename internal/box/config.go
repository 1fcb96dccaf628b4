package box

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"time"

	"harborline.example/tidewater/internal/frontend/steer"
	"harborline.example/tidewater/internal/httpd/accesslog"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/upgrade/launch"
)

const ledgerDirName = "ledger"

// Config is all that an operator tells a box. Nothing in it is about placement.
type Config struct {
	// CredentialsDir is who the box is, and DataDir is what it holds. Losing DataDir is only a lost disk.
	CredentialsDir, DataDir string

	// The addresses to listen on. S3Listen may be empty, for no S3 frontend.
	Listen, S3Listen, AdminListen, PeerListen string
	// Advertise is the address at which other boxes reach PeerListen. Empty means the one given to init, or PeerListen itself.
	Advertise string
	// PublicURL and PublicIPs are where riders reach Listen. Empty means Listen itself, or else Advertise's host.
	PublicURL string
	PublicIPs []net.IP
	// DNSListen, if set, is where the box answers for DNSNames, and for the buckets' host names.
	DNSListen string
	DNSNames  []string
	// DNSServers are those to which the names are delegated, each NAME or NAME=ADDRESS.
	DNSServers []string
	// Proxy, if set, is a SOCKS5 proxy through which other boxes are dialled.
	Proxy string
	// WarmPeers is how many other boxes to keep a connection to. Zero means the default.
	WarmPeers int
	// TLSCert and TLSKey, if set, are PEM files that turn every frontend to HTTPS.
	TLSCert, TLSKey string
	// HTTPS does the same with no files. The box then has only the network's certificate.
	HTTPS bool
	// RedirectListen, if set, is where plain HTTP is sent on to HTTPS.
	RedirectListen string
	// AccessLog, if set, is a file that gets a line for each request to Listen or S3Listen.
	AccessLog       string
	AccessLogFormat accesslog.Format

	// These are needed once, to join.
	Join, JoinToken string
	Name            roster.Box
	Site            roster.Site

	// DiskBytes is the budget for object bytes.
	DiskBytes int64
	// IdleAfter is the longest that a copy above the floor outlives its last read.
	IdleAfter time.Duration
	// Program, if set, lets an upgrade change the program that runs the box.
	Program *launch.Running
	// PaceCollector lets the box tune Go's collector, which belongs to the whole process.
	PaceCollector bool
	// FollowLoad lets the box run the whole process on one thread while it is quiet.
	FollowLoad bool

	Log *slog.Logger
}

// LedgerDir is where the ledger is kept. The box makes it, so it belongs to the user that the box runs as.
func (c Config) LedgerDir() string { return filepath.Join(c.DataDir, ledgerDirName) }

func (c Config) speaksHTTPS() bool { return c.HTTPS || c.TLSCert != "" }

func (c Config) check() error {
	switch {
	case c.CredentialsDir == "" || c.DataDir == "":
		return errors.New("a box needs both --credentials and --data")
	case within(c.CredentialsDir, c.DataDir):
		return errors.New("--credentials must lie outside --data, so that the box can come back from a lost disk")
	case c.DiskBytes <= 0:
		return errors.New("--disk-mb must be positive")
	case c.PublicURL != "" && !steer.IsBaseURL(c.PublicURL):
		return fmt.Errorf("--public-url looks like https://host:port, and %q does not", c.PublicURL)
	case len(c.PublicIPs) > steer.MaxIPs:
		return fmt.Errorf("--public-ip takes at most %d addresses", steer.MaxIPs)
	case c.checkDNS() != nil:
		return c.checkDNS()
	case c.RedirectListen != "" && !c.speaksHTTPS():
		return errors.New("--redirect-listen sends riders to HTTPS, so it needs --tls-cert or --https")
	case !slices.Contains([]accesslog.Format{"", accesslog.Combined, accesslog.JSON}, c.AccessLogFormat):
		return fmt.Errorf("--access-log-format is combined or json, not %q", c.AccessLogFormat)
	case c.AccessLogFormat == accesslog.JSON && c.AccessLog == "":
		return errors.New("--access-log-format needs --access-log")
	case c.WarmPeers < 0:
		return errors.New("--warm-peers must be positive")
	case c.IdleAfter <= 0:
		return errors.New("--idle-after must be positive")
	case (c.TLSCert == "") != (c.TLSKey == ""):
		return errors.New("--tls-cert and --tls-key go together")
	}
	for flag, addr := range map[string]string{"--join": c.Join, "--proxy": c.Proxy} {
		if _, _, err := net.SplitHostPort(addr); addr != "" && err != nil {
			return fmt.Errorf("%s must be a HOST:PORT, not %q", flag, addr)
		}
	}
	return nil
}
