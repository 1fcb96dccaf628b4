package admin

import (
	"context"
	"errors"
	"strings"
	"testing"

	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/observe/logbook"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer/peertest"
)

// A lateLedger has yet to hear that the bucket "deals" is private. It does as it catches up, unless it is stuck.
type lateLedger struct {
	*stub
	isStuck, hasCaughtUp bool
}

func (l *lateLedger) CatchUp(context.Context) error {
	if l.isStuck {
		return errors.New("no leader is in reach")
	}
	l.hasCaughtUp = true
	return nil
}

func (l *lateLedger) Buckets() map[string]object.Bucket {
	return map[string]object.Bucket{"deals": {Private: l.hasCaughtUp}}
}

func TestALateBoxShowsAnObserverNoKeyOfABucketThatItHasNotHeardIsPrivate(t *testing.T) {
	for _, isStuck := range []bool{false, true} {
		world := peertest.New(1)
		defer world.Close()
		r := newRig(t)
		r.cfg.Ledger = &lateLedger{stub: r.ledger, isStuck: isStuck}
		book := new(logbook.Book)
		_, _ = book.Write([]byte("msg=\"can't fetch\" name=deals/merger.pdf\n"))
		r.cfg.Logs = logbook.NewReader(book, world.Add(roster.Member{Box: "s0-0", Site: "s0"}), func() *roster.Roster { return roster.New(nil) })
		for role, maySee := range map[access.Role]bool{access.Observer: false, access.Admin: true} {
			said := r.want(200, "GET /v1/boxes/s0-0/log", r.tokenOf(access.Grant{Role: role}), "")
			if !strings.Contains(said, "name=deals/") || strings.Contains(said, "merger") != maySee {
				t.Errorf("stuck=%v: role %v got %s", isStuck, role, said)
			}
		}
	}
}
