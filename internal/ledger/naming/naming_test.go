package naming

import (
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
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
	boards   map[roster.Box]*Board
	running  sync.WaitGroup
	applying sync.Mutex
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
		l := &line{World: peertest.New(1), t: t, catalog: c, boards: map[roster.Box]*Board{}}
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
	board := NewBoard(BoardConfig{Net: net, Catalog: l.catalog, Signer: ownKey(m.Box)})
	l.boards[m.Box] = board
	l.running.Go(func() { board.Run(net.Context()) })
}

func (l *line) apply(c catalog.Command) {
	l.applying.Lock()
	defer l.applying.Unlock()
	l.catalog.Apply([]chain.Entry{{Position: l.catalog.Position() + 1, Command: wire.Encode(c)}}, func(catalog.Change) {})
}

func (l *line) tick(ticks int) {
	for range ticks {
		l.apply(catalog.Command{Op: catalog.OpTick})
	}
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

func (l *line) expectAnnounced(v object.CopysetID, want ...roster.Box) {
	l.t.Helper()
	l.poll(6 * time.Second)
	for box, board := range l.boards {
		got := slices.Sorted(slices.Values(board.Announced(v)))
		if !slices.Equal(got, want) {
			l.t.Errorf("%s has copyset %d announced by %v, not %v", box, v, got, want)
		}
	}
}

func TestAnAnnouncementSpreadsBothWaysAndIsWithdrawn(t *testing.T) {
	onALine(t, func(l *line) {
		l.boards["b0"].Announce([]object.CopysetID{7})
		l.boards["b5"].Announce([]object.CopysetID{7, 8})
		l.expectAnnounced(7, "b0", "b5")
		l.boards["b5"].Announce(nil)
		l.expectAnnounced(7, "b0")
	})
}

func TestAnAnnouncementOutlastsAnyCutButNotItsBoxOnceThereIsALeader(t *testing.T) {
	onALine(t, func(l *line) {
		l.boards["b4"].Announce([]object.CopysetID{7})
		l.boards["b5"].Announce([]object.CopysetID{7})
		l.poll(10 * time.Minute)
		l.expectAnnounced(7, "b4", "b5")
		l.Kill("b5")
		for range announcementTicks + 1 {
			l.tick(1)
			l.boards["b4"].Announce([]object.CopysetID{7}) // as custody does, every second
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
		for v := range object.CopysetID(4) {
			l.boards["b5"].Announce([]object.CopysetID{v})
			l.poll(3 * time.Second)
		}
		l.Kill("b5")
		l.start(5)
		l.boards["b5"].Announce([]object.CopysetID{9})
		l.poll(4 * time.Second)
		l.expectAnnounced(9, "b5")
	})
}

func TestALiarCannotWithdrawAnothersAnnouncementOrMakeOneUp(t *testing.T) {
	onALine(t, func(l *line) {
		l.boards["b1"].Announce([]object.CopysetID{7})
		l.expectAnnounced(7, "b1")
		liar := l.boards["b5"]
		liar.mu.Lock()
		for _, a := range []*announcement{{Box: "b1", Serial: 1 << 60}, {Box: "b2", Serial: 1, Copysets: []object.CopysetID{7}}} {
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
		l.boards["b1"].Announce([]object.CopysetID{7})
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
		l.boards["b5"].Announce([]object.CopysetID{7})
		l.expectAnnounced(7, "b5")
		l.tick(announcementTicks + 1)
		l.expectAnnounced(7)
	})
}
