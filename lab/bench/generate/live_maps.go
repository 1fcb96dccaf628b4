package generate

import (
	"fmt"
	"math"
)

const (
	closestZoom = 16
	zoomLevels  = 5
	// The district's corner, in tiles of the closest zoom. Both divide evenly at every level.
	westColumn = 32_720
	northRow   = 21_776
)

// A tile is one square of a map. Its column and row count from the district's corner.
type tile struct{ zoom, column, row int }

// A tileSet is a map: a pyramid of tiles, each an object with a name of its own.
type tileSet struct {
	// width is the district's, in tiles of the closest zoom.
	width float64
	tiles map[tile]*item
}

// A point is a place in the district, from 0 to 1 each way.
type point struct{ x, y float64 }

// drawMap preloads about count tiles. pattern makes a name from a zoom, a column and a row.
func (d *liveDraft) drawMap(pattern string, count, medianBytes float64) tileSet {
	// Each level has a quarter of the tiles of the one below.
	m := tileSet{width: math.Floor(math.Sqrt(count * 3 / 4)), tiles: map[tile]*item{}}
	for out := range zoomLevels {
		zoom := closestZoom - out
		across := int(math.Ceil(m.across(zoom)))
		for column := range across {
			for row := range across {
				name := fmt.Sprintf(pattern, zoom, westColumn>>out+column, northRow>>out+row)
				m.tiles[tile{zoom: zoom, column: column, row: row}] = d.preloaded(name, d.sizeAround(medianBytes, 0.6), d.nearCentre)
			}
		}
	}
	return m
}

// across is the district's width in tiles of a zoom.
func (m tileSet) across(zoom int) float64 { return math.Ldexp(m.width, zoom-closestZoom) }

// inView lists the tiles that an upright phone shows, two wide and three high, of which it may see only parts.
func (m tileSet) inView(centre point, zoom int) (tiles []*item) {
	x := centre.x * m.across(zoom)
	y := centre.y * m.across(zoom)
	for row := math.Floor(y - 1.25); row < y+1.25; row++ {
		for column := math.Floor(x - 0.75); column < x+0.75; column++ {
			if it := m.tiles[tile{zoom: zoom, column: int(column), row: int(row)}]; it != nil {
				tiles = append(tiles, it)
			}
		}
	}
	return tiles
}

func (d *liveDraft) placeOf(site int) point {
	return point{x: 0.5 + 0.9*d.town.sites[site].x, y: 0.5 + 0.9*d.town.sites[site].y}
}

// exploreMap opens a map where the rider is, and again at each station, and then pans, zooms and jumps. Each view asks
// at once for all of its tiles that the app doesn't have.
func (d *liveDraft) exploreMap(r rider, library districtLibrary) {
	m := library.streets
	if d.rng.Float64() < aerialShare {
		m = library.aerial
	}
	has := map[*item]bool{}
	for _, s := range r.stays {
		centre := d.placeOf(s.site)
		zoom := closestZoom - d.rng.IntN(2)
		heading := between(d.rng, 0, 2*math.Pi)
		for t := s.from; t < s.to; t += 0.4 + 1.5*d.rng.ExpFloat64() {
			for _, it := range m.inView(centre, zoom) {
				if !has[it] {
					d.fetch(t+between(d.rng, 0, 0.02), r, s, it)
				}
				has[it] = true
			}
			switch gesture := d.rng.Float64(); {
			case gesture < 0.62: // a pan, mostly onward
				heading += 0.8 * d.rng.NormFloat64()
				distance := between(d.rng, 0.4, 1.5) / m.across(zoom)
				centre.x = min(1, max(0, centre.x+distance*math.Cos(heading)))
				centre.y = min(1, max(0, centre.y+distance*math.Sin(heading)))
			case gesture < 0.76:
				zoom = min(closestZoom, zoom+1)
			case gesture < 0.9:
				zoom = max(closestZoom-zoomLevels+1, zoom-1)
			case gesture < 0.98: // a search for a well-known place
				centre = library.landmarks[library.landmarkRanks.draw(d.rng)]
				zoom = closestZoom - 1
			default: // or for an address
				centre = point{x: d.rng.Float64(), y: d.rng.Float64()}
				zoom = closestZoom
			}
		}
	}
}
