package model

import (
	"math/rand/v2"
	"slices"
	"time"

	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/roster"
)

// A box does what package placer does, for the pieces that it leads. Second copies inside a site aren't modelled.
type box struct {
	*network
	roster.Member
	site                    *site
	random                  *rand.Rand
	forecast                *placement.Forecast
	allowance               placement.Allowance
	floorBytes, demandBytes int64
	pieces                  map[object.Piece]*held
	holding                 []*held
	rent                    placement.Worth
	rival                   rival
}

// held is a piece that a box has, or has been asked for.
type held struct {
	box           *box
	piece         object.Piece
	demand        placement.Demand
	trip          placement.Trip
	bytes         int64
	since, wanted time.Duration
	pulled        bool
	asked         asked
}

func newBox(n *network, m roster.Member, s *site) *box {
	seed := roster.Score(m.Box, 0)
	return &box{
		network: n, Member: m, site: s, random: rand.New(rand.NewPCG(seed, 0)),
		forecast: placement.NewForecast(n.scales, seed), pieces: map[object.Piece]*held{},
	}
}

func (b *box) enter(p object.Piece) *held {
	if b.pieces[p] == nil {
		b.pieces[p] = &held{box: b, piece: p}
	}
	return b.pieces[p]
}

// use reads a piece, and returns how long that took.
func (b *box) use(rec object.Record, piece int, starts bool) time.Duration {
	h, bytes := b.enter(object.Piece{Version: rec.Version, Index: piece}), rec.PieceSpan(piece).Length
	use := placement.Use{Side: placement.FromMate}
	if starts {
		use.Starts = 1
		if h.wanted == 0 {
			h.wanted = b.now
			b.forecast.Came(rec.Name, piece, b.now)
			b.announce(rec, piece)
		}
	}
	h.demand.Add(use, bytes, b.now, b.scales)
	h.asked = asked{b.site, h.asked.reads + 1, h.asked.starts + use.Starts}
	if !b.rival.read(h.piece, bytes, b.DiskBytes) && b.site != b.origin {
		b.figures.CacheBytes += bytes
	}
	if h.bytes > 0 {
		if h.pulled {
			h.pulled = false
			b.allowance.Vindicated(bytes)
			b.figures.WastedBytes -= bytes
		}
		return 0
	}
	from, trip, next := b.nearest(b.site, rec, piece)
	if from != nil {
		use.Side, use.Instead, use.Otherwise = placement.FromSite, trip.Delay, next.Delay
		from.demand.Add(use, bytes, b.now, b.scales)
	}
	if trip.Uplink {
		if h.since == 0 {
			b.allowance.Fetched(bytes)
		} else {
			b.allowance.Refetched(bytes, float64(b.floorBytes)/float64(b.DiskBytes))
		}
		b.figures.ReadBytes += bytes
		h.trip, h.pulled = trip, false
		b.keep(h, bytes)
	} else if h.asked.reads == 1 {
		b.allowance.Spared(bytes)
	}
	return trip.Delay
}

func (b *box) keep(h *held, bytes int64) {
	worth := h.demand.Worth(h.trip, bytes, b.now, b.scales)
	for b.floorBytes+b.demandBytes+bytes > b.DiskBytes {
		poorest := -1
		for range min(32, 32*len(b.holding)) {
			i := b.random.IntN(len(b.holding))
			if w := b.holding[i].demand.Worth(b.holding[i].trip, b.holding[i].bytes, b.now, b.scales); poorest < 0 || w < b.rent {
				poorest, b.rent = i, w
			}
		}
		if poorest < 0 || !placement.ShouldClone(worth, b.rent) {
			return
		}
		gone := b.holding[poorest]
		b.holding[poorest] = b.holding[len(b.holding)-1]
		b.holding = b.holding[:len(b.holding)-1]
		b.demandBytes, gone.bytes = b.demandBytes-gone.bytes, 0
		b.copies[gone.piece] = slices.DeleteFunc(b.copies[gone.piece], func(c *held) bool { return c == gone })
	}
	h.bytes, h.since = bytes, b.now
	b.demandBytes, b.holding = b.demandBytes+bytes, append(b.holding, h)
	b.copies[h.piece] = append(b.copies[h.piece], h)
}

func (b *box) announce(rec object.Record, piece int) {
	for _, name := range b.members.Sites() {
		other := b.sites[name]
		if late, heard := b.lateness(b.site, other, placement.Rings); heard && other != b.site {
			at := (b.now + late).Truncate(tick) + tick
			b.news[at] = append(b.news[at], func() {
				b.lead(other, rec, piece).hear(placement.News{Hint: placement.Wanted, Record: rec, Piece: piece, Site: b.Site})
			})
		}
	}
}

func (b *box) published(rec, previous object.Record) {
	news := placement.News{Hint: placement.Published, Record: rec}
	if previous.Version != 0 {
		news.Lasted = time.Duration(1+rec.PublishedUnixMs-previous.PublishedUnixMs) * time.Millisecond
	}
	if old := b.pieces[previous.PieceOf(0)]; old != nil && old.wanted != 0 && !b.NoSuccession {
		news.Hint, news.Reads = placement.Successor, old.demand.Starts.At(b.now, b.scales)
	}
	if news.Hint == placement.Successor || !b.NoSiblings {
		b.hear(news)
	}
	for index := 0; previous.Version != 0 && index < previous.Pieces(); index++ {
		if old := b.lead(b.site, previous, index).pieces[object.Piece{Version: previous.Version, Index: index}]; old != nil {
			old.demand.Supersede()
		}
	}
}

func (b *box) hear(news placement.News) {
	if h := b.pieces[object.Piece{Version: news.Record.Version, Index: news.Piece}]; b.NoAhead || h != nil && h.wanted != 0 && h.bytes > 0 {
		return
	}
	_, trip, _ := b.nearest(b.site, news.Record, news.Piece)
	if news.Delay = trip.Delay; trip.Uplink {
		if pull, open := b.forecast.Hear(news, b.now); open && b.allowance.Pressing(pull) {
			b.pull(pull)
		}
	}
}

func (b *box) sweep() {
	for _, pull := range b.forecast.Sweep(b.allowance.Settle(b.books), b.now) {
		_, trip, _ := b.nearest(b.site, b.records[pull.Piece.Version], pull.Piece.Index)
		if again := b.forecast.Reconsider(pull, trip.Delay, b.now); again.Holds(pull) && !b.pull(again) {
			return
		}
	}
}

func (b *box) pull(pull placement.Pull) bool {
	h := b.enter(pull.Piece)
	if h.bytes > 0 || !pull.Pays(b.rent) {
		return true
	}
	if !b.allowance.Spend(pull) {
		return false
	}
	b.forecast.Pulled(pull)
	h.pulled, h.trip = true, placement.Trip{Delay: pull.Delay, Uplink: true}
	h.demand.Expect(pull, b.now, b.scales)
	b.figures.PulledBytes += pull.Bytes
	b.figures.WastedBytes += pull.Bytes
	b.keep(h, pull.Bytes)
	return true
}
