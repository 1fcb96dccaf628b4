package naming

import (
	"context"
	"slices"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

const (
	// tellGap is the least time between two announcements to one holder.
	tellGap = time.Second
	// idleWait is how long Run sleeps with nothing to do. Whatever brings it work wakes it.
	idleWait = time.Hour
)

// An announcement lists those of a holder's copysets of which its sender has unnamed copies. It
// replaces the last. The connection shows who sent it, so it needs no signature.
type announcement struct {
	Copysets []object.CopysetID `cbor:"1,keyasint,omitempty"`
}

// A telling is what one holder was last told, and when.
type telling struct {
	copysets []object.CopysetID
	at       time.Time
}

// Run keeps the holders told until ctx ends. While there is no unnamed copy, it sleeps.
func (c *Copies) Run(ctx context.Context) {
	told := map[roster.Box]telling{}
	for ctx.Err() == nil {
		wanted := c.byHolder()
		c.tellAll(wanted, told)
		hasClaims := c.sweep()
		if hasClaims || len(wanted) > 0 || len(told) > 0 {
			sleep.For(ctx, tellGap)
		} else {
			sleep.OrWake(ctx, idleWait, c.wake)
		}
	}
}

// byHolder divides this box's list among the boxes that the ledger names for those copysets.
func (c *Copies) byHolder() map[roster.Box][]object.CopysetID {
	c.mu.RLock()
	own := c.own
	c.mu.RUnlock()
	wanted := map[roster.Box][]object.CopysetID{}
	for _, id := range slices.Backward(own) { // the newest first, if there is no room for all
		set, _ := c.catalog.Copyset(id)
		for _, box := range set.Holders {
			if box != c.net.Self().Box && len(wanted[box]) < maxAnnounced {
				wanted[box] = append(wanted[box], id)
			}
		}
	}
	return wanted
}

// tellAll tells each holder whose list has changed or is due again, and notes that in told. A
// suspect is told when it is back. An announcement that is lost is repeated in its turn.
func (c *Copies) tellAll(wanted map[roster.Box][]object.CopysetID, told map[roster.Box]telling) {
	var due []roster.Box
	for box, last := range told {
		if wanted[box] == nil && time.Since(last.at) < announcementLife && !c.net.Link(box).Suspect {
			due = append(due, box)
		} else if wanted[box] == nil || c.net.Link(box).Suspect {
			delete(told, box)
		}
	}
	for box, copysets := range wanted {
		isCurrent := slices.Equal(told[box].copysets, copysets) && time.Since(told[box].at) < repeatEvery
		if !isCurrent && !c.net.Link(box).Suspect {
			due = append(due, box)
		}
	}
	for _, box := range due {
		told[box] = telling{copysets: wanted[box], at: time.Now()}
		if wanted[box] == nil {
			delete(told, box)
		}
		a := announcement{Copysets: wanted[box]}
		c.net.Send(box, peer.Message{Kind: peer.KindUnnamedCopies, Class: peer.Bulk, Body: wire.Encode(a)})
	}
}

// takeAnnouncement keeps claims only to copysets that name this box, so no box can fill its memory.
func (c *Copies) takeAnnouncement(_ context.Context, from roster.Member, a announcement) (struct{}, error) {
	listed := slices.DeleteFunc(a.Copysets[:min(len(a.Copysets), maxAnnounced)], func(id object.CopysetID) bool {
		set, _ := c.catalog.Copyset(id)
		return !slices.Contains(set.Names(), c.net.Self().Box)
	})
	c.mu.Lock()
	defer c.mu.Unlock()
	withdrawn := time.Now().Add(lingerTime)
	for _, claims := range c.claims {
		if claims[from.Box].After(withdrawn) {
			claims[from.Box] = withdrawn
		}
	}
	for _, id := range listed {
		c.noteLocked(id, from.Box)
	}
	return struct{}{}, nil
}
