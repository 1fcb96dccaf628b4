package model

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/lab/bench/workload"
)

// A Cause is what kind of read it was that waited on another site.
type Cause int

const (
	Hit       Cause = iota // it didn't
	Small                  // an object that is all start
	Large                  // the first range of a larger one
	NextRange              // it followed its client's last range
	Moved                  // the same, but that was in another site
	Seek                   // a long range in the middle, with no warning
	Tile                   // a short one
	causes
)

// A place is where a client's last read of an object ended.
type place struct {
	site *site
	end  int64
}

type viewing struct {
	client  int64
	version object.Version
}

// classify says what kind of read a client is making. Only the figures know clients apart: the rules never do.
func (t *tally) classify(client int64, s *site, rec object.Record, span object.Span) Cause {
	if rec.Size <= object.StartBytes {
		return Small
	}
	who := viewing{client: client, version: rec.Version}
	last := t.places[who]
	t.places[who] = place{site: s, end: span.End()}
	switch {
	case span.Offset == 0:
		return Large
	case span.Length < object.StartBytes/2 && span.End() < rec.Size:
		return Tile
	case span.Offset != last.end:
		return Seek
	case last.site != s:
		return Moved
	}
	return NextRange
}

// Waits are one system's figures after the warmup.
type Waits struct {
	Mean, P99, P999, WorstSiteP99 time.Duration
	// Tail is the mean wait from p98.5 to p99.5. The model's waits take few values, so it moves more smoothly than P99.
	Tail time.Duration
	// Finish50 and Finish99 are percentiles of the time to the last byte, of reads that are longer than a start.
	Finish50, Finish99 time.Duration
	// BoxHits is the share of reads that waited on no other box.
	BoxHits float64
	// Bytes crossed between sites after the warmup, and WarmupBytes in it.
	Bytes, WarmupBytes int64
}

// Figures set the rules beside an ideal cache: one that is least recently used, shared by a site's boxes, with no floor,
// and in front of an origin in the site with the largest uplink.
type Figures struct {
	Rules, Cache Waits
	// Shares of the reads, by cause.
	Shares [causes]float64
	// Buckets has each bucket's per cent of the slowest hundredth of reads.
	Buckets    map[string]float64
	Prefetches int
	// Yields and Messages cover the warmup too. Messages are chunks and their requests, for each read.
	Yields   placement.Yields
	Messages float64
	// Save99 is the p99 of the time that a publish's floor copies take.
	Save99 time.Duration
}

func (f Figures) String() string {
	r := f.Rules
	c := f.Cache
	s := f.Shares
	ms := func(d time.Duration) float64 { return d.Seconds() * 1e3 }
	over := func(a, b int64) float64 { return float64(a) / float64(b) }
	var out strings.Builder
	fmt.Fprintf(&out, "ms, of the cache's: tail %.1f of %.1f  p99 %.1f of %.1f  p99.9 %.1f of %.1f  worst site %.1f of %.1f",
		ms(r.Tail), ms(c.Tail), ms(r.P99), ms(c.P99), ms(r.P999), ms(c.P999), ms(r.WorstSiteP99), ms(c.WorstSiteP99))
	fmt.Fprintf(&out, "  finish p50 %.1f of %.1f p99 %.0f of %.0f  mean %.2f  save p99 %.0f\n",
		ms(r.Finish50), ms(c.Finish50), ms(r.Finish99), ms(c.Finish99), ms(r.Mean), ms(f.Save99))
	fmt.Fprintf(&out, "bytes, over the cache's: scored %.3f warmup %.3f all %.3f  messages a read %.2f  prefetches %d\n",
		over(r.Bytes, c.Bytes), over(r.WarmupBytes, c.WarmupBytes), over(r.Bytes+r.WarmupBytes, c.Bytes+c.WarmupBytes), f.Messages, f.Prefetches)
	fmt.Fprintf(&out, "%% of reads: at the box %.0f  left the site %.2f: small %.2f large %.2f next range %.2f moved %.2f seek %.2f tile %.2f\n",
		100*r.BoxHits, 100*(1-s[Hit]), 100*s[Small], 100*s[Large], 100*s[NextRange], 100*s[Moved], 100*s[Seek], 100*s[Tile])
	out.WriteString("MB ahead, and % read:")
	for rule, y := range f.Yields.All() {
		if y.Ahead > 0 {
			fmt.Fprintf(&out, " %s %d/%.0f", rule, y.Ahead/1e6, 100*over(y.Read, y.Ahead))
		}
	}
	out.WriteString("\n% of the slowest:")
	for _, bucket := range slices.Sorted(maps.Keys(f.Buckets)) {
		fmt.Fprintf(&out, " %s %.0f", bucket, f.Buckets[bucket])
	}
	return out.String()
}

// A ledger is one system's waits by site, and its bytes.
type ledger struct {
	waits    [][]time.Duration
	finishes []time.Duration
	Waits
}

func (l *ledger) move(bytes int64, scored bool) {
	if scored {
		l.Bytes += bytes
	} else {
		l.WarmupBytes += bytes
	}
}

