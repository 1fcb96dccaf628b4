package orders

import (
	"context"
	"slices"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

const (
	// MaxBytes is the largest version that orders carry: six seconds of video at 5 Mbit/s.
	MaxBytes = 4 << 20
	// maxParcelBytes and maxParcels bound the memory of what waits for a record.
	maxParcelBytes = 32 << 20
	maxParcels     = 16 << 10
	// parcelLife is how long a parcel waits for its record, and how long a finished one turns away repeats.
	parcelLife = 5 * time.Second
	// urgentBytes is the largest part that may overtake the rest of a read.
	urgentBytes = 16 << 10
	// maxLabelBytes allows for the longest name, the hashes and the usual headers.
	maxLabelBytes = 16 << 10
)

// A parcel is an upload on its way down a tree.
type parcel struct {
	// rec is the publisher's signed draft until it has a Version, and then the committed record.
	rec object.Record
	// label is nil if the record came first, and no part has yet.
	label        *label
	encodedLabel []byte
	// from is the box that sent the label.
	from roster.Box
	// to are the boxes that its chunks are passed on to.
	to []roster.Box
	// chunks has nil for each of the missing ones, and is itself nil when the parcel has no room, or needs none.
	chunks  [][]byte
	missing int
	// undelivered are the chunks that the host has yet to be given.
	undelivered []int
	// born is when the box first heard of it, and moved when it last got a part or the record.
	born, moved time.Duration
	// isSettled is set once it has been delivered whole, or given up.
	isSettled bool
}

// receive takes a part. Nothing is kept or passed on unless a trusted box has signed for it, and it comes from a box that may send it.
func (o *StandingOrders) receive(_ context.Context, from roster.Member, m peer.Message) ([]byte, error) {
	p, err := wire.Question[part](m)
	if err == nil {
		o.take(from, p)
	}
	return nil, err
}

func (o *StandingOrders) take(from roster.Member, p part) {
	if !o.isOpen(p.Upload) {
		o.open(from, p)
	}
	if len(p.Data) == 0 {
		return
	}
	hash := object.Sum(p.Data)
	o.mu.Lock()
	held := o.parcels[p.Upload]
	if held == nil || held.chunks == nil || !held.label.Hashes.Is(p.Index, hash) || held.chunks[p.Index] != nil {
		o.mu.Unlock()
		return
	}
	held.chunks[p.Index] = p.Data
	held.missing--
	held.undelivered = append(held.undelivered, p.Index)
	held.moved = o.now()
	if from.Box != o.self.Box {
		o.stats.ReceivedBytes += int64(len(p.Data))
	}
	o.deliverSoonLocked(held)
	to := held.to
	p.Label = held.encodedLabel // only the first part's was checked
	o.mu.Unlock()
	o.send(p, to...)
}

func (o *StandingOrders) send(p part, to ...roster.Box) {
	if len(to) == 0 {
		return
	}
	m := peer.Message{Kind: peer.KindParcel, Class: peer.Bulk, Body: wire.Encode(p)}
	if p.Index == 0 && len(p.Data) <= urgentBytes {
		m.Class = peer.Urgent
	}
	for _, box := range to {
		o.net.Send(box, m)
	}
}

func (o *StandingOrders) isOpen(upload object.UploadID) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.parcels[upload] != nil && o.parcels[upload].label != nil
}

// check reads a part's label, if a trusted box signed it for an upload that can still commit.
func (o *StandingOrders) check(p part) (_ *label, draft object.Record, ok bool) {
	l, err := wire.Decode[label](p.Label)
	if err != nil || len(p.Label) > maxLabelBytes {
		return nil, draft, false
	}
	intent, isSigned := o.ledger.ReadIntent(l.Intent)
	draft = intent.Record
	isCurrent := draft.Version == 0 && intent.Ticket.Until >= o.ledger.Ticket(0).Until
	return &l, draft, isSigned && isCurrent && draft.Upload == p.Upload && isOrderable(&draft) && draft.Matches(l.Hashes)
}

// open makes room for a parcel, and tells the boxes below that it is coming.
func (o *StandingOrders) open(from roster.Member, p part) {
	l, draft, ok := o.check(p)
	if !ok {
		return
	}
	o.mu.Lock()
	r := o.orders[draft.Series()]
	if !o.takesFromLocked(from, r, l) || o.parcelBytes+draft.Size > maxParcelBytes {
		o.mu.Unlock()
		return
	}
	var told []roster.Box
	if held := o.parcelLocked(draft); held != nil && held.label == nil && held.rec.Matches(l.Hashes) {
		held.label = l
		held.from = from.Box
		held.encodedLabel = p.Label
		held.chunks = make([][]byte, draft.Chunks())
		held.missing = len(held.chunks)
		held.moved = o.now()
		o.parcelBytes += held.rec.Size
		held.to = o.routeLocked(r, draft, l.Saved)
		if draft.Size > urgentBytes { // or the bytes themselves come as soon
			told = held.to
		}
	}
	o.mu.Unlock()
	o.send(part{Upload: p.Upload, Label: p.Label}, told...)
	if rec, _ := o.ledger.Newest(draft.Name); rec.Upload == draft.Upload {
		o.Feeder(&rec)
	}
}

// takesFromLocked reports whether a box may send this one a parcel. With no order, it is taken only as the site's one copy.
func (o *StandingOrders) takesFromLocked(from roster.Member, r *standingOrder, l *label) bool {
	isMate := from.Site == o.self.Site
	if r == nil {
		return isMate && !slices.Contains(l.Saved, o.self.Site)
	}
	return isMate || from.Box == r.parent() || from.Box == r.asking
}

// routeLocked lists the boxes to which a parcel's chunks go from here. Not among them are children that have a holder in their own site.
func (o *StandingOrders) routeLocked(r *standingOrder, draft object.Record, saved []roster.Site) (to []roster.Box) {
	if r == nil {
		return nil
	}
	for _, c := range r.children {
		isSupplied := c.Site != o.self.Site && slices.Contains(saved, c.Site) && o.isSiteLead(c, r.id)
		if !isSupplied && !o.net.Link(c.Box).Suspect {
			to = append(to, c.Box)
		}
	}
	// A site-mate with no order asks the name's lead, which would otherwise bring the bytes in again.
	parent, _ := o.ledger.Roster().Lookup(r.parent())
	if parent.Site != o.self.Site && !slices.Contains(saved, o.self.Site) {
		if lead, ok := o.leadIn(o.self.Site, draft.Name.LeadKey(0), nil); ok && lead != o.self.Box && !slices.Contains(to, lead) {
			to = append(to, lead)
		}
	}
	return to
}

// isSiteLead reports whether a box is the one to which its site's holders pass a series' chunks. One that has shunned that box gets none from them.
func (o *StandingOrders) isSiteLead(c child, id object.Series) bool {
	lead, _ := o.leadIn(c.Site, object.LeadKey(id.Key()), nil)
	return lead == c.Box
}

// parcelLocked finds an upload's parcel, or begins one. It returns nil if there are too many.
func (o *StandingOrders) parcelLocked(rec object.Record) *parcel {
	if o.parcels[rec.Upload] == nil && len(o.parcels) < maxParcels {
		o.parcels[rec.Upload] = &parcel{rec: rec, born: o.now(), moved: o.now()}
		if len(o.parcels) == 1 {
			o.nudge()
		}
	}
	return o.parcels[rec.Upload]
}

func (o *StandingOrders) emptyLocked(p *parcel) {
	if p.chunks != nil {
		o.parcelBytes -= p.rec.Size
	}
	p.chunks = nil
	p.undelivered = nil
}
