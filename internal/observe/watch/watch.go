// Package watch lets Prometheus see every box through any one trusted box.
//
// A question travels as a far read does, over the connections that sites already share, so it costs no handshake and
// passes NAT. Any box on its way could make it up, or the answer, so a trusted box signs the one and the box the other.
// A trusted box that has no connection to the box leaves the work to a steward, so a voter only passes bytes on.
// Nothing here runs unless somebody is scraping.
package watch

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/observe/diagnosis"
	"harborline.example/tidewater/internal/observe/metrics"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/budget"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

const (
	// boxTimeout allows for a gateway's cold connection, and a few questions ahead of this one.
	boxTimeout = 4 * time.Second
	// scrapeTimeout has the 502 come before Prometheus gives up, which by default is after 10 s.
	scrapeTimeout = 8 * time.Second
	// A box rests so long after each answer, so a relay that repeats a question can take little of its processor or its budget.
	rest = 200 * time.Millisecond
	// mostScrapes bounds the pages that a trusted box has in hand. It is 4,000 a minute, with each site's taking its whole time.
	mostScrapes = 256
	// maxAnswerBytes is several times the largest honest page, compressed.
	maxAnswerBytes = 256 << 10
	// maxHealthBytes is several times the largest honest Health.
	maxHealthBytes = 32 << 10
	// These keep a signature from standing for anything else.
	questionPrefix = "tidewater watch question\x00"
	answerPrefix   = "tidewater watch answer\x00"
)

// A Signer signs as one box, and as the network's authority if that box is trusted. It checks both kinds of signature.
type Signer interface {
	Sign(message []byte) ([]byte, error)
	Verify(message, signature []byte) bool
	SignAsBox(message []byte) []byte
	VerifyBox(box roster.Member, message, signature []byte) bool
}

// Standing is what a box knows of the ledger's roles.
type Standing struct {
	// Fresh is whether it has lately had news from the leader.
	Fresh            bool
	Voters, Stewards []roster.Box
}

// Config is what one box knows for itself.
type Config struct {
	Net      peer.Network
	Roster   func() *roster.Roster
	Signer   Signer
	Standing func() Standing
	Health   func() diagnosis.Health
	// Page writes the box's metrics as text.
	Page func(io.Writer) error
	// DiskDaysLeft works out that of a diagnosis.View. It may take minutes.
	DiskDaysLeft func(context.Context) *float64
}

// A Watcher answers for its box. On a trusted box it also asks the others.
type Watcher struct {
	cfg       Config
	answering [subjects]chan struct{} // each has one slot
	scraping  chan struct{}
	surveying singleflight.Group
	// These wake Run and Forecast.
	wanted, forecastWanted chan struct{}

	mu sync.Mutex
	// surveyed is what this box last found itself, and shown what it last had from whichever box does that.
	surveyed, shown findings
	// lastWanted is when Findings was last called, and wantedUntil until when they are kept up to date.
	lastWanted, wantedUntil time.Time
	daysLeft                *float64
}

// New makes a Watcher, and registers its handlers.
func New(cfg Config) *Watcher {
	w := &Watcher{
		cfg:            cfg,
		scraping:       make(chan struct{}, mostScrapes),
		wanted:         make(chan struct{}, 1),
		forecastWanted: make(chan struct{}, 1),
	}
	for i := range w.answering {
		w.answering[i] = make(chan struct{}, 1)
	}
	wire.Handle(cfg.Net, peer.KindWatch, w.answer)
	wire.Handle(cfg.Net, peer.KindWatchFor, w.askForTrusted)
	wire.Handle(cfg.Net, peer.KindFindings, w.surveyForTrusted)
	return w
}

// A subject is what a box is asked for.
type subject uint8

const (
	ofMetrics subject = iota
	ofHealth
	subjects
)

type question struct {
	Box     roster.Box `cbor:"1,keyasint"`
	Subject subject    `cbor:"2,keyasint,omitempty"`
	// Nonce keeps a relay from passing an old answer off as new.
	Nonce string `cbor:"3,keyasint,omitempty"`
}

// A signed is a question, or an answer to one.
type signed struct {
	Body      []byte `cbor:"1,keyasint"`
	Signature []byte `cbor:"2,keyasint"`
}

