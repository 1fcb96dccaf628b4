package keep

import (
	"context"
	"math/big"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
)

// A kept copy of a live version may be its last, whatever the ledger names. So it is deleted only
// as a floor copy is: its box steps back, has others read theirs again, and then deletes. Of
// several that do so at once, the last to step back has witnesses that stay. A floor copy is a
// witness until it steps back, since it then becomes a kept copy. rules/kept.pml is the model.

const (
	// One call of MakeWay tries evictionWaves of up to evictionWave copies.
	evictionWave  = 32
	evictionWaves = 8
	// sparedFor is how long a copy that could not make way is not tried again, since each try has
	// other boxes read theirs.
	sparedFor = time.Minute
	// evictionRest follows a try to give demand copies their room back that freed nothing.
	evictionRest = 10 * time.Second
	// maxReproofs bounds how often one deletion is proved again. Each lapse means that the disk was
	// busy with other files.
	maxReproofs = 8
)

// deleteOnProof is the only path by which a kept copy of a live version leaves the disk. It reports
// whether it has. Deletions whose proofs lapse in the queue for a slow disk are proved again one at
// a time, so that they don't form that queue again.
func (k *TrustedHolder) deleteOnProof(ctx context.Context, rec object.Record, prove func() bool) bool {
	isGone, hasLapsed := k.proveAndDelete(rec, prove)
	if !hasLapsed {
		return isGone
	}
	select {
	case k.reproving <- struct{}{}:
		defer func() { <-k.reproving }()
	case <-ctx.Done():
		return false
	}
	for try := 0; hasLapsed && try < maxReproofs; try++ {
		isGone, hasLapsed = k.proveAndDelete(rec, prove)
	}
	return isGone
}

func (k *TrustedHolder) proveAndDelete(rec object.Record, prove func() bool) (isGone, hasLapsed bool) {
	made, stepForward := k.shelf.stepBack(rec.Upload)
	if stepForward == nil {
		return false, false
	}
	defer stepForward()
	if !prove() {
		return false, false
	}
	return k.shelf.removeUnlessRenewed(rec.Upload, made)
}

// vouches reports whether a trusted holder has just read its copy again, and has not stepped back.
func (k *TrustedHolder) vouches(ctx context.Context, box roster.Box, rec object.Record) bool {
	reply, err := k.ask(ctx, box, survey{Verify: object.Record{Version: rec.Version, Upload: rec.Upload, Size: rec.Size, Root: rec.Root}})
	return err == nil && new(big.Int).SetBytes(slices.Concat(reply.Floor, reply.Kept)).Sign() != 0
}

// letGo deletes a surplus copy, if the trusted holders that count all vouch for theirs.
func (k *TrustedHolder) letGo(ctx context.Context, rec object.Record, counted []roster.Member) bool {
	return k.deleteOnProof(ctx, rec, func() bool {
		return !slices.ContainsFunc(counted, func(m roster.Member) bool { return !k.vouches(ctx, m.Box, rec) })
	})
}

// evict deletes a copy that is wanted, for the sake of its room. That takes a whole floor, and one
// of some other trusted holders unless the version may go unkept.
func (k *TrustedHolder) evict(ctx context.Context, rec object.Record, others []roster.Member) bool {
	isWitness := func(m roster.Member) bool { return !m.Draining && k.vouches(ctx, m.Box, rec) }
	isGone := k.deleteOnProof(ctx, rec, func() bool {
		isSpare := k.cfg.Ledger.HasLeader() && k.mayGoUnkept(rec) || slices.ContainsFunc(others, isWitness)
		return isSpare && !k.cfg.Census.BelowFloor(ctx, []object.Version{rec.Version})[rec.Version]
	})
	if isGone {
		k.shelf.losses.add(rec.Version)
	}
	return isGone
}

// MakeWay implements repair.Keepers.
func (k *TrustedHolder) MakeWay(ctx context.Context, rec object.Record, rehearse func() error) bool {
	if k.shelf == nil || !k.shelf.budget.IsExact() {
		return false
	}
	return k.clearTrashFor(ctx, rec, true, rehearse) || k.evictFor(ctx, k.shelf.budget.Footprint(rec.Size))
}

// evictFor deletes about so many bytes of kept copies, each on proof, and reports whether it has
// deleted any.
func (k *TrustedHolder) evictFor(ctx context.Context, bytes int64) bool {
	var freed atomic.Int64
	for range evictionWaves {
		records := k.lookUp(slices.Values(k.shelf.pickToEvict(bytes - freed.Load())))
		if len(records) == 0 {
			break
		}
		var evictions sync.WaitGroup
		for i, found := range k.surveyAll(ctx, records) {
			evictions.Go(func() {
				if k.evict(ctx, records[i], slices.Concat(found.floor, found.kept)) {
					freed.Add(k.shelf.budget.Footprint(records[i].Size))
				}
			})
		}
		evictions.Wait()
	}
	return freed.Load() > 0
}

// pickToEvict takes one wave of the copies that have not been tried lately, of about so many bytes.
func (s *Shelf) pickToEvict(bytes int64) (versions []object.Version) {
	now := time.Now()
	s.each(func(_ object.UploadID, c *keptCopy) bool {
		if bytes > 0 && c.version != 0 && now.Sub(c.tried) >= sparedFor {
			c.tried = now
			versions = append(versions, c.version)
			bytes -= s.budget.Footprint(c.size)
		}
		return bytes > 0 && len(versions) < evictionWave
	})
	return versions
}

// yieldToDemand gives demand copies their room back when the floor has grown into it. That may be
// by an upload which then fails, so no trash file goes.
func (k *TrustedHolder) yieldToDemand(ctx context.Context) {
	for sleep.Tick(ctx, tick) {
		excess := -k.shelf.room()
		if excess > 0 && (!k.shelf.budget.IsExact() || !k.evictFor(ctx, excess)) {
			sleep.For(ctx, evictionRest)
		}
	}
}
