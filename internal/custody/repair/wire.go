package repair

import (
	"context"
	"errors"
	"fmt"
	"time"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

const (
	// askTimeout ends a call to a box that answers pings and nothing else.
	askTimeout = 15 * time.Second
	// suspectTimeout is how long a call waits for a suspect to be cleared. It is as long as a call takes to give up on a box that goes silent.
	suspectTimeout = 2 * time.Second
	// maxHolders bounds every list of one version's holders that another box can make this one keep or ask.
	maxHolders = 64
	// maxListed is the most versions in one message: at nine bytes each, they fit peer.MaxBodyBytes.
	maxListed = 20_000
)

// A copyReport is what a box says about a version. It is both the KindAsk request and its reply.
type copyReport struct {
	Version   object.Version    `cbor:"1,keyasint"`
	CopyState custody.CopyState `cbor:"2,keyasint,omitempty"`
	// Verify asks for the copy to be re-read and hashed. In a reply it says that this was done.
	Verify bool `cbor:"4,keyasint,omitempty"`
	// Unnamed, in a reply to Verify, says that the box has no name, or may be about to lose it, whatever the asker has heard.
	Unnamed bool `cbor:"6,keyasint,omitempty"`
	// Subject is filled in as a request is sent.
	Subject subject `cbor:"20,keyasint,omitzero"`
}

// An adoption is a KindAdopt request: make a floor copy. The reply is empty, and comes once it is synced. Fields 2 and 3 are retired.
type adoption struct {
	Version object.Version `cbor:"1,keyasint"`
	// Intent is the signed one of the asker's copy, if it has one.
	Intent []byte `cbor:"76,keyasint,omitempty"`
	// Subject is filled in as it is sent.
	Subject subject `cbor:"20,keyasint,omitzero"`
}

// An inventoryReply answers a KindInventory request, which lists versions. It names only the exceptions.
type inventoryReply struct {
	Lacks []object.Version `cbor:"1,keyasint,omitempty"`
	// Unsure are those that the box can't account for. They are among Lacks too.
	Unsure []object.Version `cbor:"2,keyasint,omitempty"`
	// Kept are those of which it has a kept copy that is not known to be bad. They are among Unsure too.
	Kept []object.Version `cbor:"3,keyasint,omitempty"`
}

type nothing struct{}

// handle registers a typed handler.
func handle[Request, Reply any](rp *Repairer, kind peer.Kind, h func(context.Context, roster.Box, Request) (Reply, error)) {
	wire.Handle(rp.cfg.Net, kind, func(ctx context.Context, from roster.Member, request Request) (Reply, error) {
		return h(ctx, from.Box, request)
	})
}

// call asks one box, for as long as it shows signs of life and the timeout allows.
func call[Reply any](ctx context.Context, rp *Repairer, to roster.Box, kind peer.Kind, request any, timeout time.Duration) (Reply, error) {
	return send[Reply](ctx, rp, to, rp.message(kind, request), timeout)
}

func send[Reply any](ctx context.Context, rp *Repairer, to roster.Box, m peer.Message, timeout time.Duration) (Reply, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var decoded Reply
	err := rp.awaitReach(ctx, to)
	if err != nil {
		return decoded, err
	}
	ctx, stop := peer.WhileAlive(ctx, rp.cfg.Net, to)
	defer stop()
	reply, err := rp.cfg.Net.Call(ctx, to, m)
	if err != nil {
		return decoded, err
	}
	decoded, err = wire.Decode[Reply](reply.Body)
	if err != nil {
		return decoded, fmt.Errorf("decode the reply from %s to a message of kind %d: %v", to, m.Kind, err)
	}
	return decoded, nil
}

// awaitReach keeps custody from dialling a suspect. The transport watches for its return, at a cost that doesn't grow with those who wait.
func (rp *Repairer) awaitReach(ctx context.Context, box roster.Box) error {
	if !rp.cfg.Net.Link(box).Suspect {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, suspectTimeout)
	defer cancel()
	if rp.cfg.Net.Await(ctx, box) != nil {
		return fmt.Errorf("%s is a suspect: %w", box, peer.ErrUnreachable)
	}
	return nil
}

func (rp *Repairer) message(kind peer.Kind, request any) peer.Message {
	class := peer.Urgent
	if kind == peer.KindBundle || kind == peer.KindVouch || kind == peer.KindInventory || kind == peer.KindSalvage || kind == peer.KindFiller {
		class = peer.Bulk // lists and chunks can be long
	}
	return peer.Message{Kind: kind, Class: class, Body: wire.Encode(rp.withSubject(request))}
}

// refused reports whether an error is the other box's own answer.
func refused(err error) bool {
	_, ok := errors.AsType[*object.Refusal](err)
	return ok && !errors.Is(err, peer.ErrUnreachable)
}
