package publish

import (
	"context"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

// Check refuses an upload of any size for what can be known before its body is read.
func (p *Publisher) Check(ctx context.Context, in api.Upload) error {
	if err := object.CheckOwnBucket(in.Name.Bucket()); err != nil {
		return err
	}
	if err := p.awaitLeader(ctx); err != nil || in.Joined != nil {
		return err
	}
	return p.checkRoom(in, max(in.Size, 0))
}

// join completes the draft of a large version, whose parts are saved already.
func (u *upload) join() {
	u.draft.Manifest = u.in.Joined.Manifest
	u.draft.Root = u.in.Joined.Root
	u.draft.Size = u.in.Size
	u.ticket = u.cfg.Ledger.Ticket(ticketLifetime + u.in.Patience)
}

// becomePart turns the upload into a part's, if its body has turned out to be the start of a large
// version. It leaves alone the fields that describe the bytes, which may be on their way to a holder.
func (u *upload) becomePart() error {
	if u.in.Instead == nil {
		return nil
	}
	part, err := u.in.Instead(api.Digests{MD5: u.body.md5, Chunks: u.body.hashes})
	if part != nil {
		u.in = *part
		u.describe()
	}
	return err
}
