package follow

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/ledger/replica"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// links is as much of a network as choosing a parent needs.
type links struct {
	peer.Network
	to map[roster.Box]peer.Link
}

func (l links) Link(box roster.Box) peer.Link { return l.to[box] }

func TestAParentThatIsOnlyLateCausesNoDialWhileTheLeaseLasts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, err := replica.Open(t.TempDir(), replica.Progress{}, nil, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		defer r.Close()
		r.Lease.Confirm(time.Now(), time.Now())
		net := links{to: map[roster.Box]peer.Link{"first": {Warm: true}, "open": {Warm: true}}}
		f := &Follower{
			net:      net,
			replica:  r,
			voting:   func() (fed, leading bool) { return false, false },
			upstream: []roster.Box{"first", "cold", "open"},
			excluded: map[roster.Box]time.Time{},
		}
		want := func(parent roster.Box, when string) {
			t.Helper()
			if got := f.choose(); got != parent {
				t.Errorf("when %s it follows %q, not %q", when, got, parent)
			}
		}

		f.exclude("first")
		want("open", "its parent is late")

		net.to["first"] = peer.Link{Warm: true, Suspect: true}
		want("cold", "its parent is silent")

		net.to["first"] = peer.Link{Warm: true}
		time.Sleep(replica.LeaseTime)
		want("cold", "its lease has run out")
	})
}
