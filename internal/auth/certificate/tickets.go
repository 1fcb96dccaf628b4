package certificate

import (
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
)

// A rider's TLS 1.3 ticket resumes at every box that serves its host name with the same certificate, since the ticket's key
// is derived from that certificate's. The key lets a stolen box pose only as a name that it could sign for
// anyway, and opens no recorded traffic, because each resumption has a key exchange of its own.
//
// A TLS 1.2 ticket holds the secret of its session's traffic. So its key is random, and never leaves the process.

// ticketKeysKept covers a box's two certificates, and the two that they have just replaced.
const ticketKeysKept = 4

// ticketKeys are held in Configs, which is where the library seals tickets.
type ticketKeys struct {
	ownOnly tls.Config
	derived *lru.Cache[*tls.Certificate, *tls.Config]
}

// useTickets has a Config seal and open its tickets with the key of the host name's certificate.
func (s *Store) useTickets(config *tls.Config) {
	keys := new(ticketKeys)
	keys.derived, _ = lru.New[*tls.Certificate, *tls.Config](ticketKeysKept) // this fails only for a size that is not positive
	keysFor := func(conn *tls.ConnectionState) (*tls.Config, error) {
		return keys.of(choose(s.fromFiles(), s.shared.Load(), conn.ServerName, time.Now()), conn.Version)
	}
	config.WrapSession = func(conn tls.ConnectionState, session *tls.SessionState) ([]byte, error) {
		sealer, err := keysFor(&conn)
		if err != nil {
			return nil, err
		}
		return sealer.EncryptTicket(conn, session)
	}
	config.UnwrapSession = func(ticket []byte, conn tls.ConnectionState) (*tls.SessionState, error) {
		sealer, err := keysFor(&conn)
		if err != nil {
			return nil, err
		}
		return sealer.DecryptTicket(ticket, conn)
	}
}

func (k *ticketKeys) of(pair *tls.Certificate, tlsVersion uint16) (*tls.Config, error) {
	if tlsVersion < tls.VersionTLS13 {
		return &k.ownOnly, nil
	}
	if sealer, ok := k.derived.Get(pair); ok {
		return sealer, nil
	}
	key, err := deriveTicketKey(pair)
	if err != nil {
		return nil, fmt.Errorf("derive the key of session tickets: %w", err)
	}
	sealer := new(tls.Config)
	sealer.SetSessionTicketKeys([][sha256.Size]byte{[sha256.Size]byte(key)})
	k.derived.Add(pair, sealer)
	return sealer, nil
}

// deriveTicketKey takes in the certificate too, so that a renewal ends the tickets even if it keeps the private key.
func deriveTicketKey(pair *tls.Certificate) ([]byte, error) {
	secret, err := x509.MarshalPKCS8PrivateKey(pair.PrivateKey)
	if err != nil {
		return nil, err
	}
	return hkdf.Key(sha256.New, secret, pair.Certificate[0], "tidewater session tickets", sha256.Size)
}
