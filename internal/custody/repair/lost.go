package repair

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer"
)

// A holder shows that its version is short. When no holder is left, the ledger's names say who must show that: each named
// box that has no file, or the trusted boxes if every name has left the roster.

const (
	// lossInterval is how often a box looks for the copies of such versions. While there are none it sends nothing.
	lossInterval = 15 * time.Second
	// The catalogue is read scanPage records at a time, with scanRest between, so that it takes little from readers.
	scanPage = 1024
	scanRest = 5 * time.Millisecond
	// maxLossesNamed is how many lost versions are logged at a time, or listed by a check.
	maxLossesNamed = 100
)

// losses are the versions that this box answers for without having them.
type losses struct {
	looking chan struct{} // one slot, which guards members
	// members is the roster as it was when the box last looked.
	members *roster.Roster

	mu sync.Mutex
	// scanned is whether missing has all that the catalogue shows. Each change keeps it so.
	scanned bool
	// missing is true for those of which no copy was found anywhere.
	missing map[object.Version]bool
}

func (l *losses) note(v object.Version) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if _, known := l.missing[v]; !known {
		l.missing[v] = false
	}
}

func (l *losses) forget(v object.Version) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.missing, v)
}

// setLost reports whether that is news.
func (l *losses) setLost(v object.Version, lost bool) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	was := l.missing[v]
	l.missing[v] = lost
	return was != lost
}

func (l *losses) setScanned(scanned bool) (was bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	was = l.scanned
	l.scanned = scanned
	return was
}

func (l *losses) versions() []object.Version {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Sorted(maps.Keys(l.missing))
}

func (l *losses) count() (lost int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, isLost := range l.missing {
		if isLost {
			lost++
		}
	}
	return lost
}

// needsCopies is false of a deletion, of a release's link to another version's bytes, and of what has no bytes.
func needsCopies(rec object.Record) bool { return !rec.Deleted && rec.Stored == 0 && rec.Size > 0 }

// isMissing reports whether it falls to this box to show that a version is lost, if it is.
func (rp *Repairer) isMissing(rec object.Record) bool {
	if !needsCopies(rec) {
		return false
	}
	enrolled := func(box roster.Box) bool { return !rp.isGone(box) }
	if !slices.Contains(rec.Holders, rp.self.Box) && (!rp.self.Trusted || slices.ContainsFunc(rec.Holders, enrolled)) {
		return false
	}
	_, hasFile := rp.cfg.Floor.Label(rec.Upload)
	return !hasFile
}

// observeMissing follows the ledger. It must not block.
func (rp *Repairer) observeMissing(c ledger.Change) {
	switch {
	case c.Reset:
		rp.losses.setScanned(false)
	case rp.isMissing(c.Renamed):
		rp.losses.note(c.Renamed.Version)
	case !c.Released && rp.isMissing(c.Record):
		rp.losses.note(c.Record.Version)
	}
}

func (rp *Repairer) watchForLosses(ctx context.Context) {
	for sleep.For(ctx, lossInterval) {
		_, _ = rp.findLost(ctx) // it fails only when ctx ends
	}
}

// findLost brings the losses up to date, and returns the first few.
func (rp *Repairer) findLost(ctx context.Context) (first []object.Record, err error) {
	leave, err := acquireSlot(ctx, rp.losses.looking)
	if err != nil {
		return nil, err
	}
	defer leave()
	err = rp.scanForMissing(ctx)
	if err != nil {
		return nil, err
	}
	logged := 0
	for page := range slices.Chunk(rp.losses.versions(), scanPage) {
		missing := rp.stillMissing(page)
		found := rp.findCopies(ctx, missing)
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		for _, rec := range missing {
			lost := len(found[rec.Version].have) == 0
			if lost && len(first) < maxLossesNamed {
				first = append(first, rec)
			}
			isNews := rp.losses.setLost(rec.Version, lost)
			if isNews && lost && logged < maxLossesNamed {
				rp.cfg.Log.Error("no floor copy of a version can be found", "name", rec.Name, "version", rec.Version, "holders", rec.Holders)
				logged++
			}
		}
	}
	return first, nil
}

