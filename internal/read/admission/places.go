package admission

import "harborline.example/tidewater/internal/object"

// maxPlaces is how many reads may wait for other boxes. A busy box has a few hundred, and each takes about 100 KB.
// It is as many as may be held, since in a cut each of those must first find that its holders are silent.
const maxPlaces = 4096

// placesLocked is half of them in an overload. The others are for a burst, and would now only be more to give up.
func (g *Gate) placesLocked() int {
	if g.Shedding() {
		return maxPlaces / 2
	}
	return maxPlaces
}

// sparePlaces are kept free for newcomers, if any read has waited long enough to give its own up.
const sparePlaces = 64

// NeedsPlaces reports whether those are being taken.
func (g *Gate) NeedsPlaces() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.misses > g.placesLocked()-sparePlaces
}

// A Start is the first chunk of a read. A read that awaits the same one as another adds nothing to the fetcher's work.
type Start struct {
	Version object.Version
	Chunk   int
}

// takePlaceLocked reports false if a read needs a place, and none is free at the present pace.
func (g *Gate) takePlaceLocked(read Read) bool {
	return read.Miss == Start{} || g.takePlaceAmongLocked(read, g.pace.places(g.Shedding() && !g.isShortOfPlaces))
}

func (g *Gate) takePlaceAmongLocked(read Read, starts int) bool {
	start := read.Miss
	if start == (Start{}) {
		return true
	}
	if read.isForReserve() {
		return g.reserve.take(starts)
	}
	if g.places == nil {
		g.places = map[Start]int{}
	}
	if g.misses >= g.placesLocked() || len(g.places) >= starts && g.places[start] == 0 {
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
	if read.isForReserve() {
		g.reserve.taken--
		return
	}
	g.misses--
	g.places[read.Miss]--
	if g.places[read.Miss] == 0 {
		delete(g.places, read.Miss)
	}
}
