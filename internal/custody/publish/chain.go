package publish

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// chainBytes is the least upload that goes by a chain. The chain adds four round trips, about
// 150 ms, which is what two more copies of this many bytes cost on a 200 Mbit/s uplink.
const chainBytes = 2_000_000

// A chain gets chunks to an upload's holders, crossing the publisher's uplink once. Holders in the
// publisher's site, and the nearest outside it, are sent the bytes. Each of the others is told to
// take them from the one before. Every order and every hash is the publisher's, so a holder
// can't stage anything on another, and the worst that it can do is to be bypassed.
type chain struct {
	*upload
	mates, far []roster.Member
	// broken has each hop on which a take has failed. It is not known which end was at fault, so neither is dropped.
	broken sync.Map
}

type hop struct{ from, to roster.Box }

// A forwardedChunk is a chunk on its way along a chain.
type forwardedChunk struct {
	encoded []byte // a piece with the bytes
	offset  int64
	length  int
	sum     object.ChunkHashes
	had     []roster.Box // were sent it in the opening
}

func (p forwardedChunk) wasSentTo(m roster.Member) bool { return slices.Contains(p.had, m.Box) }

func (u *upload) newChain(holders []roster.Member) *chain {
	c := &chain{upload: u}
	for _, m := range holders {
		if m.Site == u.cfg.Net.Self().Site {
			c.mates = append(c.mates, m)
		} else {
			c.far = append(c.far, m)
		}
	}
	slices.SortFunc(c.far, func(a, b roster.Member) int {
		toA, _ := u.cfg.Net.RTT(a.Site)
		toB, _ := u.cfg.Net.RTT(b.Site)
		return cmp.Or(cmp.Compare(toA, toB), cmp.Compare(a.Site, b.Site)) // site-mates stay together
	})
	return c
}

// carry returns once every holder has the chunk, or has failed.
func (c *chain) carry(ctx context.Context, p forwardedChunk) {
	send := func(to roster.Member) error {
		if p.wasSentTo(to) {
			return nil
		}
		began := time.Now()
		_, err := c.deliverUnlessStopped(ctx, to.Box, p.encoded)
		if err == nil && time.Since(began) > c.scaledByLoad(takeTimeout) { // along a chain there may be no other to compare it with
			c.cfg.Net.Straggled(to.Box, windowBytes)
		}
		return err
	}
	if max(c.body.declared, p.offset) < chainBytes {
		c.each(c.surviving(slices.Concat(c.mates, c.far)), send)
		return
	}
	var mates sync.WaitGroup
	defer mates.Wait()
	mates.Go(func() { c.each(c.surviving(c.mates), send) })

	var last roster.Box // the latest to have the chunk
	for _, m := range c.far {
		if p.wasSentTo(m) && !c.failed(m) {
			last = m.Box
		}
	}
	for _, m := range c.far {
		if p.wasSentTo(m) || c.failed(m) {
			continue
		}
		taken, err := c.order(ctx, hop{last, m.Box}, p)
		if err == nil && !taken {
			err = send(m)
		}
		c.recordOutcome(m, err)
		if err == nil {
			last = m.Box
		}
	}
}

// order tells one holder to take a chunk from another, unless that has failed before. An error is the taker's own.
func (c *chain) order(ctx context.Context, h hop, p forwardedChunk) (taken bool, err error) {
	if _, broken := c.broken.Load(h); broken || h.from == "" {
		return false, nil
	}
	order := &take{From: h.from, Length: p.length, Sum: p.sum}
	encoded, _ := cbor.Marshal(piece{Upload: c.draft.Upload, Offset: p.offset, Take: order}) // can't fail
	r, err := c.deliverUnlessStopped(ctx, h.to, encoded)
	if _, refused := errors.AsType[*object.Refusal](err); refused {
		err = nil // it may only have too many orders in hand
	}
	if !r.Taken {
		c.broken.Store(h, true)
	}
	return r.Taken, err
}

// deliverUnlessStopped gives up a holder whose disk has stopped taking writes. The chunks that wait for it would
// otherwise keep other uploads from the link. It may be recalled, if no other box can stand in.
func (c *chain) deliverUnlessStopped(ctx context.Context, to roster.Box, encoded []byte) (receipt, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	began := time.Now()
	writes := feat{box: to}
	var check func()
	check = func() {
		isIdle := c.idleFor(writes, time.Since(began)) >= stoppedAfter
		if isIdle && c.backlog.wasPromptAt(began) && len(c.surviving(slices.Concat(c.mates, c.far))) > 1 {
			cancel(errNotNeeded)
		} else if ctx.Err() == nil {
			time.AfterFunc(promptTime, check)
		}
	}
	defer time.AfterFunc(stoppedAfter, check).Stop()
	r, err := c.deliver(ctx, to, encoded)
	if err == nil {
		c.feats.Store(writes, time.Now())
	}
	return r, err
}
