package orders

import (
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

const (
	// stallTime is how long a committed parcel may go without a part before it is fetched for readers to come. It allows for
	// another stream's segment ahead of it on a thin link. A reader who is waiting has package fetch watch the Feeder.
	stallTime = 400 * time.Millisecond
	// joinGrace is how long after a parent took an order it isn't blamed for a version, which may have left before.
	joinGrace = time.Second
	// A missed version is forgiven after forgivenAfter have come. Until then a box waits patiencePerRelay for each relay above it.
	forgivenAfter    = 2
	patiencePerRelay = 2 * time.Second
	// mostPatience bounds that, since how deep a box is depends on the order in which the boxes joined.
	mostPatience = 3 * patiencePerRelay
)

// committedLocked takes a record from the ledger. It is the only way by which a parcel's bytes come to be read.
func (o *StandingOrders) committedLocked(rec object.Record) *parcel {
	p := o.parcels[rec.Upload]
	if p == nil && o.orders[rec.Series()] != nil {
		// Even the word that it is coming is late, so waiting would only keep its readers.
		p = o.parcelLocked(rec)
		o.missLocked(rec)
	}
	if p == nil || p.rec.Root != rec.Root || p.rec.Size != rec.Size {
		return nil
	}
	if p.rec.Version == 0 {
		p.rec = rec
		p.moved = o.now()
		o.deliverSoonLocked(p)
	}
	return p
}

// missLocked has a version fetched, if readers here are expected to want it.
func (o *StandingOrders) missLocked(rec object.Record) {
	r := o.orders[rec.Series()]
	if r == nil || len(o.unsent) >= maxOrders {
		return
	}
	if isWanted, _ := o.isWantedLocked(r.id, r.series); isWanted {
		o.stats.Missed++
		o.unsent = append(o.unsent, rec.Version)
		o.nudge()
	}
}

func (o *StandingOrders) deliverSoonLocked(p *parcel) {
	if p.rec.Version != 0 && len(p.undelivered) > 0 {
		o.ready = append(o.ready, p)
		o.nudge()
	}
}

// deliver gives the host the chunks that have their records, and has it fetch the versions that were not sent.
func (o *StandingOrders) deliver() {
	o.mu.Lock()
	ready := o.ready
	unsent := o.unsent
	o.ready = nil
	o.unsent = nil
	o.mu.Unlock()
	for _, p := range ready {
		o.deliverParcel(p)
	}
	for _, v := range unsent {
		o.host.Fetch(v)
	}
}

func (o *StandingOrders) deliverParcel(p *parcel) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for len(p.undelivered) > 0 {
		index := p.undelivered[0]
		p.undelivered = p.undelivered[1:]
		data := p.chunks[index]
		o.mu.Unlock()
		o.host.Deliver(p.from, p.rec, index, data, p.label.Hashes) // none changes once all are set
		o.mu.Lock()
	}
	if p.missing > 0 || p.chunks == nil {
		return
	}
	if r := o.orders[p.rec.Series()]; r != nil && !p.isSettled {
		r.owed = max(0, r.owed-1)
	}
	p.isSettled = true
	o.emptyLocked(p)
}

// reviewParcelLocked is how a tree mends: the ledger shows what a parent should have sent, whether it is dead, cut off or lying.
func (o *StandingOrders) reviewParcelLocked(p *parcel) {
	now := o.now()
	if p.rec.Version != 0 && !p.isSettled && now-p.moved >= stallTime {
		p.isSettled = true
		if p.label != nil {
			o.missLocked(p.rec)
		}
		if r := o.orders[p.rec.Series()]; r != nil && len(r.path) > 0 && p.born-r.joined >= joinGrace {
			o.blameParentLocked(r)
		}
	}
	if now-p.born >= parcelLife {
		o.emptyLocked(p)
		delete(o.parcels, p.rec.Upload)
	}
}

// blameParentLocked renews an order at once, in case the parent has forgotten it. The fault may be higher up, where it
// is being mended, so the box leaves only a parent that goes on failing. The deeper it is, the longer it waits.
func (o *StandingOrders) blameParentLocked(r *standingOrder) {
	now := o.now()
	if r.owed == 0 {
		r.firstMissed = now
	}
	r.owed = forgivenAfter
	if now-r.firstMissed >= min(time.Duration(len(r.path)-1)*patiencePerRelay, mostPatience) {
		r.owed = 0
		for _, relay := range r.path { // it can't tell which is at fault
			r.shunned[relay] = now
		}
		delete(r.shunned, r.root.Box) // there is no way round that
	}
	o.net.Probe(r.parent())
	o.callSoonLocked(r)
}

// Feeder is the box from which a committed version's chunks are arriving, or "" if they are not.
// It is this box if all are here, and have only to be delivered.
func (o *StandingOrders) Feeder(rec *object.Record) roster.Box {
	if o == nil {
		return ""
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.parcels[rec.Upload] == nil {
		return ""
	}
	p := o.committedLocked(*rec) // a reader may see the record before this box's watchers are told
	if p == nil || p.chunks == nil || p.isSettled {
		return ""
	}
	if p.missing == 0 {
		return o.self.Box
	}
	return p.from
}

// Chunk gives what has arrived for a committed version: its hashes, and one of its chunks or else nil.
func (o *StandingOrders) Chunk(rec *object.Record, index int) (object.ChunkHashes, []byte) {
	o.mu.Lock()
	defer o.mu.Unlock()
	p := o.parcels[rec.Upload]
	switch {
	case p == nil || p.label == nil:
		return nil, nil
	case index < 0 || index >= len(p.chunks):
		return p.label.Hashes, nil
	}
	return p.label.Hashes, p.chunks[index]
}