// p99 sorts waits.
func p99(waits []time.Duration) time.Duration {
	slices.Sort(waits)
	if len(waits) == 0 {
		return 0
	}
	return waits[len(waits)*99/100]
}

func (l *ledger) summary() Waits {
	for _, waits := range l.waits {
		l.WorstSiteP99 = max(l.WorstSiteP99, p99(waits))
	}
	all := slices.Concat(l.waits...)
	l.P99 = p99(all)
	hits, _ := slices.BinarySearch(all, 1)
	l.BoxHits = float64(hits) / float64(len(all))
	for _, wait := range all {
		l.Mean += wait
	}
	l.Mean /= time.Duration(len(all))
	tail := all[len(all)*985/1000 : len(all)*995/1000+1]
	for _, wait := range tail {
		l.Tail += wait / time.Duration(len(tail))
	}
	l.P999 = all[len(all)*999/1000]
	l.Finish99 = p99(l.finishes)
	if len(l.finishes) > 0 {
		l.Finish50 = l.finishes[len(l.finishes)/2]
	}
	return l.Waits
}

type tally struct {
	scored                      bool
	places                      map[viewing]place
	rules, cache                ledger
	counts                      [causes]int
	missed                      map[string][]time.Duration // the waits of the reads that left their site, by bucket
	saves                       []time.Duration
	prefetches, messages, reads int

	origin *site
	caches []siteCache
}

type siteCache struct {
	pieces  *simplelru.LRU[object.Piece, int64]
	free    int64
	inbound link
}

func (t *tally) open(w *workload.Workload, n *network) {
	t.missed = map[string][]time.Duration{}
	t.places = map[viewing]place{}
	t.rules.waits = make([][]time.Duration, len(n.sites))
	t.cache.waits = make([][]time.Duration, len(n.sites))
	for i, s := range w.Sites {
		if t.origin == nil || s.UplinkMbit > w.Sites[t.origin.index].UplinkMbit {
			t.origin = n.sites[i]
		}
		pieces, _ := simplelru.NewLRU[object.Piece, int64](math.MaxInt, nil) // the size is positive
		t.caches = append(t.caches, siteCache{pieces: pieces, free: int64(s.Boxes) * s.DiskBytes(), inbound: n.sites[i].inbound})
	}
}

func (t *tally) moved(bytes int64) { t.rules.move(bytes, t.scored) }

func (t *tally) published(home *site, bytes int64, saved time.Duration) {
	t.saves = append(t.saves, saved)
	if home != t.origin {
		t.cache.move(bytes, t.scored)
	}
}

// An outcome is how one read went.
type outcome struct {
	wait, finish time.Duration
	cause        Cause
}

func (l *ledger) add(s *site, span object.Span, o outcome) {
	l.waits[s.index] = append(l.waits[s.index], o.wait)
	if span.Length > object.StartBytes {
		l.finishes = append(l.finishes, o.finish)
	}
}

func (t *tally) read(s *site, rec object.Record, span object.Span, o outcome, now time.Duration) {
	t.reads++
	cache := &t.caches[s.index]
	cached := outcome{wait: s.trip(s, span.Start().Length), finish: s.trip(s, span.Length)}
	for piece, end := span.Pieces(); piece < end; piece++ {
		p := object.Piece{Version: rec.Version, Index: piece}
		bytes := rec.PieceSpan(piece).Length
		if _, hit := cache.pieces.Get(p); hit || s == t.origin {
			continue
		}
		cached.finish = s.rtt[s.index] + s.rtt[t.origin.index] + cache.inbound.cross(bytes, idle, now)
		if span.Start().In(piece) != 0 {
			cached.wait = cached.finish
		}
		t.cache.move(bytes, t.scored)
		cache.pieces.Add(p, bytes)
		for cache.free -= bytes; cache.free < 0; {
			_, freed, _ := cache.pieces.RemoveOldest()
			cache.free += freed
		}
	}
	if t.scored {
		t.counts[o.cause]++
		if o.cause != Hit {
			t.missed[rec.Name.Bucket()] = append(t.missed[rec.Name.Bucket()], o.wait)
		}
		t.rules.add(s, span, o)
		t.cache.add(s, span, cached)
	}
}

func (t *tally) figures(boxes []*box) Figures {
	f := Figures{Rules: t.rules.summary(), Cache: t.cache.summary(), Prefetches: t.prefetches}
	f.Messages = float64(t.messages) / float64(t.reads)
	f.Save99 = p99(t.saves)
	for _, b := range boxes {
		for rule, y := range b.table.Yields.All() {
			f.Yields[rule].Ahead += y.Ahead
			f.Yields[rule].Read += y.Read
		}
	}
	reads := 0
	for _, n := range t.counts {
		reads += n
	}
	for cause, n := range t.counts {
		f.Shares[cause] = float64(n) / float64(reads)
	}
	f.Buckets = map[string]float64{}
	for bucket, waits := range t.missed {
		slow := slices.DeleteFunc(waits, func(wait time.Duration) bool { return wait <= f.Rules.P99 })
		f.Buckets[bucket] = 100 * 100 * float64(len(slow)) / float64(reads)
	}
	return f
}