// scanForMissing reads the whole catalogue after a start or a snapshot, and on a trusted box, after a box has left.
func (rp *Repairer) scanForMissing(ctx context.Context) error {
	before := rp.losses.members
	now := rp.cfg.Ledger.Roster()
	rp.losses.members = now
	hasLeft := func(m roster.Member) bool { return rp.isGone(m.Box) }
	namesWereLost := rp.self.Trusted && before != nil && before != now && slices.ContainsFunc(before.Members(), hasLeft)
	wasScanned := rp.losses.setScanned(true)
	if wasScanned && !namesWereLost {
		return nil
	}
	err := rp.eachRecord(ctx, func(rec object.Record) {
		if rp.isMissing(rec) {
			rp.losses.note(rec.Version)
		}
	})
	if err != nil {
		rp.losses.setScanned(false)
	}
	return err
}

func (rp *Repairer) stillMissing(versions []object.Version) (missing []object.Record) {
	for _, v := range versions {
		rec, found, _ := rp.lookup(v)
		if found && rp.isMissing(rec) {
			missing = append(missing, rec)
		} else {
			rp.losses.forget(v)
		}
	}
	return missing
}

func (rp *Repairer) eachRecord(ctx context.Context, visit func(object.Record)) error {
	var after object.Version
	for {
		page := rp.cfg.Ledger.Scan(after, scanPage)
		for _, rec := range page {
			visit(rec)
			after = rec.Version
		}
		if len(page) < scanPage || !sleep.For(ctx, scanRest) {
			return ctx.Err()
		}
	}
}

// whereabouts are what the boxes that are listed for a version said of it. Those that lack it are left out, and one whose disk hangs is as good as silent.
type whereabouts struct{ have, silent []roster.Box }

// findCopies asks each box that is listed for any of up to maxListed versions one question.
func (rp *Repairer) findCopies(ctx context.Context, records []object.Record) map[object.Version]whereabouts {
	lists := map[roster.Box][]object.Version{}
	for _, rec := range records {
		for _, box := range rp.cfg.Ledger.FloorHolders(rec) {
			if !rp.isGone(box) {
				lists[box] = append(lists[box], rec.Version)
			}
		}
	}
	found := map[object.Version]whereabouts{}
	var mu sync.Mutex
	var asks errgroup.Group
	asks.SetLimit(maxChecking)
	for box, versions := range lists {
		asks.Go(func() error {
			reply, err := call[inventoryReply](ctx, rp, box, peer.KindInventory, versions, askTimeout)
			slices.Sort(reply.Lacks)
			slices.Sort(reply.Unsure)
			mu.Lock()
			defer mu.Unlock()
			for _, v := range versions {
				where := found[v]
				_, lacks := slices.BinarySearch(reply.Lacks, v)
				_, unsure := slices.BinarySearch(reply.Unsure, v)
				if err != nil || unsure {
					where.silent = append(where.silent, box)
				} else if !lacks {
					where.have = append(where.have, box)
				}
				found[v] = where
			}
			return nil
		})
	}
	_ = asks.Wait() // none fails
	return found
}

// LastCopies counts the versions that would be lost with a box. Either it has the only copy that can be found,
// or it is silent, and no other box may have one.
func (rp *Repairer) LastCopies(ctx context.Context, box roster.Box) (last int, err error) {
	var held []object.Record
	err = rp.eachRecord(ctx, func(rec object.Record) {
		if needsCopies(rec) && slices.Contains(rec.Holders, box) {
			held = append(held, object.Record{Version: rec.Version, Holders: rec.Holders})
		}
	})
	if err != nil {
		return 0, err
	}
	only := []roster.Box{box}
	for page := range slices.Chunk(held, maxListed) {
		for _, where := range rp.findCopies(ctx, page) {
			if slices.Equal(where.have, only) || len(where.have) == 0 && slices.Equal(where.silent, only) {
				last++
			}
		}
	}
	return last, ctx.Err()
}
