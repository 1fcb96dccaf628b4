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

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/liveness"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/peertest"
)

// A town has sites s0, s1… of four boxes each. Every version was first put on a box of s1, and its one copy has since moved to holder.
type town struct {
	*peertest.World
	members  *roster.Roster
	locators map[roster.Box]*Locator
	// reader is in s0. The holder is in the last site, and is not one of its local registrars.
	reader          *Locator
	holder          roster.Member
	localRegistrars []roster.Box
	restarted       atomic.Bool // the local registrars have, and so know nothing
	questions       atomic.Int64
}

func inTown(t *testing.T, sites int, play func(*testing.T, *town)) {
	synctest.Test(t, func(t *testing.T) {
		w := &town{World: peertest.New(1), locators: map[roster.Box]*Locator{}}
		defer time.Sleep(time.Minute) // for the last timers
		defer w.Close()
		for i := range 4 * sites {
			self := roster.Member{Box: roster.Box(fmt.Sprintf("s%d-%d", i/4, i%4)), Site: roster.Site(fmt.Sprint("s", i/4))}
			w.locators[self.Box] = New(Config{
				Net: w.Add(self), Liveness: new(liveness.Detector), Catalog: w, Custody: repairer{w, self.Box},
				Has:    func(object.Record, int) bool { return self.Box == w.holder.Box },
				Nearby: func(object.Record, int) []roster.Box { return nil },
				Leads:  func(object.Name, int) []roster.Member { return nil },
			})
		}
		w.members, w.reader = w.World.Roster(), w.locators["s0-0"]
		last := roster.Site(fmt.Sprint("s", sites-1))
		w.localRegistrars = custody.Boxes(custody.LocalRegistrars(w.members, last))
		mates := w.members.In(last)
		w.holder = mates[slices.IndexFunc(mates, func(m roster.Member) bool { return !slices.Contains(w.localRegistrars, m.Box) })]
		w.SetFilter(func(roster.Box, roster.Box, peer.Message) bool { return w.questions.Add(1) > 0 })
		play(t, w)
	})
}

func (w *town) Roster() *roster.Roster                      { return w.members }
func (w *town) Position() object.Version                    { return 1000 }
func (w *town) Await(context.Context, object.Version) error { return nil }

func (w *town) Lookup(v object.Version) (object.Record, bool) {
	return object.Record{Version: v, Size: 1, Holders: []roster.Box{"s1-0"}}, true
}

func (w *town) find(v object.Version) ([]roster.Box, error) {
	rec, _ := w.Lookup(v)
	return w.reader.Find(context.Background(), rec, object.Span{Length: 1})
}

type repairer struct {
	*town
	self roster.Box
}

func (k repairer) Reminded() bool { return !k.restarted.Load() }

func (k repairer) Holders(object.Version) []roster.Box {
	if k.Reminded() && slices.Contains(k.localRegistrars, k.self) {
		return []roster.Box{k.holder.Box}
	}
	return nil
}

func TestACutHidesNoCopyThatIsInReachAtAnySize(t *testing.T) {
	for name, mishap := range map[string]func(*town){
		"its local registrars know of it":     func(*town) {},
		"its local registrars are down":       func(w *town) { w.Kill(w.localRegistrars[0]); w.Pause(w.localRegistrars[1]) },
		"its local registrars have restarted": func(w *town) { w.restarted.Store(true) },
	} {
		for _, sites := range []int{3, 200} {
			t.Run(fmt.Sprint(name, " in ", sites), func(t *testing.T) {
				inTown(t, sites, func(t *testing.T, w *town) {
					mishap(w)
					w.IsolateSites("s0", w.holder.Site)
					if boxes, err := w.find(1); !slices.Equal(boxes, []roster.Box{w.holder.Box}) {
						t.Errorf("found %v: %v", boxes, err)
					}
				})
			})
		}
	}
}

func TestSearchesInVainShareOneSweep(t *testing.T) {
	const sites, searches = 50, 100
	inTown(t, sites, func(t *testing.T, w *town) {
		w.IsolateSites("s1", w.holder.Site)
		var reads sync.WaitGroup
		for v := range object.Version(searches) {
			reads.Go(func() {
				if _, err := w.find(v + 1); !errors.Is(err, ErrUnreachable) {
					t.Error(err)
				}
			})
		}
		// Each asks its three registrars, and some begin their sweep sooner than others.
		if reads.Wait(); w.questions.Load() > 3*searches+3*2*sites {
			t.Errorf("%d questions were asked", w.questions.Load())
		}
	})
}

func TestAHolderThatRefusesIsBusyAndNotOutOfReach(t *testing.T) {
	inTown(t, 3, func(t *testing.T, w *town) {
		w.IsolateSites("s2")
		w.locators["s1-0"].Net.Handle(peer.KindHave, func(context.Context, roster.Member, peer.Message) ([]byte, error) { return nil, errBusy })
		if _, err := w.find(1); err != errBusy {
			t.Error(err)
		}
	})
}

func TestSoIsOneThatOnlyASweepLeadsTo(t *testing.T) {
	inTown(t, 50, func(t *testing.T, w *town) {
		w.IsolateSites("s0", w.holder.Site)
		w.locators[w.holder.Box].Net.Handle(peer.KindHave, func(context.Context, roster.Member, peer.Message) ([]byte, error) { return nil, errBusy })
		for range 2 { // the second finds what the first left behind
			if _, err := w.find(1); err != errBusy {
				t.Error(err)
			}
		}
	})
}

func TestAHolderOfTheReleaseBeforeIsStillFound(t *testing.T) {
	inTown(t, 3, func(t *testing.T, w *town) {
		for _, l := range w.locators {
			l.Net.Handle(peer.KindHave, func(ctx context.Context, _ roster.Member, m peer.Message) ([]byte, error) {
				if len(m.Body) != oldQuestionBytes {
					return nil, object.Refuse(object.Malformed, "not a request for chunks")
				}
				return l.serveOld(ctx, m.Body)
			})
		}
		if boxes, err := w.find(1); !slices.Equal(boxes, []roster.Box{w.holder.Box}) {
			t.Errorf("found %v: %v", boxes, err)
		}
	})
}