// answer takes a question from anybody, since a relay may have brought it.
func (w *Watcher) answer(ctx context.Context, _ roster.Member, asked signed) (signed, error) {
	if !w.cfg.Signer.Verify(slices.Concat([]byte(questionPrefix), asked.Body), asked.Signature) {
		return signed{}, object.Refuse(object.Forbidden, "only a trusted box may ask that")
	}
	q, err := wire.Decode[question](asked.Body)
	if err != nil || q.Box != w.cfg.Net.Self().Box || q.Subject >= subjects {
		return signed{}, object.Refuse(object.Malformed, "that question is not one for %s", w.cfg.Net.Self().Box)
	}
	select {
	case w.answering[q.Subject] <- struct{}{}:
		defer time.AfterFunc(rest, func() { <-w.answering[q.Subject] })
	case <-ctx.Done():
		return signed{}, ctx.Err()
	}
	body, err := w.describe(q.Subject)
	if err != nil {
		return signed{}, err
	}
	return signed{Body: body, Signature: w.cfg.Signer.SignAsBox(statement(asked.Body, body))}, nil
}

func statement(question, answer []byte) []byte {
	return slices.Concat([]byte(answerPrefix), wire.Encode([][]byte{question, answer}))
}

// describe pays for its answer. A box that can't afford its page still gives its Health, which says why.
func (w *Watcher) describe(s subject) (body []byte, err error) {
	purse := w.cfg.Net.Budget()
	switch {
	case s == ofHealth:
		body = wire.Encode(w.cfg.Health())
	case purse.Allows(budget.Watch, budget.Cost{Messages: 1}):
		body, err = metrics.Pack(w.cfg.Page)
	default:
		return nil, object.Refuse(object.NotNow, "it is too busy for background work")
	}
	purse.Spend(budget.Watch, budget.Cost{Messages: 1, Bytes: float64(len(body))})
	return body, err
}

// An outcome is what came of asking a box. With no Body, Failure says why.
type outcome struct {
	Body    []byte `cbor:"1,keyasint,omitempty"`
	Failure string `cbor:"2,keyasint,omitempty"`
	// IsSilent is false if the box may be well: it runs an earlier build, or it or the asker is busy.
	IsSilent bool `cbor:"3,keyasint,omitempty"`
}

// Scrape gets a box's metrics, as gzipped text in which nothing is left that could pass for another box's.
func (w *Watcher) Scrape(ctx context.Context, box roster.Box) ([]byte, error) {
	self := w.cfg.Net.Self()
	if !self.Trusted && box != self.Box {
		return nil, object.Refuse(object.Forbidden, "%s is an ordinary box; ask a trusted one about the others", self.Box)
	}
	member, isListed := w.cfg.Roster().Lookup(box)
	if !isListed {
		return nil, object.Refuse(object.NotFound, "there is no box %q; see: tidewater status", box)
	}
	if box == self.Box {
		return metrics.Pack(w.cfg.Page)
	}
	ctx, cancel := context.WithTimeout(ctx, scrapeTimeout)
	defer cancel()
	got := w.paidFor(ctx, func() outcome { return w.ask(ctx, member, ofMetrics) })
	if len(got.Body) == 0 {
		return nil, object.Refuse(object.ServiceFailed, "%s gave no metrics: %s", box, got.Failure)
	}
	return got.Body, nil
}

// paidFor runs one scrape for somebody else. Its end earns back the usual price, as a gateway's gossip does.
// So a box that is on time can carry any number, and one that is late runs out.
func (w *Watcher) paidFor(ctx context.Context, scrape func() outcome) outcome {
	busy := outcome{Failure: fmt.Sprintf("%s is too busy to ask it", w.cfg.Net.Self().Box)}
	select {
	case w.scraping <- struct{}{}:
		defer func() { <-w.scraping }()
	case <-ctx.Done():
		return busy
	}
	price := budget.Cost{Messages: 1}
	if w.cfg.Net.Budget().Wait(ctx, budget.Watch, price) != nil {
		return busy
	}
	defer w.cfg.Net.Budget().Earn(budget.Watch, price)
	return scrape()
}

