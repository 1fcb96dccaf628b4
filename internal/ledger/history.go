package ledger

import (
	"context"
	"time"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/voting"
	"harborline.example/tidewater/internal/object"
)

// shareWait is how long a box that is behind another waits for the entries that show whether their histories are one.
const shareWait = time.Second

// A Place is a position in one history.
type Place = catalog.Place

// Here is the last place that this box has.
func (view *View) Here() Place { return view.catalog.Summary().Here() }

// PlaceOf is the place of a version that this box has heard of.
func (view *View) PlaceOf(v object.Version) Place { return view.catalog.PlaceOf(v) }

// GivenUp reports whether a forced recovery gave a position up. It is cheap enough for every read.
func (view *View) GivenUp(position object.Version) bool { return view.catalog.GivenUp(position) }

// Recovered reports whether there has been a forced recovery. It is as cheap.
func (view *View) Recovered() bool { return view.catalog.RecoveredSince(0) }

// HistorySpan gives the first position and the id of the history span that has a position that this box has reached.
// The id is zero if the position was given up, or its history span not recorded. It is as cheap.
func (view *View) HistoryID(position object.Version) (from object.Version, id uint64) {
	t := view.catalog.HistoryOf(position)
	return t.From, t.ID
}

// Opening is the first position of another's epoch.
func (*View) Opening(position object.Version) object.Version {
	return object.Opening(object.Epoch(position))
}

// Shares reports whether a box that is at some place follows this box's history. It waits only
// if there has been an election that this box has yet to hear of, or the other is a rival.
func (f *Freshness) Shares(ctx context.Context, theirs Place) bool {
	agrees := func() bool {
		own := f.view.Here()
		unrecorded := theirs.HistoryID == 0 || own.HistoryID == 0 && own.Position > 0 // as in the middle of an upgrade
		return unrecorded || own.HistoryID == theirs.HistoryID || f.catalog.Relate(theirs) == catalog.Ours
	}
	if agrees() {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, shareWait)
	defer cancel()
	_ = f.Await(ctx, theirs.Position) // part of the way may be enough
	return agrees()
}

// A Ticket is the stretch of one history in which a publish can commit. Whoever holds
// its staged bytes keeps the ticket with them, to find out later what became of it.
type Ticket struct {
	// Since is a position from before the publish was proposed, and History span makes a Place of it.
	Since     object.Version `cbor:"1,keyasint"`
	HistoryID uint64         `cbor:"3,keyasint,omitempty"`
	// Until is its last tick. Ticks are entries, so no box's clock has a say in whether it has passed.
	Until uint64 `cbor:"2,keyasint"`
}

// Place is where the ticket was given.
func (t Ticket) Place() Place { return Place{Position: t.Since, HistoryID: t.HistoryID} }

// Ticket returns a ticket that lasts at least lifetime, if this box is up to date.
func (view *View) Ticket(lifetime time.Duration) Ticket {
	s := view.catalog.Summary()
	return Ticket{Since: s.Mark.Position, HistoryID: s.HistorySpan.ID, Until: s.Tick + uint64(lifetime/voting.LedgerTick) + 1}
}
