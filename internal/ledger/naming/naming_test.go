package naming

import (
	"context"
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/peertest"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// ownKey stands for a key that only one box has.
type ownKey roster.Box

func (k ownKey) SignAsBox(message []byte) []byte {
	sum := sha256.Sum256(append([]byte(k), message...))
	return sum[:]
}

func (ownKey) VerifyBox(box roster.Member, message, signature []byte) bool {
	return slices.Equal(ownKey(box.Box).SignAsBox(message), signature)
}

// A line is boxes that each follow the one before, and share one real catalogue. The first leads, and is the only trusted one.
type line struct {
	*peertest.World
	t        *testing.T
	catalog  *catalog.Catalog
	couriers map[roster.Box]*Courier
	boards   map[roster.Box]*Board
	running  sync.WaitGroup
	applying sync.Mutex
	// entries counts those that the leader has proposed.
	entries atomic.Int64
}

const lineLength = 6

func boxAt(i int) roster.Box { return roster.Box(fmt.Sprint("b", i)) }

func onALine(t *testing.T, play func(l *line)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c, err := catalog.Open(filepath.Join(t.TempDir(), "catalog"))
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		l := &line{World: peertest.New(1), t: t, catalog: c, couriers: map[roster.Box]*Courier{}, boards: map[roster.Box]*Board{}}
		for i := range lineLength {
			m := roster.Member{Box: boxAt(i), Site: roster.Site(boxAt(i)), Trusted: i == 0}
			l.apply(catalog.Command{Op: catalog.OpEnrol, ID: catalog.NewRequestID(), Member: m})
			l.start(i)
		}
		play(l)
		l.Close()
		l.running.Wait()
		time.Sleep(time.Hour) // for messages still in flight
	})
}

func (l *line) start(i int) {
	m, _ := l.catalog.Roster().Lookup(boxAt(i))
	net := l.Add(m)
	courier := NewCourier(CourierConfig{
		Net:     net,
		Catalog: l.catalog,
		Signer:  ownKey(m.Box),
		Parent:  func() roster.Box { return boxAt(i - 1) },
		Leading: func() bool { return i == 0 },
		Propose: func(_ context.Context, c catalog.Command) error {
			l.entries.Add(1)
			l.apply(c)
			return nil
		},
	})
	board := NewBoard(BoardConfig{Net: net, Catalog: l.catalog, Signer: ownKey(m.Box)})
	l.couriers[m.Box] = courier
	l.boards[m.Box] = board
	l.running.Go(func() { courier.Run(net.Context()) })
	l.running.Go(func() { board.Run(net.Context()) })
}

func (l *line) apply(c catalog.Command) {
	l.applying.Lock()
	defer l.applying.Unlock()
	l.catalog.Apply([]chain.Entry{{Position: l.catalog.Position() + 1, Command: wire.Encode(c)}}, func(catalog.Change) {})
}

// publish makes a version that b1, b2 and b3 hold.
func (l *line) publish() object.Version {
	rec := object.Record{Name: "bucket/key", Size: 1, Holders: []roster.Box{"b1", "b2", "b3"}}
	l.apply(catalog.Command{Op: catalog.OpPublish, ID: catalog.NewRequestID(), Until: l.catalog.Summary().Tick, Record: rec})
	return l.catalog.Position()
}

func (l *line) tick(ticks int) {
	for range ticks {
		l.apply(catalog.Command{Op: catalog.OpTick})
	}
}

func (l *line) sponsor(sponsor, box roster.Box, v object.Version) {
	l.couriers[sponsor].Sponsor(v, box, l.couriers[box].Consent(v, sponsor))
}

// inject has b5 pass on requests that it has made up or kept.
func (l *line) inject(requests ...request) { l.couriers["b5"].send("b0", requests) }

func (l *line) expectNames(v object.Version, want ...roster.Box) {
	l.t.Helper()
	time.Sleep(2 * time.Second)
	byVersion, _ := l.catalog.Lookup(v)
	if !slices.Equal(byVersion.Holders, want) {
		l.t.Errorf("the ledger names %v, not %v", byVersion.Holders, want)
	}
	newest, _ := l.catalog.Newest(byVersion.Name)
	if newest.Version == v && !slices.Equal(newest.Holders, want) {
		l.t.Errorf("the name's newest record has %v, not %v", newest.Holders, want)
	}
}

// signed makes a request with one box's key in place of each of the two that it needs.
func (l *line) signed(n catalog.Naming, consent, sponsorship ownKey) request {
	until := l.catalog.Summary().Tick + requestTicks
	message := statement(n, until)
	return request{Naming: n, Consent: Consent{Until: until, Signature: consent.SignAsBox(message)}, Sponsorship: sponsorship.SignAsBox(message)}
}

