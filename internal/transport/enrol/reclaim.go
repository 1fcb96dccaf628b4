package enrol

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"slices"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/identity"
)

// A certificate is public, and says only what the roster does. So a member that has lost its own, and still has
// its key, gets it from any trusted box, as it would a renewal. That takes no token and no leader, and hands over no secret.

// Reclaim gets back the certificate of a box that has the rest of its credentials. It fails with identity.ErrNotEnrolled if the box must join instead.
func (a Applicant) Reclaim(ctx context.Context) (*identity.Credentials, error) {
	remains, err := identity.LoadRemains(a.Dir)
	var hosts []string
	if a.Through != "" {
		hosts = append(hosts, a.Through)
	}
	for _, seed := range remains.Notes.Seeds {
		if seed.Trusted {
			hosts = append(hosts, seed.Addr)
		}
	}
	if err != nil || len(hosts) == 0 {
		return nil, identity.ErrNotEnrolled
	}
	a.Log.Warn("this box has its key and no certificate, so it is asking the trusted boxes for that")
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	for {
		var refusal error
		for _, host := range hosts {
			got, err := a.apply(ctx, host, remains.Identify, remains.Key, application{Member: a.Member, Reclaims: true})
			if err == nil {
				return a.complete(remains, got.Grant.Certificate)
			}
			if object.AsRefusal(err).Reason != object.NotNow {
				refusal = err
			}
		}
		if refusal != nil {
			a.Log.Warn("can't get the certificate back", "err", refusal)
			return nil, identity.ErrNotEnrolled
		}
		if !sleep.For(ctx, maxRetry) {
			return nil, fmt.Errorf("%s has no certificate, and no trusted box has answered at %v: %w", a.Dir, hosts, ctx.Err())
		}
	}
}

// complete fails for a trusted box that stopped while joining, before it had saved the network's keys.
func (a Applicant) complete(remains identity.Remains, certificate []byte) (*identity.Credentials, error) {
	credentials, err := remains.Complete(certificate)
	if err != nil {
		a.Log.Warn("the certificate is not all that is missing", "err", err)
		return nil, identity.ErrNotEnrolled
	}
	return credentials, nil
}

// recertify answers an application that Reclaims.
func (d *Server) recertify(app application, challenge []byte) (identity.Grant, error) {
	if err := app.checkProof(challenge); err != nil {
		return identity.Grant{}, err
	}
	position := d.Register.Position()
	members := d.Register.Roster().Members()
	if len(members) == 0 {
		return identity.Grant{}, object.Refuse(object.NotNow, "%s has yet to catch up", d.Credentials.Self().Box)
	}
	at := slices.IndexFunc(members, func(m roster.Member) bool {
		return m.Key == identity.Fingerprint(app.Key) && (app.Member.Box == "" || app.Member.Box == m.Box)
	})
	if at < 0 {
		return identity.Grant{}, object.Refuse(object.Forbidden, "only a member's own key is certified again")
	}
	date, _ := d.Register.Date() // a lower bound only shortens the certificate
	certificate, err := d.Credentials.Issue(members[at], app.Key, date, position)
	return identity.Grant{Certificate: certificate}, err
}

func (app application) checkProof(challenge []byte) error {
	if len(app.Key) != ed25519.PublicKeySize || !ed25519.Verify(app.Key, challenge, app.Proof) {
		return object.Refuse(object.Unauthenticated, "the box has not shown that the key is its own")
	}
	return nil
}
