package fetch

import (
	"context"
	"errors"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

const (
	// recordWait is how long a request waits for the ledger to bring a record that the asker already has.
	recordWait = 500 * time.Millisecond
	// relayWait is how long a referred request waits for a chunk that is on its way here.
	// It is bounded so that no chain of referrals can end up waiting on itself.
	relayWait = 150 * time.Millisecond
	// followWait is the same for a lead that follows this box's shortcut.
	followWait = time.Second
)

// record finds the version that a request names, and checks that it has the chunks named.
func (f *Fetcher) record(ctx context.Context, r request) (object.Record, bool) {
	rec, ok := f.Catalog.Lookup(r.version)
	if !ok {
		ctx, cancel := context.WithTimeout(ctx, recordWait)
		defer cancel()
		_ = f.Catalog.Await(ctx, r.version)
		rec, ok = f.Catalog.Lookup(r.version)
	}
	return rec, ok && r.first < r.end && r.end <= rec.Chunks()
}

func (f *Fetcher) serveChunk(ctx context.Context, from roster.Member, m peer.Message) ([]byte, error) {
	r, err := parseRequest(m.Body)
	if err != nil {
		return nil, err
	}
	rec, ok := f.record(ctx, r)
	if !ok && f.Clock.Starved() {
		return nil, errSlow // it may have the bytes, and be behind with the ledger
	} else if !ok {
		return nil, nil
	}
	w := want{rec: rec, chunk: r.first, sums: r.flags&askSums != 0, deep: r.flags&askDeep != 0, class: m.Class}
	if from.Site == f.self.Site {
		return f.serveMate(ctx, from.Box, w, r)
	}
	return f.serveSite(ctx, from, w, r), nil
}

func (f *Fetcher) serveMate(ctx context.Context, mate roster.Box, w want, r request) ([]byte, error) {
	if r.flags&askReferred != 0 {
		if data := f.arriving(ctx, w, followWait); data != nil {
			return encodeFetched(data), nil
		}
	} else if !w.sums && w.class != peer.Background {
		f.Placement.Used(w.rec, w.chunk, w.use(placement.FromMate))
	}
	if r.flags&askFollow != 0 && !w.sums && (f.flights.find(w.key(stepAfar)) != nil || f.Cache.Has(w.rec, w.chunk)) {
		f.Scent.Hasten() // a needless shortcut: the piece is hot, and the others are about to take one too
	}
	if data, ok := f.local(w, false); ok {
		return data, nil
	}
	if r.flags&askFollow != 0 {
		f.follow(w, mate)
		return w.encodeInstead(statusAbsent, nil), nil
	}
	if r.flags&askLead == 0 {
		return w.encodeInstead(statusAbsent, f.Custody.Holders(w.rec.Version)), nil
	}
	got, err := f.fromAfar(w).await(ctx)
	switch {
	case errors.Is(err, ErrUnreachable):
		return w.encodeInstead(statusLost, nil), nil
	case err != nil:
		return nil, err
	case got.source == api.FromRemote:
		return encodeFetched(got.data), nil
	}
	return got.data, nil
}

// serveSite answers another site from what is here. It never fetches on that site's behalf.
func (f *Fetcher) serveSite(ctx context.Context, from roster.Member, w want, r request) []byte {
	var relayed []byte
	if !w.sums && !f.Cache.Has(w.rec, w.chunk) {
		var wait time.Duration
		if r.flags&askReferred != 0 {
			wait = relayWait
		}
		if relayed = f.arriving(ctx, w, wait); relayed == nil && !f.Cache.Has(w.rec, w.chunk) {
			return w.encodeInstead(statusAbsent, f.Custody.Holders(w.rec.Version))
		}
	}
	if others := f.crowd.admit(w, from.Box, r.flags&askInsist != 0); others != nil {
		return w.encodeInstead(statusBusy, others)
	}
	data, ok := relayed, true
	if data == nil {
		data, ok = f.local(w, false)
	}
	if !ok {
		return w.encodeInstead(statusAbsent, f.Custody.Holders(w.rec.Version))
	}
	if !w.sums && w.class != peer.Background {
		use := w.use(placement.FromSite)
		use.Otherwise, use.Instead = r.otherwise, f.Pacer.RTT(from.Site)
		f.Placement.Used(w.rec, w.chunk, use)
	}
	return data
}

// arriving is a chunk that has landed here but isn't on the disk yet or that lands within wait.
func (f *Fetcher) arriving(ctx context.Context, w want, wait time.Duration) []byte {
	fl := f.flights.find(w.key(stepAfar))
	if fl == nil {
		return nil
	}
	if fl.hasLanded() {
		return fl.got.data
	}
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	got, _ := fl.wait(ctx)
	return got.data
}
