package transact

import (
	"context"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// A call that has an Idempotency-Key leaves a receipt in the ledger, in the entry that makes its writes. A retry that finds it is given the
// first answer. A group's answers are one staged version, which has the floor and no name.

// A Key is a call's Idempotency-Key.
type Key struct {
	ID object.ReceiptID
	// Request is a hash of what was asked, and by whom, so that the key is of no use for anything else.
	Request object.Hash
	// WithLink is Request as format 4 saved it, with the URL's signature.
	WithLink object.Hash
	// step is the one that this try needs.
	step int
}

// ReceiptOf is the ID of an Idempotency-Key at a service.
func ReceiptOf(service object.Name, key string) object.ReceiptID {
	sum := object.Sum([]byte(string(service) + "\x00" + key))
	return object.ReceiptID(sum[:])
}

type keptAnswer struct {
	_      struct{} `cbor:",toarray"`
	ID     object.ReceiptID
	Asked  object.Hash
	Stdout []byte
}

// claim waits until no other call at this box has a key.
func (m *Manager) claim(ctx context.Context, key *Key) error {
	for key != nil {
		m.mu.Lock()
		rival, isTaken := m.keys[key.ID]
		if !isTaken {
			m.keys[key.ID] = make(chan struct{})
		}
		m.mu.Unlock()
		if !isTaken {
			break
		}
		select {
		case <-rival:
		case <-ctx.Done():
			return errStillRunning
		}
	}
	return nil
}

func (m *Manager) unclaim(key *Key) {
	if key == nil {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	close(m.keys[key.ID])
	delete(m.keys, key.ID)
}

// answersOf gives the one file of a group's answers, or none if no call in it has a key.
func (b *bucket) answersOf(g group) ([]*file, error) {
	var answers []keptAnswer
	for _, m := range g.members {
		if m.leavesReceipt() {
			answers = append(answers, keptAnswer{ID: m.key.ID, Asked: m.key.Request, Stdout: m.answer})
		}
	}
	if len(answers) == 0 {
		return nil, nil
	}
	sealed, err := b.Key.Seal(b.answersPurpose(), wire.Encode(answers))
	return []*file{{key: object.AnswersKey, bytes: sealed}}, err
}

func (b *bucket) answersPurpose() string { return "answers " + b.name }

// IsRetry reports whether a call with this one's key has taken effect.
func (c *Call) IsRetry() bool { return c.key != nil && c.bucket.has(c.key.ID) }

// Replay gives what the call that took effect under a key was answered, and the version that it wrote.
func (m *Manager) Replay(ctx context.Context, bucket string, key *Key) (answer []byte, written object.Version, err error) {
	b := m.bucket(bucket)
	receipt, found := b.Ledger.Receipt(key.ID)
	if !found {
		return nil, 0, object.Refuse(object.NotNow, "a call with this Idempotency-Key took effect an hour ago, and its answer has just been dropped")
	}
	answers, err := b.readAnswers(ctx, receipt.Answers)
	if err != nil {
		return nil, 0, object.Refuse(object.NotNow, "a call with this Idempotency-Key has taken effect, but its answer can't be read now: %v", err)
	}
	for _, kept := range answers {
		if kept.ID == key.ID && (kept.Asked == key.Request || kept.Asked == key.WithLink) {
			return kept.Stdout, receipt.Position, b.Ledger.Save(ctx, receipt.Position)
		}
	}
	return nil, 0, object.Refuse(object.KeyReused,
		"a call with this Idempotency-Key has taken effect, and had another method, URL, body, Authorization or cookie; this one was not run")
}

func (b *bucket) readAnswers(ctx context.Context, staged object.Version) ([]keptAnswer, error) {
	sealed, err := b.ReadStaged(ctx, staged)
	if err != nil {
		return nil, err
	}
	encoded, err := b.Key.Open(b.answersPurpose(), sealed)
	if err != nil {
		return nil, err
	}
	return wire.DecodeOwn[[]keptAnswer](encoded)
}
