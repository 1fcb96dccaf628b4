package naming

import (
	"context"
	"maps"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// Announcements travel wherever the ledger's news does. Every poll and its answer carry a digest of the board,
// and a box that sees another digest than its own pulls what it lacks.

const (
	// pullGap is the least time between two pulls, whatever number of boxes have something new.
	pullGap = 400 * time.Millisecond
	// pullTime allows for a full answer on a slow uplink.
	pullTime = 3 * time.Second
	// pullVersions fills an answer. One more announcement still leaves it well inside a message.
	pullVersions = 32_768
	// versionsPerAnnouncement stands for an announcement's name and signature, in that count.
	versionsPerAnnouncement = 32
	// contactLife outlasts a few polls. maxContacts is over twice the children that a box has.
	contactLife = 5 * time.Second
	maxContacts = 64
)

// A contact is a box with which this one has lately exchanged a poll.
type contact struct {
	// seen is the time of the last poll, and told when it was last sent word of a change.
	seen time.Time
	told time.Time
	// digest is its board's, and pulled what that was when this box last took all that it had.
	digest uint64
	pulled uint64
}

// A pullReply answers a list of the asker's serials, by box, with the announcements that are newer.
type pullReply struct {
	Announcements []*announcement `cbor:"1,keyasint,omitempty"`
	More          bool            `cbor:"2,keyasint,omitempty"`
}

// Compare notes the digest of another box's board. It does not block.
func (b *Board) Compare(box roster.Box, digest uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	c := b.contacts[box]
	if c == nil {
		b.makeRoomForContactLocked()
		c = new(contact)
		b.contacts[box] = c
	}
	c.seen = time.Now()
	c.digest = digest
	if b.mayHaveNews(c) {
		nudge(b.wake)
	}
}

func (b *Board) makeRoomForContactLocked() {
	maps.DeleteFunc(b.contacts, func(_ roster.Box, c *contact) bool { return time.Since(c.seen) > contactLife })
	for box := range b.contacts {
		if len(b.contacts) >= maxContacts {
			delete(b.contacts, box)
		}
	}
}

func (b *Board) mayHaveNews(c *contact) bool {
	if c.digest == 0 || c.digest == c.pulled {
		return false // it has nothing, or nothing that this box hasn't taken
	}
	return c.digest != b.Digest() && time.Since(c.seen) <= contactLife
}

// hearOfChange makes no contact, and keeps none alive. Otherwise every box that was ever probed would go on being told.
func (b *Board) hearOfChange(_ context.Context, from roster.Member, digest uint64) (struct{}, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	c := b.contacts[from.Box]
	if c != nil {
		c.digest = digest
		nudge(b.wake)
	}
	return struct{}{}, nil
}

// Run keeps the board until ctx ends. While it is empty everywhere, it sleeps.
func (b *Board) Run(ctx context.Context) {
	for ctx.Err() == nil {
		before := b.Digest()
		b.expire()
		b.renewOwn()
		box, digest, found := b.nextToPull()
		if found {
			b.pull(ctx, box, digest)
		}
		if b.Digest() != before {
			b.tellContacts()
		}
		switch {
		case found:
			sleep.For(ctx, pullGap)
		case b.Digest() != 0:
			sleep.OrWake(ctx, announceGap, b.wake)
		default:
			sleep.OrWake(ctx, idleWait, b.wake)
		}
	}
}

// nextToPull picks at random, by the order of a map, so that no one contact can keep this box to itself.
func (b *Board) nextToPull() (box roster.Box, digest uint64, found bool) {
	b.mu.RLock()
	defer b.mu.RUnlock()
	for box, c := range b.contacts {
		if b.mayHaveNews(c) && !b.cfg.Net.Link(box).Suspect {
			return box, c.digest, true
		}
	}
	return "", 0, false
}

func (b *Board) pull(ctx context.Context, from roster.Box, digest uint64) {
	serials := map[roster.Box]uint64{}
	b.mu.RLock()
	for box, a := range b.byBox {
		serials[box] = a.Serial
	}
	b.mu.RUnlock()

	ctx, cancel := context.WithTimeout(ctx, pullTime)
	defer cancel()
	reply, err := wire.Ask[pullReply](ctx, b.cfg.Net, from, peer.KindAnnouncements, peer.Bulk, serials)
	complete := err == nil && !reply.More
	for _, a := range reply.Announcements {
		if a != nil && !b.take(a) {
			complete = false
		}
	}

	b.mu.Lock()
	defer b.mu.Unlock()
	c := b.contacts[from]
	if c != nil && complete {
		c.pulled = digest
	}
	if err != nil {
		delete(b.contacts, from) // until it is heard from again
	}
}

func (b *Board) answerPull(_ context.Context, _ roster.Member, serials map[roster.Box]uint64) (pullReply, error) {
	b.mu.RLock()
	defer b.mu.RUnlock()
	var reply pullReply
	room := pullVersions
	for box, a := range b.byBox {
		if a.Serial <= serials[box] {
			continue
		}
		if room <= 0 {
			reply.More = true
			break
		}
		reply.Announcements = append(reply.Announcements, a)
		room -= versionsPerAnnouncement + len(a.Versions)
	}
	return reply, nil
}

// tellContacts saves them the wait for the next poll, at each of the hops that news must take.
func (b *Board) tellContacts() {
	m := peer.Message{Kind: peer.KindAnnounced, Body: wire.Encode(b.Digest())}
	b.mu.Lock()
	defer b.mu.Unlock()
	for box, c := range b.contacts {
		due := time.Since(c.seen) <= contactLife && time.Since(c.told) >= announceGap
		if due && c.digest != b.Digest() && b.cfg.Net.Link(box).Warm {
			c.told = time.Now()
			b.cfg.Net.Send(box, m)
		}
	}
}
