package span

import (
	"cmp"
	"math"
	"slices"

	"harborline.example/tidewater/lab/bench/workload"
)

// A hand is boxes that will run on one host.
type hand struct {
	boxes []string
	load  load
}

// peakOn is a load's peak for each core of a host.
func (l load) peakOn(cores float64) float64 { return l.peak() / cores }

func total(cores []float64) (sum float64) {
	for _, c := range cores {
		sum += c
	}
	return sum
}

func (h hand) with(other hand) hand {
	return hand{slices.Concat(h.boxes, other.boxes), h.load.plus(other.load)}
}

// deal gives each host about as much load for each of its cores, at its peak, as the next, and no more than mostBoxes. Together they must have room for all.
//
// If the workload kills a host's share of the boxes at one instant, or more, those boxes
// get hosts to themselves, so that it is whole machines that fail.
func deal(sites []workload.Site, x expectation, cores []float64, mostBoxes int) []hand {
	hosts := len(cores)
	var failing, others []hand
	for _, site := range sites {
		var down, up hand
		for _, box := range site.BoxNames() {
			one := hand{[]string{box}, x.loads[box]}
			if slices.Contains(x.outage, box) {
				down = down.with(one)
			} else {
				up = up.with(one)
			}
		}
		failing = append(failing, down)
		others = append(others, up)
	}
	down := join(failing)
	up := join(others)
	all := down.with(up)
	share := max(float64(len(down.boxes))/float64(len(all.boxes)), down.load.peak()/all.load.peak())
	apart := int(math.Ceil(share * float64(hosts)))
	if len(down.boxes) < max(2, len(all.boxes)/hosts) || apart >= hosts || len(up.boxes) > (hosts-apart)*mostBoxes || apart > len(down.boxes) {
		for i := range others {
			others[i] = others[i].with(failing[i])
		}
		return level(others, x, cores, mostBoxes)
	}
	hands := level(others, x, cores[:hosts-apart], mostBoxes)
	// A failing host is busiest when all its boxes start, so making room for a heal on one would only crowd another.
	x.heals = nil
	return append(hands, level(failing, x, cores[hosts-apart:], mostBoxes)...)
}

// level deals out sites, the heaviest first, each to the host whose peak would then be lowest. It
// splits only a site that is more than a host's share, or fits on none, since its own traffic then crosses machines.
func level(sites []hand, x expectation, cores []float64, mostBoxes int) []hand {
	share := join(sites).load.peak() / float64(len(cores))
	var pieces []hand
	for _, site := range sites {
		if site.load.peak() <= share {
			pieces = append(pieces, site)
			continue
		}
		// Half shares leave room for quieter sites, which cushion any error in the busy one's estimate.
		var piece hand
		for _, box := range site.boxes {
			one := hand{[]string{box}, x.loads[box]}
			if piece.with(one).load.peak() > share/2 {
				pieces = append(pieces, piece)
				piece = hand{}
			}
			piece = piece.with(one)
		}
		pieces = append(pieces, piece)
	}
	// A heal is too short to be worth splitting a site for, but other sites must leave room for it.
	for i, piece := range pieces {
		pieces[i] = x.withHeals(piece)
	}
	slices.SortStableFunc(pieces, func(a, b hand) int { return cmp.Compare(b.load.peak(), a.load.peak()) })
	hands := make([]hand, len(cores))
	for _, piece := range pieces {
		best, fits := lightestWith(piece, hands, cores, mostBoxes)
		for !fits {
			room := mostBoxes - len(hands[best].boxes)
			hands[best] = hands[best].with(x.handOf(piece.boxes[:room]))
			piece = x.handOf(piece.boxes[room:])
			best, fits = lightestWith(piece, hands, cores, mostBoxes)
		}
		hands[best] = hands[best].with(piece)
	}
	return hands
}

// lightestWith finds the hand whose peak would be lowest with a piece. If it fits in none, it finds the one with the fewest boxes.
func lightestWith(piece hand, hands []hand, cores []float64, mostBoxes int) (best int, fits bool) {
	lowest := math.Inf(1)
	for i, h := range hands {
		peak := h.load.plus(piece.load).peakOn(cores[i])
		if len(h.boxes)+len(piece.boxes) <= mostBoxes && peak < lowest {
			best = i
			lowest = peak
			fits = true
		} else if !fits && len(h.boxes) < len(hands[best].boxes) {
			best = i
		}
	}
	return best, fits
}

func join(hands []hand) (all hand) {
	for _, h := range hands {
		all = all.with(h)
	}
	return all
}

// A Forecast is the share of their cores that the hosts should use, each at its own peak.
type Forecast struct{ Mean, Busiest float64 }

func forecast(hands []hand, cores []float64) (f Forecast) {
	for i, h := range hands {
		f.Busiest = max(f.Busiest, h.load.peakOn(cores[i])/costPerCore)
		f.Mean += h.load.peakOn(total(cores)) / costPerCore
	}
	return f
}
