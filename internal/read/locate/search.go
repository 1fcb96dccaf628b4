package locate

import (
	"context"
	"errors"
	"math/big"
	"slices"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/liveness"
)

// maxPointers bounds the boxes that one answer can add to a search, so that a liar can neither
// make a search large nor crowd out an honest holder's pointers. It covers a floor and its moves.
const maxPointers = 8

// A search is the questions that one goroutine has out about some wants, and what their answers add up to.
type search struct {
	*Locator
	ctx      context.Context
	cancel   context.CancelFunc
	since    time.Time // the oldest silence that is believed
	wants    []Want
	gathered []evidence // one for each want
	scope    Scope
	// needsAll is set if every want must be found, and not just the first that is in reach.
	needsAll bool
	// foundFirst wants, at least, have all been found.
	foundFirst int

	replies chan reply
	pending int // replies that are awaited, which those to a second chance are not
	asked   map[boxAndWant]bool
	// silent have ignored this search's questions. putOff has the questions not put, since their boxes ignored earlier ones.
	silent         []roster.Box
	putOff         []inquiry
	answered       []roster.Box
	mateBusy       bool
	trustedHolders trustedHoldersAsked
	orphans        []orphan
}

// An inquiry is a question, and the reply that it will fill in.
type inquiry struct {
	question question
	reply    reply
}

type boxAndWant struct {
	box  roster.Box
	want int
}

// evidence is what has been learnt of one want.
type evidence struct {
	// whole have it all, and partial are site-mates with parts. inReach is the chunks that any box has, this one included.
	whole, partial []roster.Box
	inReach        big.Int
	// holders are named by the ledger, or by a named holder. Only their being busy counts, since that holds
	// back older versions, and any box can say so, or announce a copy.
	holders, busy []roster.Box
	erased        object.Version
}

// A reply is how a question about some wants, by their indexes, ended.
type reply struct {
	from  roster.Member
	about []int
	// hops is how many pointers led to the box.
	hops int
	// isSecondChance is set if the reply is not awaited, as when the box has already ignored a question that counts.
	isSecondChance  bool
	isTrustedHolder bool
	// isLongShot is set if nothing says that the box has any of them. It is asked once, and its silence needs no proof.
	isLongShot bool
	answer
	err error
}

// maxHops of pointers are followed. A box that has been cut off for long may know only of holders whose successors have handed on in their turn.
const maxHops = 2

func (l *Locator) newSearch(ctx context.Context, wants []Want, scope Scope, since time.Time) *search {
	s := &search{
		Locator:  l,
		since:    since,
		scope:    scope,
		wants:    wants,
		gathered: make([]evidence, len(wants)),
		replies:  make(chan reply),
		asked:    map[boxAndWant]bool{},
	}
	s.ctx, s.cancel = context.WithCancel(ctx)
	for i, w := range wants {
		s.gathered[i].inReach.SetBytes(l.held(w.Record, w.chunks()))
		present, _ := l.Catalog.Lookup(w.Record.Version)
		s.gathered[i].holders = slices.Clip(present.Holders)
	}
	return s
}

// askAllKnown puts one question to each box that there is reason to think has any of the wants.
func (s *search) askAllKnown() {
	if s.isSettled() {
		return
	}
	about := map[roster.Box][]int{}
	for i, w := range s.wants {
		if s.found(i) {
			continue
		}
		for _, box := range s.known(w) {
			about[box] = append(about[box], i)
		}
	}
	for box, indexes := range about {
		s.put(box, indexes, 0)
	}
}

func (l *Locator) known(w Want) []roster.Box {
	rec := w.Record
	run := w.chunks()
	if run.First == run.End {
		return nil
	}
	boxes := slices.Concat(l.Holders(rec), w.Also, l.nearby(rec, run))
	for piece := rec.PieceOf(run.First).Index; piece <= rec.PieceOf(run.End-1).Index; piece++ {
		for _, lead := range l.Leads(rec.Name, piece) {
			boxes = append(boxes, lead.Box)
		}
	}
	slices.Sort(boxes)
	return slices.Compact(boxes)
}

