package publish

import (
	"time"

	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// A piece is a KindStage request. The first to arrive, whichever it is, starts the stage,
// so an object of one chunk is saved by one message to each holder.
type piece struct {
	Upload object.UploadID `cbor:"1,keyasint"`
	// Reserve is the object's size, or zero if that isn't known yet.
	Reserve int64  `cbor:"2,keyasint,omitempty"`
	Offset  int64  `cbor:"3,keyasint,omitempty"`
	Bytes   []byte `cbor:"4,keyasint,omitempty"`
	// Seal is sent once every other piece has its receipt.
	Seal *seal `cbor:"5,keyasint,omitempty"`
	// Take stands in for Bytes.
	Take *take `cbor:"6,keyasint,omitempty"`
	// Intent is sent only by 0.3.0, after a commit. It is ignored, since a refusal would fail that.
	Intent []byte `cbor:"7,keyasint,omitempty"`
	// Label is set if Bytes have been ordered, and the holder is to pass them on in its site.
	Label []byte `cbor:"98,keyasint,omitempty"`
}

// A take tells a holder to get a piece's bytes from another holder.
type take struct {
	From   roster.Box         `cbor:"1,keyasint"`
	Length int                `cbor:"2,keyasint"`
	Sum    object.ChunkHashes `cbor:"3,keyasint"` // of this chunk alone
}

// A relay is a KindRelay request, for bytes of an upload that is still staged. The reply is the
// bytes.
type relay struct {
	Upload object.UploadID `cbor:"1,keyasint"`
	Offset int64           `cbor:"2,keyasint,omitempty"`
	Length int             `cbor:"3,keyasint"`
}

type seal struct {
	Size   int64         `cbor:"1,keyasint"`
	Root   object.Hash   `cbor:"2,keyasint"`
	Ticket ledger.Ticket `cbor:"3,keyasint"`
	// Intent is signed.
	Intent []byte `cbor:"76,keyasint,omitempty"`
}

// A receipt answers a piece.
type receipt struct {
	// FloorBytes leaves out this upload, which the publisher adds when it sees the record.
	FloorBytes int64 `cbor:"1,keyasint,omitempty"`
	Full       bool  `cbor:"2,keyasint,omitempty"`
	// Taken says that a take succeeded. If not, the stage is as it was, and needs the bytes
	// themselves.
	Taken bool `cbor:"3,keyasint,omitempty"`
	// Fault says why a disk that is failing took nothing. Full is set too, for a publisher that
	// knows no better.
	Fault string `cbor:"4,keyasint,omitempty"`
	// Took is how long the holder had the piece, which is no fault of the link's.
	Took time.Duration `cbor:"5,keyasint,omitempty"`
	// TrashInTheWay says that the box is Full only for the files that it holds since a rule erased
	// them.
	TrashInTheWay bool `cbor:"6,keyasint,omitempty"`
}

// An unstage is a KindUnstage request.
type unstage struct {
	Upload object.UploadID `cbor:"1,keyasint"`
	// Never says that the upload is certain never to commit. Without it a sealed copy
	// stays, since it may be a floor copy by now, and only custody may remove one of those.
	Never bool `cbor:"2,keyasint,omitempty"`
	// Again says that the upload may be sent afresh, so its pieces are no longer to be turned away.
	Again bool `cbor:"3,keyasint,omitempty"`
}

// A readBack is a KindReadBack request, for a chunk of a sealed upload. The reply is the chunk.
type readBack struct {
	Upload object.UploadID `cbor:"1,keyasint"`
	Size   int64           `cbor:"2,keyasint"`
	Root   object.Hash     `cbor:"3,keyasint"`
	Index  int             `cbor:"4,keyasint,omitempty"`
}
