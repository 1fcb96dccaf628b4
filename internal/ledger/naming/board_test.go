package naming

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/peertest"
)

// A view is one box's catalogue, which may be behind the others'.
type view struct {
	members atomic.Pointer[roster.Roster]
	tick    atomic.Uint64
}

func (v *view) Roster() *roster.Roster   { return v.members.Load() }
func (v *view) Summary() catalog.Summary { return catalog.Summary{Tick: v.tick.Load()} }

// A keyHolder signs with the key of one enrolment of a box.
type keyHolder roster.Member

func (k keyHolder) SignAsBox(message []byte) []byte {
	return ownKey(fmt.Sprint(k.Box, k.Key)).SignAsBox(message)
}

func (keyHolder) VerifyBox(box roster.Member, message, signature []byte) bool {
	return slices.Equal(keyHolder(box).SignAsBox(message), signature)
}

// A tree is boxes that each have their own catalogue, and poll a parent. They start with all of them in their rosters.
type tree struct {
	*peertest.World
	t       *testing.T
	members []roster.Member
	views   []*view
	boards  []*Board
	parent  func(child int) int
	running sync.WaitGroup
}

func inALine(child int) int { return child - 1 }

func onATree(t *testing.T, boxes int, parent func(child int) int, play func(n *tree)) {
	synctest.Test(t, func(t *testing.T) {
		n := &tree{World: peertest.New(1), t: t, boards: make([]*Board, boxes), parent: parent}
		for i := range boxes {
			n.members = append(n.members, roster.Member{Box: boxAt(i), Site: roster.Site(boxAt(i))})
			n.views = append(n.views, new(view))
		}
		everyone := roster.New(n.members)
		for i := range boxes {
			n.views[i].members.Store(everyone)
			n.start(i)
		}
		play(n)
		n.Close()
		n.running.Wait()
		time.Sleep(time.Hour) // for messages still in flight
	})
}

func (n *tree) start(i int) {
	net := n.Add(n.members[i])
	board := NewBoard(BoardConfig{Net: net, Catalog: n.views[i], Signer: keyHolder(n.members[i])})
	n.boards[i] = board
	n.running.Go(func() { board.Run(net.Context()) })
}

func (n *tree) restart(i int) {
	n.Kill(boxAt(i))
	n.start(i)
}

// poll has each box compare its board with its parent's, once a second, as the ledger's polls do.
func (n *tree) poll(length time.Duration) {
	for range length / time.Second {
		for child := 1; child < len(n.boards); child++ {
			parent := n.parent(child)
			n.boards[child].Compare(boxAt(parent), n.boards[parent].Digest())
			n.boards[parent].Compare(boxAt(child), n.boards[child].Digest())
		}
		time.Sleep(time.Second)
	}
}

func (n *tree) expectKnown(reader int, v object.CopysetID, announcer int) {
	n.t.Helper()
	got := n.boards[reader].Announced(v)
	if !slices.Equal(got, []roster.Box{boxAt(announcer)}) {
		n.t.Errorf("%s has copyset %d announced by %v, not %s", boxAt(reader), v, got, boxAt(announcer))
	}
}

// A box with an empty disk hears of announcements in its first poll, before it has the roster to check them by.
func TestAnAnnouncementThatCameBeforeItsBoxWasKnownIsTakenOnceItIs(t *testing.T) {
	onATree(t, 2, inALine, func(n *tree) {
		everyone := n.views[1].members.Swap(roster.New(nil))
		n.boards[0].Announce([]object.CopysetID{7})
		n.poll(3 * time.Second)
		got := n.boards[1].Announced(7)
		if len(got) > 0 {
			n.t.Errorf("it has believed %v, whom it doesn't know", got)
		}
		n.views[1].members.Store(everyone)
		n.poll(3 * time.Second)
		n.expectKnown(1, 7, 0)
	})
}

func TestABoxThatIsEnrolledAgainWithANewKeyIsBelievedOnceThatIsKnown(t *testing.T) {
	for name, earlierLists := range map[string]object.CopysetID{"it had announced nothing": 0, "it had announced often": 4} {
		t.Run(name, func(t *testing.T) {
			onATree(t, 2, inALine, func(n *tree) {
				for v := range earlierLists {
					n.boards[0].Announce([]object.CopysetID{v})
					n.poll(3 * time.Second)
				}
				n.members[0].Key = [16]byte{1}
				n.views[0].members.Store(roster.New(n.members))
				n.restart(0)
				n.boards[0].Announce([]object.CopysetID{7})
				n.poll(3 * time.Second)

				n.views[1].members.Store(roster.New(n.members))
				n.poll(3 * time.Second)
				n.expectKnown(1, 7, 0)
			})
		})
	}
}

// Behind a cut no tick passes, so the box's first announcement after the restart has the same numbers as its first before.
func TestABoxThatAnnouncesAfterARestartBeforeItHearsAnyoneIsBelieved(t *testing.T) {
	for v := object.CopysetID(8); v < 16; v++ { // some lists rank above the old one, and some below
		onATree(t, 2, inALine, func(n *tree) {
			n.boards[0].Announce([]object.CopysetID{7})
			n.poll(3 * time.Second)
			n.restart(0)
			n.boards[0].Announce([]object.CopysetID{7, v})
			time.Sleep(5 * time.Second)
			n.poll(6 * time.Second)
			n.expectKnown(1, v, 0)
		})
	}
}

