// Package renewal gets the riders' certificate from an authority by ACME (RFC 8555), and renews it. Any trusted box
// does that, in a turn that it claims in the ledger. Every box that answers DNS answers the challenges, which it finds there too.
package renewal

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"fmt"
	"log/slog"
	mathrand "math/rand/v2"
	"time"

	"harborline.example/tidewater/internal/auth/certificate"
	"harborline.example/tidewater/internal/auth/sealing"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

const (
	settingKey = "riders-acme"
	// changeTries is how many rival changes a change may lose to.
	changeTries = 8
)

// A Ledger is what a Renewer needs of *ledger.Ledger.
type Ledger interface {
	Setting(key string) ([]byte, bool)
	SetIf(ctx context.Context, key string, value []byte, other string, otherValue []byte) error
	CatchUp(context.Context) error
	Fresh(context.Context) bool
	HasShutOutOlderBuilds() bool
	Now() time.Time
}

// Certificates is what a Renewer needs of *certificate.Sharer.
type Certificates interface {
	Current() *certificate.Summary
	CheckNames([]string) error
	Seal(chainPEM, keyPEM []byte, source certificate.Source) (certificate.Sealed, error)
}

// Config is what a Renewer is made of.
type Config struct {
	Self         roster.Box
	Ledger       Ledger
	Certificates Certificates
	// Secret is the trusted boxes', and empty on an ordinary one.
	Secret sealing.Key
	// Obtain is ByACME, except in a simulation.
	Obtain func(context.Context, Request) (chainPEM []byte, err error)
	Log    *slog.Logger
}

// A Renewer is one box's part in renewing the riders' certificate.
type Renewer struct{ cfg Config }

// New makes a Renewer.
func New(cfg Config) *Renewer { return &Renewer{cfg: cfg} }

// A Report says how a standing order is going.
type Report struct {
	Order
	// IsFilled says that the network's certificate is the order's, and is not yet due.
	IsFilled bool `json:"filled"`
	// Trying is the box that is ordering one now, if any. Otherwise one will at NextTry, which is WaitS from now.
	Trying  roster.Box `json:"trying,omitempty"`
	NextTry time.Time  `json:"next_try"`
	WaitS   int64      `json:"wait_s"`
	// Fault is why the last try failed, until one succeeds.
	Fault string `json:"fault,omitempty"`
}

// A reading is the state at one moment.
type reading struct {
	state
	// stored is the setting that it came from.
	stored  []byte
	current certificate.Summary
	now     int64
}

func (r *Renewer) read() (reading, error) {
	at := reading{now: r.cfg.Ledger.Now().UnixMilli()}
	stored, isSet := r.cfg.Ledger.Setting(settingKey)
	if !isSet {
		return at, nil
	}
	s, err := wire.DecodeOwn[state](stored)
	if err != nil {
		return at, fmt.Errorf("decode the order for the riders' certificate: %w", err)
	}
	at.state = s
	at.stored = stored
	if current := r.cfg.Certificates.Current(); current != nil { // after the setting, so that it is no older
		at.current = *current
	}
	at.settle(at.current)
	return at, nil
}

// Report is nil if no order stands.
func (r *Renewer) Report() *Report {
	at, err := r.read()
	if err != nil {
		return &Report{Fault: err.Error()}
	}
	if at.Serial == 0 {
		return nil
	}
	report := &Report{Order: at.Order, IsFilled: at.now < at.due(at.current), Fault: at.fault(at.now)}
	next := max(at.now, at.nextTry(at.current))
	report.NextTry = time.UnixMilli(next).UTC().Truncate(time.Second)
	report.WaitS = (next - at.now) / time.Second.Milliseconds()
	if at.isTrying(at.now) {
		report.Trying = at.Effort.LastBox
	}
	return report
}

// Fault says, on a trusted box, why the order is not being filled. It is empty if it is.
func (r *Renewer) Fault() string {
	if len(r.cfg.Secret) == 0 {
		return ""
	}
	report := r.Report()
	switch {
	case report == nil || report.IsFilled:
	case report.Fault != "":
		return report.Fault
	case report.Trying == "" && report.WaitS > 0:
		return "the authority's rate limits allow no try until " + report.NextTry.Format(time.RFC3339)
	}
	return ""
}

// Challenges lists the records that the authority may be looking for.
func (r *Renewer) Challenges() []Challenge {
	stored, isSet := r.cfg.Ledger.Setting(settingKey)
	if !isSet {
		return nil
	}
	s, err := wire.DecodeOwn[state](stored)
	if err != nil || s.Effort.Try == nil || !s.isTrying(r.cfg.Ledger.Now().UnixMilli()) {
		return nil
	}
	return s.Effort.Try.Challenges
}

// HasAllChallenges reports whether this box has every challenge that the authority has been told to look for.
func (r *Renewer) HasAllChallenges() bool { return r.cfg.Ledger.Fresh(context.Background()) }

// Place makes an order the standing one. The certificate is renewed at once if isEarly, and otherwise only if it doesn't fill the order.
func (r *Renewer) Place(ctx context.Context, o Order, isEarly bool) error {
	o, err := o.Checked()
	if err != nil {
		return err
	}
	if !r.cfg.Ledger.HasShutOutOlderBuilds() {
		return object.Refuse(object.NotNow, "certificates by ACME wait until every box runs this build; see: tidewater status")
	}
	_, key, err := newKey()
	if err != nil {
		return err
	}
	sealed, err := r.cfg.Secret.Seal(settingKey, key)
	if err != nil {
		return err
	}
	return r.change(ctx, func(at *reading) error {
		at.place(o, isEarly, max(1, mathrand.Uint64()), sealed)
		return r.cfg.Certificates.CheckNames(o.Names)
	})
}

// Withdraw ends any standing order. Once it has returned, no try installs a certificate. The account is kept for the next order.
// It writes even if none stands, so that an order which was abandoned earlier is fenced off.
func (r *Renewer) Withdraw(ctx context.Context) error {
	if err := r.cfg.Ledger.CatchUp(ctx); err != nil || !r.cfg.Ledger.HasShutOutOlderBuilds() {
		return err
	}
	return r.change(ctx, func(at *reading) error {
		at.Serial = 0
		at.Effort = effort{}
		return nil
	})
}

// change edits the state, and undoes no change that another box makes meanwhile.
func (r *Renewer) change(ctx context.Context, edit func(*reading) error) error {
	return r.commit(ctx, editing(edit))
}

// A decision gives a setting's new value, or no key if nothing is to change.
type decision func(*reading) (key string, value []byte, err error)

func editing(edit func(*reading) error) decision {
	return func(at *reading) (string, []byte, error) {
		err := edit(at)
		return settingKey, wire.Encode(at.state), err
	}
}

// commit carries out a decision, provided that the state is still the one on which it was made.
func (r *Renewer) commit(ctx context.Context, decide decision) error {
	for range changeTries {
		if err := r.cfg.Ledger.CatchUp(ctx); err != nil {
			return err
		}
		at, err := r.read()
		if err != nil {
			return err
		}
		key, value, err := decide(&at)
		if err != nil || key == "" {
			return err
		}
		err = r.cfg.Ledger.SetIf(ctx, key, value, settingKey, at.stored)
		if err == nil || object.AsRefusal(err).Reason != object.ConditionFailed {
			return err
		}
	}
	return object.Refuse(object.NotNow, "others are changing the certificate's order at this moment: try again")
}

// newKey gives a key, and the same in PKCS #8.
func newKey() (*ecdsa.PrivateKey, []byte, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	encoded, err := x509.MarshalPKCS8PrivateKey(key)
	return key, encoded, err
}
