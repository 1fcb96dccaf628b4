package model

import (
	"cmp"
	"slices"
	"time"

	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/roster"
)

// A box does with its table what placement's engine does.
type box struct {
	*network
	roster.Member
	site                    *site
	table                   *placement.Table
	copies                  map[object.Piece]copyOf
	floorBytes, demandBytes int64
	// awake is set by the first read. Until then the box has no reason to fetch anything.
	awake   bool
	listing *placement.Listing
	steps   *placement.Steps
	// It asks for lessons again once it has counted lessonAt reads.
	lessonAt int64
	taughtAt time.Duration
	// spent is the messages of its guesses, less those that time and its reads have paid for.
	spent int
	// justRead has the names that steps has yet to see.
	justRead []object.Name
	// uptake is the record of its standing orders.
	uptake placement.Uptake
}

type copyOf struct {
	held           object.ChunkSet
	bytes          int64
	asked, arrives time.Duration
	told           bool
	// remote is whether its latest chunks came from another site.
	remote bool
}

func newBox(n *network, m roster.Member, s *site, scales placement.Scales) *box {
	b := &box{network: n, Member: m, site: s, copies: map[object.Piece]copyOf{}, listing: placement.NewListing(n.namesAfter), steps: placement.NewSteps()}
	b.table = placement.NewTable(scales, uint64(len(n.all)), func(p object.Piece) (rtt time.Duration, ok bool) {
		for _, other := range s.nearby[p] {
			if !ok || s.rtt[other.index] < rtt {
				rtt = s.rtt[other.index]
				ok = true
			}
		}
		return rtt, ok
	})
	b.table.Links = placement.Links{Site: s.rtt[s.index], UplinkBytesPerSecond: s.uplinkSpeed}
	return b
}

func (b *box) facts(rec object.Record, piece int) placement.Facts {
	floor := b.floorFor(b.site, rec).site
	f := placement.FactsOf(rec, piece, b.site.rtt[floor.index], floor == b.site, b.lead(b.site, rec, piece) == b)
	f.Relayed = b.Relayed
	return f
}

// read gets chunks for a client or a site-mate, who waits for waitBytes if the reading has a start.
func (b *box) read(rec object.Record, r placement.Reading, waitBytes int64) (wait time.Duration, remote bool) {
	b.awake = true
	f := b.facts(rec, r.Piece.Index)
	news := b.table.Read(r, func() placement.Facts { return f }, b.now)
	if news.IsRead && !b.NoNews {
		b.gossip(func(to *site) { b.lead(to, rec, 0).heard(rec, b.site) })
	}
	if b.floorFor(b.site, rec) == b {
		return 0, false
	}
	if news.Redeemed != 0 {
		b.after(gossipDelay, func() { b.lead(b.site, rec, f.Piece.Index).table.Redeemed(f.Piece, news.Redeemed) })
	}
	c := b.copies[f.Piece]
	missing := r.Chunks &^ c.held
	wait = max(0, c.arrives-b.now)
	remote = wait > 0 && c.remote
	if r.Start != 0 && b.now < c.asked { // it was still held back, and now goes at once
		wait = c.arrives - c.asked + b.site.inbound.hurry(c.bytes, b.now)
		c.asked = b.now
		c.arrives = b.now + wait
		b.copies[f.Piece] = c
	}
	if missing == 0 {
		return wait, remote
	}
	startIsHere := r.Start != 0 && r.Start&missing == 0
	r.Chunks = missing
	r.Start &= missing
	r.Ahead &= missing
	r.ByClient = false
	trip, left := b.fetch(rec, f, r, waitBytes, rest)
	if f.Lead || !b.NoSpares {
		b.keep(f, missing, trip, left)
	}
	if startIsHere {
		return wait, remote
	}
	return trip, left
}

// fetch brings chunks that the box lacks: from a floor copy in its site, through its lead, or from another site.
func (b *box) fetch(rec object.Record, f placement.Facts, r placement.Reading, waitBytes int64, u urgency) (trip time.Duration, remote bool) {
	piece := f.Piece.Index
	bytes := r.Chunks.Bytes(int64(f.Bytes))
	switch {
	case b.floorFor(b.site, rec).site == b.site:
		b.tally.messages += messagesFor(bytes)
		return b.site.trip(b.site, waitBytes), false
	case !f.Lead:
		b.tally.messages += messagesFor(bytes)
		trip, remote = b.lead(b.site, rec, piece).read(rec, r, waitBytes)
		return cmp.Or(trip, wire(waitBytes, b.site.insideSpeed)) + b.site.rtt[b.site.index], remote
	}
	from, lost := b.source(b.site, rec, piece, r.Chunks, waitBytes)
	if r.Start != 0 && !slices.Contains(b.floors[rec.Version], from) {
		r.ByNeighbour = true
		from.table.Read(r, func() placement.Facts { return from.facts(rec, piece) }, b.now)
	}
	if r.Start != 0 {
		u = start
	}
	return lost + max(b.carry(from.site, b.site, bytes, u), b.site.trip(from.site, waitBytes)), true
}

func blocks(bytes int64) int64 {
	return (bytes + object.BlockBytes - 1) / object.BlockBytes * object.BlockBytes
}

func (b *box) keep(f placement.Facts, chunks object.ChunkSet, after time.Duration, remote bool) {
	worth, ok := b.table.Wants(f.Piece, chunks, f.Lead)
	if !ok {
		b.table.Missed(f.Piece, chunks)
		return
	}
	b.store(f, chunks, worth, after, remote)
}

