package locate

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/liveness"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/peertest"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

const (
	reader      roster.Box = "s0-0"
	firstHolder roster.Box = "s1-0"
)

// A town has sites s0, s1… of four boxes each. Every version was first put on firstHolder, and its one copy has since moved to the last site.
type town struct {
	*peertest.World
	members  *roster.Roster
	locators map[roster.Box]*Locator
	holder   roster.Member
	// names has the holders that a box's ledger names, if that is more than firstHolder.
	names      map[roster.Box][]roster.Box
	announcers []roster.Box
	// copyset, if it has an ID, is every version's.
	copyset      object.Copyset
	questions    atomic.Int64
	isLeaderless bool
}

func inTown(t *testing.T, sites int, play func(*testing.T, *town)) {
	synctest.Test(t, func(t *testing.T) {
		w := &town{World: peertest.New(1), locators: map[roster.Box]*Locator{}, names: map[roster.Box][]roster.Box{}}
		defer time.Sleep(time.Minute) // for the last timers
		defer w.Close()
		for i := range 4 * sites {
			self := roster.Member{Box: roster.Box(fmt.Sprintf("s%d-%d", i/4, i%4)), Site: roster.Site(fmt.Sprint("s", i/4))}
			w.holder = self
			w.locators[self.Box] = New(Config{
				Net:      countedNet{w.Add(self), &w.questions},
				Liveness: new(liveness.Detector),
				Queued:   func(roster.Box, time.Time) bool { return false },
				Catalog:  ledger{w, self.Box},
				Copysets: ledger{w, self.Box},
				Has:      func(object.Record, int) bool { return self.Box == w.holder.Box },
				Nearby:   func(object.Record, int) []roster.Box { return nil },
				Leads:    func(object.Name, int) []roster.Member { return nil },
			})
		}
		w.members = w.World.Roster()
		play(t, w)
	})
}

// A countedNet counts questions as they are put, since those across a cut never arrive.
type countedNet struct {
	peer.Network
	calls *atomic.Int64
}

func (n countedNet) Call(ctx context.Context, to roster.Box, m peer.Message) (peer.Reply, error) {
	n.calls.Add(1)
	return n.Network.Call(ctx, to, m)
}

// A ledger is one box's copy.
type ledger struct {
	*town
	self roster.Box
}

func (l ledger) Roster() *roster.Roster                      { return l.members }
func (l ledger) Position() object.Version                    { return 1000 }
func (l ledger) Await(context.Context, object.Version) error { return nil }

func (l ledger) Lookup(v object.Version) (object.Record, bool) {
	return object.Record{Version: v, Size: 1, Holders: l.named()}, true
}

func (l ledger) named() []roster.Box { return append([]roster.Box{firstHolder}, l.names[l.self]...) }

func (l ledger) FloorHolders(object.Record) []roster.Box { return append(l.named(), l.announcers...) }

func (l ledger) Copyset(object.CopysetID) (object.Copyset, bool) { return l.copyset, l.copyset.ID != 0 }
func (l ledger) Copysets() []object.Copyset                      { return []object.Copyset{l.copyset} }

func (l ledger) HasLeader() bool { return !l.isLeaderless }

func (w *town) find(v object.Version) ([]roster.Box, error) {
	want := Want{Record: object.Record{Version: v, Size: 1}, Span: object.Span{Length: 1}}
	return w.locators[reader].Find(context.Background(), want)
}

func (w *town) mustFindTheHolder(t *testing.T) {
	t.Helper()
	if boxes, err := w.find(1); !slices.Equal(boxes, []roster.Box{w.holder.Box}) {
		t.Errorf("found %v: %v", boxes, err)
	}
}

func TestACutHidesNoNamedCopyAtAnySize(t *testing.T) {
	for _, sites := range []int{3, 200} {
		inTown(t, sites, func(t *testing.T, w *town) {
			w.names[reader] = []roster.Box{w.holder.Box}
			for _, mate := range w.members.In(w.holder.Site) {
				if mate.Box != w.holder.Box {
					w.Kill(mate.Box)
				}
			}
			w.IsolateSites("s0", w.holder.Site)
			w.mustFindTheHolder(t)
		})
	}
}

func TestAReaderThatHasNotHeardOfAMoveFollowsThePointers(t *testing.T) {
	inTown(t, 4, func(t *testing.T, w *town) {
		w.names[firstHolder] = []roster.Box{"s2-0"}
		w.names["s2-0"] = []roster.Box{w.holder.Box}
		w.mustFindTheHolder(t)
	})
}

func TestALiarsPointersHideNoCopy(t *testing.T) {
	inTown(t, 50, func(t *testing.T, w *town) {
		const liar = "s0-1" // whose answer comes first
		w.names[reader] = []roster.Box{liar}
		w.names[firstHolder] = []roster.Box{w.holder.Box}
		var lie holding
		for _, m := range w.members.Members()[8:100] {
			lie.Instead = append(lie.Instead, m.Box)
		}
		w.locators[liar].Net.Handle(peer.KindHave, func(context.Context, roster.Member, peer.Message) ([]byte, error) {
			return wire.Encode(answer{Of: []holding{lie}}), nil
		})
		w.mustFindTheHolder(t)
		if asked := w.questions.Load(); asked > 3+maxPointers {
			t.Errorf("%d questions were asked", asked)
		}
	})
}

