package keep_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

func TestASlowDiskStopsDeletingKeptCopiesSoonAfterTheOtherTrustedHoldersDie(t *testing.T) {
	scenario(t, func(t *testing.T, n *custodytest.Network) {
		publishMany(t, n, 40, 2000)
		time.Sleep(later)
		var removed atomic.Int64
		n.BeforeStep(func(box roster.Box, op, path string) {
			if box != trustedHolders[0] || op != "remove" || !strings.HasPrefix(path, "kept/") {
				return
			}
			time.Sleep(400 * time.Millisecond)
			if removed.Add(1) == 1 {
				n.Crash(trustedHolders[1])
				n.Crash(trustedHolders[2])
			}
		})
		n.Box(trustedHolders[0]).TrustedHolder.MakeWay(t.Context(), object.Record{Size: roomy}, sourceHasIt)
		if removed.Load() == 0 || removed.Load() > 4 {
			t.Errorf("it deleted %d copies", removed.Load())
		}
	})
}

func TestASlowDiskDeletesKeptCopiesAtItsOwnPace(t *testing.T) {
	const removal = 400 * time.Millisecond
	scenario(t, func(t *testing.T, n *custodytest.Network) {
		records := publishMany(t, n, 80, 2000)
		time.Sleep(later)
		countKept := func() (count int) {
			for _, rec := range records {
				if slices.Contains(n.Keeping(rec), trustedHolders[0]) {
					count++
				}
			}
			return count
		}
		n.BeforeStep(func(box roster.Box, op, path string) {
			if box == trustedHolders[0] && op == "remove" && strings.HasPrefix(path, "kept/") {
				time.Sleep(removal)
			}
		})
		drained := n.Drain(t.Context(), trustedHolders[0]) // which makes kept copies of some of its floor copies
		before := countKept()
		if before < 40 {
			t.Fatalf("it keeps only %d copies", before)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Duration(before)*removal*3/2+soon)
		defer cancel()
		err := errors.Join(drained, n.Box(trustedHolders[0]).TrustedHolder.HandOn(ctx))
		if err != nil || countKept() > 0 {
			t.Errorf("%d of %d copies are left: %v", countKept(), before, err)
		}
	})
}