func TestAMoveIsRecordedByWayOfTheTree(t *testing.T) {
	onALine(t, func(l *line) {
		l.SetFilter(func(from, to roster.Box, _ peer.Message) bool {
			if to == "b0" && from != "b1" {
				t.Errorf("%s went straight to the leader", from)
			}
			return true
		})
		v := l.publish()
		l.expectNames(v, "b1", "b2", "b3")
		l.sponsor("b3", "b4", v)
		l.expectNames(v, "b1", "b2", "b3", "b4")
		l.couriers["b3"].Resign(v)
		l.expectNames(v, "b1", "b2", "b4")
	})
}

func TestALiarCanNeitherAddANameNorRemoveOne(t *testing.T) {
	onALine(t, func(l *line) {
		v := l.publish()
		l.inject(
			l.signed(catalog.Naming{Version: v, Box: "b5", Sponsor: "b5"}, "b5", "b5"),
			l.signed(catalog.Naming{Version: v, Box: "b5", Sponsor: "b1"}, "b5", "b5"),
			l.signed(catalog.Naming{Version: v, Box: "b5", Sponsor: "b0"}, "b5", "b5"),
			l.signed(catalog.Naming{Version: v, Box: "b1", Seen: v}, "b5", "b5"),
			// Nor can a holder name a box without its word, or resign for it.
			l.signed(catalog.Naming{Version: v, Box: "b4", Sponsor: "b3"}, "b3", "b3"),
			l.signed(catalog.Naming{Version: v, Box: "b1", Seen: v}, "b3", "b3"),
		)
		l.sponsor("b5", "b4", v) // with a consent that is genuine
		l.expectNames(v, "b1", "b2", "b3")
		if l.entries.Load() > 0 {
			t.Error("the forgeries cost every box an entry")
		}
	})
}

func TestATrustedBoxMaySponsorWithoutHolding(t *testing.T) {
	onALine(t, func(l *line) {
		v := l.publish()
		l.sponsor("b0", "b4", v)
		l.expectNames(v, "b1", "b2", "b3", "b4")
	})
}

func TestARequestThatWasKeptCannotBeUsedLater(t *testing.T) {
	onALine(t, func(l *line) {
		v := l.publish()
		resignation := l.signed(catalog.Naming{Version: v, Box: "b3", Seen: v}, "b3", "")
		l.inject(resignation)
		l.expectNames(v, "b1", "b2")
		l.sponsor("b1", "b3", v)
		l.expectNames(v, "b1", "b2", "b3")
		l.inject(resignation)
		l.expectNames(v, "b1", "b2", "b3")

		sponsorship := l.signed(catalog.Naming{Version: v, Box: "b4", Sponsor: "b1"}, "b4", "b1")
		l.tick(requestTicks + 1)
		l.inject(sponsorship)
		l.expectNames(v, "b1", "b2", "b3")
	})
}

func TestABoxKnowsThatItsResignationIsOpenUntilItExpires(t *testing.T) {
	onALine(t, func(l *line) {
		v := l.publish()
		l.SetFilter(func(roster.Box, roster.Box, peer.Message) bool { return false })
		l.couriers["b3"].Resign(v)
		time.Sleep(time.Minute)
		if !l.couriers["b3"].Resigning(v) {
			t.Error("it has forgotten a resignation that could still be recorded")
		}
		l.tick(requestTicks + 1)
		if l.couriers["b3"].Resigning(v) {
			t.Error("it still waits for a resignation that has expired")
		}
	})
}

func TestRequestsGetRoundAnAncestorThatDropsThem(t *testing.T) {
	onALine(t, func(l *line) {
		v := l.publish()
		l.SetFilter(func(_, to roster.Box, _ peer.Message) bool { return to != "b2" })
		for range 40 { // custody asks again for as long as the names are wrong
			l.sponsor("b3", "b4", v)
			time.Sleep(2 * detourAfter)
		}
		l.expectNames(v, "b1", "b2", "b3", "b4")
	})
}

func TestAFloodIsBatchedAndLimitedAndLeavesRoomForOthers(t *testing.T) {
	onALine(t, func(l *line) {
		var versions []object.Version
		for range 2000 {
			versions = append(versions, l.publish())
		}
		for _, v := range versions {
			l.couriers["b1"].Resign(v)
		}
		l.sponsor("b3", "b4", versions[0])
		l.expectNames(versions[0], "b2", "b3", "b4")
		resigned := 0
		for _, v := range versions {
			rec, _ := l.catalog.Lookup(v)
			if !slices.Contains(rec.Holders, "b1") {
				resigned++
			}
		}
		allowance := int((authorBurst+2*time.Second)/authorGap) + 1
		if resigned > allowance || l.entries.Load() > int64(2*time.Second/batchGap)+1 {
			t.Errorf("in two seconds one box changed %d records, in %d entries", resigned, l.entries.Load())
		}
	})
}

// poll has each box compare its board with its parent's, once a second, as the ledger's polls do.
func (l *line) poll(length time.Duration) {
	for range length / time.Second {
		for i := 1; i < lineLength; i++ {
			child := boxAt(i)
			parent := boxAt(i - 1)
			l.boards[child].Compare(parent, l.boards[parent].Digest())
			l.boards[parent].Compare(child, l.boards[child].Digest())
		}
		time.Sleep(time.Second)
	}
}

