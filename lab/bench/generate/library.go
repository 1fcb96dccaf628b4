package generate

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

// The library's genres. The first three are read whole, films are played, bundles are downloaded, and maps are read tile by tile.
const (
	films      = kindCount
	tiledMaps  = kindCount + 1
	genreCount = kindCount + 2
)

// genres have the real catalogue's mean of 2.5 MB, nearly all of it in a seventh of the objects.
func genres() [genreCount]kind {
	return [genreCount]kind{
		pages: {
			bucket:         "pages",
			extension:      "json",
			catalogueShare: 0.36,
			medianBytes:    17_000,
			sigma:          1.1,
			zipf:           0.97,
		},
		images: {
			bucket:         "images",
			extension:      "webp",
			catalogueShare: 0.415,
			medianBytes:    10_000,
			sigma:          1.3,
			zipf:           0.75,
		},
		clips: {
			bucket:         "clips",
			extension:      "mp4",
			catalogueShare: 0.07,
			medianBytes:    599_000,
			sigma:          0.9,
			zipf:           0.61,
		},
		bundles: {
			bucket:         "bundles",
			extension:      "zip",
			catalogueShare: 0.04,
			medianBytes:    14_000_000,
			sigma:          0.9,
			zipf:           1.36,
		},
		films: {
			bucket:         "films",
			extension:      "mp4",
			catalogueShare: 0.105,
			medianBytes:    12_000_000,
			sigma:          0.8,
			zipf:           0.61,
		},
		tiledMaps: {
			bucket:         "maps",
			extension:      "tiles",
			catalogueShare: 0.01,
			medianBytes:    9_000_000,
			sigma:          0.6,
			zipf:           1.2,
		},
	}
}

const (
	topicCount = 6
	// archiveShare of the catalogue is linked from nowhere. Only crawlers and strayShare of visits find it.
	archiveShare = 0.2
	strayShare   = 0.0005
	// Each day replacedShare of the catalogue is replaced, and shiftedShare rises or falls in favour.
	replacedShare = 0.1
	shiftedShare  = 0.15
	// An audience reads what was made for it ownBoost times as much as its rank says, and others' foreignShare as much.
	ownBoost     = 6
	foreignShare = 0.2
	// quirk is the spread, in logarithms, of audiences' liking for one title.
	quirk = 0.5
	// editionHours pass between changes to what is linked and liked.
	editionHours = 1.0 / 3
	// boards is how many of the most popular pages are published again and again, as departure boards are.
	boards = 8
	// uploadBytesPerSecond allows for a large publish before anything links to it.
	uploadBytesPerSecond = 5e6
)

// A title is an object in the library.
type title struct {
	item
	serial int
	// audience is a site, or past the sites a topic. It is -1 for everybody.
	audience int
	// bestHour is the time of day when it is read most.
	bestHour float64
}

// A library is a catalogue whose contents and popularity change through the days.
type library struct {
	genres  [genreCount]kind
	ranked  [genreCount][]*title // most popular first
	archive [genreCount][]*title
	// tastes has each audience's weights for the ranked titles.
	tastes      [][genreCount]weights
	nextEdition float64
	premieres   []premiere
	serial      int
}

// A premiere is a new name that takes the place of an old one.
type premiere struct {
	from     float64
	old, new *title
}

func (d *days) stockLibrary() {
	l := &library{genres: genres(), tastes: make([][genreCount]weights, d.readers+topicCount)}
	d.library = l
	d.catalogue = &catalogue{}
	for g, genre := range l.genres {
		n := max(2, int(genre.catalogueShare*float64(d.Objects)+0.5))
		// One size from each quantile: a few hundred free draws would leave the catalogue's size to chance.
		for i, quantile := range d.rng.Perm(n) {
			t := d.newTitle(g, (float64(quantile)+d.rng.Float64())/float64(n), d.anyAudience())
			d.preload(&t.item)
			if i < max(1, int(archiveShare*float64(n))) {
				l.archive[g] = append(l.archive[g], t)
			} else {
				l.ranked[g] = append(l.ranked[g], t)
			}
		}
	}
	d.weighTastes(0)
}

// preload has an object published before the clock starts, through one of the two nearest far sites.
func (d *days) preload(it *item) {
	it.shelf = &shelf{home: d.readers + d.rng.IntN(2)}
	d.catalogue.initial = append(d.catalogue.initial, it)
	d.countPublished(it.bytes)
}

func (d *days) anyAudience() int {
	switch q := d.rng.Float64(); {
	case q < 0.2:
		return d.rng.IntN(d.readers)
	case q < 0.5:
		return d.readers + d.rng.IntN(topicCount)
	}
	return -1
}

func normalAt(quantile float64) float64 { return math.Sqrt2 * math.Erfinv(2*quantile-1) }

