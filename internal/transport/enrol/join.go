package enrol

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/fxamacker/cbor/v2"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/identity"
	"harborline.example/tidewater/internal/transport/mesh"
)

const (
	// joinTimeout is how long a box waits for a network that may itself still be starting.
	joinTimeout = 5 * time.Minute
	minRetry    = 100 * time.Millisecond
	maxRetry    = 2 * time.Second
)

// An Applicant is a box that wants to join.
type Applicant struct {
	// Dir is where its credentials will be saved.
	Dir string
	// Member is its name, site, address and disk. The token decides its role.
	Member roster.Member
	Token  string
	// Through is the peer address of any box in the network.
	Through string
	Dial    mesh.DialFunc
	Log     *slog.Logger
}

// Join gets a certificate, and saves it. It keeps trying for some minutes, unless it is refused outright.
func (a Applicant) Join(ctx context.Context) (*identity.Credentials, error) {
	token, err := identity.ParseToken(a.Token)
	if err != nil {
		return nil, err
	}
	key, err := identity.BoxKey(a.Dir)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	complaint := ""
	for pause := minRetry; ; pause = min(2*pause, maxRetry) {
		got, err := a.apply(ctx, a.Through, token.Identify, key, application{Token: a.Token, Member: a.Member})
		if err == nil {
			return identity.Accept(a.Dir, *got.Grant, identity.Notes{Seeds: got.Seeds})
		}
		if object.AsRefusal(err).Reason == object.NotNow {
			if err.Error() != complaint {
				complaint = err.Error()
				a.Log.Warn("can't join yet, and will keep trying", "through", a.Through, "err", err)
			}
			select {
			case <-time.After(pause/2 + rand.N(pause)):
				continue
			case <-ctx.Done():
			}
		}
		return nil, fmt.Errorf("joining through %s: %w", a.Through, err)
	}
}

// An identifier says which box of the network has a chain of certificates.
type identifier func([]*x509.Certificate) (roster.Member, error)

// apply visits a box, and then, if that is an ordinary one, a box that it refers to.
func (a Applicant) apply(ctx context.Context, addr string, identify identifier, key ed25519.PrivateKey, app application) (answer, error) {
	got, host, err := a.visit(ctx, addr, identify, key, app)
	if err == nil && !host.Trusted {
		if len(got.Seeds) == 0 {
			return got, fmt.Errorf("%s knows of no trusted box yet", host.Box)
		}
		referred := got.Seeds[rand.IntN(len(got.Seeds))]
		got, host, err = a.visit(ctx, referred.Addr, identify, key, app)
		if err != nil {
			return got, fmt.Errorf("referred to %s: %v", referred.Box, err) // another referral may do better
		}
	}
	switch {
	case err != nil:
		return got, err
	case !host.Trusted:
		return got, fmt.Errorf("referred to %s, which is not a trusted box", host.Box)
	case got.Grant == nil:
		return got, object.Refuse(got.Reason, "%s", got.Detail)
	}
	return got, nil
}

func (a Applicant) visit(ctx context.Context, addr string, identify identifier, key ed25519.PrivateKey, app application) (got answer, host roster.Member, err error) {
	ctx, cancel := context.WithTimeout(ctx, visitTimeout)
	defer cancel()
	socket, err := a.Dial(ctx, addr)
	if err != nil {
		return got, host, err
	}
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	conn := tls.Client(socket, &tls.Config{
		MinVersion:         tls.VersionTLS13,
		NextProtos:         []string{mesh.JoinProtocol},
		InsecureSkipVerify: true, // identify, not a host name, says whom to believe
		VerifyConnection: func(state tls.ConnectionState) (err error) {
			host, err = identify(state.PeerCertificates)
			if err != nil {
				return object.Refuse(object.Unauthenticated, "%v", err)
			}
			return nil
		},
	})
	if err := conn.HandshakeContext(ctx); err != nil {
		if _, plain := errors.AsType[tls.RecordHeaderError](err); plain {
			err = object.Refuse(object.Malformed, "that is not a peer port: give the address that the other box advertises")
		}
		return got, host, err
	}
	var shown application // an ordinary box sees none of it
	if host.Trusted {
		asked, err := challenge(conn)
		if err != nil {
			return got, host, err
		}
		shown = app
		shown.Key = key.Public().(ed25519.PublicKey)
		shown.Proof = ed25519.Sign(key, asked)
	}
	if err := cbor.NewEncoder(conn).Encode(shown); err != nil {
		return got, host, err
	}
	err = receive(conn, &got)
	return got, host, err
}
