package generate

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
)

const (
	minObjectBytes = 1_000
	maxObjectBytes = 50_000_000
	meanReadBytes  = 60_000
	// segmentBytes is what a player or a resumed download asks for at once.
	segmentBytes = 1_000_000
)

// A kind of content. Sizes are log-normal. The medians (but for bundles) and
// the exponents are fits to a large CDN's published histograms.
type kind struct {
	bucket, extension string
	catalogueShare    float64
	medianBytes       float64
	sigma             float64
	zipf              float64
	rangeShare        float64 // of reads of objects longer than a segment
}

const (
	pages = iota
	images
	clips
	bundles
	kindCount
)

func kinds() [kindCount]kind {
	return [kindCount]kind{
		pages: {
			bucket:         "pages",
			extension:      "json",
			catalogueShare: 0.425,
			medianBytes:    17_000,
			sigma:          1.1,
			zipf:           0.97,
		},
		images: {
			bucket:         "images",
			extension:      "webp",
			catalogueShare: 0.5,
			medianBytes:    10_000,
			sigma:          1.3,
			zipf:           0.75,
		},
		clips: {
			bucket:         "clips",
			extension:      "mp4",
			catalogueShare: 0.072,
			medianBytes:    599_000,
			sigma:          0.9,
			zipf:           0.61,
			rangeShare:     0.8,
		},
		bundles: {
			bucket:         "bundles",
			extension:      "zip",
			catalogueShare: 0.003,
			medianBytes:    6_000_000,
			sigma:          1,
			zipf:           1.36,
			rangeShare:     0.9,
		},
	}
}

type item struct {
	name  string
	bytes int64
	kind  int
	shelf *shelf
}

// A shelf is the content of one audience: everybody, a line, a site or a topic.
type shelf struct {
	folder string
	home   int                // the site that publishes it
	items  [kindCount][]*item // most popular first
	ranks  [kindCount]weights
}

type catalogue struct {
	kinds    [kindCount]kind
	everyone *shelf
	swinging *shelf // read only by the swing scenario
	lines    []*shelf
	sites    []*shelf
	topics   []*shelf
	initial  []*item // published before the clock starts
	oneHits  []*item // on no shelf's ranking: each is read once
	serial   int
}

// newCatalogue deals objects out to shelves.
func newCatalogue(rng *rand.Rand, town *town, o Options) *catalogue {
	c := &catalogue{kinds: kinds(), everyone: &shelf{folder: "all", home: hub}, swinging: &shelf{folder: "live", home: hub}}
	if o.Scenario == "target" {
		// The real catalogue is mostly heavy objects, 500 GB in all, which no single machine has room for.
		c.kinds[clips].catalogueShare = 0.6
		c.kinds[bundles].catalogueShare = 0.4
	}
	shelves := []*shelf{c.everyone}
	shares := []float64{0.45}
	add := func(group *[]*shelf, folder string, home int, share float64) {
		s := &shelf{folder: folder, home: home}
		*group = append(*group, s)
		shelves = append(shelves, s)
		shares = append(shares, share)
	}
	for l, stops := range town.lines {
		add(&c.lines, fmt.Sprintf("line%d", l+1), stops[0], 0.1/float64(len(town.lines)))
	}
	for s, site := range town.sites {
		add(&c.sites, site.name, s, 0.2*float64(site.boxes)/float64(o.Boxes))
	}
	topics := max(2, o.Boxes/4)
	for t := range topics {
		add(&c.topics, fmt.Sprintf("topic%d", t+1), rng.IntN(len(town.sites)), 0.25/float64(topics))
	}
	if o.Scenario == "swing" {
		shelves = append(shelves, c.swinging)
		shares = append(shares, 0.15)
	}

	byShare := weigh(len(shares), func(i int) float64 { return shares[i] })
	byKind := weigh(kindCount, func(k int) float64 { return c.kinds[k].catalogueShare })
	for i := range o.Objects {
		s := shelves[byShare.draw(rng)]
		k := byKind.draw(rng)
		once := rng.Float64() < o.OneHit
		if i < kindCount {
			s = c.everyone // other shelves fall back on this one, so it lacks nothing
			k = i
			once = false
		}
		it := c.newItem(rng, s, k)
		c.initial = append(c.initial, it)
		if once {
			c.oneHits = append(c.oneHits, it)
		} else {
			s.items[k] = append(s.items[k], it)
		}
	}
	for _, s := range shelves {
		for k, items := range s.items {
			// Shuffled, so that a name says nothing of its popularity.
			rng.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
			s.ranks[k] = zipf(len(items), cmp.Or(o.Zipf, c.kinds[k].zipf))
		}
	}
	return c
}

func (c *catalogue) newItem(rng *rand.Rand, s *shelf, k int) *item {
	kind := c.kinds[k]
	c.serial++
	size := kind.medianBytes * math.Exp(kind.sigma*rng.NormFloat64())
	return &item{
		name:  fmt.Sprintf("%s/%s/%d.%s", kind.bucket, s.folder, c.serial, kind.extension),
		bytes: int64(min(maxObjectBytes, max(minObjectBytes, size))),
		kind:  k,
		shelf: s,
	}
}

// slot is the place on a shelf, among one kind, that the quantile q of its demand falls on.
func (c *catalogue) slot(s *shelf, k int, q float64) **item {
	if len(s.items[k]) == 0 {
		s = c.everyone
	}
	return &s.items[k][s.ranks[k].at(q)]
}

// A span is the part of an object that a read asks for.
type span struct{ first, bytes int64 }

// drawSpan gives the whole object or a segment of it, more often an early one.
func drawSpan(rng *rand.Rand, it *item, rangeShare float64) span {
	if it.bytes <= segmentBytes || rng.Float64() >= rangeShare {
		return span{0, it.bytes}
	}
	first := int64(math.Pow(rng.Float64(), 2)*float64(it.bytes)) / segmentBytes * segmentBytes
	return span{first, min(segmentBytes, it.bytes-first)}
}
