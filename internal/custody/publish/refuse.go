package publish

import (
	"context"

	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
)

// refuse frees the bytes of an upload that is certain never to commit, and returns what its client may be told.
//
// A holder that misses the message asks the ledger, and after an election that can't tell an upload with no entry from a lost one, whose
// bytes go to lost+found. A 4xx or a 507 promises that they are published nowhere. So it is given only once every holder has heard, or the
// refusal has an entry. One for lack of time gets none: those come by the thousand, and promise the client no such thing.
func (u *upload) refuse(ctx context.Context, refusal error) error {
	allHeard := u.withdraw(ctx)
	reason := object.AsRefusal(refusal).Reason
	if allHeard || u.intent == nil || reason == object.NotNow {
		return refusal
	}
	ctx = context.WithoutCancel(ctx)
	recording, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	err := recommit(recording, u.cfg.Ledger, u.draft, u.ticket)
	_, outcome := u.cfg.Ledger.Outcome(u.draft.Upload, u.ticket) // the commit's own entry may have refused it, for any reason
	if outcome == ledger.Never || err != nil && object.AsRefusal(err).Reason == object.ConditionFailed {
		return refusal
	}
	go u.abortCommit(ctx)
	return object.Refuse(object.NotNow, "the upload was refused (%v), but the ledger could not record that; try again", refusal)
}
