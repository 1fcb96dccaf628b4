package custodytest

import (
	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/roster"
)

// SetVenues replaces all that has been said of the sites. It lasts until the next Edit.
func (l *Log) SetVenues(venues map[roster.Site]roster.Venue) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.members = l.members.WithVenues(venues)
	l.changes = append(l.changes, ledger.Change{Roster: true})
}
