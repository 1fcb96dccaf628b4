package repair

import (
	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
)

// intentOf gives the signed intent that is to go with a new copy of a version, or nil. If this box has none, and is trusted, it signs one.
func (rp *Repairer) intentOf(rec object.Record) []byte {
	if kept := rp.cfg.Floor.Intent(rec.Upload); kept != nil || !rp.self.Trusted {
		return kept
	}
	ticket := ledger.Ticket{HistoryID: rp.cfg.Ledger.PlaceOf(rec.Version).HistoryID}
	whole, _ := rp.cfg.Ledger.Lookup(rec.Version) // after the history span, so that both are of one history
	if whole.Upload != rec.Upload {
		return nil
	}
	signed, _ := rp.cfg.Ledger.SignIntent(whole, ticket) // a copy can do without
	return signed
}

// isIntentOf reports whether a trusted box signed an intent, and for a version's bytes.
func (rp *Repairer) isIntentOf(rec object.Record, signed []byte) bool {
	intent, isSigned := rp.cfg.Ledger.ReadIntent(signed)
	return isSigned && intent.Record.Upload == rec.Upload && intent.Record.Root == rec.Root
}
