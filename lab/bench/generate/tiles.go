package generate

import "math"

// A map is one large object: an index, and then a square of tiles, row by row. Each tile is read by its own range.
const (
	mapIndexBytes = 16 << 10
	// A map's tiles have one size, between these.
	leastTileBytes = 16_000
	mostTileBytes  = 64_000
	// localViewShare of views begin near the rider's own site, and the others at one of the map's landmarks.
	localViewShare = 0.7
	landmarks      = 12
	// viewSpreadTiles is the standard deviation of a view's first tile from its centre.
	viewSpreadTiles = 2.0
	// After each tile, panShare of riders go on to one beside it, tileSeconds later on average.
	panShare    = 0.85
	tileSeconds = 0.15
)

// view plans a look at a map: its index, and then a walk from tile to tile.
func (d *days) view(t *title, site int) []step {
	tileBytes := int64(leastTileBytes * math.Pow(mostTileBytes/leastTileBytes, habit(t.serial, -2)))
	side := int(math.Sqrt(float64(max(0, t.bytes-mapIndexBytes) / tileBytes)))
	steps := []step{{span: span{first: 0, bytes: min(mapIndexBytes, t.bytes)}}}
	if side == 0 {
		return steps
	}
	centre := site
	if d.rng.Float64() >= localViewShare {
		centre = d.readers + d.highRank(landmarks)
	}
	near := func(share float64) int { return int(share*float64(side) + viewSpreadTiles*d.rng.NormFloat64()) }
	column := near(habit(t.serial, 2*centre))
	row := near(habit(t.serial, 2*centre+1))
	for after := 0.0; ; {
		column = min(side-1, max(0, column))
		row = min(side-1, max(0, row))
		after += tileSeconds * between(d.rng, 0.3, 1.7)
		first := mapIndexBytes + int64(row*side+column)*tileBytes
		steps = append(steps, step{after: after, span: span{first: first, bytes: tileBytes}})
		if d.rng.Float64() >= panShare {
			return steps
		}
		pan := oneOf(d.rng, -1, 1)
		if d.rng.Float64() < 0.5 {
			column += pan
		} else {
			row += pan
		}
	}
}
