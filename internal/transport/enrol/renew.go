package enrol

import (
	"context"
	"crypto/ed25519"
	"errors"
	"math/rand/v2"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/identity"
	"harborline.example/tidewater/internal/transport/peer"
)

const (
	// renewalCheck is short because a box that has been off learns only after its start that it is due.
	renewalCheck = 5 * time.Second
	// renewalRetry is short enough for a box that comes back with only minutes to spare,
	// and long enough for its peers to have seen a new certificate.
	renewalRetry   = time.Minute
	renewalTimeout = 10 * time.Second
)

// A Renewer keeps this box's certificate current, and on a trusted box renews others'.
type Renewer struct {
	enroller *Server
	net      peer.Network
}

// NewRenewer registers the handler for renewals.
func NewRenewer(enroller *Server, net peer.Network) *Renewer {
	r := &Renewer{enroller: enroller, net: net}
	net.Handle(peer.KindRenew, r.handle)
	return r
}

// handle certifies again exactly what the caller's certificate says. The body is its public key.
func (r *Renewer) handle(_ context.Context, from roster.Member, m peer.Message) ([]byte, error) {
	position := r.enroller.Register.Position()
	enrolled, known := r.enroller.Register.Roster().Lookup(from.Box)
	if len(m.Body) != ed25519.PublicKeySize || identity.Fingerprint(m.Body) != from.Key || !known || enrolled.Key != from.Key {
		return nil, object.Refuse(object.Forbidden, "only a member's own key is certified again")
	}
	date, _ := r.enroller.Register.Date() // a lower bound only shortens the certificate
	return r.enroller.Credentials.Issue(from, m.Body, date, position)
}

// Run renews the certificate whenever it is due, until ctx ends.
func (r *Renewer) Run(ctx context.Context) error {
	credentials := r.enroller.Credentials
	for {
		pause := renewalCheck
		if date, _ := r.enroller.Register.Date(); credentials.RenewalDue(date) {
			if err := r.renew(ctx, date); err != nil {
				r.enroller.Log.Warn("can't renew this box's certificate yet", "expires", credentials.Expires(), "err", err)
			} else {
				r.enroller.Log.Info("renewed this box's certificate", "expires", credentials.Expires())
			}
			pause = renewalRetry
		}
		if !sleep.For(ctx, pause) {
			return nil
		}
	}
}

func (r *Renewer) renew(ctx context.Context, date time.Time) error {
	credentials := r.enroller.Credentials
	if credentials.Self().Trusted {
		certificate, err := credentials.Issue(credentials.Self(), credentials.PublicKey(), date, 0)
		if err != nil {
			return err
		}
		return credentials.Renew(certificate, date)
	}
	var issuers []roster.Box
	for _, m := range r.enroller.Register.Roster().Members() {
		if m.Trusted {
			issuers = append(issuers, m.Box)
		}
	}
	if len(issuers) == 0 {
		return errors.New("no trusted box is known")
	}
	ctx, cancel := context.WithTimeout(ctx, renewalTimeout)
	defer cancel()
	reply, err := r.net.Call(ctx, issuers[rand.IntN(len(issuers))], peer.Message{Kind: peer.KindRenew, Body: credentials.PublicKey()})
	if err != nil {
		return err
	}
	return credentials.Renew(reply.Body, date)
}
