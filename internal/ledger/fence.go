package ledger

import (
	"context"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/proviso"
	"harborline.example/tidewater/internal/ledger/voting"
	"harborline.example/tidewater/internal/object"
)

// errOvertaken hides the reason for a refusal that follows a proposal. That may be one which says that the write never happens,
// and until the write has been called off, nobody can know so.
var errOvertaken = object.Refuse(object.NotNow, "another write came first, and this one's client or token had gone by then")

// proposeFenced proposes a command until the ledger has a Result for it, or its client is no longer there to give it a later fence.
// If it fails after a proposal, it calls the command off.
func (l *Ledger) proposeFenced(ctx context.Context, c catalog.Command) (voting.Receipt, error) {
	fenced, err := l.withFence(ctx, c)
	if err != nil {
		return voting.Receipt{}, err
	}
	for {
		receipt, err := l.propose(ctx, fenced)
		if err == nil && l.isSettled(fenced, receipt) {
			return receipt, nil
		}
		if err == nil {
			fenced, err = l.withFence(ctx, c)
			if err == nil {
				continue
			}
			err = errOvertaken
		}
		l.callOffs.add(l.callOffOf(c))
		return receipt, err
	}
}

// isSettled reports whether a proposal was not turned back.
func (l *Ledger) isSettled(c catalog.Command, receipt voting.Receipt) bool {
	result, hasResult := l.catalog.Result(c.Until, c.Request())
	hasExpired := c.Until < l.catalog.Summary().Tick
	return c.Fence == nil || hasExpired || hasResult && result.Position <= receipt.Position
}

// withFence looks at a command's client, if it has one, and gives the command as it is to be proposed now.
func (l *Ledger) withFence(ctx context.Context, c catalog.Command) (_ catalog.Command, err error) {
	sender := c.Condition.Sender
	c.Condition.Sender = nil
	var fence object.Fence
	if sender != nil {
		fence, err = sender.Fence(ctx.Done())
		if err != nil {
			return c, err
		}
	}
	// This comes after the sender's wait, which may have been for a write that has now been given up.
	if err := l.awaitCallOffs(ctx); err != nil {
		return c, err
	}
	isOrder := canBeUndone(c.Op) && proviso.Has(ctx)
	if isOrder {
		fence.Position = l.Position() // before the look, so the client was still waiting when the ledger had got this far
	}
	if err := checkProviso(ctx, c); err != nil {
		return c, err
	}
	switch {
	case sender == nil && !isOrder:
	case l.Format() >= catalog.Format4:
		c.Fence = &fence
	case sender != nil && !fence.IsAwaited:
		c.Condition.Below = fence.Position + 1 // which every build tests
	}
	return c, nil
}

// tellSender gives a write's client the version that it has become, or zero if the ledger has refused it.
func (l *Ledger) tellSender(c catalog.Command) {
	result, hasResult := l.catalog.Result(c.Until, c.Request())
	switch {
	case c.Condition.Sender == nil || !hasResult:
	case result.Refused != 0:
		c.Condition.Sender.Committed(0)
	default:
		c.Condition.Sender.Committed(result.Position)
	}
}
