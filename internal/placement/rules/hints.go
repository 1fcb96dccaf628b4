package rules

import (
	"math"
	"time"

	"harborline.example/tidewater/internal/object"
)

// A Hint is a reason to expect a read soon, of a piece that may have no history at all.
type Hint uint8

const (
	_          Hint = iota
	NextRange       // a reader has taken the range before it
	LaterRange      // the same, and the one before that
	NextTile        // a reader has taken a short range before it, which says much less
	Arriving        // a reader in a neighbouring site has taken the range before it
	NextName        // a reader in this site has taken a name that is a usual step away
	OnOrder         // a standing order has brought it
	hintKinds
)

// sameReader reports whether the read is expected at this very box, which need not be the piece's lead.
func (h Hint) sameReader() bool { return h == NextRange || h == LaterRange || h == NextTile }

const (
	// hintFolders is how many folders are told apart.
	hintFolders = 256
	// A folder's record covers its last few hints, so that it follows its readers as they come and go.
	// A kind's covers a few hundred, and stands in for a folder's until that has some of its own.
	folderKeeps = 1 - 1.0/8
	kindKeeps   = 1 - 1.0/256
	usualWeight = 0.25
	// The tile after one is expected only where at least leastTileChance of readers go straight on. Where they roam,
	// the hints that come true are of popular tiles, which were in the site anyway.
	leastTileChance = 0.5
	// delayWeight averages the time from a hint to its read over the last few dozen.
	delayWeight = 1.0 / 32
	// A hint lapses after patienceDelays times that average, in reads. leastDelay is added, since it begins at zero.
	patienceDelays = 4
	leastDelay     = 128
	// A hint that is unanswered grows less likely over that average too, with leastFading reads added.
	leastFading = 16
	// leastMissChance is the chance that even the surest hint is wrong.
	leastMissChance = 0.02
)

// A record is how many hints were given, and how many of them a read followed.
type record struct{ Given, Followed float32 }

func (r *record) give(keep float32) {
	r.Given = r.Given*keep + 1
	r.Followed = r.Followed * keep
}

type hints struct {
	Kinds   [hintKinds]record
	Folders [hintKinds][hintFolders]record
	// Grades has what became of site-mates' guesses.
	Grades [hintKinds][grades]record
	// Delay is how many ticks a read usually comes after its hint.
	Delay [hintKinds]float64
}

// Expect takes a hint that a read will begin with these chunks.
func (t *Table) Expect(f Facts, hint Hint, chunks object.ChunkSet, now time.Duration) {
	e := t.enter(f, now)
	e.hint = hint
	e.isRest = false
	e.hintedAt = t.clock
	e.opening = e.opening | chunks
	e.active = now
	t.hints.Kinds[hint].give(kindKeeps)
	t.hints.Folders[hint][e.kin[inFolder]%hintFolders].give(folderKeeps)
}

// began notes that a read has begun with an entry's piece, and reports whether a hint had said that it would.
func (h *hints) began(t *Table, e *entry) (followed bool) {
	waited := float64(t.clock - e.hintedAt)
	followed = e.hint != 0 && !e.isRest && waited <= h.patience(e.hint)
	if followed {
		h.Kinds[e.hint].Followed++
		h.Grades[e.hint][e.grade].Followed++
		h.Folders[e.hint][e.kin[inFolder]%hintFolders].Followed++
		h.Delay[e.hint] += (waited - h.Delay[e.hint]) * delayWeight
	}
	e.hint = 0
	return followed
}

// patience is how many ticks a hint stands.
func (h *hints) patience(hint Hint) float64 { return patienceDelays * (h.Delay[hint] + leastDelay) }

// outlook is the chance that an entry's hint will be followed, and the read rate that this amounts to.
func (h *hints) outlook(t *Table, e *entry) (chance, rate float64) {
	waited := float64(t.clock - e.hintedAt)
	if e.hint == 0 || waited > h.patience(e.hint) {
		return 0, 0
	}
	chance = h.chance(e)
	if e.hint == NextTile && chance < leastTileChance {
		return 0, 0
	}
	chance = stillToCome(chance, waited/(h.Delay[e.hint]+leastFading))
	return chance, chance / (h.Delay[e.hint] + waited + 1)
}

// stillToCome is Bayes's rule for a read that had some chance, and has not come in so many times its usual delay.
func stillToCome(chance, delays float64) float64 {
	late := chance * math.Exp(-delays)
	never := 1 - chance + leastMissChance
	return late / (late + never)
}

func (h *hints) chance(e *entry) float64 {
	if e.hint == OnOrder {
		return orderedChance
	}
	if e.hint.isGuess() {
		return h.guessChance(e.hint, e.grade)
	}
	kind := h.Kinds[e.hint]
	folder := h.Folders[e.hint][e.kin[inFolder]%hintFolders]
	usual := kind.Followed / (kind.Given + 1)
	// This hint is not yet among those that could have been followed.
	return float64(min(1, (folder.Followed+usualWeight*usual)/(max(0, folder.Given-1)+usualWeight)))
}