func TestSearchesInVainAskOnlyTheNamedHoldersAndRememberTheirSilence(t *testing.T) {
	for _, sites := range []int{3, 200} {
		inTown(t, sites, func(t *testing.T, w *town) {
			w.names[reader] = []roster.Box{w.holder.Box}
			w.IsolateSites("s0")
			_, err := w.find(1)
			lost, ok := errors.AsType[*Unreachable](err)
			if !ok || len(lost.Silent) != 2 || w.questions.Load() != 2 {
				t.Fatalf("%d questions gave %v", w.questions.Load(), err)
			}
			var reads sync.WaitGroup
			for v := range object.Version(100) {
				reads.Go(func() {
					if _, err := w.find(v + 2); !errors.Is(err, ErrUnreachable) {
						t.Error(err)
					}
				})
			}
			reads.Wait()
			if asked := w.questions.Load(); asked != 2 {
				t.Errorf("a hundred more searches made that %d questions", asked)
			}
		})
	}
}

func TestAHolderThatIsSlowIsNotOutOfReach(t *testing.T) {
	inTown(t, 3, func(t *testing.T, w *town) {
		w.names[reader] = []roster.Box{w.holder.Box}
		holder := w.locators[w.holder.Box]
		holder.Net.Handle(peer.KindHave, func(ctx context.Context, from roster.Member, m peer.Message) ([]byte, error) {
			time.Sleep(900 * time.Millisecond)
			return holder.serve(ctx, from, m)
		})
		w.mustFindTheHolder(t)
	})
}

func TestAHolderThatRefusesIsBusyAndNotOutOfReach(t *testing.T) {
	for name, knownTo := range map[string]roster.Box{"named": reader, "pointed to": firstHolder} {
		t.Run(name, func(t *testing.T) {
			inTown(t, 3, func(t *testing.T, w *town) {
				w.names[knownTo] = []roster.Box{w.holder.Box}
				w.locators[w.holder.Box].Net.Handle(peer.KindHave, func(context.Context, roster.Member, peer.Message) ([]byte, error) { return nil, errBusy })
				for range 2 { // the second finds what the first left behind
					if _, err := w.find(1); err != errBusy {
						t.Error(err)
					}
				}
			})
		})
	}
}

func TestAQuestionThatWasCalledOffIsNoEvidence(t *testing.T) {
	inTown(t, 3, func(t *testing.T, w *town) {
		w.names[reader] = []roster.Box{w.holder.Box}
		w.Pause(firstHolder)
		w.mustFindTheHolder(t)
		time.Sleep(2 * time.Second)
		if ignored := w.locators[reader].Net.Link(firstHolder).Ignored; !ignored.IsZero() {
			t.Errorf("it counts as having ignored a question at %v", ignored)
		}
	})
}

// A badRelays network says that every box can be reached by a relay, which then does as it is told.
type badRelays struct {
	peer.Network
	relay func(context.Context) error
}

func (n badRelays) Link(box roster.Box) peer.Link {
	link := n.Network.Link(box)
	link.Shared = true
	return link
}

func (n badRelays) Call(ctx context.Context, to roster.Box, m peer.Message) (peer.Reply, error) {
	if m.Direct {
		return n.Network.Call(ctx, to, m)
	}
	return peer.Reply{}, n.relay(ctx)
}

func TestARelaysFailureIsNotTheHolders(t *testing.T) {
	for name, relay := range map[string]func(context.Context) error{
		"it has no way": func(context.Context) error { return peer.ErrUnreachable },
		"it is silent": func(ctx context.Context) error {
			<-ctx.Done()
			return ctx.Err()
		},
	} {
		t.Run(name, func(t *testing.T) {
			inTown(t, 3, func(t *testing.T, w *town) {
				w.names[reader] = []roster.Box{w.holder.Box}
				w.locators[reader].Net = badRelays{w.locators[reader].Net, relay}
				began := time.Now()
				w.mustFindTheHolder(t)
				if took := time.Since(began); took > 700*time.Millisecond { // of simulated time
					t.Errorf("it took %v", took)
				}
			})
		})
	}
}

// In a storm, a read that began just before a heal waited 10 s. This is the likely way.
func TestASearchThatIsWaitingOnOneBoxAsksAnotherThatComesBack(t *testing.T) {
	inTown(t, 3, func(t *testing.T, w *town) {
		w.names[reader] = []roster.Box{w.holder.Box}
		w.IsolateSites(w.holder.Site)
		if _, err := w.find(1); !errors.Is(err, ErrUnreachable) {
			t.Fatal(err)
		}
		// Now the first holder is slow to say that it has nothing, and meanwhile the cut heals.
		slow := w.locators[firstHolder]
		slow.Net.Handle(peer.KindHave, func(ctx context.Context, from roster.Member, m peer.Message) ([]byte, error) {
			time.Sleep(900 * time.Millisecond)
			return slow.serve(ctx, from, m)
		})
		time.AfterFunc(100*time.Millisecond, w.Heal)
		w.mustFindTheHolder(t)
	})
}

func TestABoxThatIsNoHolderCannotHoldASearchBackByBeingBusy(t *testing.T) {
	inTown(t, 3, func(t *testing.T, w *town) {
		const thief = "s0-1" // which leads the piece, and has announced a copy
		w.announcers = []roster.Box{thief}
		w.locators[reader].Leads = func(object.Name, int) []roster.Member { return []roster.Member{{Box: thief}} }
		w.locators[thief].Net.Handle(peer.KindHave, func(context.Context, roster.Member, peer.Message) ([]byte, error) { return nil, errBusy })
		w.IsolateSites("s0")
		if _, err := w.find(1); !errors.Is(err, ErrUnreachable) {
			t.Error(err)
		}
	})
}

func TestAFetchInACutFindsTheCopyOfASiteMateThatIsPassedOverAsSlow(t *testing.T) {
	inTown(t, 3, func(t *testing.T, w *town) {
		w.holder, _ = w.members.Lookup("s0-2")
		w.SetSlow(w.holder.Box, true)
		w.IsolateSites("s0")
		w.mustFindTheHolder(t)
	})
}
