package consult

import (
	"context"
	"crypto/rand"
	"math"
	"time"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// The build of format 5 has no excerpts, so in mid-upgrade a late box may be told nothing, and would
// serve what has been closed. That build asks for a signed digest of a name instead. Both builds
// use that question to learn that a trusted box is ahead and in reach, and then refuse.
// This file can go when format 5 no longer runs beside this build.

type digestQuestion struct {
	Name       object.Name    `cbor:"1,keyasint"`
	Nonce      string         `cbor:"2,keyasint"`
	Hops       uint           `cbor:"3,keyasint,omitempty"`
	From       catalog.Place  `cbor:"4,keyasint,omitzero"`
	HostsAfter object.Version `cbor:"5,keyasint,omitempty"`
}

type digestAnswer struct {
	Digest [32]byte `cbor:"1,keyasint"`
	Seal   []byte   `cbor:"2,keyasint"`
}

func (q digestQuestion) statement(a digestAnswer) []byte {
	return wire.Encode([]any{"opinion", q.Name, q.Nonce, a.Digest})
}

// answerDigest signs a digest that matches no catalogue, which its asker takes for a change. A box
// that can't sign passes its parent's answer on whole, since that build's may have more in it.
func (s *Service) answerDigest(ctx context.Context, _ roster.Member, m peer.Message) ([]byte, error) {
	q, err := wire.Question[digestQuestion](m)
	if err != nil {
		return nil, err
	}
	place := s.passedOn
	get := s.askForDigest
	if s.IsCurrent() {
		place = s.signing
		get = s.signDigest
	}
	if !place.take() {
		return nil, peer.ErrBusy
	}
	defer place.leave(time.Now())
	return get(ctx, q)
}

func (s *Service) signDigest(_ context.Context, q digestQuestion) (_ []byte, err error) {
	var a digestAnswer
	a.Seal, err = s.Signer.Sign(q.statement(a))
	return wire.Encode(a), err
}

func (s *Service) askForDigest(ctx context.Context, q digestQuestion) ([]byte, error) {
	parent := s.Parent()
	if parent == "" || q.Hops >= maxHops {
		return nil, errNobodyAbove
	}
	q.Hops++
	ctx, cancel := context.WithTimeout(ctx, excerptLife)
	defer cancel()
	reply, err := s.Net.Call(ctx, parent, peer.Message{Kind: peer.KindLedgerDigest, Class: peer.Urgent, Body: wire.Encode(q)})
	return reply.Body, err
}

// checkForOlderBuild follows a question that has brought no excerpt.
func (s *Service) checkForOlderBuild(ctx context.Context) {
	if s.Catalog.Summary().Format >= catalog.Format6 || time.Since(s.untoldSince()) < retryAfter {
		return
	}
	asked := time.Now()
	q := digestQuestion{Name: "any/name", Nonce: rand.Text(), HostsAfter: math.MaxInt64}
	body, err := s.askForDigest(ctx, q)
	if err != nil {
		return
	}
	a, err := wire.Decode[digestAnswer](body)
	if err == nil && s.Signer.Verify(q.statement(a), a.Seal) {
		s.untold.Store(&asked)
	}
}

func (s *Service) untoldSince() (asked time.Time) {
	if last := s.untold.Load(); last != nil {
		asked = *last
	}
	return asked
}

// IsUntold reports whether a trusted box that is up to date has lately answered, with no excerpt.
func (s *Service) IsUntold() bool { return time.Since(s.untoldSince()) < excerptLife }
