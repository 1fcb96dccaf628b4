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

// trickle is a network on which an answer's bytes keep coming until some time.
type trickle struct {
	peer.Network
	until time.Time
}

func (n trickle) Arriving(roster.Box) time.Time { return n.until.Add(min(0, -time.Until(n.until))) }

func TestAPullAtABoxWithNoLeaseLastsWhileItsBytesKeepComing(t *testing.T) {
	for name, c := range map[string]struct {
		hasLease       bool
		comeFor, lasts time.Duration
	}{
		"on a thin link":                {comeFor: 40 * time.Second, lasts: 40*time.Second + bulkTime},
		"from a box that only trickles": {comeFor: time.Hour, lasts: longestPull + bulkTime},
		"but not while there's a lease": {hasLease: true, comeFor: time.Hour, lasts: bulkTime},
	} {
		synctest.Test(t, func(t *testing.T) {
			r, err := replica.Open(t.TempDir(), replica.Progress{}, nil, slog.New(slog.DiscardHandler))
			if err != nil {
				t.Fatal(err)
			}
			defer r.Close()
			began := time.Now()
			if c.hasLease {
				r.Lease.Confirm(began, began)
			}
			f := &Follower{net: trickle{until: began.Add(c.comeFor)}, replica: r}
			source := roster.Member{Box: "steward", Trusted: true}
			f.noteSign(sign{from: source, at: began, position: 100})
			pull, cancel := f.withTimeToListen(t.Context(), source, poll{offered: 100}, bulkTime)
			defer cancel()
			time.Sleep(c.lasts - bulkTime)
			if !f.Standing().InTouch {
				t.Errorf("%s, the box takes itself for cut off", name)
			}
			<-pull.Done()
			if took := time.Since(began); (took - c.lasts).Abs() > answerTime {
				t.Errorf("%s, the pull was given up after %v", name, took)
			}
		})
	}
}

func TestRidersBytesFromASiteMateDoNotKeepACutOffBoxInTouch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, err := replica.Open(t.TempDir(), replica.Progress{}, nil, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		defer r.Close()
		f := &Follower{net: trickle{until: time.Now().Add(time.Hour)}, replica: r}
		f.noteSign(sign{from: roster.Member{Box: "steward", Trusted: true}, at: time.Now(), position: 100})
		_, cancel := f.withTimeToListen(t.Context(), roster.Member{Box: "mate", Trusted: true}, poll{Hold: true}, holdTime+answerTime)
		defer cancel()
		time.Sleep(touchLife)
		if f.Standing().InTouch {
			t.Error("it still waits for what it can't get")
		}
	})
}
