package consult

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

const (
	// shareLife is how long after it was signed an answer is given to whoever asks the same.
	shareLife = 2 * time.Second
	// maxQuestions bounds a box's own questions that are open, and apart from them those that it
	// passes on. Each keeps its place for questionGap at least, so a box sends at most 128 a second.
	maxQuestions = 16
	questionGap  = 250 * time.Millisecond
	// maxFirst places, for 32 more a second, are kept from a crowd of names that are made up.
	maxFirst = 8
	// maxOfTerms and maxOfChanges are kept for the two questions of a crowd, at each box on their way.
	maxOfTerms   = 8
	maxOfChanges = 4
	// maxSigning places bound a trusted box to 256 excerpts a second, however many children ask.
	maxSigning = 64
	// maxShared answers are more than a box can sign or be sent in shareLife.
	maxShared = 1024
	// maxHops is over the tree's depth. With no leader, parents may form a circle.
	maxHops = 8
	// maxTopicBytes is a dozen of the longest names.
	maxTopicBytes = 12 * object.MaxKeyBytes
)

var errNobodyAbove = object.Refuse(object.NotNow, "no trusted box that is up to date is above this one")

type question struct {
	Topic object.Topic `cbor:"1,keyasint"`
	// HistoryID is that of the asker's history span. The boxes behind one cut have the same.
	HistoryID uint64 `cbor:"2,keyasint,omitempty"`
	Hops      uint   `cbor:"3,keyasint,omitempty"`
	// Has are the hashes of terms that need not be sent.
	Has []object.Hash `cbor:"4,keyasint,omitempty"`
	// Least is a position that the asker has been told of. An answer from before it is of no use.
	Least object.Version `cbor:"5,keyasint,omitempty"`
}

// tokensQuestion asks for the revoked tokens. It needs no place, since it is the same for every box.
// So its answer also shows a box whose other questions are crowded out that a trusted box is in reach.
var tokensQuestion = question{Topic: object.Topic{Name: "-/"}}

// key is equal for the questions that one answer serves.
func (q question) key() string {
	return string(wire.Encode(question{Topic: q.Topic, HistoryID: q.HistoryID}))
}

type answer struct {
	// Excerpt and Terms are encoded. Seal covers the first, and the hash of the second.
	Excerpt   []byte      `cbor:"1,keyasint"`
	Terms     []byte      `cbor:"2,keyasint,omitempty"`
	TermsHash object.Hash `cbor:"3,keyasint"`
	Seal      []byte      `cbor:"4,keyasint"`
	// Age is how long before the question came it was signed, at most.
	Age time.Duration `cbor:"5,keyasint,omitempty"`
}

func (a *answer) statement() []byte { return wire.Encode([]any{"excerpt", a.Excerpt, a.TermsHash}) }

// A shared is one answer, for all who put its question while it is on its way or new.
type shared struct {
	// done is closed once the rest may be read.
	done    chan struct{}
	err     error
	answer  answer
	excerpt *object.Excerpt
	terms   *knownTerms
	// signed is no later than the signing, by this box's clock.
	signed time.Time
}

// isSpent reports whether a question must be put anew.
func (a *shared) isSpent(least object.Version) bool {
	select {
	case <-a.done:
		return a.err != nil || time.Since(a.signed) > shareLife || a.excerpt.AsOf < least
	default:
		return false
	}
}

// knownTerms are decoded once, so that all the excerpts of a site share its rules.
type knownTerms struct {
	encoded []byte
	hash    object.Hash
	terms   object.Terms
}

// decodeTerms takes terms that this box has encoded, or that a trusted box has signed.
func decodeTerms(encoded []byte) *knownTerms {
	known := &knownTerms{encoded: encoded, hash: object.Sum(encoded)}
	known.terms, _ = wire.Decode[object.Terms](encoded) // a box of this protocol has encoded them
	return known
}

// A termsKey says whose terms a topic has. isSent is false for those of this box's own catalogue.
type termsKey struct {
	host, bucket string
	isSent       bool
}

// sharing is the part of a Service that has answers.
type sharing struct {
	passedOn, signing, ofTerms, ofChanges places
	terms                                 *lru.Cache[object.Hash, *knownTerms]
	lastTerms                             *lru.Cache[termsKey, object.Hash]

	answersMu sync.Mutex
	answers   *simplelru.LRU[string, *shared]
}

func (s *sharing) init() {
	s.passedOn = make(places, maxQuestions)
	s.signing = make(places, maxSigning)
	s.ofTerms = make(places, maxOfTerms)
	s.ofChanges = make(places, maxOfChanges)
	// These fail only for a size below one.
	s.terms, _ = lru.New[object.Hash, *knownTerms](maxTerms)
	s.lastTerms, _ = lru.New[termsKey, object.Hash](maxTerms)
	s.answers, _ = simplelru.NewLRU[string, *shared](maxShared, nil)
}

func (s *sharing) forgetAnswers() {
	s.answersMu.Lock()
	defer s.answersMu.Unlock()
	s.answers.Purge()
}

func (s *sharing) forgetAnswer(key string, spent *shared) {
	s.answersMu.Lock()
	defer s.answersMu.Unlock()
	if present, _ := s.answers.Peek(key); present == spent {
		s.answers.Remove(key)
	}
}

// checkTopic bounds what a question costs.
func checkTopic(topic object.Topic) error {
	bytes := len(topic.Host) + len(topic.Name)
	for _, name := range topic.Others {
		bytes += len(name)
	}
	if bytes > maxTopicBytes || len(topic.Others) > object.MaxTopicNames {
		return object.Refuse(object.Malformed, "a topic may have %d names, of %d bytes in all", object.MaxTopicNames, maxTopicBytes)
	}
	return nil
}