func (l *line) expectAnnounced(v object.Version, want ...roster.Box) {
	l.t.Helper()
	l.poll(6 * time.Second)
	for box, board := range l.boards {
		got := slices.Sorted(slices.Values(board.Announced(v)))
		if !slices.Equal(got, want) {
			l.t.Errorf("%s has version %d announced by %v, not %v", box, v, got, want)
		}
	}
}

func TestAnAnnouncementSpreadsBothWaysAndIsWithdrawn(t *testing.T) {
	onALine(t, func(l *line) {
		l.boards["b0"].Announce([]object.Version{7})
		l.boards["b5"].Announce([]object.Version{7, 8})
		l.expectAnnounced(7, "b0", "b5")
		l.boards["b5"].Announce(nil)
		l.expectAnnounced(7, "b0")
	})
}

func TestAnAnnouncementOutlastsAnyCutButNotItsBoxOnceThereIsALeader(t *testing.T) {
	onALine(t, func(l *line) {
		l.boards["b4"].Announce([]object.Version{7})
		l.boards["b5"].Announce([]object.Version{7})
		l.poll(10 * time.Minute)
		l.expectAnnounced(7, "b4", "b5")
		l.Kill("b5")
		for range announcementTicks + 1 {
			l.tick(1)
			l.boards["b4"].Announce([]object.Version{7}) // as custody does, every second
			l.poll(10 * time.Second)
		}
		got := l.boards["b0"].Announced(7)
		if !slices.Equal(got, []roster.Box{"b4"}) {
			t.Errorf("it is announced by %v", got)
		}
	})
}

func TestABoxThatRestartsReplacesItsOwnAnnouncement(t *testing.T) {
	onALine(t, func(l *line) {
		for v := range object.Version(4) {
			l.boards["b5"].Announce([]object.Version{v})
			l.poll(3 * time.Second)
		}
		l.Kill("b5")
		l.start(5)
		l.boards["b5"].Announce([]object.Version{9})
		l.poll(4 * time.Second)
		l.expectAnnounced(9, "b5")
	})
}

func TestALiarCannotWithdrawAnothersAnnouncementOrMakeOneUp(t *testing.T) {
	onALine(t, func(l *line) {
		l.boards["b1"].Announce([]object.Version{7})
		l.expectAnnounced(7, "b1")
		liar := l.boards["b5"]
		liar.mu.Lock()
		for _, a := range []*announcement{{Box: "b1", Serial: 1 << 60}, {Box: "b2", Serial: 1, Versions: []object.Version{7}}} {
			a.Signature = ownKey("b5").SignAsBox(a.statement())
			liar.putLocked(&posting{announcement: a, rank: a.rank()})
		}
		liar.mu.Unlock()
		for second := range 10 { // all along, since the boxes that were lied about would soon put it right
			l.poll(time.Second)
			got := l.boards["b4"].Announced(7)
			if !slices.Equal(got, []roster.Box{"b1"}) {
				t.Errorf("after %d s it is announced by %v", second+1, got)
			}
		}
	})
}

// serialScoring undoes roster.Score, which scatters well but keeps no secret.
func serialScoring(box roster.Box, score uint64) uint64 {
	inverse := func(odd uint64) uint64 {
		x := odd
		for range 5 {
			x *= 2 - odd*x
		}
		return x
	}
	unmix := func(h uint64) uint64 {
		h = (h ^ h>>31 ^ h>>62) * inverse(0x94d049bb133111eb)
		h = (h ^ h>>27 ^ h>>54) * inverse(0xbf58476d1ce4e5b9)
		return h ^ h>>30 ^ h>>60
	}
	return (unmix(score) - unmix(roster.Score(box, 0))) * inverse(0x9e3779b97f4a7c15)
}

func TestALiarCannotChooseASerialThatCancelsOthersAnnouncements(t *testing.T) {
	onALine(t, func(l *line) {
		l.boards["b1"].Announce([]object.Version{7})
		l.expectAnnounced(7, "b1")
		a := &announcement{Box: "b5", Serial: serialScoring("b5", l.boards["b4"].Digest())}
		a.Signature = ownKey("b5").SignAsBox(a.statement())
		l.boards["b4"].take(a)
		got := l.boards["b4"].Announced(7)
		if !slices.Equal(got, []roster.Box{"b1"}) {
			t.Errorf("it is announced by %v", got)
		}
	})
}

// The catalogue jumps ahead when a cut heals, a moment before custody says that it has nothing more to announce.
func TestWhatACutAnnouncedIsNotRenewedByTheHeal(t *testing.T) {
	onALine(t, func(l *line) {
		l.boards["b5"].Announce([]object.Version{7})
		l.expectAnnounced(7, "b5")
		l.tick(announcementTicks + 1)
		l.expectAnnounced(7)
	})
}
