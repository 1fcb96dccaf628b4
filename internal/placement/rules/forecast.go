package rules

import (
	"cmp"
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

const (
	// maxProspects bounds a Forecast at about 5 MB.
	maxProspects = 32_000
	// maxSweptPulls is more than a box can start in one sweep.
	maxSweptPulls = 512
	// horizon is how soon a read must be likely for a copy to go ahead of it: a few stops on a line.
	horizon = 90 * time.Second
	// originMemory is how long the site whose news says most stands for a prospect.
	originMemory = 30 * time.Second
	// pullOverheadBytes is what a pull costs besides its bytes: the request, and the news of the copy.
	pullOverheadBytes = 400

	// First guesses at how often a prospect is first read, each second. They only matter until
	// a few have been: a new name, each other site that wants one, and each read of its last version.
	guessPublished = 1e-4
	guessWanted    = 1e-3
	guessSuccessor = 3e-3
)

// A Hint is the kind of reason there is to expect a read.
type Hint uint8

const (
	Published Hint = iota // the name is new
	Wanted                // readers in another site have begun to want it
	Successor             // its last version was read here
)

// News is one reason to expect that a piece which isn't here will be read here.
type News struct {
	Hint   Hint
	Record object.Record
	Piece  int
	// Delay is how long a read would now wait for it.
	Delay time.Duration
	// Site is who Wanted it.
	Site roster.Site
	// Reads is the recent reads of a Successor's last version.
	Reads float64
	// Lasted is how long the last version was the newest, if there was one.
	Lasted time.Duration
}

// A prospect is a piece that has not been read here, but may be.
type prospect struct {
	key          uint64
	piece        object.Piece
	bytes        int32
	hint         Hint
	pulled       bool
	count        float32 // wants, or the last version's reads
	whim         float32 // so that neighbours with the same news don't all pull at once
	delay, life  time.Duration
	heard, since time.Duration // the last news, and the news from origin

	strength, origin, folder *factor
}

// A Forecast learns how likely each prospect is to be read in this site. The rate of first
// reads is a product of four factors: how strong the hint is, how old, which site it came
// from, and the name's folder. Each is learned from what became of earlier prospects. So a
// site finds out for itself that the station up the line predicts it, and by how long.
type Forecast struct {
	scales    Scales
	random    *rand.Rand
	prospects []prospect
	index     map[uint64]int

	strengths *factors[level]
	ages      *factors[level]
	origins   *factors[roster.Site]
	folders   *factors[kin]
	byAge     [Successor + 1][ageLevels]*factor
}

type level struct {
	hint Hint
	step int
}

// kin tells new names from wanted ones: a folder read only here says much about the first.
type kin struct {
	folder    string
	published bool
}

// ageLevels double from 2 s, to over 4 minutes.
const ageLevels = 9

// NewForecast makes a Forecast that has learned nothing.
func NewForecast(s Scales, seed uint64) *Forecast {
	f := &Forecast{
		scales: s, random: rand.New(rand.NewPCG(seed, 0)), index: map[uint64]int{},
		strengths: newFactors[level](1, false), ages: newFactors[level](4, true),
		origins: newFactors[roster.Site](3, true), folders: newFactors[kin](1.5, true),
	}
	for hint := range f.byAge {
		for step := range ageLevels {
			f.byAge[hint][step] = f.ages.get(level{Hint(hint), step})
		}
	}
	return f
}

// keyOf follows the name, so that what was heard of one version goes for the next.
func keyOf(name object.Name, piece int) uint64 { return roster.Score(name, uint64(piece)) }

// Hear takes news, and returns the prospect as it now stands.
func (f *Forecast) Hear(n News, now time.Duration) (Pull, bool) {
	p := f.find(keyOf(n.Record.Name, n.Piece))
	if n.Record.Version < p.piece.Version {
		return Pull{}, false
	}
	if piece := (object.Piece{Version: n.Record.Version, Index: n.Piece}); piece != p.piece {
		p.piece, p.bytes, p.pulled = piece, int32(n.Record.PieceSpan(n.Piece).Length), false
		p.since, p.life = now, cmp.Or(n.Lasted, horizon)
	}
	p.heard, p.delay = now, n.Delay
	switch origin := f.origins.get(n.Site); {
	case n.Hint == Successor:
		p.hint, p.count, p.origin = Successor, float32(n.Reads), origin
	case n.Hint == Wanted && p.hint != Successor:
		if p.hint == Published || origin.value >= p.origin.value || now-p.since > originMemory {
			p.origin, p.since = origin, now
		}
		p.hint = Wanted
		p.count++
	case p.origin == nil:
		p.origin = origin
	}
	p.strength = f.strengths.get(level{p.hint, bits.Len(uint(p.count + 0.5))})
	p.folder = f.folders.get(kin{n.Record.Name.Folder(), p.hint == Published})
	return f.appraise(p, now), !p.pulled
}

// find finds a prospect or makes one, if need be in place of the least promising of a few.
func (f *Forecast) find(key uint64) *prospect {
	if i, ok := f.index[key]; ok {
		return &f.prospects[i]
	}
	if len(f.prospects) == maxProspects {
		promise := func(i int) float32 { return (f.prospects[i].count + 0.1) / float32(f.prospects[i].bytes) }
		worst := f.random.IntN(maxProspects)
		for range 4 {
			if other := f.random.IntN(maxProspects); promise(other) < promise(worst) {
				worst = other
			}
		}
		f.remove(worst)
	}
	f.index[key] = len(f.prospects)
	f.prospects = append(f.prospects, prospect{key: key, whim: 0.5 + f.random.Float32()})
	return &f.prospects[len(f.prospects)-1]
}

func (f *Forecast) remove(i int) {
	last := len(f.prospects) - 1
	delete(f.index, f.prospects[i].key)
	if i != last {
		f.prospects[i] = f.prospects[last]
		f.index[f.prospects[i].key] = i
	}
	f.prospects = f.prospects[:last]
}

// Came learns that a piece has been read in this site.
func (f *Forecast) Came(name object.Name, piece int, now time.Duration) {
	if i, ok := f.index[keyOf(name, piece)]; ok {
		for _, factor := range f.traits(&f.prospects[i], now) {
			factor.came++
		}
		f.remove(i)
	}
}

func (f *Forecast) traits(p *prospect, now time.Duration) [4]*factor {
	age := min(bits.Len(uint((now-p.since)/(2*time.Second))), ageLevels-1)
	return [4]*factor{p.strength, f.byAge[p.hint][age], p.origin, p.folder}
}

func (p *prospect) guess() float64 {
	return [...]float64{guessPublished, guessWanted * float64(p.count), guessSuccessor * float64(p.count)}[p.hint]
}

// A Pull is a prospect's case for being fetched now.
type Pull struct {
	key   uint64
	Piece object.Piece
	Bytes int64
	// Chance is that of a read here within the horizon, which would otherwise wait for Delay.
	Chance float64
	Delay  time.Duration
	// Yield is the Cost that it is expected to save, for each byte that it is expected to waste.
	Yield float64
	// Heard is when there was last news of it.
	Heard time.Duration
	hint  Hint
	count float32
}

func (f *Forecast) appraise(p *prospect, now time.Duration) Pull {
	rate := p.guess()
	for _, factor := range f.traits(p, now) {
		rate *= factor.value
	}
	// This falls short of 1-exp(-reads) as it should, because the rate is itself uncertain.
	reads := rate * min(horizon, p.life, f.scales.HalfLife()).Seconds()
	chance := reads / (1 + reads)
	waste := (1-chance)*float64(p.bytes) + pullOverheadBytes
	return Pull{
		key: p.key, Piece: p.piece, Bytes: int64(p.bytes), Chance: chance, Delay: p.delay, Heard: p.heard,
		Yield: float64(p.whim) * chance * float64(WaitCost(p.delay)) / waste, hint: p.hint, count: p.count,
	}
}

// Sweep learns from the time that has passed without reads, and lists the pulls that beat
// the price, best first. Call it every SweepEvery for as long as the box has readers.
func (f *Forecast) Sweep(price float64, now time.Duration) []Pull {
	var pulls []Pull
	for i := len(f.prospects) - 1; i >= 0; i-- {
		p := &f.prospects[i]
		if now-p.heard > f.scales.Idle/2 {
			f.remove(i)
			continue
		}
		// Each factor answers only for what those before it leave unexplained.
		expected := p.guess() * SweepEvery.Seconds()
		for _, factor := range f.traits(p, now) {
			factor.expected += expected
			expected *= factor.value
		}
	}
	keep := math.Exp2(-float64(SweepEvery) / float64(2*f.scales.HalfLife()))
	f.strengths.settle(keep)
	f.ages.settle(keep)
	f.origins.settle(keep)
	f.folders.settle(keep)
	for i := range f.prospects {
		if p := &f.prospects[i]; !p.pulled {
			if pull := f.appraise(p, now); pull.Yield >= price {
				pulls = append(pulls, pull)
			}
		}
	}
	slices.SortFunc(pulls, func(a, b Pull) int { return cmp.Compare(b.Yield, a.Yield) })
	return pulls[:min(maxSweptPulls, len(pulls))]
}

// Reconsider appraises a pull again with the delay as it is now: a neighbour may have pulled it first.
func (f *Forecast) Reconsider(pull Pull, delay, now time.Duration) Pull {
	p := &f.prospects[f.index[pull.key]]
	p.delay = delay
	return f.appraise(p, now)
}

// Holds reports whether a reconsidered pull keeps the place that it had. If not, the next sweep gives it another.
func (p Pull) Holds(was Pull) bool { return p.Yield >= was.Yield*0.9 }

// Pays reports whether the copy would pay the rent twice over. One that only just paid would be gone before its reader came.
func (p Pull) Pays(rent Worth) bool {
	saved := Cost(p.Chance) * Trip{Delay: p.Delay, Uplink: true}.Saved(p.Bytes, 1)
	return ShouldClone(Worth(saved)/Worth(2*p.Bytes), rent)
}

// Pulled notes that a prospect needs no more fetching. It is still watched, to learn whether it is read.
func (f *Forecast) Pulled(pull Pull) { f.prospects[f.index[pull.key]].pulled = true }

// Reason says why a pull was made.
func (p Pull) Reason() string {
	why := "it is new, and such names get read here"
	switch p.hint {
	case Wanted:
		why = fmt.Sprintf("other sites began to want it %.0f times", p.count)
	case Successor:
		why = fmt.Sprintf("its last version had %.1f recent reads here", p.count)
	}
	return fmt.Sprintf("%s: a %.1f%% chance of sparing a wait of %d ms", why, 100*p.Chance, p.Delay.Milliseconds())
}
