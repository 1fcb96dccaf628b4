package api

import (
	"context"
	"hash"
	"io"
	"time"

	"harborline.example/tidewater/internal/object"
)

// A Stager makes large versions of pieces that come in separate requests. A Publisher needs none
// for a body that comes in one.
type Stager interface {
	// FileBytes is the most that a version may have and yet be one file.
	FileBytes() int64
	// Hold takes up a staging for a version of a name. It need not be open yet. While it is, its
	// lease is renewed, until Abandon. If the box is away for nearly as long as that, it ends.
	Hold(name object.Name, id object.StagingID, lease time.Duration) Staging
	// HasEnded reports whether a staging that was once opened is no longer, on the ledger's latest word.
	HasEnded(ctx context.Context, name object.Name, id object.StagingID) bool
	// Abort ends a staging for the context's caller, and reports whether it was open. It fails unless
	// the ledger, at its latest, would take that caller's order.
	Abort(ctx context.Context, name object.Name, id object.StagingID) (wasOpen bool, _ error)
}

// A Staging has the parts of a large version on its way in.
type Staging interface {
	// Open may be repeated. It refuses with object.TooLarge while the network is being upgraded.
	Open(context.Context) error
	// Save gives one piece a floor, as parts. It reads the body to io.EOF. Parts that turn out not
	// to be needed are erased when the staging ends.
	Save(ctx context.Context, piece int, size int64, body io.Reader) ([]object.Part, error)
	// Copy writes a part's verified bytes.
	Copy(ctx context.Context, part object.Part, to io.Writer) error
	// Join makes u the upload of some parts, end to end. Publishing that ends the staging.
	Join(ctx context.Context, u *Upload, parts []object.Part) error
	// Abandon erases the parts that no version has. It doesn't wait for a ledger that is away.
	Abandon()
}

// ErrStagingEnded is the error of a Staging that has been committed or aborted, or whose lease has run out.
var ErrStagingEnded = object.Refuse(object.NotNow, "the upload was aborted, or given up while this box was out of touch, so nothing was published; send it again")

// A Joined is a version's bytes, saved as parts.
type Joined struct {
	Manifest object.Manifest
	Root     object.Hash
}

// Digests are those of a body that has ended. More may be written to MD5.
type Digests struct {
	MD5    hash.Hash
	Chunks object.ChunkHashes
}
