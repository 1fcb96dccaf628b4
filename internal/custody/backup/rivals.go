package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/object"
)

// A store may have snapshots of two histories: the network's, and a rehearsal's or the other side's of a fork. Neither positions
// nor dates say which is the real one. So a snapshot is taken by default only if it has all that the others have.

// checkRivals refuses a snapshot that nobody named, if its catalogue lacks some of another's history.
func (s Snapshot) checkRivals(ctx context.Context, store Store, c *catalog.Catalog) error {
	if !s.isDefault {
		return nil
	}
	others, err := standingSnapshots(ctx, store, c)
	if err != nil {
		return fmt.Errorf("compare snapshot %s with the others: %w", s.Name, err)
	}
	rivals := slices.DeleteFunc(others, func(other Snapshot) bool { return s.continues(c, other) })
	if len(rivals) == 0 {
		return nil
	}
	furthest := slices.MaxFunc(rivals, func(a, b Snapshot) int { return strings.Compare(a.Name, b.Name) })
	return fmt.Errorf("the backup has snapshots of two histories, as after a rehearsal or a fork, and each lacks some of what the other has:\n  %s\n  %s\n"+
		"Name the one that you want with --snapshot, or move the other history's out of %s/", s.Name, furthest.Name, snapshotsDir)
}

// continues reports whether the snapshot, whose catalogue is c, has all of another's history.
func (s Snapshot) continues(c *catalog.Catalog, other Snapshot) bool {
	if c.GivenUp(other.Position) {
		return false
	}
	if other.HistoryID == 0 { // the dates are all that there is to go by
		return other.BeganUnix <= s.BeganUnix
	}
	return c.PlaceOf(other.Position).HistoryID == other.HistoryID
}

// standingSnapshots reads all of a store's, but for those that a restore in c's own history has chosen among.
func standingSnapshots(ctx context.Context, store Store, c *catalog.Catalog) (standing []Snapshot, _ error) {
	settled := map[string]bool{}
	for _, gap := range c.Summary().Gaps {
		note, err := readBlob(ctx, store, epochBlob(object.Epoch(gap.Before)))
		if err != nil && !errors.Is(err, ErrAbsent) {
			return nil, err
		}
		for name := range strings.FieldsSeq(string(note)) {
			settled[name] = true
		}
	}
	names, err := Snapshots(ctx, store)
	if err != nil {
		return nil, err
	}
	reads, reading := errgroup.WithContext(ctx)
	reads.SetLimit(MaxTransfers)
	var mu sync.Mutex
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return settled[name] }) {
		reads.Go(func() error {
			s, err := readSnapshot(reading, store, name)
			if errors.Is(err, ErrDamaged) {
				s = Snapshot{}
			} else if err != nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			standing = append(standing, Snapshot{Name: name, Position: positionIn(name), HistoryID: s.HistoryID, BeganUnix: s.BeganUnix})
			return nil
		})
	}
	err = reads.Wait()
	return standing, err
}
