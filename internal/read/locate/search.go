package locate

import (
	"context"
	"math/big"
	"slices"
	"time"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/liveness"
)

// A searchState is the questions that one goroutine has out about some wants, and what their answers add up to.
type searchState struct {
	*Locator
	ctx      context.Context
	cancel   context.CancelFunc
	since    time.Time // the oldest silence that is believed
	wants    []Want
	gathered []evidence // one for each want
	// enough is how many of the first wants, once found, leave nothing to wait for.
	enough     int
	stayInSite bool

	replies chan reply
	// pending counts the replies that are awaited, and questions all that have been put.
	pending, questions int
	// asked has, for each box, the set of wants that it has been asked about.
	asked map[roster.Box]*big.Int
	// about and latest are the last question. A sweep puts the same one to a thousand boxes, which share it.
	about  []int
	latest query
	// sweeping is set for a sweep, whose questions count against the box's bounds.
	sweeping bool
	// spoke has the boxes that have answered, and whether each can speak for its site. untried has those that there was no way to ask.
	spoke, untried map[roster.Box]bool
}

// evidence is what has been learnt of one want.
type evidence struct {
	// whole have it all. mates have parts, which together are the chunks in inSite.
	whole, mates []roster.Box
	inSite       big.Int
	pointers     int // that have been followed
	busy         bool
	released     object.Version
}

// A reply is how a question about some wants, by their indexes, ended.
type reply struct {
	from  roster.Member
	about []int
	guess bool
	answer
	err error
}

func (l *Locator) newSearchState(ctx context.Context, wants []Want, since time.Time) *searchState {
	c := &searchState{
		Locator: l, since: since, wants: wants, gathered: make([]evidence, len(wants)), enough: 1,
		replies: make(chan reply), asked: map[roster.Box]*big.Int{}, spoke: map[roster.Box]bool{}, untried: map[roster.Box]bool{},
	}
	c.ctx, c.cancel = context.WithCancel(ctx)
	for i, w := range wants {
		c.gathered[i].inSite.SetBytes(l.held(w.Record, w.chunks()))
	}
	return c
}

// search is one Search.
func (l *Locator) search(wants []Want, since time.Time) Finding {
	c := l.newSearchState(context.Background(), wants, since)
	defer c.cancel()
	if !c.found(0) {
		about := map[roster.Box][]int{}
		for i, w := range wants {
			for _, box := range l.known(w) {
				about[box] = append(about[box], i)
			}
		}
		for box, indexes := range about {
			c.put(box, indexes, false)
		}
		if !l.latelyAbsent(wants[0], since) {
			for _, registrar := range custody.Registrars(l.Catalog.Roster(), wants[0].Record.Version) {
				c.put(registrar.Box, []int{0}, true)
			}
		}
	}
	if c.wait(l.hedge()); !c.found(0) {
		c.pending++
		go func(missing []int) {
			c.tell(reply{about: missing, answer: l.sweepFor(c.ctx, wants[:len(missing)], since)})
		}(c.missing())
		c.wait(0)
	}
	f := Finding{since: since}
	for i, w := range wants {
		if evidence := &c.gathered[i]; !c.found(i) {
			f.Busy, f.Released = f.Busy || evidence.busy, max(f.Released, evidence.released)
			continue
		} else if f.Version, f.Boxes = w.Record.Version, evidence.whole; len(f.Boxes) == 0 {
			f.Boxes = evidence.mates
		}
		break
	}
	return f
}

// hedge is how long the boxes that should know have before others are asked too.
func (l *Locator) hedge() time.Duration { return l.Liveness.Patience() / 4 }

// known lists the boxes that there is some reason to think have a want. The record's
// own hint is always among them, because a holder that was once found empty may have been repaired since.
func (l *Locator) known(w Want) []roster.Box {
	rec, run := w.Record, w.chunks()
	if run.First == run.End {
		return nil
	}
	boxes := slices.Concat(l.Holders(rec), rec.Holders, l.Custody.Holders(rec.Version), l.Nearby(rec, run.First))
	for piece := rec.PieceOf(run.First).Index; piece <= rec.PieceOf(run.End-1).Index; piece++ {
		boxes = append(boxes, custody.Boxes(l.Leads(rec.Name, piece))...)
	}
	slices.Sort(boxes)
	return slices.Compact(boxes)
}

func (c *searchState) found(i int) bool {
	return len(c.gathered[i].whole) > 0 || c.wants[i].chunks().within(&c.gathered[i].inSite)
}

