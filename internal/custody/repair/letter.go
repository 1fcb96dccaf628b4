package repair

import (
	"context"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// Any box may have something for a steward, and in a large network few are connected to one. If each
// dialled, its handshakes would grow with the network. So they sign what they have to say, and other
// boxes carry it.
// A relay can drop a letter, repeat it or make up its answer. So a repeat changes nothing, and only the ledger shows what came of one.

// A letter is a KindLetter request: a report or a move, signed by its sender.
type letter struct {
	Kind      peer.Kind `cbor:"1,keyasint"`
	Body      []byte    `cbor:"2,keyasint"`
	Signature []byte    `cbor:"3,keyasint"`
}

func (l letter) text() []byte { return append([]byte{byte(l.Kind)}, l.Body...) }

// writeTo sends a request as it is if a connection to the steward is open, and otherwise in a letter.
func (rp *Repairer) writeTo(ctx context.Context, steward roster.Box, kind peer.Kind, request any, timeout time.Duration) error {
	if steward != rp.self.Box && !rp.cfg.Net.Link(steward).Warm {
		l := letter{Kind: kind, Body: wire.Encode(request)}
		l.Signature = rp.cfg.Ledger.SignLetter(l.text())
		kind = peer.KindLetter
		request = l
	}
	_, err := call[nothing](ctx, rp, steward, kind, request, timeout)
	return err
}

func (rp *Repairer) openLetter(ctx context.Context, from roster.Box, l letter) (nothing, error) {
	if !rp.isSteward() {
		return nothing{}, errNotOnDuty
	}
	if !rp.cfg.Ledger.IsLetterFrom(from, l.text(), l.Signature) {
		return nothing{}, object.Refuse(object.Unauthenticated, "%s did not sign this letter", from)
	}
	switch l.Kind {
	case peer.KindCustodyReport:
		return deliver(ctx, from, l, rp.takeReport)
	case peer.KindMove:
		return deliver(ctx, from, l, rp.recordMove)
	}
	return nothing{}, object.Refuse(object.Malformed, "a letter can't carry a message of kind %d", l.Kind)
}

func deliver[Request any](ctx context.Context, from roster.Box, l letter, take func(context.Context, roster.Box, Request) (nothing, error)) (nothing, error) {
	request, err := wire.Question[Request](peer.Message{Kind: l.Kind, Body: l.Body})
	if err != nil {
		return nothing{}, err
	}
	return take(ctx, from, request)
}
