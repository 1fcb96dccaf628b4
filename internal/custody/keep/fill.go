package keep

import (
	"context"
	"errors"
	"math/big"
	"slices"
	"time"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

const (
	// maxFetching is how many copies a keeper fetches at once in the background.
	maxFetching = 32
	// A copy is given up after fetchTimeout, plus its bytes at slowestBytesPerS. One that nobody waits for has backgroundFactor times that.
	fetchTimeout     = 30 * time.Second
	slowestBytesPerS = 200_000
	backgroundFactor = 4
	// handoverTime is how long a kept copy stays beside the floor copy that it was made from, which is about to go.
	handoverTime = 30 * time.Second
)

func transferTime(bytes int64) time.Duration {
	return time.Duration(bytes/slowestBytesPerS) * time.Second
}

// An order is a KindKeep request: make a kept copy. The reply comes once it is synced.
type order struct {
	// Record comes with it, so that a publish need not wait for the keeper to hear of it.
	Record object.Record `cbor:"1,keyasint"`
	// From are the trusted boxes that have it.
	From []roster.Box `cbor:"2,keyasint,omitempty"`
	// Urgent says that a publish is waiting. Other copies take only what a link has to spare.
	Urgent bool `cbor:"3,keyasint,omitempty"`
	// Bytes are all of a small version's, from a publisher that has no room for them.
	Bytes []byte `cbor:"159,keyasint,omitempty"`
}

func (o order) timeout() time.Duration {
	if o.Urgent {
		return fetchTimeout + transferTime(o.Record.Size)
	}
	return backgroundFactor * (fetchTimeout + transferTime(o.Record.Size))
}

// An outcome is what came of an order.
type outcome uint8

const (
	declined  outcome = iota // the keeper has no room, a failing disk or no connection
	unfetched                // no holder gave it the bytes
	kept
)

type orderReply struct {
	Outcome outcome `cbor:"1,keyasint,omitempty"`
	Room    int64   `cbor:"2,keyasint,omitempty"`
}

// fill has keepers make copies, in the version's order, until two sites have one. It returns those that then count.
func (k *Keeper) fill(ctx context.Context, rec object.Record, have []roster.Member) (counted []roster.Member) {
	counted = custody.Counted(have)
	for _, m := range custody.RankKeepers(k.inReach(), rec.Version) {
		if len(counted) == custody.KeptSites || !custody.AddsASite(counted, m) {
			continue
		}
		switch k.order(ctx, m.Box, order{Record: rec, From: custody.Boxes(have)}) {
		case kept:
			have = append(have, m)
			counted = append(counted, m)
		case unfetched:
			k.suspect(rec.Version, k.self.Box) // a floor that gives nothing may have nothing
			return counted
		}
	}
	return counted
}

// order sends nothing to a keeper that is believed to have no room.
func (k *Keeper) order(ctx context.Context, box roster.Box, o order) outcome {
	if k.roomAt(box) < k.shelf.budget.Footprint(o.Record.Size) {
		return declined
	}
	reply, _ := call[orderReply](ctx, k.cfg.Net, box, peer.KindKeep, o, o.timeout()+askTimeout)
	if ctx.Err() != nil {
		return reply.Outcome // which says nothing of the keeper's room
	}
	k.peers.edit(box, func(s *peerState) {
		s.isKnown = true
		s.room = reply.Room // none, until its next check, if it didn't answer
	})
	return reply.Outcome
}

func (k *Keeper) obey(ctx context.Context, o order) (orderReply, error) {
	ctx, cancel := context.WithTimeout(ctx, o.timeout())
	defer cancel()
	result := k.fetch(ctx, o)
	return orderReply{Outcome: result, Room: k.room()}, nil
}

func (k *Keeper) fetch(ctx context.Context, o order) outcome {
	rec := o.Record
	if !o.Urgent {
		select {
		case k.fetching <- struct{}{}:
			defer func() { <-k.fetching }()
		case <-ctx.Done():
			return declined
		}
	}
	switch {
	case k.cfg.Floor.Has(rec) || k.shelf.Has(rec):
		return kept
	case k.room() <= 0 || k.hasLeftTheCatalogue(rec):
		return declined
	}
	st := k.shelf.stage(rec.Size)
	defer st.discard()
	if st.err != nil {
		return declined
	}
	var err error
	if len(o.Bytes) > 0 {
		_, err = st.Write(o.Bytes)
	} else {
		err = k.cfg.Pull(ctx, rec, o.From, o.Urgent, st)
	}
	if err != nil && st.err == nil && !k.hasLeftTheCatalogue(rec) {
		return unfetched
	}
	st.finish()
	if errors.Join(err, k.install(st, rec)) != nil {
		return declined
	}
	return kept
}

// install is the stage's, and also sees to a version that was released while its bytes were on their way.
func (k *Keeper) install(st *stage, rec object.Record) error {
	err := st.install(rec)
	if k.hasLeftTheCatalogue(rec) {
		k.shelf.remove(rec.Upload)
	}
	return err
}

// letGo deletes this box's kept copy by the floor's own rule: step back, count, and then delete. Of several that do so at once,
// the last to step back has two witnesses that stay. A floor copy is a witness too until it steps back, since it then becomes a kept copy.
// rules/kept.pml is the model of this and of Retain.
func (k *Keeper) letGo(ctx context.Context, rec object.Record, witnesses []roster.Member) bool {
	c, _ := k.shelf.look(rec.Upload)
	if k.cfg.Floor.Has(rec) && time.Since(c.made) < handoverTime {
		return false
	}
	k.shelf.edit(rec.Upload, func(c *keptCopy) { c.steppedBack = true })
	defer k.shelf.edit(rec.Upload, func(c *keptCopy) { c.steppedBack = false })
	for _, m := range witnesses {
		reply, err := k.ask(ctx, m.Box, survey{Verify: object.Record{Version: rec.Version, Upload: rec.Upload, Size: rec.Size, Root: rec.Root}})
		if err != nil || new(big.Int).SetBytes(slices.Concat(reply.Floor, reply.Kept)).Sign() == 0 {
			return false
		}
	}
	return k.shelf.removeUnlessRenewed(rec.Upload, c.made)
}

// Retain is offered a floor copy that is about to leave this box. It may have counted as one of the two, and so becomes a kept copy.
func (k *Keeper) Retain(rec object.Record, chunk func(index int) ([]byte, error)) {
	present, found := k.cfg.Ledger.Lookup(rec.Version)
	if !found || !k.isNeeded() || !custody.IsExposed(present, k.cfg.Ledger.Roster()) {
		return
	}
	// A named box gives way only to names. So if there are just three others, each has this moment read its copy again.
	others := slices.DeleteFunc(slices.Clone(present.Holders), func(box roster.Box) bool { return box == k.self.Box })
	if len(others) == custody.FloorBoxes && len(others) < len(present.Holders) && k.namesSuffice(others) {
		return
	}
	defer k.lookSoon(rec.Version, changed)
	k.shelf.renew(rec.Upload)
	if k.shelf.Has(rec) {
		return
	}
	st := k.shelf.stage(rec.Size)
	defer st.discard()
	err := writeChunks(st, rec, chunk)
	st.finish()
	if errors.Join(err, k.install(st, rec)) != nil {
		k.shelf.losses.add(rec.Version)
	}
}
