package enrol

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"strconv"
	"time"

	"github.com/fxamacker/cbor/v2"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/identity"
)

const (
	// applicationTimeout is how long an applicant may take to say what it wants.
	applicationTimeout = 5 * time.Second
	// maxAddrBytes is the longest host name, and a port.
	maxAddrBytes = 253 + len(":65535")
)

// A Register is the record of who belongs to the network. The ledger is one.
type Register interface {
	Roster() *roster.Roster
	Position() object.Version
	Revoked(roster.Box) bool
	// Admit adds a member. It refuses a name that was revoked or has another key, and a token that was ended or is used up.
	Admit(context.Context, roster.Member, roster.Admission) error
	// Date is the date by the voters' clocks, or a lower bound if it isn't current. Trust is granted by no other.
	Date() (date time.Time, current bool)
	// Now is the same, or this box's own clock where nothing contradicts that.
	Now() time.Time
	// Latest is the same as Now, unless this box's clock is in doubt. Then it is the latest that the date could be.
	Latest() time.Time
}

// A Server receives boxes that want to join. Every box has one, and on an ordinary box it only refers.
type Server struct {
	Credentials *identity.Credentials
	Register    Register
	Log         *slog.Logger
}

// Receive answers one application.
func (d *Server) Receive(ctx context.Context, conn *tls.Conn) {
	now := time.Now()
	ctx, cancel := context.WithDeadline(ctx, now.Add(visitTimeout-time.Second)) // leaving time to say "not now"
	defer cancel()
	var app application
	asked, err := challenge(conn)
	if errors.Join(err, conn.SetReadDeadline(now.Add(applicationTimeout)), conn.SetWriteDeadline(now.Add(visitTimeout)), receive(conn, &app)) != nil {
		return
	}
	_ = cbor.NewEncoder(conn).Encode(d.answer(ctx, app, asked)) // if it is lost, the box applies again
}

func (d *Server) answer(ctx context.Context, app application, challenge []byte) answer {
	if !d.Credentials.Self().Trusted {
		// A box that is not yet a member learns no more of the roster than it needs.
		var trusted []roster.Member
		for _, m := range Seeds(d.Credentials.Self(), d.Register.Roster()) {
			if m.Trusted {
				trusted = append(trusted, m)
			}
		}
		return answer{Seeds: trusted}
	}
	if app.Reclaims {
		grant, err := d.recertify(app, challenge)
		if err != nil {
			return refusing(err)
		}
		return answer{Grant: &grant}
	}
	if _, dated := d.Register.Date(); !dated {
		return answer{Reason: object.NotNow, Detail: "the date isn't known yet: the ledger has no leader, or no majority of its voters' clocks agree"}
	}
	member, err := d.vet(app, challenge)
	if err == nil {
		token, _ := identity.ParseToken(app.Token) // vet has found it genuine
		err = d.Register.Admit(ctx, member, token.Admission())
	}
	var grant identity.Grant
	if err == nil {
		grant, err = d.Credentials.GrantToMember(member, app.Key, d.Register.Now(), d.Register.Position())
	}
	if err != nil {
		return refusing(err)
	}
	d.Log.Info("a box has joined", "name", member.Box, "in", member.Site, "trusted", member.Trusted)
	return answer{Grant: &grant, Seeds: Seeds(member, d.Register.Roster())}
}

func refusing(err error) answer {
	refusal := object.AsRefusal(err)
	return answer{Reason: refusal.Reason, Detail: refusal.Detail}
}

// vet returns the member that an application may become. Its role is the token's to decide.
func (d *Server) vet(app application, challenge []byte) (roster.Member, error) {
	m := app.Member
	invitation, err := d.Credentials.Redeem(app.Token)
	if err == nil {
		err = invitation.Allows(m.Box, m.Site, d.Register.Now())
	}
	if err != nil {
		return m, object.Refuse(object.Unauthenticated, "%v", err)
	}
	if d.Register.Latest().After(invitation.Expires) {
		return m, object.Refuse(object.Unauthenticated, "the join token may have just expired, and the clock of %s is too far off to tell; make another with `tidewater invite`", d.Credentials.Self().Box)
	}
	if err := app.checkProof(challenge); err != nil {
		return m, err
	}
	if err := errors.Join(identity.CheckLabel("box", string(m.Box)), identity.CheckLabel("site", string(m.Site)), CheckAddr(m.Addr)); err != nil {
		return m, object.Refuse(object.Malformed, "%v", err)
	}
	m.Trusted = invitation.Trusted
	m.Key = identity.Fingerprint(app.Key)
	m.Draining = false
	m.Reach = ""
	m.DiskBytes = max(m.DiskBytes, 0)
	was, known := d.Register.Roster().Lookup(m.Box)
	switch {
	case d.Register.Revoked(m.Box):
		return m, object.Refuse(object.Forbidden, "the name %s has been revoked for good; choose another", m.Box)
	case known && was.Key != m.Key || m.Box == d.Credentials.Self().Box:
		return m, object.Refuse(object.ConditionFailed, "another box is already called %s; choose another name", m.Box)
	case known && (was.Site != m.Site || was.Trusted != m.Trusted):
		return m, object.Refuse(object.ConditionFailed, "%s has already joined, with another site or role; to change those, join under a new name", m.Box)
	}
	return m, nil
}

// CheckAddr refuses an address at which no other box could reach this one.
func CheckAddr(addr string) error {
	host, port, err := net.SplitHostPort(addr)
	if number, _ := strconv.ParseUint(port, 10, 16); err != nil || number == 0 || len(addr) > maxAddrBytes {
		return fmt.Errorf("%.80q is not a HOST:PORT", addr)
	}
	if host == "" || net.ParseIP(host).IsUnspecified() {
		return fmt.Errorf("%q names no host that another box could dial", addr)
	}
	return nil
}