// missing lists the wants that come before any that has been found.
func (c *searchState) missing() (indexes []int) {
	for i := 0; i < len(c.wants) && !c.found(i); i++ {
		indexes = append(indexes, i)
	}
	return indexes
}

func (c *searchState) ask(boxes []roster.Box, want int) {
	for _, box := range boxes {
		c.put(box, []int{want}, false)
	}
}

// put asks a box about whichever of some wants it hasn't been asked about. A guess is a question to a box that only might know.
func (c *searchState) put(box roster.Box, wants []int, guess bool) {
	m, enrolled := c.Catalog.Roster().Lookup(box)
	if !enrolled || box == c.self.Box || c.stayInSite && (m.Site != c.self.Site || c.Net.Link(box).Suspect) {
		return
	}
	about := make([]int, 0, len(wants))
	for _, i := range wants {
		if !c.wasAsked(box, i) && !c.found(i) {
			c.setAsked(box, i, 1)
			about = append(about, i)
		}
	}
	if len(about) == 0 || c.stillSilent(box, c.since, guess) {
		return
	}
	if !slices.Equal(about, c.about) {
		runs := make(question, len(about))
		for n, i := range about {
			runs[n] = c.wants[i].chunks()
		}
		c.about, c.latest = about, newQuery(runs)
	}
	r, q := reply{from: m, about: c.about, guess: guess}, c.latest
	c.questions++
	if c.pending++; c.sweeping {
		c.sweepQuestions.Add(1)
	}
	go func() {
		if r.answer, r.err = c.call(c.ctx, box, q, guess); c.sweeping {
			c.sweepQuestions.Add(-1)
		}
		c.tell(r)
	}()
}

func (c *searchState) wasAsked(box roster.Box, want int) bool {
	return box == c.self.Box || c.asked[box] != nil && c.asked[box].Bit(want) == 1
}

func (c *searchState) setAsked(box roster.Box, want int, bit uint) {
	if c.asked[box] == nil {
		c.asked[box] = new(big.Int)
	}
	c.asked[box].SetBit(c.asked[box], want, bit)
}

func (c *searchState) tell(r reply) {
	select {
	case c.replies <- r:
	case <-c.ctx.Done():
	}
}

// wait takes replies until there is nothing to wait for, or the box has listened for limit, if that is not zero.
func (c *searchState) wait(limit time.Duration) {
	for began := time.Now(); c.pending > 0 && !c.satisfied(); {
		var look <-chan time.Time
		if limit > 0 {
			left := limit - c.Liveness.Since(began)
			if left <= 0 {
				return
			}
			look = time.After(min(left, liveness.Turn))
		}
		select {
		case r := <-c.replies:
			c.pending--
			c.learn(r)
		case <-look:
		case <-c.ctx.Done():
			return
		}
	}
}

func (c *searchState) satisfied() bool {
	for i := range c.enough {
		if !c.found(i) {
			return false
		}
	}
	return true
}

func (c *searchState) learn(r reply) {
	if c.untried[r.from.Box] = r.err == errUntried; r.err == nil {
		c.spoke[r.from.Box] = r.Reminded
	}
	for n, i := range r.about {
		evidence, w := &c.gathered[i], c.wants[i]
		if r.err == errUntried {
			c.setAsked(r.from.Box, i, 0) // should another point to it, it is worth a dial
		}
		if evidence.busy = evidence.busy || r.err == errBusy && !r.guess; n >= len(r.Of) {
			continue
		}
		said := r.Of[n]
		evidence.released, evidence.busy = max(evidence.released, said.Released), evidence.busy || said.busy
		if has := new(big.Int).SetBytes(said.Chunks); w.chunks().within(has) {
			evidence.whole = append(evidence.whole, r.from.Box)
			if said.Floor {
				c.Moved(w.Record, "", []roster.Box{r.from.Box})
			}
		} else if has.Sign() != 0 && r.from.Site == c.self.Site {
			evidence.mates = append(evidence.mates, r.from.Box)
			evidence.inSite.Or(&evidence.inSite, has)
		}
		for _, box := range said.Instead[:min(len(said.Instead), maxPointers)] {
			if fromSweep := r.from.Box == ""; fromSweep || !c.wasAsked(box, i) && evidence.pointers < 2*maxPointers {
				if fromSweep {
					c.setAsked(box, i, 0) // it has just said yes, whatever it said before
				}
				evidence.pointers++
				c.ask([]roster.Box{box}, i)
			}
		}
	}
}
