package rules

import (
	"iter"

	"harborline.example/tidewater/internal/object"
)

// The lead of a piece keeps its site's books for it. Whichever box of the site wanted chunks ahead
// of a read, they are charged when the lead asks for them or an order brings them, and redeemed
// when any of the site's boxes reads them.

// A Reason is the rule for which bytes were fetched before a reader asked.
type Reason uint8

const (
	ForListing    Reason = iota // names in its folder are read here
	ForScent                    // other sites read it
	ForHistory                  // it was read here, in part or before it dissolved
	ForSuccession               // its name's last version was read here
	ForSibling                  // its name is new, and new names like it were read here
	ForStep                     // it is a usual step from a name that was just read
	ForNextRange                // it follows a range that was just read
	ForTrain                    // it follows a range that was just read in a neighbouring site
	ForOrder                    // a standing order brought it
	reasons
)

// String is the rule's label in /metrics.
func (r Reason) String() string {
	return [reasons]string{
		"listing", "scent", "history", "succession", "sibling", "step", "next_range", "train", "order",
	}[r]
}

// A Yield is the bytes that a rule has brought into the site, and those of them that were read.
type Yield struct{ Ahead, Read int64 }

// Yields has a Yield for each Reason.
type Yields [reasons]Yield

// All lists them with their rules.
func (ys *Yields) All() iter.Seq2[Reason, Yield] {
	return func(yield func(Reason, Yield) bool) {
		for r := Reason(0); r < reasons && yield(r, ys[r]); r++ {
		}
	}
}

// reasonOf is the rule whose evidence makes a read of an entry likely.
func (t *Table) reasonOf(e *entry) Reason {
	if chance, _ := t.hints.outlook(t, e); chance > 0 {
		return e.hint.reason()
	}
	switch {
	case e.lasted != 0 && e.reads > 0 && t.clock-e.read >= t.clock-e.published:
		return ForSuccession
	case e.reads > 0:
		return ForHistory
	case e.news > 0:
		return ForScent
	case e.isNewName:
		return ForSibling
	}
	return ForListing
}

func (h Hint) reason() Reason {
	switch h {
	case Arriving:
		return ForTrain
	case NextName:
		return ForStep
	case OnOrder:
		return ForOrder
	}
	return ForNextRange
}

// charge notes that chunks are coming which no reader has asked for.
func (t *Table) charge(e *entry, chunks object.ChunkSet, reason Reason) Prefetch {
	chunks &^= e.unread
	if e.owed&^chunks == 0 {
		e.reason = reason
	}
	e.unread |= chunks
	if e.lead {
		e.owed |= chunks
		bytes := chunks.Bytes(int64(e.bytes))
		t.Yields[e.reason].Ahead += bytes
		t.account.Wasted += float32(inBlocks(bytes))
		t.settle()
	}
	return Prefetch{Piece: e.piece(), Chunks: chunks}
}

// redeem notes that chunks have been read here. Those that dissolved first were wasted.
func (t *Table) redeem(e *entry, chunks object.ChunkSet) (news News) {
	t.repay(e, chunks&e.unread)
	if !e.lead {
		news.Redeemed = chunks & e.unread
	}
	e.unread &^= chunks
	e.owed &^= chunks
	return news
}

// Redeemed takes a site-mate's word that it has read chunks of which it had a copy ahead.
func (t *Table) Redeemed(p object.Piece, chunks object.ChunkSet) {
	if e := t.find(p); e != nil {
		t.repay(e, chunks)
		e.unread &^= chunks
	}
}

func (t *Table) repay(e *entry, chunks object.ChunkSet) {
	bytes := t.writeOff(e, chunks)
	t.Yields[e.reason].Read += bytes
	t.need(bytes)
}

// writeOff takes those of some chunks that are owed off the account, and returns their size.
func (t *Table) writeOff(e *entry, chunks object.ChunkSet) (bytes int64) {
	bytes = (chunks & e.owed).Bytes(int64(e.bytes))
	e.owed &^= chunks
	t.account.Wasted = max(0, t.account.Wasted-float32(inBlocks(bytes)))
	return bytes
}

// Missed notes that a prefetch wasn't kept, so that it may be tried again. It stays charged.
func (t *Table) Missed(p object.Piece, chunks object.ChunkSet) {
	if e := t.find(p); e != nil {
		e.unread &^= chunks
	}
}

// Refund is Missed for a prefetch that moved no bytes.
func (t *Table) Refund(p object.Piece, chunks object.ChunkSet) {
	if e := t.find(p); e != nil {
		t.writeOff(e, chunks)
	}
	t.Missed(p, chunks)
}
