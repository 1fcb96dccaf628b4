package model

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/roster"
)

// asked is one site's reads of one piece, over a whole run.
type asked struct {
	site          *site
	reads, starts float64
}

// A stake is one piece's demand, and the sites that have it.
type stake struct {
	bytes  int64
	demand []asked
	at     []*site
}

// cost is what all the demand would cost if the piece were also at extra, which may be nil.
func (s *stake) cost(extra *site) (total placement.Cost) {
	for _, d := range s.demand {
		if d.site == extra || slices.Contains(s.at, d.site) {
			continue
		}
		wait := time.Hour
		for _, from := range s.at {
			wait = min(wait, d.site.trip(from, s.bytes))
		}
		if extra != nil {
			wait = min(wait, d.site.trip(extra, s.bytes))
		}
		total += placement.Trip{Delay: wait, Uplink: true}.Saved(int64(d.reads)*s.bytes, d.starts)
	}
	return total
}

// againstPlanner is the cost of the run's demand, served from where the copies ended up, over
// its cost when a central planner that knows the demand fills the same disks greedily. Both
// start from the same floor, and only the versions that are newest at the end count.
func (n *network) againstPlanner() float64 {
	stakes, room := map[object.Piece]*stake{}, map[*site]int64{}
	for _, m := range n.members.Members() {
		b := n.boxes[m.Box]
		room[b.site] += b.DiskBytes - b.floorBytes
		for piece, h := range b.pieces {
			if rec := n.records[piece.Version]; h.asked.reads > 0 && n.newest[rec.Name].Version == rec.Version {
				if stakes[piece] == nil {
					stakes[piece] = &stake{bytes: rec.PieceSpan(piece.Index).Length, at: n.sitesOf(rec.Holders)}
				}
				stakes[piece].demand = append(stakes[piece].demand, h.asked)
			}
		}
	}
	pieces := slices.SortedFunc(maps.Keys(stakes), func(a, b object.Piece) int {
		return cmp.Or(cmp.Compare(a.Version, b.Version), cmp.Compare(a.Index, b.Index))
	})

	var emerged, planned placement.Cost
	for _, piece := range pieces {
		s := *stakes[piece]
		s.at = slices.Clone(s.at)
		for _, h := range n.copies[piece] {
			s.at = append(s.at, h.box.site)
		}
		emerged += s.cost(nil)
	}
	// Greedy by a falling threshold: within a tenth, it takes the best saving for a byte first.
	for least := 1.0; least > float64(placement.LeastRent); least *= 0.9 {
		for _, piece := range pieces {
			s := stakes[piece]
			for now := s.cost(nil); float64(now) >= least*float64(s.bytes); now = s.cost(nil) {
				best, after := (*site)(nil), now-placement.Cost(least*float64(s.bytes))
				for _, d := range s.demand {
					if cost := s.cost(d.site); room[d.site] >= s.bytes && cost <= after {
						best, after = d.site, cost
					}
				}
				if best == nil {
					break
				}
				s.at, room[best] = append(s.at, best), room[best]-s.bytes
			}
		}
	}
	for _, piece := range pieces {
		planned += stakes[piece].cost(nil)
	}
	return float64(emerged / planned)
}

func (n *network) sitesOf(boxes []roster.Box) (sites []*site) {
	for _, box := range boxes {
		sites = append(sites, n.boxes[box].site)
	}
	return sites
}