func TestAnAnnouncementIsDeliveredHoweverManyOfItsMessagesWereLost(t *testing.T) {
	onATree(t, 2, inALine, func(n *tree) {
		n.SetFilter(func(_, _ roster.Box, m peer.Message) bool { return m.Kind != peer.KindAnnouncements })
		n.boards[0].Announce([]object.CopysetID{7})
		n.poll(20 * time.Second)
		n.SetFilter(nil)
		n.poll(pushTime + 3*time.Second)
		n.expectKnown(1, 7, 0)
	})
}

// At a heal the ticks jump, and one box hears of that before another.
func TestACopyStaysKnownWhileItsAnnouncementIsRenewedAfterAHeal(t *testing.T) {
	onATree(t, 2, inALine, func(n *tree) {
		n.boards[0].Announce([]object.CopysetID{7})
		n.poll(3 * time.Second)
		n.views[1].tick.Store(announcementTicks + 1)
		for second := range 10 {
			if second == 2 {
				n.views[0].tick.Store(announcementTicks + 1)
			}
			n.boards[0].Announce([]object.CopysetID{7})
			n.poll(time.Second)
			n.expectKnown(1, 7, 0)
		}
	})
}

// A box withdraws a copy when it hears of its name, and the withdrawal may overtake that entry.
func TestACopyStaysKnownForAMomentAfterItIsWithdrawn(t *testing.T) {
	onATree(t, 2, inALine, func(n *tree) {
		n.boards[0].Announce([]object.CopysetID{7})
		n.poll(3 * time.Second)
		n.boards[0].Announce(nil)
		n.poll(3 * time.Second)
		n.expectKnown(1, 7, 0)
	})
}

func TestNewsCrossesATreeInSecondsWhileEveryBoxHasSome(t *testing.T) {
	const fanout = 12
	const boxes = 1 + fanout + fanout*fanout
	onATree(t, boxes, func(child int) int { return (child - 1) / fanout }, func(n *tree) {
		// Each box keeps its earlier versions, and adds one every other second.
		lists := make([][]object.CopysetID, boxes)
		const seconds = 4
		for second := 0; second < seconds; second += 2 {
			for i, board := range n.boards {
				lists[i] = append(lists[i], object.CopysetID(1+second*boxes+i))
				board.Announce(lists[i])
			}
			n.poll(2 * time.Second)
		}
		for announcer := range boxes {
			n.expectKnown(boxes-1, lists[announcer][0], announcer)
		}
	})
}

func TestABoxThatNeverAnswersDelaysNoOthersNews(t *testing.T) {
	const boxes = 12
	onATree(t, boxes, func(int) int { return 0 }, func(n *tree) {
		for i := 3; i < boxes; i++ {
			n.Kill(boxAt(i))
			net := n.Add(n.members[i])
			net.Handle(peer.KindBoardSummary, func(ctx context.Context, _ roster.Member, _ peer.Message) ([]byte, error) {
				<-ctx.Done()
				return nil, ctx.Err()
			})
		}
		n.boards[1].Announce([]object.CopysetID{7})
		n.poll(2 * time.Second)
		n.expectKnown(2, 7, 1)
	})
}

// costOfOneChange is the bytes that two boxes exchange when one of so many announcements changes, and then in a quiet minute.
func costOfOneChange(t *testing.T, announcers int) (change, quiet int64) {
	onATree(t, 2, inALine, func(n *tree) {
		for i := range announcers {
			n.members = append(n.members, roster.Member{Box: boxAt(2 + i), Site: "far"})
		}
		for i, board := range n.boards {
			n.views[i].members.Store(roster.New(n.members))
			for _, m := range n.members[2:] {
				a := &announcement{Box: m.Box, Serial: 1, Copysets: []object.CopysetID{1}}
				a.Signature = keyHolder(m).SignAsBox(a.statement())
				board.take(a)
			}
		}
		n.boards[0].Announce([]object.CopysetID{7})
		// A poll that shows the new digest has both boxes push, and one that beats the signing only the announcer. This is the dearer.
		synctest.Wait()
		n.poll(3 * time.Second)
		n.expectKnown(1, 7, 0)
		change = n.IntersiteBytes()
		n.poll(time.Minute)
		quiet = n.IntersiteBytes() - change
	})
	return change, quiet
}

func TestAChangeCostsLittleMoreOnAFullBoardAndAgreementNothing(t *testing.T) {
	few, _ := costOfOneChange(t, 100)
	many, quiet := costOfOneChange(t, 1000)
	if many > 2*few || quiet > 0 {
		t.Errorf("a change cost %d bytes among 100 announcements, and %d among 1,000; agreement cost %d", few, many, quiet)
	}
	t.Logf("a change cost %d bytes among 100 announcements, and %d among 1,000", few, many)
}
