package service

import (
	"context"
	"errors"
	"slices"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/service/guest"
	"harborline.example/tidewater/internal/service/sandbox"
	"harborline.example/tidewater/internal/service/transact"
)

const (
	// maxRuns bounds how often one call is run, and leastRunTime must be left for another.
	maxRuns      = 32
	leastRunTime = 2 * time.Second
)

// An attempt is one run of a call.
type attempt struct {
	sandbox.Outcome
	files *files
	err   error
	// isShared is set if others may be given its answer.
	isShared bool
}

// attempt runs a call once, and commits nothing.
func (f *files) attempt(ctx context.Context, v *version, c *call) attempt {
	run := guest.Run{Env: c.Env, Stdin: c.Stdin, HasPowers: f.powers != nil}
	run.ClockError = time.Duration(time.Now().UnixNano() - f.services.Catalog.Now().UnixNano())
	if f.powers != nil {
		run.Writable = f.powers.Writable
	}
	f.call = c
	a := attempt{files: f}
	a.Outcome, a.err = v.program.Run(ctx, run, f.answer)
	if errors.Is(a.err, sandbox.ErrBusy) {
		return a
	}
	if f.jar.Recheck() {
		f.refusal = object.Refuse(object.NotNow, "this box has just found that the client has seen another ledger; try again")
	}
	if f.refusal != nil {
		a.err = f.refusal // whatever the service made of the error
	} else if a.err == nil {
		var answer response
		answer, a.err = parseResponse(a.Stdout)
		a.isShared = answer.sharedLifetime() > 0
	}
	return a
}

// transact runs a call in a bucket that has writable names. blank has come across nothing but the service.
// If another box took the call over, or it turns out to be a retry, that result is returned too.
func (s *Services) transact(ctx context.Context, h *hosted, v *version, c *call, blank func() *files) (attempt, *result) {
	t, err := s.Transactions.Begin(ctx, c.Name.Bucket(), c.idempotencyKey(), s.callerOf(c), !isSafe(c.variable("REQUEST_METHOD")))
	if err != nil {
		return attempt{files: blank(), err: err}, nil
	}
	defer t.End()
	for runs := 1; ; runs++ {
		f := blank()
		f.transaction = t
		t.BeginRun()
		refusal := t.CheckKey(ctx)
		if t.IsRetry() {
			return attempt{files: f}, new(s.replay(ctx, c))
		}
		if refusal != nil {
			return attempt{files: f, err: refusal}, nil
		}
		arbiter, isReady := s.readyArbiter(h)
		t.MayHandOver = isReady && !c.IsHandedOver
		a := f.attempt(ctx, v, c)
		if errors.Is(a.err, transact.ErrContended) {
			t.BeginRun() // which gives up its turn here
			if r, isTaken := s.handOver(ctx, h, arbiter, *c); isTaken {
				return a, &r
			}
			continue
		}
		a.err = a.settle(ctx)
		if conflict, isConflict := errors.AsType[*transact.Conflict](a.err); isConflict {
			if conflict.Elsewhere {
				s.prepareArbiter(h)
			}
			a.err = whyNotAgain(ctx, runs, c.hasSent)
			if a.err == nil {
				continue
			}
		}
		a.err = confirmUnwritten(ctx, t, c, t.Conclude(ctx, a.err))
		if a.err == nil || !t.IsRetry() {
			return a, nil
		}
		if c.hasSent {
			a.err = errRanBesideRetry
			return a, nil
		}
	}
}

// whyNotAgain follows a conflict. It doesn't say over what, since writable names are private.
func whyNotAgain(ctx context.Context, runs int, hasSent bool) error {
	deadline, _ := ctx.Deadline()
	switch {
	case hasSent:
		return object.Refuse(object.Conflict, "what it read had changed, so nothing was written, and it was not run again")
	case runs >= maxRuns || time.Until(deadline) < leastRunTime && runs > 1 || ctx.Err() != nil:
		return object.Refuse(object.Conflict, "what the service read kept changing, so nothing was written; try again")
	}
	return nil
}

// settle commits an attempt that went well. One that failed may have been misled by what it read, and is then a conflict too.
func (a attempt) settle(ctx context.Context) error {
	f := a.files
	if _, isConflict := errors.AsType[*transact.Conflict](a.err); isConflict || errors.Is(a.err, sandbox.ErrBusy) {
		return a.err
	}
	if a.err != nil {
		conflict, isConflict := errors.AsType[*transact.Conflict](f.transaction.Verify(ctx))
		if isConflict && !f.call.hasSent && object.AsRefusal(a.err).Reason != object.ServiceTimedOut {
			return conflict
		}
		return a.err
	}
	changes := transact.Changes{Files: a.Files, Removed: a.Removed, Appends: a.Appends, Sources: a.Sources}
	if slices.ContainsFunc(changes.Keys(), func(key string) bool { return !guest.IsKey(key) || !f.powers.IsWritable(key) }) {
		return object.Refuse(object.ServiceFailed, "the service wrote to a name that is too long, or not writable, so nothing was written")
	}
	if !changes.IsEmpty() {
		if err := f.checkRight(); err != nil {
			return err
		}
	}
	written, err := f.transaction.Commit(ctx, changes, a.Stdout)
	if written != 0 {
		f.noteWritable(written)
	}
	return err
}

// isRepeatable reports whether a call may be run again when it is unknown whether it ran.
func (c *call) isRepeatable(powers *object.Powers) bool {
	switch {
	case powers.MayFetch():
		return false
	case powers.MayWrite():
		return c.variable(keyVariable) != ""
	}
	return idempotent(c.variable("REQUEST_METHOD"))
}
