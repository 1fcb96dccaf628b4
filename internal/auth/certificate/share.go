package certificate

import (
	"context"
	"crypto/cipher"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/auth/sealing"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// The ledger, which every box and every backup has, holds the chain, and the key sealed with the trusted boxes' secret.
// A box that needs the key asks a trusted box. Whichever box can give it has every earlier entry too, so a box
// that was revoked before a certificate was given never gets its key.

const (
	settingKey = "riders-certificate"
	// pollEvery is how soon a box finds that there is a new certificate, or tries another trusted box.
	pollEvery = time.Second
	// askTimeout allows for a cold connection to a box that thousands are asking.
	askTimeout = 3 * time.Second
)

// A Ledger is what a Sharer needs of *ledger.Ledger.
type Ledger interface {
	Set(ctx context.Context, key string, value []byte) error
	Setting(key string) ([]byte, bool)
	Roster() *roster.Roster
	CaughtUp(context.Context) error
	Fresh(context.Context) bool
	Now() time.Time
}

// Config is what a Sharer is made of.
type Config struct {
	Net    peer.Network
	Ledger Ledger
	// Secret is the trusted boxes', and empty on an ordinary one.
	Secret []byte
	// Store is nil on a box that speaks plain HTTP, which never asks for the key.
	Store *Store
	Log   *slog.Logger
}

// A Sharer is one box's part in spreading the riders' certificate.
type Sharer struct {
	cfg    Config
	parsed atomic.Pointer[parsedNames]
}

type setting struct {
	Chain     [][]byte `cbor:"1,keyasint"`
	SealedKey []byte   `cbor:"2,keyasint"`
	Source    Source   `cbor:"3,keyasint,omitzero"`
}

// Sealed is a pair that has been checked, as the setting that makes it the network's.
type Sealed struct {
	Summary
	Key   string
	Value []byte
}

// Serving is a box's account of itself.
type Serving struct {
	HTTPS bool `cbor:"1,keyasint,omitempty" json:"https"`
	// Fingerprint is that of the network's certificate that it has, if any.
	Fingerprint string `cbor:"2,keyasint,omitempty" json:"fingerprint,omitempty"`
}

// New makes a Sharer, and has it answer other boxes.
func New(cfg Config) *Sharer {
	s := &Sharer{cfg: cfg}
	wire.Handle(cfg.Net, peer.KindRiderKey, s.answerKey)
	cfg.Net.Handle(peer.KindRiderCertificate, func(context.Context, roster.Member, peer.Message) ([]byte, error) {
		if cfg.Store == nil {
			return wire.Encode(Serving{}), nil
		}
		return wire.Encode(Serving{HTTPS: true, Fingerprint: cfg.Store.fingerprint()}), nil
	})
	return s
}

// Replace checks a pair, and makes it the network's.
func (s *Sharer) Replace(ctx context.Context, chainPEM, keyPEM []byte) (Summary, error) {
	sealed, err := s.Seal(chainPEM, keyPEM, Source{})
	if err != nil {
		return Summary{}, err
	}
	return sealed.Summary, s.cfg.Ledger.Set(ctx, sealed.Key, sealed.Value)
}

// Seal checks a pair, and changes nothing.
func (s *Sharer) Seal(chainPEM, keyPEM []byte, source Source) (none Sealed, _ error) {
	pair, err := check(chainPEM, keyPEM, s.cfg.Ledger.Now())
	if err != nil {
		return none, err
	}
	if err := s.CheckNames(summarise(pair.Certificate).Names); err != nil {
		return none, err
	}
	key, err := x509.MarshalPKCS8PrivateKey(pair.PrivateKey)
	if err != nil {
		return none, err
	}
	sealer, err := s.sealer()
	if err != nil {
		return none, err
	}
	value := wire.Encode(setting{Chain: pair.Certificate, SealedKey: sealer.Seal(nil, nil, key, pair.Certificate[0]), Source: source})
	return Sealed{Summary: summarise(pair.Certificate), Key: settingKey, Value: value}, nil
}

// Remove takes every box back to its own files.
func (s *Sharer) Remove(ctx context.Context) error { return s.cfg.Ledger.Set(ctx, settingKey, nil) }

// Current describes the network's certificate, or is nil if it has none.
func (s *Sharer) Current() *Summary {
	current, fingerprint := s.setting()
	if fingerprint == "" {
		return nil
	}
	summary := summarise(current.Chain)
	summary.Source = current.Source
	return &summary
}

// Behind reports whether this box speaks HTTPS, and has yet to take up what the ledger says.
func (s *Sharer) Behind() bool {
	if s.cfg.Store == nil {
		return false
	}
	_, wanted := s.setting()
	return s.cfg.Store.fingerprint() != wanted
}

func (s *Sharer) setting() (_ setting, itsFingerprint string) {
	if value, ok := s.cfg.Ledger.Setting(settingKey); ok {
		if current, err := wire.Decode[setting](value); err == nil && len(current.Chain) > 0 {
			return current, fingerprint(current.Chain)
		}
	}
	return setting{}, ""
}

func (s *Sharer) sealer() (cipher.AEAD, error) {
	if len(s.cfg.Secret) == 0 {
		return nil, object.Refuse(object.Forbidden, "%s is not a trusted box; use one that is", s.cfg.Net.Self().Box)
	}
	return sealing.Key(s.cfg.Secret).Cipher(settingKey)
}

func (s *Sharer) answerKey(_ context.Context, from roster.Member, wanted string) ([]byte, error) {
	current, fingerprint := s.setting() // before the roster, which is then at least as new
	enrolled, ok := s.cfg.Ledger.Roster().Lookup(from.Box)
	if !ok || enrolled.Key != from.Key {
		return nil, object.Refuse(object.Forbidden, "only a box in the roster is given the riders' key")
	}
	if fingerprint == "" || fingerprint != wanted {
		return nil, object.Refuse(object.NotNow, "%s knows of another certificate", s.cfg.Net.Self().Box)
	}
	if err := s.CheckNames(summarise(current.Chain).Names); err != nil && !enrolled.Trusted {
		return nil, err
	}
	sealer, err := s.sealer()
	if err != nil {
		return nil, err
	}
	return sealer.Open(nil, nil, current.SealedKey, current.Chain[0])
}

// RunListing keeps a trusted box's own names listed in the ledger, until ctx ends.
func (s *Sharer) RunListing(ctx context.Context) error {
	failing := false
	for s.cfg.Net.Self().Trusted && sleep.Tick(ctx, pollEvery) {
		if !s.cfg.Ledger.Fresh(ctx) {
			continue
		}
		err := s.listOwnNames(ctx)
		if err != nil && !failing {
			s.cfg.Log.Warn("can't make the publishers' names known yet, and will keep trying", "err", err)
		}
		failing = err != nil
	}
	return nil
}

// Run keeps the Store in step with the ledger, until ctx ends.
func (s *Sharer) Run(ctx context.Context) error {
	if s.cfg.Store == nil {
		return nil
	}
	failing := false
	for sleep.Tick(ctx, pollEvery) {
		// A box whose disk was lost passes through the certificates of long ago.
		if s.cfg.Ledger.CaughtUp(ctx) != nil || !s.Behind() {
			continue
		}
		err := s.follow(ctx)
		if err != nil && !failing {
			s.cfg.Log.Warn("can't take up the network's certificate yet, and will keep trying", "err", err)
		}
		failing = err != nil
	}
	return nil
}

func (s *Sharer) follow(ctx context.Context) error {
	current, wanted := s.setting()
	if wanted == "" {
		return s.cfg.Store.forget()
	}
	from := s.cfg.Net.Self()
	if !from.Trusted {
		able := slices.DeleteFunc(slices.Clone(s.cfg.Ledger.Roster().Members()), func(m roster.Member) bool {
			return !m.Trusted || s.cfg.Net.Link(m.Box).Suspect
		})
		if len(able) == 0 {
			return errors.New("no trusted box is within reach")
		}
		from = able[rand.IntN(len(able))]
	}
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	key, err := wire.Ask[[]byte](ctx, s.cfg.Net, from.Box, peer.KindRiderKey, peer.Urgent, wanted)
	if err != nil {
		return fmt.Errorf("ask %s for the certificate's key: %w", from.Box, err)
	}
	return s.cfg.Store.use(current.Chain, key)
}
