package orders

import (
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// A request is a KindOrder, which places an order or renews it, or a KindOrderRegister. It is always for its sender alone.
type request struct {
	Series object.Series `cbor:"1,keyasint"`
	// Speed is the sender's uplink's, in bytes a second.
	Speed uint64 `cbor:"2,keyasint,omitempty"`
	// Insists says that every box to which the sender was referred has failed it.
	Insists bool `cbor:"3,keyasint,omitempty"`
	// Below are some of the other sites that the sender feeds.
	Below []roster.Site `cbor:"4,keyasint,omitempty"`
	// Level is how many registrars the sender would ask after this one.
	Level int `cbor:"5,keyasint,omitempty"`
	// PeriodMs is how soon the sender will renew the order.
	PeriodMs uint32 `cbor:"6,keyasint,omitempty"`
}

// An answer is to a request.
type answer struct {
	// Path is set if the order was taken. It has the boxes from the top of the tree down to the one that answers.
	Path []roster.Box `cbor:"1,keyasint,omitempty"`
	// Others are boxes to ask instead.
	Others []referral `cbor:"2,keyasint,omitempty"`
	// IsRegistered says that a registrar will introduce the asker to others.
	IsRegistered bool `cbor:"3,keyasint,omitempty"`
}

type referral struct {
	_     struct{} `cbor:",toarray"`
	Box   roster.Box
	Speed uint64
}

// An end is a KindOrderEnd, by which a child leaves its parent, or a parent sends a child away.
type end struct {
	Series object.Series `cbor:"1,keyasint"`
	// Lapsed tells a registrar that the sender has no order any more.
	Lapsed bool `cbor:"2,keyasint,omitempty"`
}

// A part is a KindParcel: one chunk of an upload or, with no Data, word that the chunks are on their way.
// Each has the label, since parts may overtake each other.
type part struct {
	Upload object.UploadID `cbor:"1,keyasint"`
	Label  []byte          `cbor:"2,keyasint"`
	Index  int             `cbor:"3,keyasint,omitempty"`
	Data   []byte          `cbor:"4,keyasint,omitempty"`
}

// A label lets any box check an upload's chunks before there is a record.
type label struct {
	// Intent is signed by the publisher, and has the name, the size and the root.
	Intent []byte             `cbor:"1,keyasint"`
	Hashes object.ChunkHashes `cbor:"2,keyasint"`
	// Saved are the sites of the floor's holders. They have the chunks from those, and their parents send none.
	Saved []roster.Site `cbor:"3,keyasint,omitempty"`
	// Key tells a holder which of its site-mates to pass them to.
	Key object.LeadKey `cbor:"4,keyasint,omitempty"`
}
