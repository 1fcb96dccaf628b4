package transact

import (
	"context"
	"fmt"
	"slices"
	"sort"
	"time"

	"harborline.example/tidewater/internal/api/caller"
	"harborline.example/tidewater/internal/object"
)

// Tries with one Idempotency-Key may run at several boxes at once, so the ledger orders them. A key has numbered steps, each a receipt
// that only one entry can leave. A try takes the next step in order to write, to send its first request, or to be answered 409.
// That ends every other try that is under way, since each needs that same step.

const (
	// A try that takes a step in order to send also leaves a receipt for that period of the ledger's date.
	// No other try begins until it takes another step, or leasePeriods more have passed, which outlast a call and its commit.
	leasePeriod  = 5 * time.Second
	leasePeriods = 4
)

// ErrStillRunning refuses a try while another with its key is under way.
var ErrStillRunning = object.Refuse(object.NotNow, "another call with this Idempotency-Key is still running; try again")

var errSuperseded = object.Refuse(object.NotNow, "another call with this Idempotency-Key has overtaken this one; try again")

// Receipts is the part of the ledger that orders tries.
type Receipts interface {
	Receipt(object.ReceiptID) (object.Receipt, bool)
	Now() time.Time
}

func (s Scope) stepID(step int) object.ReceiptID {
	return ReceiptOf("", fmt.Sprintf("%x step %d", s.ID, step))
}

// neededID is the receipt of the step that this try needs.
func (s Scope) neededID() object.ReceiptID { return s.stepID(s.step) }

func (s Scope) leaseID(step int, period int64) object.ReceiptID {
	return ReceiptOf("", fmt.Sprintf("%x step %d period %d", s.ID, step, period))
}

func (s Scope) conflictID(step int) object.ReceiptID {
	return ReceiptOf("", fmt.Sprintf("%x step %d conflict", s.ID, step))
}

// endID is the receipt by which a try says that it has an outcome for its client.
func (s Scope) endID(client *Client) object.ReceiptID {
	return ReceiptOf("", fmt.Sprintf("%x end %q %d %d", s.ID, client.Box, client.Process, client.ID))
}

// HasAny reports whether the ledger has one of some receipts.
func HasAny(ledger Receipts, ids []object.ReceiptID) bool {
	return slices.ContainsFunc(ids, func(id object.ReceiptID) bool { return has(ledger, id) })
}

func has(ledger Receipts, id object.ReceiptID) bool {
	_, found := ledger.Receipt(id)
	return found
}

func periodOf(ledger Receipts) int64 { return ledger.Now().UnixNano() / int64(leasePeriod) }

// IsSending reports whether a try with a key, which has some IDs, holds the lease to send requests.
func IsSending(ledger Receipts, ids []object.ReceiptID) bool {
	return slices.ContainsFunc(ids, func(id object.ReceiptID) bool { return Scope{ID: id}.atNextStep(ledger).isLeased(ledger) })
}

// isLeased reports whether the step before this try's was taken in order to send, and has not lapsed.
func (s Scope) isLeased(ledger Receipts) bool {
	now := periodOf(ledger)
	for period := now - leasePeriods; s.step > 0 && period <= now+1; period++ { // the other box's date may be a little ahead
		if has(ledger, s.leaseID(s.step-1, period)) {
			return true
		}
	}
	return false
}

// atNextStep gives a scope the step that no try has taken, as far as this box knows.
func (s Scope) atNextStep(ledger Receipts) Scope {
	free := 0
	for has(ledger, s.stepID(free)) {
		free = 2*free + 1
	}
	s.step = sort.Search(free, func(step int) bool { return !has(ledger, s.stepID(step)) })
	return s
}

func (m *Manager) atNextStep(key Key) Key {
	key = slices.Clone(key)
	for i, scope := range key {
		key[i] = scope.atNextStep(m.Ledger)
	}
	return key
}

// isSuperseded reports whether a try can no longer have an effect.
func (m *Manager) isSuperseded(key Key) bool {
	return HasAny(m.Ledger, key.receipts(Scope.effectID)) || HasAny(m.Ledger, key.receipts(Scope.neededID))
}

// CheckKey refuses a run for the sake of another try with its key.
func (c *Call) CheckKey(ctx context.Context) error {
	if c.bucket.isSuperseded(c.key) {
		return errSuperseded
	}
	for _, scope := range c.key {
		if scope.isLeased(c.bucket.Ledger) {
			return ErrStillRunning
		}
		if !c.mayFollowSteps(ctx, scope) {
			return errSuperseded
		}
	}
	return nil
}

// mayFollowSteps judges the steps that a try's box had not heard of when it came. It may be a prompt retry, or have lain at a paused box since before them.
// So none may be a 409's, or have an outcome for this same client, and the client must still be waiting.
func (c *Call) mayFollowSteps(ctx context.Context, scope Scope) bool {
	client := c.caller.Client
	var latest object.Version
	for step := scope.step - 1; step >= 0 && client != nil; step-- {
		taken, _ := c.bucket.Ledger.Receipt(scope.stepID(step))
		if taken.Position <= client.Fence {
			break
		}
		if has(c.bucket.Ledger, scope.conflictID(step)) {
			return false
		}
		latest = max(latest, taken.Position)
	}
	return latest == 0 || !has(c.bucket.Ledger, scope.endID(client)) && c.caller.Look(ctx, *client, latest).IsWaiting
}

// leaseKey makes this the only try that may send requests.
func (c *Call) leaseKey(ctx context.Context) error {
	if c.key == nil || c.hasLease {
		return nil
	}
	period := periodOf(c.bucket.Ledger)
	err := c.takeStep(ctx, func(s Scope) object.ReceiptID { return s.leaseID(s.step, period) })
	c.hasLease = err == nil
	return err
}

// takeStep takes the next step in each scope. also, unless nil, gives a further receipt for each.
func (c *Call) takeStep(ctx context.Context, also func(Scope) object.ReceiptID) error {
	step := object.Transaction{Receipts: c.key.receipts(Scope.neededID)}
	if also != nil {
		step.Receipts = append(c.key.receipts(also), step.Receipts...)
	}
	_, err := c.bucket.Ledger.Transact(caller.Itself(ctx), c.bucket.name, step)
	switch {
	case err == nil:
		c.key = slices.Clone(c.key) // a queue may still refer to the old one
		for i := range c.key {
			c.key[i].step++
		}
		return nil
	case object.AsRefusal(err).Reason == object.Conflict:
		return errSuperseded
	}
	return object.Refuse(object.NotNow, "this box can't tell what has become of other calls with this Idempotency-Key; try again")
}

func (c *Call) endLease(ctx context.Context) error {
	if c.caller.Client == nil {
		return c.takeStep(ctx, nil)
	}
	return c.takeStep(ctx, func(s Scope) object.ReceiptID { return s.endID(c.caller.Client) })
}

// Conclude follows a call's last run, and gives its outcome. A conflict stands only once no earlier try can take effect.
func (c *Call) Conclude(ctx context.Context, outcome error) error {
	switch {
	case c.key == nil || c.IsRetry():
	case outcome != nil && object.AsRefusal(outcome).Reason == object.Conflict:
		err := c.takeStep(ctx, func(s Scope) object.ReceiptID { return s.conflictID(s.step) })
		if err != nil {
			return err
		}
	case c.hasLease:
		_ = c.endLease(ctx) // failing that, the lease lapses
	}
	return outcome
}
