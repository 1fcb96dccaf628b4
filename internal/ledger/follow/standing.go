package follow

import (
	"sync"
	"time"

	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

const (
	// touchLife is how long a box that is behind stays in touch after the last sign of the entries that it lacks.
	touchLife = 5 * time.Second
	// ordinaryWordLife is how long ordinary boxes' signs count with nothing new to show for them. They may be a stolen box's, which never answers a pull.
	ordinaryWordLife = 30 * time.Second
)

// A Standing says whether a box is current, behind or cut off. The zero value is that of a box which knows of nothing that it lacks.
type Standing struct {
	// Lacks is the furthest position that the box has been shown, until it gets there. No silence takes that back.
	Lacks object.Version
	// InTouch is set while signs of those entries keep coming. Without it, the box has been cut off again.
	InTouch bool
}

// A signedHead shows that the ledger has got so far, whoever passes it on. The zero value is none.
type signedHead struct {
	Mark chain.Mark `cbor:"1,keyasint"`
	Seal chain.Seal `cbor:"2,keyasint"`
}

// A sign shows that entries were in reach at some time: a poll's answer or some of its bytes, a page of a snapshot, or an excerpt.
type sign struct {
	from roster.Member
	at   time.Time
	// position is how far the entries go, and head shows that to another box. Either may be zero.
	position object.Version
	head     signedHead
}

// signs is what has come of all the signs so far. The zero value has had none.
type signs struct {
	mu sync.Mutex
	// position and head are the furthest, which was first shown at shown.
	position object.Version
	head     signedHead
	shown    time.Time
	// trusted and ordinary are the times of the last sign from each kind of box.
	trusted, ordinary time.Time
	// own is where this box was at the last sign, and progressed when that, or position, last changed.
	own        object.Version
	progressed time.Time
	// fruitless boxes have answered a pull from own with nothing that could be used.
	fruitless map[roster.Box]bool
	// unsealed is set when only a snapshot could take this box on from own, and there was no trusted box to seal one.
	unsealed bool
}

// lacksLocked reports whether a box at own is behind. A confirmation that is later than a head
// shows that the box has all that was committed, so that head was of another history.
func (s *signs) lacksLocked(own object.Version, confirmed time.Time) bool {
	return s.position > own && !confirmed.After(s.shown)
}

// note takes a sign, and reports whether it is one of entries that the box lacks.
func (s *signs) note(in sign, own object.Version, confirmed time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	if own != s.own {
		s.own = own
		s.progressLocked()
	}
	if !s.lacksLocked(own, confirmed) {
		s.position = 0
		s.head = signedHead{}
		s.trusted = time.Time{}
		s.ordinary = time.Time{}
	}
	if in.position <= own || s.fruitless[in.from.Box] {
		return false
	}
	if in.position > s.position {
		s.position = in.position
		s.shown = now
		s.progressed = now
	}
	if in.head.Mark.Position > s.head.Mark.Position {
		s.head = in.head
	}
	last := &s.ordinary
	if in.from.Trusted {
		last = &s.trusted
	}
	if in.at.After(*last) {
		*last = in.at
	}
	return now.Sub(in.at) < touchLife
}

func (s *signs) progressLocked() {
	s.progressed = time.Now()
	s.unsealed = false
	clear(s.fruitless)
}

// discount stops believing a box, until this one has moved on by other means.
func (s *signs) discount(box roster.Box) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.fruitless == nil {
		s.fruitless = map[roster.Box]bool{}
	}
	s.fruitless[box] = true
}

// noteUnsealed stops believing ordinary boxes, after a search for a snapshot has failed. They all lack the same seal.
func (s *signs) noteUnsealed() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unsealed = true
}

// read gives a box's standing, the furthest signed head that it lacks, and the time of the last sign that counts.
func (s *signs) read(own object.Version, confirmed time.Time) (_ Standing, head signedHead, touched time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.lacksLocked(own, confirmed) {
		return Standing{}, head, touched
	}
	touched = s.trusted
	mayYetProveTrue := time.Since(s.progressed) < ordinaryWordLife && !s.unsealed
	if mayYetProveTrue && s.ordinary.After(touched) {
		touched = s.ordinary
	}
	return Standing{Lacks: s.position, InTouch: time.Since(touched) < touchLife}, s.head, touched
}

// Standing says whether this box lacks entries, and whether they are still in reach.
func (f *Follower) Standing() Standing {
	standing, _, _ := f.signs.read(f.replica.Position(), f.replica.Lease.AsOf())
	return standing
}

// noteSign is the one way in for all that bears on the box's standing.
func (f *Follower) noteSign(in sign) {
	if f.signs.note(in, f.replica.Position(), f.replica.Lease.AsOf()) {
		f.noteNews(false)
	}
}

// noteAnswer believes a trusted box about where it is, and any other only as far as it shows a signed head.
func (f *Follower) noteAnswer(from roster.Member, a answer, asked time.Time) {
	own := f.replica.Position()
	if from.Trusted {
		f.noteSign(sign{from: from, at: time.Now(), position: a.Position})
	}
	head := a.Furthest
	if head.Mark.Position <= own || !f.replica.Signer.Verify(chain.Committed(head.Mark), head.Seal) {
		return
	}
	at := time.Now()
	if passedOn := asked.Add(time.Duration(a.SignAfterMs) * time.Millisecond); head.Mark.Position > a.Position && passedOn.Before(at) {
		at = passedOn
	}
	f.noteSign(sign{from: from, at: at, position: head.Mark.Position, head: head})
}

// notePage takes a page of the snapshot at a position. Its hash has a trusted box's seal, whoever sent it.
func (f *Follower) notePage(position object.Version) {
	f.signs.mu.Lock()
	f.signs.progressLocked()
	f.signs.mu.Unlock()
	f.noteSign(sign{from: roster.Member{Trusted: true}, at: time.Now(), position: position})
}

// NoteExcerpt takes the position of an excerpt, and the time of its signing. That time is the word of the boxes that passed it on.
func (f *Follower) NoteExcerpt(position object.Version, signed time.Time) {
	f.noteSign(sign{at: signed, position: position})
}

// showFurthest gives an answer the furthest signed head that this box can show beyond a position.
// One that it lacks itself goes with the time of its last sign, so passing it round never renews that.
func (f *Follower) showFurthest(a *answer, position object.Version, arrived time.Time) {
	standing, head, touched := f.signs.read(a.Position, f.replica.Lease.AsOf())
	if standing.InTouch && !a.Confirmed && head.Mark.Position > max(position, a.Position) {
		a.Furthest = head
		a.SignAfterMs = millisecondsAfter(arrived, touched)
		return
	}
	if f.replica.Position() > position {
		own := f.replica.SealedHead()
		a.Furthest = signedHead{Mark: own.Head, Seal: own.Seal}
	}
}