// store keeps chunks that will have come after some time, if they are worth their room.
func (b *box) store(f placement.Facts, chunks object.ChunkSet, worth placement.Worth, after time.Duration, remote bool) {
	need := blocks(chunks.Bytes(int64(f.Bytes)))
	if !b.makeRoom(need, worth) {
		b.table.Missed(f.Piece, chunks)
		return
	}
	c := b.copies[f.Piece]
	c.held |= chunks
	c.bytes += need
	c.arrives = b.now + after
	c.remote = remote
	b.demandBytes += need
	b.table.Hold(f.Piece, c.held)
	if f.Lead && !c.told && !b.NoNeighbours {
		c.told = true
		b.gossip(func(to *site) { to.nearby[f.Piece] = append(to.nearby[f.Piece], b.site) })
	}
	b.copies[f.Piece] = c
}

func (b *box) makeRoom(need int64, worth placement.Worth) bool {
	for b.floorBytes+b.demandBytes+need > b.DiskBytes {
		poorest, ok := b.table.Outbid(worth)
		if !ok {
			return false
		}
		b.drop(poorest)
	}
	return true
}

// makeWay drops demand copies until the floor fits.
func (b *box) makeWay() {
	for b.floorBytes+b.demandBytes > b.DiskBytes {
		poorest, ok := b.table.Poorest()
		if !ok {
			return
		}
		b.drop(poorest)
	}
}

func (b *box) drop(p object.Piece) {
	c := b.copies[p]
	delete(b.copies, p)
	b.demandBytes -= c.bytes
	b.table.Hold(p, 0)
	if c.told {
		b.gossip(func(to *site) {
			if i := slices.Index(to.nearby[p], b.site); i >= 0 {
				to.nearby[p] = slices.Delete(to.nearby[p], i, i+1)
			}
		})
	}
}

func (b *box) gossip(hear func(to *site)) {
	b.after(gossipDelay, func() {
		for _, to := range b.site.hearers {
			hear(to)
		}
	})
}

func (b *box) heard(rec object.Record, from *site) {
	if f := b.facts(rec, 0); b.awake && f.Lead {
		if !b.table.Knows(f.Piece) && b.newest[rec.Name].Version == rec.Version {
			b.table.List(f, b.now)
		}
		b.table.Heard(f.Piece, uint8(from.index))
	}
}

func (b *box) published(rec, previous object.Record, isOrdered bool) {
	if !b.awake {
		return
	}
	inherited := false
	for piece := 0; piece < min(previous.Pieces(), rec.Pieces()) && !b.NoSuccession; piece++ {
		if old := (object.Piece{Version: previous.Version, Index: piece}); b.table.Supersede(old) {
			f := b.facts(rec, piece)
			b.table.Inherit(old, f, b.now)
			inherited = inherited || piece == 0
			b.prefetchSoon(f.Piece)
		}
	}
	if f := b.facts(rec, 0); f.Lead && !inherited && !isOrdered && !b.NoSiblings && b.table.EnterNewName(f, b.now) {
		b.prefetchSoon(f.Piece)
	}
}

func (b *box) prefetchSoon(piece object.Piece) {
	if p, ok := b.table.Prefetch(piece); ok {
		b.prefetch(p, rest)
	}
}

func (b *box) prefetch(p placement.Prefetch, u urgency) {
	rec := b.records[p.Piece.Version]
	f := b.facts(rec, p.Piece.Index)
	bytes := p.Chunks.Bytes(int64(f.Bytes))
	b.tally.prefetches++
	if f.Lead {
		b.spent += messagesFor(bytes) + min(1, int(bytes/object.ChunkBytes))
	}
	asked := b.now + b.site.inbound.queue(u, b.now) - bulkInTheWay
	trip, remote := b.fetch(rec, f, placement.Reading{Piece: p.Piece, Chunks: p.Chunks, Ahead: p.Chunks}, bytes, u)
	b.keep(f, p.Chunks, trip, remote)
	if c, ok := b.copies[f.Piece]; ok && f.Lead {
		c.asked = asked
		b.copies[f.Piece] = c
	}
}

func (b *box) tick() {
	b.after(tick, b.tick)
	for _, p := range b.table.Review(b.now) {
		b.drop(p)
		b.table.Forget(p)
	}
	b.spent = max(0, b.spent-messagesPerTick)
	b.fill()
	if b.table.Reads() > b.lessonAt && b.now >= b.taughtAt+lessonGap && !b.NoLessons {
		b.table.Learn(b.anyNeighbour().table.Lessons())
		b.lessonAt = b.table.Reads() + b.table.ReadsPerAsk()
		b.taughtAt = b.now
	}
}

// anyNeighbour is the site's gateway, or for that a site-mate or another site's gateway.
func (b *box) anyNeighbour() *box {
	mates := b.site.members
	if gateway := b.boxes[string(mates[0].Box)]; gateway != b {
		return gateway
	}
	if others := b.site.hearers; len(others) > 0 && (len(mates) == 1 || b.random.IntN(2) == 0) {
		return b.boxes[string(others[b.random.IntN(len(others))].members[0].Box)]
	}
	return b.boxes[string(mates[len(mates)-1-b.random.IntN(max(1, len(mates)-1))].Box)]
}

// fill prefetches the best candidates, while the uplink has idle time before the next tick.
func (b *box) fill() {
	for !b.NoFill && b.spent < savedMessages && b.site.inbound.queue(idle, b.now) < tick/time.Duration(len(b.site.members)) {
		p, ok := b.table.NextPrefetch()
		if !ok {
			return
		}
		b.prefetch(p, idle)
	}
}