// answer handles a child's question.
func (s *Service) answer(ctx context.Context, _ roster.Member, q question) (answer, error) {
	came := time.Now()
	if err := checkTopic(q.Topic); err != nil {
		return answer{}, err
	}
	got, err := s.obtain(ctx, q, s.passedOn)
	if err != nil {
		return answer{}, err
	}
	a := got.answer
	a.Age = max(came.Sub(got.signed), 0)
	if slices.Contains(q.Has, a.TermsHash) {
		a.Terms = nil
	}
	return a, nil
}

// obtain joins an answer that is new or on its way, or else gets one. A question to the parent
// takes one of some places, unless those are nil. A refusal causes no wider question.
func (s *Service) obtain(ctx context.Context, q question, toParent places) (*shared, error) {
	needed := toParent
	get := s.askParent
	if s.IsCurrent() && (q.Topic.ChangedAfter == 0 || s.Catalog.KnowsChangesAfter(q.Topic.ChangedAfter)) {
		needed = s.signing
		get = s.sign
	}
	switch {
	case needed == nil:
	case q.Topic.ChangedAfter != 0:
		needed = s.ofChanges
	case q.Topic.IsForTerms:
		needed = s.ofTerms
	}
	key := q.key()
	if key == tokensQuestion.key() {
		needed = nil
		q.Least = 0
	}
	s.answersMu.Lock()
	got, isKnown := s.answers.Get(key)
	isFirst := !isKnown || got.isSpent(q.Least)
	if isFirst && needed != nil && !needed.take() {
		s.answersMu.Unlock()
		return nil, peer.ErrBusy
	}
	if isFirst {
		got = &shared{done: make(chan struct{}), signed: time.Now()}
		s.answers.Add(key, got)
	}
	s.answersMu.Unlock()
	if isFirst {
		if needed != nil {
			defer needed.leave(got.signed)
		}
		got.err = get(ctx, q, got)
		close(got.done)
		if q.Topic.ChangedAfter != 0 { // it is large, and soon nobody asks the same
			time.AfterFunc(shareLife, func() { s.forgetAnswer(key, got) })
		}
	}
	select {
	case <-got.done:
		return got, got.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// sign answers from this box's own catalogue.
func (s *Service) sign(_ context.Context, q question, got *shared) (err error) {
	got.excerpt = s.Catalog.Excerpt(q.Topic, q.HistoryID)
	got.terms = s.rememberTerms(wire.Encode(got.excerpt.Terms), q.Topic, true)
	got.answer = answer{Excerpt: wire.Encode(got.excerpt), Terms: got.terms.encoded, TermsHash: got.terms.hash}
	got.answer.Seal, err = s.Signer.Sign(got.answer.statement())
	return err
}

// askParent checks the answer before it is shared, so a stolen box can only lose a question.
func (s *Service) askParent(ctx context.Context, q question, got *shared) error {
	parent := s.Parent()
	if parent == "" || q.Hops >= maxHops {
		return errNobodyAbove
	}
	held := s.termsFor(q.Topic)
	q.Hops++
	q.Has = nil
	for hash := range held {
		q.Has = append(q.Has, hash)
	}
	ctx, cancel := context.WithTimeout(ctx, excerptLife)
	defer cancel()
	a, err := wire.Ask[answer](ctx, s.Net, parent, peer.KindLedgerExcerpt, peer.Urgent, q)
	if err != nil {
		return err
	}
	if encoded, isHeld := held[a.TermsHash]; isHeld {
		a.Terms = encoded
	}
	if object.Sum(a.Terms) != a.TermsHash || !s.Signer.Verify(a.statement(), a.Seal) {
		return fmt.Errorf("ask %s for an excerpt: no trusted box has signed its answer", parent)
	}
	x, err := wire.Decode[object.Excerpt](a.Excerpt)
	if err != nil || !slices.Equal(wire.Encode(x.Topic), wire.Encode(q.Topic)) {
		return fmt.Errorf("ask %s for an excerpt: its answer is about another topic", parent)
	}
	got.terms = s.rememberTerms(a.Terms, q.Topic, true)
	x.Terms = got.terms.terms
	a.Terms = got.terms.encoded
	got.answer = a
	got.excerpt = &x
	got.signed = got.signed.Add(-min(max(a.Age, 0), excerptLife))
	return nil
}

// rememberTerms is decodeTerms, once for each text.
func (s *sharing) rememberTerms(encoded []byte, topic object.Topic, isSent bool) *knownTerms {
	hash := object.Sum(encoded)
	known, isKnown := s.terms.Get(hash)
	if !isKnown {
		known = decodeTerms(encoded)
		s.terms.Add(hash, known)
	}
	s.lastTerms.Add(termsKey{host: topic.Host, bucket: topic.Name.Bucket(), isSent: isSent}, hash)
	return known
}

// termsFor gives, by their hashes, the encoded terms that a topic's answer is likeliest to have.
func (s *sharing) termsFor(topic object.Topic) map[object.Hash][]byte {
	held := map[object.Hash][]byte{}
	for _, isSent := range [...]bool{false, true} {
		hash, _ := s.lastTerms.Get(termsKey{host: topic.Host, bucket: topic.Name.Bucket(), isSent: isSent})
		if known, isKnown := s.terms.Get(hash); isKnown {
			held[hash] = known.encoded
		}
	}
	return held
}

// places has an element for each piece of work that is in hand, or was begun within questionGap.
type places chan struct{}

func (p places) take() bool {
	select {
	case p <- struct{}{}:
		return true
	default:
		return false
	}
}

// leave frees a place that was taken at some time, but no sooner than questionGap after it.
func (p places) leave(taken time.Time) {
	time.AfterFunc(questionGap-time.Since(taken), func() { <-p })
}