func (d *days) newTitle(g int, sizeQuantile float64, audience int) *title {
	l := d.library
	folder := "all"
	if audience >= d.readers {
		folder = fmt.Sprintf("topic%d", audience-d.readers+1)
	} else if audience >= 0 {
		folder = d.town.sites[audience].name
	}
	l.serial++
	genre := l.genres[g]
	size := min(maxObjectBytes, max(minObjectBytes, genre.medianBytes*math.Exp(genre.sigma*normalAt(sizeQuantile))))
	name := fmt.Sprintf("%s/%s/%d.%s", genre.bucket, folder, l.serial, genre.extension)
	return &title{
		item:     item{name: name, bytes: int64(size), kind: g},
		serial:   l.serial,
		audience: audience,
		bestHour: between(d.rng, 6, 23),
	}
}

func (d *days) weighTastes(t float64) {
	l := d.library
	for audience := range l.tastes {
		for g, titles := range l.ranked {
			exponent := cmp.Or(d.Zipf, d.flatten*l.genres[g].zipf)
			l.tastes[audience][g] = weigh(len(titles), func(rank int) float64 {
				title := titles[rank]
				liking := quirk*normalAt(habit(int(d.Seed)<<20+title.serial, audience)) + 0.5*math.Cos((d.hour(t)-title.bestHour)*math.Pi/12)
				weight := math.Pow(float64(rank+1), -exponent) * math.Exp(liking)
				if title.audience == audience {
					return weight * ownBoost
				} else if title.audience >= 0 {
					return weight * foreignShare
				}
				return weight
			})
		}
	}
}

// choose picks what of one genre a visitor wants: for where it is, or for its own interest.
func (d *days) choose(v visitor, g int) *title {
	l := d.library
	audience := v.site
	if d.rng.Float64() < strayShare {
		return oneOf(d.rng, l.archive[g]...)
	} else if d.rng.Float64() < 0.5 {
		audience = d.readers + v.topic
	}
	return l.ranked[g][l.tastes[audience][g].draw(d.rng)]
}

// changeLibrary brings out a new edition, if one is due. Publishers and tastes keep the riders' hours.
func (d *days) changeLibrary(t float64) {
	l := d.library
	if t < l.nextEdition {
		return
	}
	l.nextEdition = t + editionHours*d.hourSeconds
	l.premieres = slices.DeleteFunc(l.premieres, func(p premiere) bool {
		if p.from <= t {
			d.launch(p)
		}
		return p.from <= t
	})
	const wakingHours = 18
	if h := math.Mod(d.hour(t), 24); h >= firstHour && h < firstHour+wakingHours {
		until := min(l.nextEdition, d.end)
		daily := func(share float64) func(float64) float64 {
			return func(float64) float64 { return share * float64(d.Objects) / (wakingHours * d.hourSeconds) }
		}
		d.arrivals(t, until, daily(replacedShare), d.replace)
		d.arrivals(t, until, daily(shiftedShare), func(float64) { d.shiftFavour() })
		d.arrivals(t, until, func(float64) float64 { return d.Publishes }, func(t float64) {
			d.publishThrough(t, hub, &l.ranked[pages][d.rng.IntN(min(boards, len(l.ranked[pages])))].item)
		})
	}
	d.weighTastes(t)
}

func (d *days) anyRanked() (titles []*title, rank int) {
	l := d.library
	titles = l.ranked[weigh(genreCount, func(g int) float64 { return float64(len(l.ranked[g])) }).draw(d.rng)]
	return titles, d.rng.IntN(len(titles))
}

// replace publishes a title's next version, or a new name to succeed it. Video is never revised.
func (d *days) replace(t float64) {
	titles, rank := d.anyRanked()
	next := titles[rank]
	if old := next; old.kind == clips || old.kind == films || d.rng.Float64() < 0.5 {
		next = d.newTitle(old.kind, d.rng.Float64(), old.audience)
		d.library.premieres = append(d.library.premieres, premiere{
			from: t + announceSeconds + float64(next.bytes)/uploadBytesPerSecond,
			old:  old,
			new:  next,
		})
	}
	d.publishThrough(t, d.readers+d.rng.IntN(2), &next.item)
}

// launch retires the old title to the archive. What is new is likelier than not to be popular.
func (d *days) launch(p premiere) {
	l := d.library
	g := p.old.kind
	rank := slices.Index(l.ranked[g], p.old)
	if rank < 0 { // replaced twice over
		l.archive[g] = append(l.archive[g], p.new)
		return
	}
	l.archive[g] = append(l.archive[g], p.old)
	l.ranked[g][rank] = p.new
	move(l.ranked[g], rank, d.highRank(len(l.ranked[g])))
}

// shiftFavour lifts any title, or drops a favourite.
func (d *days) shiftFavour() {
	titles, rank := d.anyRanked()
	high := d.highRank(len(titles))
	if d.rng.Float64() < 0.5 {
		move(titles, rank, high)
	} else {
		move(titles, high, rank)
	}
}

// highRank is in the top quarter half the time.
func (d *days) highRank(titles int) int { return int(math.Pow(d.rng.Float64(), 2) * float64(titles)) }

func move(titles []*title, from, to int) {
	moved := titles[from]
	_ = slices.Insert(slices.Delete(titles, from, from+1), to, moved) // in place: the length is the same again
}
