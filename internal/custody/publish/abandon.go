package publish

import (
	"context"
	"time"

	"github.com/fxamacker/cbor/v2"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// A publisher tells a holder that it has given up on it, but that notice goes over the link that has just
// failed, and is the likeliest of all to be lost. So a holder whose stage has gone quiet asks.

// wantedTimeout is enough for a cold handshake on a busy box.
const wantedTimeout = 3 * time.Second

// checkIdle ends an upload that its publisher has abandoned, and otherwise schedules another check.
func (r *receiver) checkIdle(upload object.UploadID, a *arrival) {
	r.mu.Lock()
	open := a.ended == nil
	quiet := time.Since(a.touched)
	r.mu.Unlock()
	if quiet >= stageIdle {
		r.forget(upload, a)
	} else if open && quiet >= stageQuiet {
		r.askPublisher(upload, a)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.arrivals[upload] == a {
		a.idleCheck.Reset(stageQuiet)
	}
}

// askPublisher ends a stage that its publisher has given up, and prolongs one that it still wants. Silence does neither.
func (r *receiver) askPublisher(upload object.UploadID, a *arrival) {
	ctx, cancel := context.WithTimeout(context.Background(), peer.Allow(r.net, roster.Member{Box: a.publisher}, wantedTimeout))
	defer cancel()
	reply, err := r.net.Call(ctx, a.publisher, peer.Message{Kind: peer.KindWanted, Body: upload[:]})
	if err != nil {
		return
	}
	wanted, err := wire.Decode[bool](reply.Body)
	if err != nil {
		return
	}
	if !wanted {
		r.end(a, errWithdrawn)
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	a.touched = time.Now() // how long a client may pause is for the publisher to say
}

// answerWanted answers a KindWanted request, which is an upload's id: whether the sender may yet be sent more of it.
func (p *Publisher) answerWanted(_ context.Context, from roster.Member, m peer.Message) ([]byte, error) {
	if len(m.Body) != len(object.UploadID{}) {
		return nil, object.Refuse(object.Malformed, "question from %s about an upload: %d bytes are not an upload's id", from.Box, len(m.Body))
	}
	u, saving := p.saving.Load(object.UploadID(m.Body))
	return cbor.Marshal(saving && !u.(*upload).gaveUpOn(from.Box))
}

func (u *upload) gaveUpOn(box roster.Box) bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	for m, failure := range u.outcomes {
		if m.Box == box && failure != nil {
			return true
		}
	}
	return false
}
