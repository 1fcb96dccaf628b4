package follow

import (
	"context"
	"crypto/rand"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// A box that polls no trusted box asks for the date through the boxes that it does poll. The first trusted box on the way signs
// its date with the asker's nonce, so a stolen box can only lose the answer or hold it up, and the asker allows for the time that it took.

const (
	// dateRelayGap is the least time between the questions that one box passes on. So a trusted box's load doesn't grow with the boxes below.
	dateRelayGap = 100 * time.Millisecond
	// dateTime is allowed for the way there and back.
	dateTime = 2 * answerTime
	// maxDateHops is over the tree's depth. With no leader, parents may form a circle.
	maxDateHops = 8
)

type dateQuestion struct {
	Nonce string `cbor:"1,keyasint"`
	Hops  uint   `cbor:"2,keyasint,omitempty"`
}

type signedDate struct {
	Date toldDate `cbor:"1,keyasint"`
	Seal []byte   `cbor:"2,keyasint"`
}

func (f *Follower) dateStatement(q dateQuestion, d toldDate) []byte {
	return wire.Encode([]any{"date", f.replica.Origin(), q.Nonce, d})
}

// fetchDate asks once, and takes the date if a trusted box has signed it since.
func (f *Follower) fetchDate(ctx context.Context) {
	asked := time.Now()
	q := dateQuestion{Nonce: rand.Text()}
	a, err := f.askUpForDate(ctx, q)
	if err == nil && f.replica.Signer.Verify(f.dateStatement(q, a.Date), a.Seal) {
		f.borrowDate(a.Date, asked)
	}
}

// askUpForDate puts a question to a trusted box that has just answered a poll, or else to the parent. Neither costs a dial.
func (f *Follower) askUpForDate(ctx context.Context, q dateQuestion) (signedDate, error) {
	next := f.Parent()
	for _, box := range f.contacts.list() {
		if member, _ := f.replica.Catalog.Roster().Lookup(box); member.Trusted {
			next = box
			break
		}
	}
	if next == "" || q.Hops >= maxDateHops {
		return signedDate{}, object.Refuse(object.NotNow, "no trusted box that has the date is above this one")
	}
	q.Hops++
	ctx, cancel := context.WithTimeout(ctx, dateTime)
	defer cancel()
	return wire.Ask[signedDate](ctx, f.net, next, peer.KindLedgerDate, peer.Urgent, q)
}

func (f *Follower) answerDate(ctx context.Context, _ roster.Member, q dateQuestion) (signedDate, error) {
	if told := f.tellDate(); told != (toldDate{}) && f.net.Self().Trusted {
		seal, err := f.replica.Signer.Sign(f.dateStatement(q, told))
		return signedDate{Date: told, Seal: seal}, err
	}
	if !f.mayRelayDate() {
		return signedDate{}, peer.ErrBusy
	}
	return f.askUpForDate(ctx, q)
}

func (f *Follower) mayRelayDate() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if time.Since(f.dateRelayedAt) < dateRelayGap {
		return false
	}
	f.dateRelayedAt = time.Now()
	return true
}
