package repair

import (
	"context"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
)

// Boxes that follow two different ledgers have one roster, and use the same numbers for different objects. Neither may
// take a copy from the other, or count the other's as a reason to let its own go: the other's ledger may erase it.

// A subject says what the sender of a request means by a version's number.
type subject struct {
	// Place is where the sender's ledger is.
	Place  ledger.Place    `cbor:"1,keyasint,omitzero"`
	Upload object.UploadID `cbor:"2,keyasint,omitzero"`
}

// withSubject completes a request, if it is of a kind that has one.
func (rp *Repairer) withSubject(request any) any {
	subjectOf := func(v object.Version) subject {
		rec, _ := rp.cfg.Ledger.Lookup(v)
		return subject{Place: rp.cfg.Ledger.Here(), Upload: rec.Upload}
	}
	switch r := request.(type) {
	case copyReport:
		r.Subject = subjectOf(r.Version)
		return r
	case adoption:
		r.Subject = subjectOf(r.Version)
		return r
	}
	return request
}

// agrees reports whether the sender of a request follows this box's history, and so means the same by a version.
func (rp *Repairer) agrees(ctx context.Context, v object.Version, s subject) bool {
	if !rp.cfg.Ledger.Shares(ctx, s.Place) {
		return false
	}
	rec, found := rp.cfg.Ledger.Lookup(v)
	return !found || s.Upload == (object.UploadID{}) || s.Upload == rec.Upload
}

// answerRival says only what is true in any history: whether this box has a file of that upload. It vouches for nothing.
func (rp *Repairer) answerRival(asked copyReport) copyReport {
	_, hasFile := rp.cfg.Floor.Label(asked.Subject.Upload)
	if hasFile || asked.Subject.Upload == (object.UploadID{}) {
		return copyReport{Version: asked.Version, CopyState: custody.Unsure}
	}
	return copyReport{Version: asked.Version, CopyState: custody.Lacks}
}

func errRival() error {
	return object.Refuse(object.NotNow, "this box follows another ledger, or is too far behind to tell")
}
