package tables

import (
	"errors"
	"fmt"

	"harborline.example/tidewater/internal/ledger/tables/packs"
	"harborline.example/tidewater/internal/sys/durable"
)

// stop ends the process over a page that can't be read. Carrying on would report rows as absent, which says that a version
// was released, and its copies would be deleted. After damage the next start is empty, and fetches the pages that it can't salvage.
func (s *Store) stop(err error) {
	s.stopping.Do(func() {
		why := fmt.Sprintf("%s can't be read (%v); start the box again", s.path, err)
		if errors.Is(err, packs.ErrDamaged) {
			why = fmt.Sprintf("%s is damaged (%v); start the box again to rebuild it (setting it aside: %v)", s.path, err, durable.SetAside(s.path))
		}
		// In a goroutine of its own, because a panic in one that serves a request is recovered.
		go s.halt(why)
	})
	select {}
}

// stopIfDamaged returns any other error.
func (s *Store) stopIfDamaged(err error) error {
	if errors.Is(err, packs.ErrDamaged) {
		s.stop(err)
	}
	return err
}
