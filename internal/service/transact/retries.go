package transact

import (
	"context"
	"slices"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// A call that has an Idempotency-Key leaves a receipt in the ledger, in the entry that makes its writes. A retry that finds it is given the
// first answer. A group's answers are one staged version, which has the floor and no name.

// A Key is a call's Idempotency-Key, in each scope in which a retry may come. It is nil if the call
// has none. A try leaves its receipts in all of them, and heeds those in any.
type Key []Scope

// A Scope is an Idempotency-Key at one service, or at one path of a site.
type Scope struct {
	ID object.ReceiptID
	// Request is a hash of what was asked, and by whom, so that the key is of no use for anything else.
	Request object.Hash
	// step is the one that this try needs.
	step int
}

// receipts gives one for each scope.
func (k Key) receipts(of func(Scope) object.ReceiptID) (ids []object.ReceiptID) {
	for _, scope := range k {
		ids = append(ids, of(scope))
	}
	return ids
}

// effectID is the receipt of a call that has taken effect.
func (s Scope) effectID() object.ReceiptID { return s.ID }

// ReceiptAtPath is the ID of an Idempotency-Key at a path of a site. It equals no ReceiptOf, since
// neither a name nor a header has a zero byte.
func ReceiptAtPath(bucket, path, key string) object.ReceiptID {
	return ReceiptOf(object.Name(bucket), path+"\x00"+key)
}

// ReceiptOf is the ID of an Idempotency-Key at a service.
func ReceiptOf(service object.Name, key string) object.ReceiptID {
	sum := object.Sum([]byte(string(service) + "\x00" + key))
	return object.ReceiptID(sum[:])
}

type keptAnswer struct {
	_     struct{} `cbor:",toarray"`
	ID    object.ReceiptID
	Asked object.Hash
	// Stdout is only in the row of a call's first scope. The rows of its others follow that.
	Stdout []byte
}

// claim waits until no other call at this box has a key in its first scope. That only saves runs:
// the ledger orders the tries.
func (m *Manager) claim(ctx context.Context, key Key) error {
	for key != nil {
		m.mu.Lock()
		rival, isTaken := m.keys[key[0].ID]
		if !isTaken {
			m.keys[key[0].ID] = make(chan struct{})
		}
		m.mu.Unlock()
		if !isTaken {
			break
		}
		select {
		case <-rival:
		case <-ctx.Done():
			return ErrStillRunning
		}
	}
	return nil
}

func (m *Manager) unclaim(key Key) {
	if key == nil {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	close(m.keys[key[0].ID])
	delete(m.keys, key[0].ID)
}

// answersOf gives the one file of a group's answers, or none if no call in it has a key.
func (b *bucket) answersOf(g group) ([]*file, error) {
	var answers []keptAnswer
	for _, m := range g.members {
		if !m.leavesReceipt() {
			continue
		}
		answer := m.answer
		for _, scope := range m.key {
			answers = append(answers, keptAnswer{ID: scope.ID, Asked: scope.Request, Stdout: answer})
			answer = nil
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
func (c *Call) IsRetry() bool { return HasAny(c.bucket.Ledger, c.key.receipts(Scope.effectID)) }

// Replay gives what the call that took effect under a key was answered, and the version that it wrote.
func (m *Manager) Replay(ctx context.Context, bucket string, key Key) (answer []byte, written object.Version, err error) {
	b := m.bucket(bucket)
	// The last scope is the client's own spelling, which no change of a rule affects.
	for place, scope := range slices.Backward(key) {
		if receipt, found := b.Ledger.Receipt(scope.ID); found {
			answer, err = b.replay(ctx, receipt, scope, place)
			return answer, receipt.Position, err
		}
	}
	return nil, 0, object.Refuse(object.NotNow, "a call with this Idempotency-Key took effect an hour ago, and its answer has just been dropped")
}

// replay finds the answer for a scope, which has a place in its Key.
func (b *bucket) replay(ctx context.Context, receipt object.Receipt, scope Scope, place int) ([]byte, error) {
	answers, err := b.readAnswers(ctx, receipt.Answers)
	if err != nil {
		return nil, object.Refuse(object.NotNow, "a call with this Idempotency-Key has taken effect, but its answer can't be read now: %v", err)
	}
	for row := place; row < len(answers); row++ {
		if answers[row].ID == scope.ID && answers[row].Asked == scope.Request {
			return answers[row-place].Stdout, b.Ledger.Save(ctx, receipt.Position)
		}
	}
	return nil, object.Refuse(object.KeyReused,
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
