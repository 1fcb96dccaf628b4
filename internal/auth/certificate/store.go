package certificate

import (
	"crypto/tls"
	"errors"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/durable"
)

// reloadEvery is how soon a certificate that has been replaced on disk is in use.
const reloadEvery = time.Minute

// Files are where a Store's certificates are.
type Files struct {
	// Cert and Key are the operator's, in PEM. Without them the box has only the network's.
	Cert, Key string
	// Kept is where the box keeps the network's, so that it has it at once after a start.
	Kept string
}

// A Store is the certificates of a box that speaks HTTPS. A nil one is that of a box that doesn't.
type Store struct {
	files  Files
	log    *slog.Logger
	shared atomic.Pointer[tls.Certificate] // nil if the network has none

	mu     sync.Mutex
	own    *tls.Certificate
	loaded time.Time
}

// Open reads the files.
func Open(files Files, log *slog.Logger) (*Store, error) {
	own, err := loadPair(files.Cert, files.Key)
	if files.Cert == "" {
		own, err = placeholder()
	}
	if err != nil {
		return nil, err
	}
	s := &Store{files: files, log: log, own: &own, loaded: time.Now()}
	if shared, err := loadPair(files.Kept, files.Kept); err == nil { // otherwise it is fetched again
		s.shared.Store(&shared)
	}
	return s, nil
}

// TLS is for the box's ports, and nil for a nil Store.
func (s *Store) TLS() *tls.Config {
	if s == nil {
		return nil
	}
	config := &tls.Config{MinVersion: tls.VersionTLS12, CipherSuites: tls12Ciphers, GetCertificate: s.certificateFor}
	s.useTickets(config)
	return config
}

// tls12Ciphers are those that HTTP/2 allows: each has forward secrecy, and authenticates as it encrypts.
var tls12Ciphers = []uint16{
	tls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256,
	tls.TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256,
	tls.TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384,
	tls.TLS_ECDHE_RSA_WITH_AES_256_GCM_SHA384,
	tls.TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256,
	tls.TLS_ECDHE_RSA_WITH_CHACHA20_POLY1305_SHA256,
}

func (s *Store) certificateFor(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	host := hello.ServerName
	if host == "" { // as from a client that dialled an address
		host, _, _ = net.SplitHostPort(hello.Conn.LocalAddr().String())
	}
	return choose(s.fromFiles(), s.shared.Load(), host, time.Now()), nil
}

// choose gives the network's certificate for the names that it has, so that a trusted box keeps its own for publishers.
// Any other name, such as the admin port's loopback address, gets the box's own. But one that has expired gives way to
// one that lasts longer and suits the name no worse, so an operator need renew only one of the two.
func choose(own, shared *tls.Certificate, host string, now time.Time) *tls.Certificate {
	if shared == nil {
		return own
	}
	suits := func(c *tls.Certificate) bool { return c.Leaf.VerifyHostname(host) == nil }
	first := own
	second := shared
	if suits(shared) {
		first = shared
		second = own
	}
	isOutlasted := now.After(first.Leaf.NotAfter) && second.Leaf.NotAfter.After(first.Leaf.NotAfter)
	if isOutlasted && suits(second) == suits(first) {
		return second
	}
	return first
}

// Certified is the names that are now served with a certificate that has not expired.
func (s *Store) Certified() object.Certified {
	if s == nil {
		return nil
	}
	var names []string
	for _, c := range []*tls.Certificate{s.fromFiles(), s.shared.Load()} {
		if c != nil && time.Now().Before(c.Leaf.NotAfter) {
			names = append(names, c.Leaf.DNSNames...)
		}
	}
	return object.Certify(names)
}

// ownNames are those in the operator's files. A nil Store has none.
func (s *Store) ownNames() []string {
	if s == nil {
		return nil
	}
	return namesOf(s.fromFiles().Leaf)
}

func (s *Store) fromFiles() *tls.Certificate {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.files.Cert != "" && time.Since(s.loaded) >= reloadEvery {
		s.loaded = time.Now()
		if next, err := loadPair(s.files.Cert, s.files.Key); err != nil {
			s.log.Warn("can't read the TLS certificate again, and will keep the old one", "err", err)
		} else {
			s.own = &next
		}
	}
	return s.own
}

// Expires is when the first runs out of the certificates that some name is served with, or 1970 for a nil Store.
func (s *Store) Expires() time.Time {
	if s == nil {
		return time.Unix(0, 0)
	}
	own := s.fromFiles()
	shared := s.shared.Load()
	if shared == nil {
		return own.Leaf.NotAfter
	}
	var ends []time.Time
	for _, name := range slices.Concat(namesOf(own.Leaf), namesOf(shared.Leaf)) {
		ends = append(ends, choose(own, shared, name, time.Now()).Leaf.NotAfter)
	}
	return slices.MinFunc(ends, time.Time.Compare)
}

// Fault says why some of the names that the box serves fail every handshake, if they do.
func (s *Store) Fault() string {
	expires := s.Expires()
	switch {
	case s == nil || time.Now().Before(expires):
		return ""
	case s.files.Cert == "" && s.shared.Load() == nil:
		return "it speaks HTTPS, and has no certificate yet"
	}
	return "a certificate that it serves expired at " + expires.UTC().Format(time.RFC3339)
}

// fingerprint is that of the network's certificate that is in use, if one is.
func (s *Store) fingerprint() string {
	if shared := s.shared.Load(); shared != nil {
		return fingerprint(shared.Certificate)
	}
	return ""
}

// use serves the network's certificate from now on. If it can't be kept, it is fetched again at the next start.
func (s *Store) use(chain [][]byte, key []byte) error {
	text := bundle(chain, key)
	shared, err := tls.X509KeyPair(text, text)
	if err != nil {
		return err
	}
	s.shared.Store(&shared)
	s.log.Info("serving the network's certificate", "names", namesOf(shared.Leaf), "expires", shared.Leaf.NotAfter)
	if err := durable.WriteFile(s.files.Kept, text); err != nil {
		s.log.Warn("can't keep the network's certificate", "err", err)
	}
	return nil
}

// forget undoes use.
func (s *Store) forget() error {
	if err := os.Remove(s.files.Kept); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	s.shared.Store(nil)
	return nil
}
