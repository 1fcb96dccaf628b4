package naming

import (
	"context"
	"maps"
	"math/rand/v2"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// Announcements travel wherever the ledger's news does, by anti-entropy. Every poll and its answer carry a digest of
// the board, and for as long as two boxes' digests differ, each pushes to the other what that lacks. Neither remembers
// what it has sent, or what became of it, so nothing that is lost or refused stays so.
//
// A board is divided into sections, each with its own digest. A push lists only the sections that differ.

const (
	// sectionCount keeps a summary within one packet.
	sectionCount = 64
	// pushGap is the least time between two pushes to one box. News may have a dozen hops to take, and must take under 10 s.
	pushGap = 500 * time.Millisecond
	// pushTime allows for a full delivery on a slow uplink.
	pushTime = 3 * time.Second
	// maxListed fills a listing, and maxDelivered versions a delivery. One more section, or announcement, still fits in a message.
	maxListed    = 2048
	maxDelivered = 32_768
	// versionsPerAnnouncement stands for an announcement's name and signature, in that count.
	versionsPerAnnouncement = 32
	// contactLife outlasts a poll that is held. maxContacts is over twice the children that a box has.
	contactLife = 2 * time.Second
	maxContacts = 64
)

// A summary has the digest of each section of a board.
type summary [sectionCount]uint64

func sectionOf(box roster.Box) int { return int(roster.Score(box, 0) % sectionCount) }

// A listing answers a summary with what this box has in the sections that differ.
type listing struct {
	Digest   uint64                      `cbor:"1,keyasint,omitempty"`
	Sections map[int]map[roster.Box]rank `cbor:"2,keyasint,omitempty"`
	// Tick saves a box that is behind from delivering what has expired.
	Tick uint64 `cbor:"3,keyasint,omitempty"`
}

// A delivery is answered with the digest of the board that it was put on.
type delivery struct {
	Announcements []*announcement `cbor:"1,keyasint,omitempty"`
	// Digest is that of the sender's board.
	Digest uint64 `cbor:"2,keyasint,omitempty"`
}

// A contact is a box with which this one has lately exchanged a poll.
type contact struct {
	box roster.Box
	// polled is the time of the last poll, and digest the last that the box gave for its board.
	polled time.Time
	digest uint64
	// busy is set from the start of a push to the end of the gap that follows it.
	busy bool
}

func (c *contact) isStale() bool { return time.Since(c.polled) > contactLife }

// Compare notes the digest of another box's board, from a poll or its answer. It does not block.
func (b *Board) Compare(box roster.Box, digest uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	c := b.contacts[box]
	if c == nil {
		b.makeRoomForContactLocked()
		c = &contact{box: box}
		b.contacts[box] = c
	}
	c.polled = time.Now()
	c.digest = digest
	if b.isDueLocked(c) {
		nudge(b.wake)
	}
}

// hear makes no contact, and keeps none alive. Otherwise every box that was ever probed would go on being pushed to.
func (b *Board) hear(box roster.Box, digest uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	c := b.contacts[box]
	if c != nil {
		c.digest = digest
	}
}

func (b *Board) makeRoomForContactLocked() {
	maps.DeleteFunc(b.contacts, func(_ roster.Box, c *contact) bool { return c.isStale() && !c.busy })
	for box := range b.contacts {
		if len(b.contacts) >= maxContacts {
			delete(b.contacts, box)
		}
	}
}

func (b *Board) isDueLocked(c *contact) bool {
	return b.Digest() != 0 && b.Digest() != c.digest && !c.busy && !c.isStale()
}

// contactsDue lists the contacts that may lack something, and marks them busy. Each has its own push, so none waits for another.
func (b *Board) contactsDue() (due []*contact) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, c := range b.contacts {
		if b.isDueLocked(c) && !b.cfg.Net.Link(c.box).Suspect {
			c.busy = true
			due = append(due, c)
		}
	}
	return due
}

func (b *Board) pushAndRest(ctx context.Context, c *contact) {
	began := time.Now()
	b.push(ctx, c.box)
	sleep.For(ctx, pushGap-time.Since(began))
	b.mu.Lock()
	defer b.mu.Unlock()
	c.busy = false
	if b.isDueLocked(c) {
		nudge(b.wake)
	}
}

// push gives a box the announcements that it lacks. If it fails, the digests still differ.
func (b *Board) push(ctx context.Context, to roster.Box) {
	ctx, cancel := context.WithTimeout(ctx, pushTime)
	defer cancel()
	b.mu.RLock()
	own := b.summary
	b.mu.RUnlock()
	theirs, err := wire.Ask[listing](ctx, b.cfg.Net, to, peer.KindBoardSummary, peer.Bulk, own)
	if err != nil {
		return
	}
	b.hear(to, theirs.Digest)
	news := b.newsFor(theirs)
	if len(news) == 0 {
		return
	}
	digest, err := wire.Ask[uint64](ctx, b.cfg.Net, to, peer.KindAnnouncements, peer.Bulk, delivery{Announcements: news, Digest: b.Digest()})
	if err == nil {
		b.hear(to, digest)
	}
}

// answerSummary goes through the sections at random, so that each has its turn if there is no room for all.
func (b *Board) answerSummary(_ context.Context, _ roster.Member, theirs summary) (listing, error) {
	reply := listing{Sections: map[int]map[roster.Box]rank{}, Tick: b.cfg.Catalog.Summary().Tick}
	b.mu.RLock()
	defer b.mu.RUnlock()
	reply.Digest = b.Digest()
	listed := 0
	for _, section := range rand.Perm(sectionCount) {
		mayHaveNews := theirs[section] != 0 && theirs[section] != b.summary[section]
		if !mayHaveNews || listed >= maxListed {
			continue
		}
		ranks := map[roster.Box]rank{}
		for box, p := range b.sections[section] {
			ranks[box] = p.rank
		}
		reply.Sections[section] = ranks
		listed += len(ranks)
	}
	return reply, nil
}

// newsFor lists the announcements that rank above those in a listing. It too goes at random.
func (b *Board) newsFor(theirs listing) (news []*announcement) {
	b.mu.RLock()
	defer b.mu.RUnlock()
	room := maxDelivered
	for _, section := range rand.Perm(sectionCount) {
		ranks, differs := theirs.Sections[section]
		if !differs {
			continue
		}
		for box, p := range b.sections[section] {
			if room > 0 && p.rank.above(ranks[box]) && !p.hasExpired(theirs.Tick) {
				news = append(news, p.announcement)
				room -= versionsPerAnnouncement + p.size()
			}
		}
	}
	return news
}

func (b *Board) takeDelivery(_ context.Context, from roster.Member, d delivery) (digest uint64, err error) {
	b.hear(from.Box, d.Digest)
	for _, a := range d.Announcements {
		if a != nil {
			b.take(a)
		}
	}
	return b.Digest(), nil
}