// ask has a box's steward ask it, unless this box is connected to it, or gets no answer from the steward.
func (w *Watcher) ask(ctx context.Context, box roster.Member, s subject) outcome {
	steward := w.stewardOf(box.Site)
	if steward == w.cfg.Net.Self().Box || box.Site == w.cfg.Net.Self().Site || w.cfg.Net.Link(box.Box).Warm {
		return w.askItself(ctx, box, s)
	}
	got, err := askTrusted[outcome](ctx, w.cfg.Net, steward, peer.KindWatchFor, question{Box: box.Box, Subject: s})
	if err != nil {
		return w.askItself(ctx, box, s)
	}
	return got
}

// stewardOf deals the sites among the stewards, so that each needs a way to only some. It is this box if none is fit.
func (w *Watcher) stewardOf(site roster.Site) roster.Box {
	chosen := w.cfg.Net.Self().Box
	var best uint64
	for _, steward := range w.cfg.Standing().Stewards {
		score := roster.Score(steward, roster.Score(site, 0))
		if score >= best && !w.cfg.Net.Link(steward).Unfit() {
			chosen = steward
			best = score
		}
	}
	return chosen
}

// askTrusted waits for as long as the box shows that it is alive.
func askTrusted[A any](ctx context.Context, net peer.Network, box roster.Box, kind peer.Kind, question any) (A, error) {
	ctx, stop := peer.WhileAlive(ctx, net, box)
	defer stop()
	return wire.Ask[A](ctx, net, box, kind, peer.Bulk, question)
}

func (w *Watcher) mayWorkFor(from roster.Member) error {
	if !from.Trusted || !w.cfg.Net.Self().Trusted {
		return object.Refuse(object.Forbidden, "only trusted boxes ask each other that")
	}
	return nil
}

func (w *Watcher) askForTrusted(ctx context.Context, from roster.Member, q question) (outcome, error) {
	if err := w.mayWorkFor(from); err != nil {
		return outcome{}, err
	}
	box, isListed := w.cfg.Roster().Lookup(q.Box)
	switch {
	case !isListed:
		return outcome{}, object.Refuse(object.NotFound, "%s knows no box %q", w.cfg.Net.Self().Box, q.Box)
	case q.Subject == ofHealth: // the survey has been paid for as a whole
		return w.askItself(ctx, box, ofHealth), nil
	}
	return w.paidFor(ctx, func() outcome { return w.askItself(ctx, box, ofMetrics) }), nil
}

// askItself gives only what the box has signed. It repeats no words of an error, which may be a thief's.
func (w *Watcher) askItself(ctx context.Context, box roster.Member, s subject) outcome {
	asked := signed{Body: wire.Encode(question{Box: box.Box, Subject: s, Nonce: rand.Text()})}
	var err error
	asked.Signature, err = w.cfg.Signer.Sign(slices.Concat([]byte(questionPrefix), asked.Body))
	if err != nil {
		return outcome{Failure: err.Error()}
	}
	asking, cancel := context.WithTimeout(ctx, boxTimeout)
	defer cancel()
	answer, err := wire.Ask[signed](asking, w.cfg.Net, box.Box, peer.KindWatch, peer.Bulk, asked)
	_, isRefusal := errors.AsType[*object.Refusal](err)
	switch {
	case isRefusal:
		return outcome{Failure: "it, or a box on the way, is too busy or runs an earlier release"}
	case err != nil:
		return outcome{Failure: "it does not answer", IsSilent: ctx.Err() == nil}
	case len(answer.Body) > [subjects]int{ofMetrics: maxAnswerBytes, ofHealth: maxHealthBytes}[s]:
		return outcome{Failure: "its answer is too long", IsSilent: true}
	case !w.cfg.Signer.VerifyBox(box, statement(asked.Body, answer.Body), answer.Signature):
		return outcome{Failure: "the answer that came is not signed by it", IsSilent: true}
	case s == ofHealth:
		return outcome{Body: answer.Body}
	}
	page, err := metrics.Vet(answer.Body, box.Trusted)
	if err != nil {
		return outcome{Failure: "its answer is too long, or damaged"}
	}
	return outcome{Body: page}
}
