package publish

import (
	"cmp"
	"sync"
	"time"

	"harborline.example/tidewater/internal/api"
	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// faultyFor is how long a failing disk is asked last. It takes nothing, so it would otherwise be preferred as the emptiest.
const faultyFor = 10 * time.Minute

// deadAfter is how long a box may be silent before the others keep room for the next death too. Most cuts are over by then.
const deadAfter = time.Hour

// The catalogue is read again after longestRefresh, or after shortestRefresh if copysets have moved.
const (
	shortestRefresh = time.Second
	longestRefresh  = 10 * time.Second
)

// disks is a publisher's estimate of every box's floor, and it costs no message.
// It starts from the catalogue's copysets, follows each record, and is corrected by each receipt.
type disks struct {
	mu     sync.Mutex
	floors map[roster.Box]int64
	// receiptUnixMs is when each box's figure came from a receipt, if that was since the catalogue was read.
	receiptUnixMs map[roster.Box]int64
	// total is the room that all floor copies take, by the catalogue alone. isStale is set when copysets have changed since it was read.
	total   int64
	isStale bool
	read    time.Time
	// roomOfLiving is the room for publishes without the boxes that are recorded as silent, or zero if there are none.
	roomOfLiving int64
	silentSince  map[roster.Box]time.Time
	faults       map[roster.Box]time.Time // of those whose last receipt told of one
}

func (d *disks) observe(c ledger.Change) {
	bytes := c.Record.FileBytes()
	if c.Erased {
		bytes = -bytes
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.isStale = d.isStale || c.Reset || len(c.Reassigned) > 0
	d.total += custody.FloorBoxes * bytes
	for _, box := range c.Record.Holders {
		// News comes in batches, so a receipt may have counted the copy already. A wrong clock only skews an estimate.
		if c.Erased || c.Record.PublishedUnixMs >= d.receiptUnixMs[box] {
			d.floors[box] = max(0, d.floors[box]+bytes)
		}
	}
}

// refresh reads every disk's fill from the catalogue, if that is due. Other publishes don't wait for it.
func (d *disks) refresh(l Ledger) {
	d.mu.Lock()
	age := time.Since(d.read)
	isDue := age > longestRefresh || d.isStale && age > shortestRefresh
	if isDue {
		d.read = time.Now()
		d.isStale = false
	}
	d.mu.Unlock()
	if !isDue {
		return
	}
	floors := custody.FillOf(l.Copysets())
	var total int64
	for _, bytes := range floors {
		total += bytes
	}
	silent := l.SilentBoxes()
	dead := d.noteSilent(silent)
	var roomOfLiving int64
	if len(silent) > 0 {
		roomOfLiving = min(l.Roster().RoomWithout(silent), l.Roster().RoomForPublishes(dead...))
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.roomOfLiving = roomOfLiving
	d.floors = floors
	clear(d.receiptUnixMs)
	d.total = total
}

// noteSilent gives those that have been so for deadAfter.
func (d *disks) noteSilent(silent []roster.Box) (dead []roster.Box) {
	d.mu.Lock()
	defer d.mu.Unlock()
	before := d.silentSince
	d.silentSince = map[roster.Box]time.Time{}
	for _, box := range silent {
		d.silentSince[box] = cmp.Or(before[box], time.Now())
		if time.Since(d.silentSince[box]) >= deadAfter {
			dead = append(dead, box)
		}
	}
	return dead
}

// checkRoom refuses a version of so many bytes that would take the room which a repair may need.
func (p *Publisher) checkRoom(in api.Upload, bytes int64) error {
	p.disks.refresh(p.cfg.Ledger)
	if in.Origin != nil {
		used, quota := p.cfg.Ledger.Usage(in.Name.Bucket())
		if quota > 0 && used+bytes > quota {
			return nil // it takes the place of others, and the ledger can tell whether that is enough
		}
	}
	room := p.cfg.Ledger.Roster().RoomForPublishes()
	p.disks.mu.Lock()
	defer p.disks.mu.Unlock()
	needed := p.disks.total + custody.FloorBoxes*bytes
	if needed <= min(room, cmp.Or(p.disks.roomOfLiving, room)) {
		return nil
	}
	p.disks.isStale = true // releases have been counted in bytes, and free whole blocks
	if needed > room {
		return object.ErrRoomForRepair(bytes)
	}
	return object.Refuse(object.NotNow, "some boxes are down, and the rest need their room for repairs, so %d bytes were not published: "+
		"start those that `tidewater status` shows as down, erase old versions, or add disks", bytes)
}

func (d *disks) correct(box roster.Box, r receipt) {
	const most = 1 << 60 // an untrusted number must not overflow a sum
	d.mu.Lock()
	defer d.mu.Unlock()
	d.floors[box] = min(max(r.FloorBytes, 0), most)
	d.receiptUnixMs[box] = time.Now().UnixMilli()
	delete(d.faults, box)
	if r.Fault != "" {
		d.faults[box] = time.Now()
	}
}

func (d *disks) isFaulty(box roster.Box) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	at, ok := d.faults[box]
	return ok && time.Since(at) < faultyFor
}

func (d *disks) estimate(box roster.Box) int64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.floors[box]
}
