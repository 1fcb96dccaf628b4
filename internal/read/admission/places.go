package admission

import "harborline.example/tidewater/internal/object"

const (
	// maxPlaces is how many different starts may be awaited from other boxes. A busy box's misses take a few hundred.
	maxPlaces = 2048
	// Reads that join one of those add nothing to the fetcher's work, but each takes about 70 KB. maxMisses bounds them all.
	maxMisses = 4096
)

// A Start is the first chunk of a read. Reads that await the same one share a place.
type Start struct {
	Version object.Version
	Chunk   int
}

// takePlaceLocked reports false if a start needs a place, and none is free at the present pace.
func (g *Gate) takePlaceLocked(start Start) bool {
	return start == Start{} || g.takePlaceAmongLocked(start, g.pace.places(g.Shedding()))
}

func (g *Gate) takePlaceAmongLocked(start Start, places int) bool {
	if start == (Start{}) {
		return true
	}
	if g.places == nil {
		g.places = map[Start]int{}
	}
	if g.misses >= maxMisses || len(g.places) >= places && g.places[start] == 0 {
		return false
	}
	g.places[start]++
	g.misses++
	return true
}

// Leave gives a read's place up, if it has one.
func (g *Gate) Leave(read Read) {
	if read.Miss == (Start{}) {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.misses--
	g.places[read.Miss]--
	if g.places[read.Miss] == 0 {
		delete(g.places, read.Miss)
	}
}
