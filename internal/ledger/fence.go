package ledger

import (
	"cmp"
	"context"

	"harborline.example/tidewater/internal/api/caller"
	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/voting"
	"harborline.example/tidewater/internal/object"
)

var errOvertaken = object.Refuse(object.NotNow, "another change came first, and this one's client may have given up by then; try again if it is still wanted")

// proposeFenced proposes a command until the ledger has a Result for it, or its caller can give it no later fence.
// If it fails after a proposal, it calls the command off.
func (w *Writer) proposeFenced(ctx context.Context, c catalog.Command) (voting.Receipt, error) {
	fenced, err := w.withCaller(ctx, c)
	if err != nil {
		return voting.Receipt{}, err
	}
	for {
		receipt, err := w.propose(ctx, fenced)
		if err != nil {
			w.callOffs.add(w.callOffOf(c))
			return receipt, err
		}
		if w.isSettled(fenced, receipt) {
			return receipt, nil
		}
		turnedBack := fenced.Fence.Position
		fenced, err = w.withCaller(ctx, c)
		if err != nil || fenced.Fence == nil || fenced.Fence.Position <= turnedBack {
			return receipt, w.withdraw(ctx, c, cmp.Or(err, errOvertaken))
		}
	}
}

// withdraw calls off a command that was turned back. A refusal which says that it never happens is passed on only once that is so.
func (w *Writer) withdraw(ctx context.Context, c catalog.Command, refusal error) error {
	w.callOffs.add(w.callOffOf(c))
	if object.AsRefusal(refusal).Reason == object.NotNow || w.awaitCallOffs(ctx) != nil {
		return errOvertaken
	}
	result, _ := w.catalog.Result(c.Until, c.Request())
	if result.Refused == 0 {
		return errOvertaken
	}
	return refusal
}

// isSettled reports whether a proposal was not turned back.
func (w *Writer) isSettled(c catalog.Command, receipt voting.Receipt) bool {
	result, hasResult := w.catalog.Result(c.Until, c.Request())
	hasExpired := c.Until < w.catalog.Summary().Tick
	return c.Fence == nil || hasExpired || hasResult && result.Position <= receipt.Position
}

// withCaller looks at a command's caller, and gives the command as it is to be proposed now. Every request passes through here.
func (w *Writer) withCaller(ctx context.Context, c catalog.Command) (_ catalog.Command, err error) {
	sender := c.Condition.Sender
	c.Condition.Sender = nil
	who, isClient := callerOf(ctx, c)
	var fence object.Fence
	if sender != nil && c.Guard() == catalog.ByFence {
		fence, err = sender.Fence(ctx.Done())
	}
	// This comes after the sender's wait, which may have been for a write that has now been given up.
	if err == nil && needsOrder(c) {
		err = w.awaitCallOffs(ctx)
	}
	if err != nil {
		return c, err
	}
	if sender == nil && c.Guard() >= catalog.ByFence {
		fence = who.FenceAt(w.view.Position())
	}
	if err := who.Verify(); err != nil {
		return c, err
	}
	if c.Guard() == catalog.ByWaiting && !fence.IsAwaited {
		return c, caller.ErrLeft
	}
	if !w.catalog.RoutesHold(who.Routes) {
		return c, object.ErrRouteChanged
	}
	c.Tokens = who.Tokens
	if w.view.Format() >= catalog.Format6 {
		c.Routes = who.Routes
	}
	if w.view.Format() >= catalog.Format7 && c.IsMarkedBy(who.Mark) {
		c.Mark = who.Mark
	}
	if (isClient || sender != nil) && c.TakesFence(w.view.Format()) {
		c.Fence = &fence
		c.Basis = who.Basis
	}
	return c, nil
}

// callerOf is the context's caller, unless the command is of a kind that is always the box's own.
func callerOf(ctx context.Context, c catalog.Command) (_ caller.Caller, isClient bool) {
	if c.Guard() == catalog.Unguarded {
		return caller.Caller{}, false
	}
	return caller.Of(ctx)
}

// mayRepeat reports whether a command that has had no answer may be sent again.
func mayRepeat(ctx context.Context, c catalog.Command) bool {
	who, _ := callerOf(ctx, c)
	if c.Guard() == catalog.ByWaiting {
		return who.VerifyAwaited() == nil
	}
	return true
}

// tellSender gives a write's client the version that it has become, or zero if the ledger has refused it.
func (w *Writer) tellSender(c catalog.Command) {
	result, hasResult := w.catalog.Result(c.Until, c.Request())
	switch {
	case c.Condition.Sender == nil || !hasResult:
	case result.Refused != 0:
		c.Condition.Sender.Committed(0)
	default:
		c.Condition.Sender.Committed(result.Position)
	}
}
