package generate

import "fmt"

const (
	// aerialShare of the maps' tiles, and of their viewers, are of photographs.
	aerialShare     = 0.2
	picturesPerPage = 3
	// A clip is played in ranges of clipRangeBytes, one each clipRangeSeconds: 2 Mbit/s.
	clipRangeBytes   = 500_000
	clipRangeSeconds = 2.0
)

// A districtLibrary is what a live workload has that doesn't change. Each list has its most popular first.
type districtLibrary struct {
	streets, aerial tileSet
	landmarks       []point
	articles        []article
	clips           []*item

	landmarkRanks, articleRanks, clipRanks weights
}

type article struct {
	page     *item
	pictures []*item
}

// stockDistrict preloads the library: about 85% of the objects are tiles, and one in 200 is a clip.
func (d *liveDraft) stockDistrict() (l districtLibrary) {
	tiles := 0.85 * float64(d.Objects)
	// The two maps come from different servers, which name their tiles differently.
	l.streets = d.drawMap("maps/streets/%d/%d/%d.pbf", (1-aerialShare)*tiles, 20_000)
	l.aerial = d.drawMap("maps/aerial/L%[1]d/r%[3]d_c%[2]d.jpg", aerialShare*tiles, 30_000)
	for s := range d.nearCentre {
		l.landmarks = append(l.landmarks, d.placeOf(s))
	}
	for range 30 {
		l.landmarks = append(l.landmarks, point{x: between(d.rng, 0.2, 0.8), y: between(d.rng, 0.2, 0.8)})
	}
	for range d.Objects / 7 / (1 + picturesPerPage) {
		a := article{page: d.preloaded(fmt.Sprintf("pages/%s.html", d.token()), d.sizeAround(17_000, 0.6), d.farCentre)}
		for range picturesPerPage {
			a.pictures = append(a.pictures, d.preloaded(fmt.Sprintf("pages/img/%s.jpg", d.token()), d.sizeAround(25_000, 0.9), d.farCentre))
		}
		l.articles = append(l.articles, a)
	}
	for range d.Objects / 200 {
		l.clips = append(l.clips, d.preloaded(fmt.Sprintf("clips/%s.mp4", d.token()), d.sizeAround(6_000_000, 0.5), d.farCentre))
	}
	l.landmarkRanks = zipf(len(l.landmarks), 1)
	l.articleRanks = zipf(len(l.articles), 1)
	l.clipRanks = zipf(len(l.clips), 0.8)
	return l
}

// browse reads an article every ten seconds or so.
func (d *liveDraft) browse(r rider, library districtLibrary) {
	for _, s := range r.stays {
		for t := s.from; t < s.to; t += 2 + 8*d.rng.ExpFloat64() {
			a := library.articles[library.articleRanks.draw(d.rng)]
			d.openPage(t, r, s, a.page, a.pictures)
		}
	}
}

func (d *liveDraft) openPage(t float64, r rider, s stay, page *item, pictures []*item) {
	d.fetch(t, r, s, page)
	for _, picture := range pictures {
		d.fetch(d.nextRequest(t), r, s, picture)
	}
}

func (d *liveDraft) playClip(r rider, library districtLibrary) {
	d.playRanges(r, library.clips[library.clipRanks.draw(d.rng)])
}

// playRanges plays a clip from its start. A tunnel interrupts it, and it goes on from the same byte at the next station.
func (d *liveDraft) playRanges(r rider, clip *item) {
	var first int64
	for _, s := range r.stays {
		for t := s.from; t < s.to && first < clip.bytes; t += clipRangeSeconds * between(d.rng, 0.9, 1.1) {
			bytes := min(clipRangeBytes, clip.bytes-first)
			d.fetchSpan(t, r, s, clip, span{first, bytes})
			first += bytes
		}
	}
}