func (s *search) found(i int) bool {
	return len(s.gathered[i].whole) > 0 || s.wants[i].chunks().within(&s.gathered[i].inReach)
}

// sought lists the wants that are still worth finding: all that are not found, or else those that are better than the best that is.
func (s *search) sought() (indexes []int) {
	for i := range s.wants {
		if !s.found(i) {
			indexes = append(indexes, i)
		} else if !s.needsAll {
			break
		}
	}
	return indexes
}

// isSettled reports whether none is.
func (s *search) isSettled() bool {
	for s.foundFirst < len(s.wants) && s.found(s.foundFirst) {
		s.foundFirst++
	}
	return s.foundFirst == len(s.wants) || s.foundFirst > 0 && !s.needsAll
}

// put asks a box about whichever of some wants it hasn't been asked about.
func (s *search) put(box roster.Box, wants []int, hops int) {
	member, enrolled := s.Catalog.Roster().Lookup(box)
	if !enrolled || box == s.self.Box || !s.mayAsk(member) {
		return
	}
	s.inquire(reply{from: member, hops: hops}, wants)
}

func (s *search) inquire(r reply, wants []int) {
	box := r.from.Box
	var q question
	for _, i := range wants {
		if !s.asked[boxAndWant{box, i}] && !s.found(i) {
			s.asked[boxAndWant{box, i}] = !r.isLongShot // a pointer to it may yet come
			r.about = append(r.about, i)
			q = append(q, s.wants[i].chunks())
		}
	}
	if len(q) == 0 {
		return
	}
	if s.stillSilent(box, s.since) {
		s.putOff = append(s.putOff, inquiry{question: q, reply: r})
		return
	}
	s.send(q, r)
}

func (s *search) mayAsk(m roster.Member) bool {
	if s.scope == Anywhere || s.scope == likely {
		return true
	}
	return s.InGoodStanding(m.Box) && (m.Site == s.self.Site || s.scope == Connected && s.isConnected(m.Box))
}

// isConnected reports whether a box can be asked without a dial.
func (l *Locator) isConnected(box roster.Box) bool {
	link := l.Net.Link(box)
	return link.Warm || link.Shared
}

func (s *search) send(q question, r reply) {
	if !r.isSecondChance {
		s.pending++
	}
	ask := s.ask
	if r.isLongShot {
		ask = s.askBriefly
	}
	go func() {
		r.answer, r.err = ask(s.ctx, r.from.Box, q)
		select {
		case s.replies <- r:
		case <-s.ctx.Done():
		}
	}()
}

// askThoseBack puts the questions that were put off to the boxes that have since come back. Just after a heal
// a dead box can take many seconds to be given up, and the read must not wait for that beside a holder in reach.
// But the search doesn't wait for them: behind a cut that goes one way, boxes are heard again one after another, and none answers.
func (s *search) askThoseBack() {
	var stillOff []inquiry
	for _, in := range s.putOff {
		if s.InGoodStanding(in.reply.from.Box) {
			in.reply.isSecondChance = true
			s.silent = append(s.silent, in.reply.from.Box)
			s.send(in.question, in.reply)
		} else {
			stillOff = append(stillOff, in)
		}
	}
	s.putOff = stillOff
}

// wait takes replies until the best is found or all are in, or until the box has listened for limit, if that is not zero.
func (s *search) wait(limit time.Duration) {
	began := time.Now()
	for s.pending > 0 && (!s.isSettled() || s.awaitsTrustedHolders()) {
		var look <-chan time.Time
		if limit > 0 {
			left := limit - s.Liveness.Since(began)
			if left <= 0 {
				return
			}
			look = time.After(min(left, liveness.Turn))
		} else if len(s.putOff) > 0 {
			look = time.After(recheckInterval)
		}
		select {
		case r := <-s.replies:
			if !r.isSecondChance {
				s.pending--
			}
			s.learn(r)
			s.noteTrustedHolder(r)
		case <-look:
			s.askThoseBack()
		case <-s.ctx.Done():
			return
		}
	}
}

