package usage

import (
	"context"
	"slices"
	"sync"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

const (
	// MaxHours is how far back a question may go, besides the hour that is running.
	MaxHours = 7 * 24
	// One message holds the summaries of a group of at most groupBoxes. An honest one is well under maxSummaryBytes.
	groupBoxes      = 8
	maxSummaryBytes = 120 << 10
	// mateTimeout allows for a week's files on a slow disk, behind another question.
	mateTimeout = 4 * time.Second
	// After an answer a box rests for restFactor times as long as that took, up to maxRest. So questions get a quarter of a core at most.
	restFactor = 3
	maxRest    = time.Second
	// signedFor keeps a summary's signature from standing for anything else that a box signs.
	signedFor = "tidewater usage\x00"
)

// A Signer signs as one box, and checks the signatures of others.
type Signer interface {
	SignAsBox(message []byte) []byte
	VerifyBox(box roster.Member, message, signature []byte) bool
}

// Config is what a box needs to answer for its reads, and to ask about others'.
type Config struct {
	Net    peer.Network
	Roster func() *roster.Roster
	Signer Signer
	Meter  *Meter
}

// A Reporter answers for its box, and gathers the answers of others.
type Reporter struct {
	cfg Config
	// Each has one slot, so that one summary is made, and one question put to the network, at a time.
	answering, gathering chan struct{}
}

// New makes a Reporter, and registers its handlers.
func New(cfg Config) *Reporter {
	r := &Reporter{cfg: cfg, answering: make(chan struct{}, 1), gathering: make(chan struct{}, 1)}
	wire.Handle(cfg.Net, peer.KindBoxUsage, r.answerForBox)
	wire.Handle(cfg.Net, peer.KindSiteUsage, r.answerForGroup)
	return r
}

type question struct {
	// Nonce keeps a box from passing an old answer off as new.
	Nonce      string `cbor:"1,keyasint"`
	From       hour   `cbor:"2,keyasint"`
	Hours      int    `cbor:"3,keyasint"`
	Bucket     string `cbor:"4,keyasint,omitempty"`
	NamesBytes int    `cbor:"5,keyasint"`
}

// A groupQuestion has a box put a question to some boxes of its own site, which may include itself.
type groupQuestion struct {
	Question question     `cbor:"1,keyasint"`
	Boxes    []roster.Box `cbor:"2,keyasint"`
}

// A summary is one box's answer.
type summary struct {
	Hours []figures `cbor:"1,keyasint"`
	Sheet sheet     `cbor:"2,keyasint"`
}

// A signedSummary is empty for a box that gave none.
type signedSummary struct {
	Summary   []byte `cbor:"1,keyasint,omitempty"`
	Signature []byte `cbor:"2,keyasint,omitempty"`
}

func (s signedSummary) isTooLarge() bool { return len(s.Summary)+len(s.Signature) > maxSummaryBytes }

// statement is what a box signs.
func statement(q question, summary []byte) []byte {
	return slices.Concat([]byte(signedFor), wire.Encode(q), summary)
}

func (r *Reporter) answerForBox(ctx context.Context, _ roster.Member, q question) (signedSummary, error) {
	if q.Hours < 1 || q.Hours > MaxHours+1 || q.NamesBytes < 0 || q.NamesBytes > keptNamesBytes {
		return signedSummary{}, object.Refuse(object.Malformed, "a summary has at most %d hours and %d bytes of names", MaxHours+1, keptNamesBytes)
	}
	select {
	case r.answering <- struct{}{}:
	case <-ctx.Done():
		return signedSummary{}, ctx.Err()
	}
	began := time.Now()
	defer func() {
		time.AfterFunc(min(restFactor*time.Since(began), maxRest), func() { <-r.answering })
	}()
	sum, err := r.cfg.Meter.summarise(q)
	if err != nil {
		return signedSummary{}, err
	}
	encoded := wire.Encode(sum)
	return signedSummary{Summary: encoded, Signature: r.cfg.Signer.SignAsBox(statement(q, encoded))}, nil
}

// answerForGroup gives the summaries in the order of the boxes. It spares the asker a connection to each.
func (r *Reporter) answerForGroup(ctx context.Context, _ roster.Member, q groupQuestion) ([]signedSummary, error) {
	if len(q.Boxes) > groupBoxes {
		return nil, object.Refuse(object.Malformed, "a group has at most %d boxes", groupBoxes)
	}
	ctx, cancel := context.WithTimeout(ctx, mateTimeout)
	defer cancel()
	answers := make([]signedSummary, len(q.Boxes))
	var asking sync.WaitGroup
	for i, box := range q.Boxes {
		mate, _ := r.cfg.Roster().Lookup(box)
		if mate.Site != r.cfg.Net.Self().Site || r.cfg.Net.Link(box).Suspect {
			continue
		}
		asking.Go(func() {
			answer, err := wire.Ask[signedSummary](ctx, r.cfg.Net, box, peer.KindBoxUsage, peer.Bulk, q.Question)
			if err == nil && !answer.isTooLarge() {
				answers[i] = answer
			}
		})
	}
	asking.Wait()
	return answers, nil
}
