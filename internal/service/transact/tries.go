package transact

import (
	"context"
	"fmt"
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

var (
	errStillRunning = object.Refuse(object.NotNow, "another call with this Idempotency-Key is still running; try again")
	errSuperseded   = object.Refuse(object.NotNow, "another call with this Idempotency-Key has overtaken this one; try again")
)

func (k *Key) stepID(step int) object.ReceiptID {
	return ReceiptOf("", fmt.Sprintf("%x step %d", k.ID, step))
}

func (k *Key) leaseID(step int, period int64) object.ReceiptID {
	return ReceiptOf("", fmt.Sprintf("%x step %d period %d", k.ID, step, period))
}

func (k *Key) conflictID(step int) object.ReceiptID {
	return ReceiptOf("", fmt.Sprintf("%x step %d conflict", k.ID, step))
}

// endID is the receipt by which a try says that it has an outcome for its client.
func (k *Key) endID(client *Client) object.ReceiptID {
	return ReceiptOf("", fmt.Sprintf("%x end %q %d %d", k.ID, client.Box, client.Process, client.ID))
}

func (m *Manager) has(id object.ReceiptID) bool {
	_, found := m.Ledger.Receipt(id)
	return found
}

func (m *Manager) period() int64 { return m.Ledger.Now().UnixNano() / int64(leasePeriod) }

// nextStep is one that no try has taken, as far as this box knows.
func (m *Manager) nextStep(key *Key) int {
	free := 0
	for m.has(key.stepID(free)) {
		free = 2*free + 1
	}
	return sort.Search(free, func(step int) bool { return !m.has(key.stepID(step)) })
}

// isSuperseded reports whether a try can no longer have an effect.
func (m *Manager) isSuperseded(key *Key) bool {
	return key != nil && (m.has(key.ID) || m.has(key.stepID(key.step)))
}

// CheckKey refuses a run for the sake of another try with its key.
func (c *Call) CheckKey(ctx context.Context) error {
	if c.bucket.isSuperseded(c.key) {
		return errSuperseded
	}
	if c.key == nil || c.key.step == 0 {
		return nil
	}
	now := c.bucket.period()
	for period := now - leasePeriods; period <= now+1; period++ { // the other box's date may be a little ahead
		if c.bucket.has(c.key.leaseID(c.key.step-1, period)) {
			return errStillRunning
		}
	}
	if !c.mayFollowSteps(ctx) {
		return errSuperseded
	}
	return nil
}

// mayFollowSteps judges the steps that a try's box had not heard of when it came. It may be a prompt retry, or have lain at a paused box since before them.
// So none may be a 409's, or have an outcome for this same client, and the client must still be waiting.
func (c *Call) mayFollowSteps(ctx context.Context) bool {
	client := c.caller.Client
	var latest object.Version
	for step := c.key.step - 1; step >= 0 && client != nil; step-- {
		taken, _ := c.bucket.Ledger.Receipt(c.key.stepID(step))
		if taken.Position <= client.Fence {
			break
		}
		if c.bucket.has(c.key.conflictID(step)) {
			return false
		}
		latest = max(latest, taken.Position)
	}
	return latest == 0 || !c.bucket.has(c.key.endID(client)) && c.caller.Look(ctx, *client, latest).IsWaiting
}

// leaseKey makes this the only try that may send requests.
func (c *Call) leaseKey(ctx context.Context) error {
	if c.key == nil || c.hasLease {
		return nil
	}
	err := c.takeStep(ctx, c.key.leaseID(c.key.step, c.bucket.period()))
	c.hasLease = err == nil
	return err
}

func (c *Call) takeStep(ctx context.Context, also ...object.ReceiptID) error {
	step := object.Transaction{Receipts: append(also, c.key.stepID(c.key.step))}
	_, err := c.bucket.Ledger.Transact(caller.Itself(ctx), c.bucket.name, step)
	switch {
	case err == nil:
		next := *c.key // a queue may still refer to the old one
		next.step++
		c.key = &next
		return nil
	case object.AsRefusal(err).Reason == object.Conflict:
		return errSuperseded
	}
	return object.Refuse(object.NotNow, "this box can't tell what has become of other calls with this Idempotency-Key; try again")
}

func (c *Call) endLease(ctx context.Context) error {
	if c.caller.Client == nil {
		return c.takeStep(ctx)
	}
	return c.takeStep(ctx, c.key.endID(c.caller.Client))
}

// Conclude follows a call's last run, and gives its outcome. A conflict stands only once no earlier try can take effect.
func (c *Call) Conclude(ctx context.Context, outcome error) error {
	switch {
	case c.key == nil || c.IsRetry():
	case outcome != nil && object.AsRefusal(outcome).Reason == object.Conflict:
		err := c.takeStep(ctx, c.key.conflictID(c.key.step))
		if err != nil {
			return err
		}
	case c.hasLease:
		_ = c.endLease(ctx) // failing that, the lease lapses
	}
	return outcome
}
