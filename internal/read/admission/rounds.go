package admission

import (
	"runtime"
	"time"

	"harborline.example/tidewater/internal/object"
)

const (
	// longBytes is where a read begins to cost far more than its start.
	longBytes = 2 << 20
	// A round is awaited once half of a kind's turns are gone. So that a box which slows down finds
	// that out sooner, one is also awaited after each sampleTurns, if there has been none for a quickRound.
	sampleTurns = 16
	// joiningRoom is kept for the misses that are in the hits' lines.
	joiningRoom = maxPlaces / 16
	// placePause is between rounds, while those who wait lack only places.
	placePause = 2 * time.Millisecond
)

// kindLocked counts a miss as a hit if its start is on its way already, unless it must wait for a place.
func (g *Gate) kindLocked(read Read) kind {
	switch {
	case read.isForReserve():
		return reserved
	case read.Miss != (Start{}) && (g.places[read.Miss] == 0 || g.misses >= g.placesLocked()-joiningRoom):
		return kindBySize(smallMiss, read)
	}
	return kindBySize(smallHit, read)
}

// kindBySize chooses among the three kinds that begin with smallest.
func kindBySize(smallest kind, read Read) kind {
	switch {
	case read.Bytes > longBytes:
		return smallest + 2
	case read.Bytes > object.ChunkBytes:
		return smallest + 1
	}
	return smallest
}

// takeTurnLocked reports whether work can begin at once.
func (g *Gate) takeTurnLocked(k kind, read Read) bool {
	l := &g.lines[k]
	turns := g.pace.turns(k)
	if len(l.waiting) > 0 || l.used >= turns || !g.takePlaceLocked(read) {
		return false
	}
	l.used++
	if k != request {
		l.pace.add(1, time.Now(), paceMemory)
	}
	if 2*l.used >= turns || l.used%sampleTurns == 0 && time.Since(g.pace.endedAt) >= quickRound {
		g.beginRoundsLocked()
	}
	return true
}

func (g *Gate) beginRoundsLocked() {
	if !g.isInRound {
		g.isInRound = true
		go g.runRounds()
	}
}

// runRounds gives out turns until nobody waits for one.
func (g *Gate) runRounds() {
	awaitRound := g.AwaitRound
	if awaitRound == nil {
		awaitRound = runtime.Gosched
	}
	for {
		began := time.Now()
		awaitRound()
		gave, waiting := g.nextRound(began)
		if waiting == 0 {
			return
		}
		if gave == 0 {
			time.Sleep(placePause)
		}
	}
}

func (g *Gate) nextRound(lastBegan time.Time) (gave, waiting int) {
	now := time.Now()
	g.mu.Lock()
	defer g.mu.Unlock()
	g.pace.noteRound(now.Sub(lastBegan), now)
	g.spareTurns.Store(0)
	for k := range kinds {
		l := &g.lines[k]
		l.used = 0
		g.serveLocked(k)
		if k == request {
			g.pace.noteCrowd(len(l.waiting) > 0 || g.hasNewcomers, g.Shed())
		}
		g.refuseLateLocked(k)
		gave += l.used
		waiting += len(l.waiting)
	}
	g.hasNewcomers = false
	g.isInRound = waiting > 0
	return gave, waiting
}
