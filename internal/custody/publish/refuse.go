package publish

import (
	"context"

	"harborline.example/tidewater/internal/object"
)

// refuse frees the bytes of an upload that is certain never to commit. A holder that misses the message asks the ledger, and
// after an election that can't tell an upload with no entry from a lost one. So the refusal gets an entry, or the bytes would go to lost+found.
// One for lack of time or room gets none: those come by the thousand, and promise the client nothing.
func (u *upload) refuse(ctx context.Context, refusal error) {
	allHeard := u.withdraw(ctx)
	reason := object.AsRefusal(refusal).Reason
	if !allHeard && u.intent != nil && reason != object.NotNow && reason != object.NoRoom {
		go u.abortCommit(context.WithoutCancel(ctx))
	}
}
