package ledger

import (
	"cmp"
	"fmt"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// intentPrefix keeps a signature on an intent from being good for anything else.
const intentPrefix = "tidewater publish intent\x00"

// An Intent is a trusted box's word that some bytes were meant to be published. Each holder keeps it with its copy, so that
// the copy says what it is though no ledger has its record.
type Intent struct {
	// Record describes the bytes. It has a Version only if it had been committed when this was signed.
	Record object.Record `cbor:"1,keyasint"`
	Ticket Ticket        `cbor:"2,keyasint"`
	// UploadedUnixMs is when the bytes came. It dates them in lost+found, and orders nothing.
	UploadedUnixMs int64 `cbor:"3,keyasint,omitempty"`
}

// Provenance is where the intent was signed.
func (i Intent) Provenance() Provenance {
	return Provenance{Upload: i.Record.Upload, Version: i.Record.Version, Ticket: i.Ticket}
}

// SignIntent gives the signed form of an intent. It fails on an ordinary box.
func (e *Evidence) SignIntent(r object.Record, t Ticket) ([]byte, error) {
	uploadedMs := cmp.Or(r.PublishedUnixMs, e.calendar.Now().UnixMilli())
	var partOf object.Slot
	if r.Name.IsPart() {
		partOf.Staging = r.Slot.Staging
	}
	body := wire.Encode(Intent{Ticket: t, UploadedUnixMs: uploadedMs, Record: object.Record{
		Name:        r.Name,
		Version:     r.Version,
		Size:        r.Size,
		Root:        r.Root,
		Upload:      r.Upload,
		ContentType: r.ContentType,
		MD5:         r.MD5,
		Parts:       r.Parts,
		Meta:        r.Meta,
		Tags:        r.Tags,
		Slot:        partOf,
		Unvetted:    r.IsUnvetted(),
	}})
	if len(body) > maxCommandBytes {
		return nil, object.Refuse(object.TooLarge, "a ledger entry may have at most %d bytes", maxCommandBytes)
	}
	signature, err := e.config.Signer.Sign(append([]byte(intentPrefix), body...))
	if err != nil {
		return nil, fmt.Errorf("sign the intent to publish %s: %w", r.Name, err)
	}
	return wire.Encode(signedIntent{Body: body, Signature: signature}), nil
}

type signedIntent struct {
	_               struct{} `cbor:",toarray"`
	Body, Signature []byte
}

// ReadIntent reads what SignIntent gave, if a trusted box of this network signed it.
func (e *Evidence) ReadIntent(data []byte) (_ Intent, isSigned bool) {
	signed, err := wire.Decode[signedIntent](data)
	if err != nil || !e.config.Signer.Verify(append([]byte(intentPrefix), signed.Body...), signed.Signature) {
		return Intent{}, false
	}
	intent, err := wire.Decode[Intent](signed.Body)
	return intent, err == nil
}
