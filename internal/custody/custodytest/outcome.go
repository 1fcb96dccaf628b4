package custodytest

import (
	"bytes"
	"context"
	"slices"

	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// signature stands in for a trusted box's.
const signature = "signed:"

func (v *view) SignIntent(r object.Record, t ledger.Ticket) ([]byte, error) {
	return append([]byte(signature), wire.Encode(ledger.Intent{Record: r, Ticket: t})...), nil
}

func (v *view) ReadIntent(data []byte) (ledger.Intent, bool) {
	body, isSigned := bytes.CutPrefix(data, []byte(signature))
	intent, err := wire.Decode[ledger.Intent](body)
	return intent, isSigned && err == nil
}

func (v *view) Outcome(upload object.UploadID, t ledger.Ticket) (object.Record, ledger.UploadOutcome) {
	fate := v.Outcomes([]ledger.Provenance{{Upload: upload, Ticket: t}})[0]
	return fate.Record, fate.Outcome
}

func (v *view) Outcomes(uploads []ledger.Provenance) []ledger.Fate {
	v.log.mu.Lock()
	changes := v.log.changes
	v.log.mu.Unlock()
	v.mu.Lock()
	defer v.mu.Unlock()
	versions := map[object.UploadID]object.Version{}
	for _, c := range changes[:min(len(changes), int(v.position))] {
		versions[c.Record.Upload] = c.Record.Version
	}
	fates := make([]ledger.Fate, len(uploads))
	for i, p := range uploads {
		version, wasCommitted := versions[p.Upload]
		rec, isLive := v.lookup(version)
		given := ledger.Place{Position: max(p.Version, p.Ticket.Since), HistoryID: p.Ticket.HistoryID}
		switch {
		case isLive:
			fates[i] = ledger.Fate{Outcome: ledger.Committed, Record: rec}
		case wasCommitted:
			fates[i].Outcome = ledger.Never
		case v.position < p.Version && v.heardAt > 0 && v.log.forked != 0 && v.PlaceOf(v.position).HistoryID != given.HistoryID:
			fates[i].Outcome = ledger.Orphaned
		case v.position < p.Version || v.heardAt <= p.Ticket.Until:
		case v.PlaceOf(given.Position) != given || v.PlaceOf(v.position).HistoryID != given.HistoryID:
			fates[i].Outcome = ledger.Orphaned
		default:
			fates[i].Outcome = ledger.Never
		}
		fates[i].MayBeUntold = v.isBeingReplaced.Load()
	}
	return fates
}

// Adopt takes any box's word, and names each file "lost+found/" and what it was meant for.
func (v *view) Adopt(ctx context.Context, orphans []ledger.Orphan) error {
	v.log.mu.Lock()
	for _, o := range orphans {
		intent, _ := v.ReadIntent(o.Intent)
		rec := intent.Record
		if u := o.Unsigned; u != nil {
			rec = object.Record{Name: u.Name, Upload: u.AdoptedAs(), Size: u.Size, Root: u.Root}
		}
		if !slices.ContainsFunc(v.log.changes, func(c ledger.Change) bool { return c.Record.Upload == rec.Upload }) {
			rec.Name = object.LostFound + "/" + rec.Name
			rec.Version = object.Version(len(v.log.changes) + 1)
			rec.Holders = []roster.Box{v.net.Self().Box}
			v.log.changes = append(v.log.changes, ledger.Change{Record: rec})
		}
	}
	v.log.mu.Unlock()
	return v.CatchUp(ctx)
}