func (s *search) learn(r reply) {
	busy := errors.Is(r.err, errBusy)
	s.silent = slices.DeleteFunc(s.silent, func(box roster.Box) bool { return r.isSecondChance && box == r.from.Box })
	if r.err != nil && !busy && !r.isLongShot {
		s.silent = append(s.silent, r.from.Box)
	}
	if r.err == nil || busy {
		s.answered = append(s.answered, r.from.Box)
	}
	if busy && r.from.Site == s.self.Site {
		s.mateBusy = true
	}
	pointedTo := map[roster.Box][]int{}
	for n, i := range r.about {
		if busy {
			s.gathered[i].busy = append(s.gathered[i].busy, r.from.Box)
		}
		if n < len(r.Of) { // an answer leaves out the last wants if it knows nothing of them
			for _, box := range s.note(i, r, r.Of[n]) {
				pointedTo[box] = append(pointedTo[box], i)
			}
		}
	}
	for box, wants := range pointedTo {
		s.put(box, wants, r.hops+1)
	}
}

// note takes what a box has said of one want, and lists the boxes to ask next.
func (s *search) note(want int, r reply, said holding) (pointers []roster.Box) {
	e := &s.gathered[want]
	e.erased = max(e.erased, said.Erased)
	has := new(big.Int).SetBytes(said.Chunks)
	if s.wants[want].chunks().within(has) {
		e.whole = append(e.whole, r.from.Box)
		if slices.Contains(e.holders, r.from.Box) {
			s.vouched.Add(s.wants[want].Record.Version, time.Now())
		}
	} else if has.AndNot(has, &e.inReach).Sign() != 0 {
		if r.from.Site == s.self.Site {
			e.partial = append(e.partial, r.from.Box)
		}
		e.inReach.Or(&e.inReach, has)
	}
	if r.hops >= maxHops {
		return nil
	}
	instead := said.Instead[:min(len(said.Instead), maxPointers)]
	if slices.Contains(e.holders, r.from.Box) {
		e.holders = append(e.holders, instead...)
	}
	if r.from.Site == s.self.Site {
		return slices.Concat(instead, said.Nearby[:min(len(said.Nearby), maxPointers)])
	}
	return instead
}

// unexpected lists some of the site-mates with parts of a want that a fetch would not ask by itself. It tries each for every
// chunk, so other sites' boxes are left to the leads, who know which of them has what.
func (s *search) unexpected(want int) []roster.Box {
	known := s.known(s.wants[want])
	boxes := slices.DeleteFunc(s.gathered[want].partial, func(box roster.Box) bool { return slices.Contains(known, box) })
	return boxes[:min(len(boxes), maxPointers)]
}

func (s *search) finding() Finding {
	f := Finding{Silent: s.silent, MateBusy: s.mateBusy}
	for _, in := range s.putOff {
		f.Silent = append(f.Silent, in.reply.from.Box)
	}
	for i := range s.wants {
		e := &s.gathered[i]
		if s.found(i) {
			f.InReach = true
			f.Index = i
			f.Boxes = e.whole
			if len(f.Boxes) == 0 {
				f.Boxes = s.unexpected(i)
			}
			if i == 0 && s.trustedHolders.with != "" {
				f.Boxes = []roster.Box{s.trustedHolders.with}
			}
			break
		}
		isHolder := func(box roster.Box) bool { return slices.Contains(e.holders, box) }
		if !f.Busy && slices.ContainsFunc(e.busy, isHolder) {
			f.Busy = true
			f.BusyIndex = i
		}
		f.Erased = max(f.Erased, e.erased)
	}
	return f
}
