package repair

import (
	"context"
	"io"
	"time"

	"golang.org/x/sync/errgroup"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer"
)

// A restore gives a trusted box a version's bytes. That makes a floor copy, has the holders take theirs from it, and lets its own go
// like any surplus. Repair would do as much with that one copy, but this says when it is done.

const (
	// One call of Short looks at shortPage records, or at as many as have shortPageBytes, which a slow disk reads in under a minute.
	shortPage      = 4096
	shortPageBytes = 128 << 20
	// restoreWait leaves time for silent holders to be replaced.
	restoreWait = 2 * time.Minute
)

// An Audit has holders read their copies of some versions, and returns those whose floors are not whole.
type Audit func(context.Context, []object.Version) (short map[object.Version]bool)

// Short audits the next records after a version, and lists those whose floors are not whole.
// It returns the last that it looked at, or zero if there were none.
func (rp *Repairer) Short(ctx context.Context, after object.Version, audit Audit) (short []object.Record, last object.Version, _ error) {
	var versions []object.Version
	var bytes int64
	records := rp.cfg.Ledger.Scan(after, shortPage)
	for _, rec := range records {
		last = rec.Version
		if rec.HasFile() {
			versions = append(versions, rec.Version)
			bytes += rec.Size
		}
		if bytes >= shortPageBytes {
			break
		}
	}
	isShort := audit(ctx, versions)
	for _, rec := range records {
		if isShort[rec.Version] && !rp.hasLeftTheCatalogue(rec.Version) {
			short = append(short, rec)
		}
	}
	return short, last, ctx.Err()
}

// Restore makes a version's floor whole, from its bytes. They are checked against its record.
func (rp *Repairer) Restore(ctx context.Context, rec object.Record, bytes io.Reader) error {
	if rp.cfg.Floor.Has(rec) {
		_ = rp.cfg.Floor.Verify(rec) // which condemns a copy that is bad or gone, so that it is made again
	}
	err := rp.makeCopy(ctx, rec, source{pull: pullFrom(bytes)}, atOnce)
	if err == nil {
		_, err = io.Copy(io.Discard, bytes) // they are all left, if the box had its copy
	}
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, restoreWait+adoptionTime(rec.Size))
	defer cancel()
	for {
		present, found, _ := rp.lookup(rec.Version)
		if !found {
			return errErased
		}
		set := rp.copyset(present.Copyset)
		err = rp.offerToHolders(ctx, present, set)
		if err == nil && !rp.isNamedIn(set) {
			_ = rp.letGo(ctx, set, []object.Record{present}) // the floor is whole, so a surplus can wait for its turn
		}
		if err == nil || !sleep.For(ctx, watchTick) {
			return err
		}
	}
}

// offerToHolders returns nil once three holders in two sites have this box's copy.
func (rp *Repairer) offerToHolders(ctx context.Context, rec object.Record, set object.Copyset) error {
	holders := custody.Members(set.Holders, rp.cfg.Ledger.Roster())
	request := adoption{Version: rec.Version, Intent: rp.intentOf(rec)}
	var offers errgroup.Group
	for _, m := range holders {
		offers.Go(func() error {
			_, err := call[nothing](ctx, rp, m.Box, peer.KindAdopt, request, adoptionTime(rec.Size))
			if err != nil {
				return object.Refuse(object.AsRefusal(err).Reason, "no floor could be made for version %d; %s: %v", rec.Version, m.Box, err)
			}
			return nil
		})
	}
	err := offers.Wait()
	if err == nil && !custody.Whole(holders) {
		return object.Refuse(object.NotNow, "no three boxes in two sites could be found to hold version %d", rec.Version)
	}
	return err
}
