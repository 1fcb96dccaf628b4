package keep

import (
	"context"
	"maps"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
)

// A box that has been caught is recorded in a setting of the ledger, until it leaves the network. So every box knows of it, also with no leader.

const (
	// caughtPrefix and a box's name are that setting. Its value is the ledger's time at the catch, in milliseconds.
	caughtPrefix = "caught/"
	// shunFor is how long no repair gives such a box a copy. After that one does if no other box can take it.
	shunFor = time.Hour
	// readCatchesEvery is how often a box reads those settings.
	readCatchesEvery = 3 * time.Second
)

// catches has the time of each box's latest catch, as last read.
type catches struct {
	reading sync.Mutex
	atMs    atomic.Pointer[map[roster.Box]int64]
}

func (c *catches) all() map[roster.Box]int64 {
	if known := c.atMs.Load(); known != nil {
		return *known
	}
	return nil
}

// distrust records that this trusted holder has caught a box.
func (k *TrustedHolder) distrust(ctx context.Context, box roster.Box) error {
	defer k.readCatches()
	return k.cfg.Ledger.Set(ctx, caughtPrefix+string(box), strconv.AppendInt(nil, k.ledgerMs(), 10))
}

func (k *TrustedHolder) followCatches(ctx context.Context) {
	for isAlive := true; isAlive; isAlive = sleep.Tick(ctx, readCatchesEvery) {
		for _, box := range k.readCatches() {
			if k.shelf != nil && k.cfg.Ledger.HasLeader() {
				_ = k.cfg.Ledger.Set(ctx, caughtPrefix+string(box), nil) // the next reading tries again
			}
		}
	}
}

// readCatches lists the recorded boxes that have left.
func (k *TrustedHolder) readCatches() (gone []roster.Box) {
	k.catches.reading.Lock()
	defer k.catches.reading.Unlock()
	found := map[roster.Box]int64{}
	for key, value := range k.cfg.Ledger.Settings(caughtPrefix) {
		box := roster.Box(strings.TrimPrefix(key, caughtPrefix))
		if _, isEnrolled := k.cfg.Ledger.Roster().Lookup(box); isEnrolled {
			found[box], _ = strconv.ParseInt(string(value), 10, 64)
		} else {
			gone = append(gone, box)
		}
	}
	if !maps.Equal(found, k.catches.all()) {
		k.catches.atMs.Store(&found)
		k.needsSweep.Store(true) // for their other versions
	}
	return gone
}

// Distrusts implements repair.Keepers.
func (k *TrustedHolder) Distrusts(box roster.Box) bool {
	_, isCaught := k.catches.all()[box]
	return isCaught
}

// Shuns implements repair.Keepers.
func (k *TrustedHolder) Shuns(box roster.Box) bool {
	atMs, isCaught := k.catches.all()[box]
	return isCaught && k.cfg.Ledger.Age(object.Record{ElapsedMs: atMs}) < shunFor
}
