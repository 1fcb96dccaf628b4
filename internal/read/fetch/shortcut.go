package fetch

import (
	"context"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// Going through the lead adds a round trip inside the site to every miss. So when scent says
// that the site lacks a read's start, the box takes a shortcut: it fetches from afar itself,
// and at the same moment tells the lead, which follows by taking the chunk from this box. The
// lead still counts the demand and keeps the site's copy, and the chunk still crosses the uplink once.
const (
	// freshFor is how long after its publish a version is counted apart. Its readers all miss at once, and
	// its lead may be pulling it, so news of it is usually too late.
	freshFor = 3 * time.Second
	// firstMistaken is assumed at first. When a site is cold, all its boxes miss the same things at once.
	firstMistaken = 0.5
	// mistakeWeight averages over the last few dozen misses.
	mistakeWeight = 1.0 / 64
	// followLimit ends a lead's fetch that nobody is waiting for.
	followLimit = 5 * time.Second
)

// mistakes is how often the site had a chunk that this box thought it lacked, in millionths.
type mistakes struct{ share atomic.Int64 }

// note may lose an update to a race, which an average can bear.
func (m *mistakes) note(mistaken bool) {
	share := float64(m.share.Load()) * (1 - mistakeWeight)
	if mistaken {
		share += 1e6 * mistakeWeight
	}
	m.share.Store(int64(share))
}

func (f *Fetcher) mistakesWith(rec object.Record) *mistakes {
	if time.Since(time.UnixMilli(rec.PublishedUnixMs)) < freshFor {
		return &f.freshMistakes
	}
	return &f.mistakes
}

// shortcutPays weighs the hop to the lead against the chance that the start crosses the uplink twice.
func (f *Fetcher) shortcutPays(w want) bool {
	mistaken := float64(f.mistakesWith(w.rec).share.Load()) / 1e6
	return !f.Pacer.Choked() && placement.ShouldShortcut(f.Nearest(w.rec, w.chunk).Delay, f.Pacer.RTT(f.self.Site), min(w.rec.Size, object.PieceBytes), mistaken)
}

// siteLacks reports whether a want is the start of a read that, as far as this box has heard, no site-mate has.
func (f *Fetcher) siteLacks(w want, mates []source) bool {
	return w.class == peer.Urgent && mates[0].flags&askLead != 0 && f.Scent.SiteLacks(w.rec, w.chunk)
}

// follow has this box, as the lead, take a chunk from the site-mate that is fetching it.
func (f *Fetcher) follow(w want, mate roster.Box) {
	select {
	case f.readAhead <- struct{}{}:
	default:
		return
	}
	w.follows = mate
	fl := f.fromAfar(w)
	go func() {
		defer func() { <-f.readAhead }()
		ctx, cancel := context.WithTimeout(context.Background(), followLimit)
		defer cancel()
		_, _ = fl.await(ctx)
	}()
}
