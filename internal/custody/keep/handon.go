package keep

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidewater/internal/custody/trash"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/sleep"
)

// drainPatience is how long a drain waits for the next of its kept copies to be taken over by two
// sites, before it settles for one.
const drainPatience = 20 * time.Second

// HandOn returns nil, on a box that is being drained, once other trusted holders have all that it
// keeps, and its trash.
func (k *TrustedHolder) HandOn(ctx context.Context) error {
	if k.shelf == nil {
		return nil
	}
	err := k.handOnKept(ctx)
	if err != nil {
		return err
	}
	return k.handOnTrash(ctx)
}

func (k *TrustedHolder) handOnKept(ctx context.Context) error {
	left := k.shelf.Count()
	for progressed := time.Now(); left > 0; {
		k.needsSweep.Store(true)
		isStuck := time.Since(progressed) >= drainPatience && !k.isUnsure()
		if isStuck {
			k.evictAll(ctx)
		}
		isAlive := sleep.For(ctx, tick)
		now := k.shelf.Count()
		if now > 0 && (!isAlive || isStuck && now >= left) {
			const advice = "see that another trusted box is running and has room, and that `tidewater status` shows no version below its floor; then drain it again"
			return object.Refuse(object.NotNow, "%s has not left, because %d of its kept copies are still needed; %s", k.self.Box, now, advice)
		}
		if now < left {
			progressed = time.Now()
		}
		left = now
	}
	return nil
}

// evictAll has one other trusted holder make a copy of each kept version, if none has, and then
// gives up this box's.
func (k *TrustedHolder) evictAll(ctx context.Context) {
	var evictions errgroup.Group
	evictions.SetLimit(evictionWave)
	for page := range slices.Chunk(k.shelf.versions(), batch) {
		records := k.lookUp(slices.Values(page))
		for i, found := range k.surveyAll(ctx, records) {
			evictions.Go(func() error {
				k.evict(ctx, records[i], k.fill(ctx, records[i], slices.Concat(found.floor, found.kept)))
				return nil
			})
		}
	}
	_ = evictions.Wait() // none fails
}

// handOnTrash deletes nothing, so a drain that is called off has cost only room.
func (k *TrustedHolder) handOnTrash(ctx context.Context) error {
	var left atomic.Int64
	var offers errgroup.Group
	offers.SetLimit(maxFetching)
	err := k.eachTrashPage(ctx, func(page []trash.File) {
		for _, f := range page {
			offers.Go(func() error {
				if ctx.Err() != nil || !k.offerTrash(ctx, f, nil, nil) {
					left.Add(1)
				}
				return nil
			})
		}
	})
	_ = offers.Wait() // none fails
	if err != nil && left.Load() == 0 {
		return object.Refuse(object.NotNow, "%s has not left, because it could not go through its released/ folder (%v); drain it again", k.self.Box, err)
	}
	if left.Load() > 0 {
		const advice = "see that the other trusted boxes are running and have room, or delete the files in its released/ folder to do without them; then drain it again"
		return object.Refuse(object.NotNow, "%s has not left, because it could not hand on %d files that a rule erased; %s", k.self.Box, left.Load(), advice)
	}
	return nil
}
