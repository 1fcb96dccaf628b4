package model

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"harborline.example/tidewater/internal/object"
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
}

func (f Figures) String() string {
	r := f.Rules
	c := f.Cache
	s := f.Shares
	buckets := ""
	for _, bucket := range slices.Sorted(maps.Keys(f.Buckets)) {
		buckets += fmt.Sprintf(" %s %.0f", bucket, f.Buckets[bucket])
	}
	return fmt.Sprintf("box %.0f%% mean %.2f p99 %5.1f ms %.3f  p99.9 %5.1f  worst site %5.1f %.3f  finish p50 %.1f of %.1f p99 %.0f of %.0f  bytes %.3f warmup %.3f all %.3f  left the site %.2f%%: small %.2f large %.2f next range %.2f moved %.2f seek %.2f tile %.2f  prefetches %d  slowest:%s",
		100*r.BoxHits, r.Mean.Seconds()*1e3, r.P99.Seconds()*1e3, r.P99.Seconds()/c.P99.Seconds(), r.P999.Seconds()*1e3, r.WorstSiteP99.Seconds()*1e3, r.WorstSiteP99.Seconds()/c.WorstSiteP99.Seconds(),
		r.Finish50.Seconds()*1e3, c.Finish50.Seconds()*1e3, r.Finish99.Seconds()*1e3, c.Finish99.Seconds()*1e3,
		float64(r.Bytes)/float64(c.Bytes), float64(r.WarmupBytes)/float64(c.WarmupBytes), float64(r.Bytes+r.WarmupBytes)/float64(c.Bytes+c.WarmupBytes),
		100*(1-s[Hit]), 100*s[Small], 100*s[Large], 100*s[NextRange], 100*s[Moved], 100*s[Seek], 100*s[Tile], f.Prefetches, buckets)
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

func (l *ledger) summary() Waits {
	p99 := func(waits []time.Duration) time.Duration {
		slices.Sort(waits)
		if len(waits) == 0 {
			return 0
		}
		return waits[len(waits)*99/100]
	}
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
	l.P999 = all[len(all)*999/1000]
	l.Finish99 = p99(l.finishes)
	if len(l.finishes) > 0 {
		l.Finish50 = l.finishes[len(l.finishes)/2]
	}
	return l.Waits
}

type tally struct {
	scored       bool
	places       map[viewing]place
	rules, cache ledger
	counts       [causes]int
	missed       map[string][]time.Duration // the waits of the reads that left their site, by bucket
	prefetches   int

	origin *site
	caches []siteCache
}

type siteCache struct {
	pieces  *simplelru.LRU[object.Piece, int64]
	free    int64
	inbound inbound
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

func (t *tally) published(home *site, bytes int64) {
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

func (t *tally) figures() Figures {
	f := Figures{Rules: t.rules.summary(), Cache: t.cache.summary(), Prefetches: t.prefetches}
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
