package publish_test

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/custody/custodytest"
	"harborline.example/tidewater/internal/custody/publish"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

const (
	// thinBytesPerS carries three copies of about 15 pages a second.
	thinBytesPerS = 500_000
	pageBytes     = 10_000
	// clientPatience is when a publish's client stops waiting. The box doesn't learn of that.
	clientPatience = 40 * time.Second
)

// A thinLink is a publisher's network, whose calls leave one after another.
type thinLink struct {
	peer.Network
	turn chan struct{}
}

func (l thinLink) Call(ctx context.Context, to roster.Box, m peer.Message) (peer.Reply, error) {
	select {
	case l.turn <- struct{}{}:
	case <-ctx.Done():
		return peer.Reply{}, ctx.Err()
	}
	time.Sleep(time.Duration(len(m.Body)) * time.Second / thinBytesPerS)
	<-l.turn
	return l.Network.Call(ctx, to, m)
}

// A thinPublisher is a Publisher behind a thinLink, with its clients.
type thinPublisher struct {
	*publish.Publisher
	clients sync.WaitGroup
}

func behindThinLink(t *testing.T, test func(*testing.T, *thinPublisher)) {
	synctest.Test(t, func(t *testing.T) {
		net, members := newWillingBoxes(t, 33)
		link := thinLink{Network: net, turn: make(chan struct{}, 1)}
		test(t, &thinPublisher{Publisher: publish.New(publish.Config{Net: link, Ledger: willingLedger{members: members}})})
	})
}

// fates counts publishes. One that is neither saved in time, nor refused before it has used the
// link, is wasted.
type fates struct{ saved, refused, wasted atomic.Int64 }

func (f *fates) String() string {
	return fmt.Sprintf("%d saved, %d refused and %d wasted", f.saved.Load(), f.refused.Load(), f.wasted.Load())
}

func (p *thinPublisher) put(size int, f *fates) {
	began := time.Now()
	_, err := p.Publish(context.Background(), api.Upload{Name: "venue/menu", Size: int64(size), Body: bytes.NewReader(make([]byte, size))})
	switch took := time.Since(began); {
	case err == nil && took < clientPatience:
		f.saved.Add(1)
	case err != nil && took < clientPatience && strings.Contains(err.Error(), "faster than it can copy"):
		f.refused.Add(1)
	default:
		f.wasted.Add(1)
	}
}

// offer publishes at a steady rate, whatever becomes of the earlier ones.
func (p *thinPublisher) offer(size, perSecond, seconds int) *fates {
	f := new(fates)
	for range perSecond * seconds {
		p.clients.Go(func() { p.put(size, f) })
		time.Sleep(time.Second / time.Duration(perSecond))
	}
	return f
}

func TestAPublisherThatIsSentMoreThanItsLinkCarriesSavesWhatItCanAndRefusesTheRest(t *testing.T) {
	t.Parallel()
	for _, perSecond := range []int{60} {
		behindThinLink(t, func(t *testing.T, p *thinPublisher) {
			p.offer(pageBytes, perSecond, 60)
			lasting := p.offer(pageBytes, perSecond, 60)
			p.offer(pageBytes, 5, 30)
			after := p.offer(pageBytes, 5, 10)
			p.clients.Wait()
			t.Logf("at %d a second, the second minute had %v", perSecond, lasting)
			if lasting.saved.Load() < 12*60 || lasting.wasted.Load() > 0 {
				t.Error("the link could have saved 900")
			}
			if after.saved.Load() != 50 {
				t.Errorf("after the overload there were %v", after)
			}
		})
	}
}

func TestAnOverloadedPublisherRefusesLargeUploadsBeforeSmallOnes(t *testing.T) {
	t.Parallel()
	behindThinLink(t, func(t *testing.T, p *thinPublisher) {
		var large *fates
		p.clients.Go(func() { large = p.offer(6*pageBytes, 5, 90) })
		small := p.offer(pageBytes/5, 20, 90)
		p.clients.Wait()
		if small.saved.Load() != 20*90 || large.saved.Load() < 90 || large.wasted.Load() > 0 {
			t.Errorf("the small had %v, and the large %v", small, large)
		}
	})
}

func TestAThinLinkRefusesNeitherABurstNorClientsThatWaitForTheirAnswers(t *testing.T) {
	t.Parallel()
	for _, load := range []struct{ clients, each, size int }{
		{clients: 250, each: 1, size: pageBytes},
		{clients: 64, each: 4, size: 4 * pageBytes},
		{clients: 256, each: 20, size: 100},
	} {
		behindThinLink(t, func(t *testing.T, p *thinPublisher) {
			f := new(fates)
			for range load.clients {
				p.clients.Go(func() {
					for range load.each {
						p.put(load.size, f)
					}
				})
			}
			p.clients.Wait()
			if f.saved.Load() != int64(load.clients*load.each) {
				t.Errorf("%+v had %v", load, f)
			}
		})
	}
}

// A slowSync is a publisher's network, in which one holder takes long over one call.
type slowSync struct {
	peer.Network
	isOver *atomic.Bool
}

func (s slowSync) Call(ctx context.Context, to roster.Box, m peer.Message) (peer.Reply, error) {
	time.Sleep(10 * time.Millisecond)
	if to != s.Self().Box && !s.isOver.Swap(true) {
		defer time.Sleep(6 * time.Second)
	}
	return s.Network.Call(ctx, to, m)
}

func TestOneHoldersSlowSyncIsNotTakenForAFullLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		net, members := newWillingBoxes(t, 33)
		link := slowSync{Network: net, isOver: new(atomic.Bool)}
		p := &thinPublisher{Publisher: publish.New(publish.Config{Net: link, Ledger: willingLedger{members: members}})}
		f := new(fates)
		p.put(4, f)
		time.Sleep(10 * time.Second)
		for range 16 {
			p.clients.Go(func() { p.put(pageBytes, f) })
		}
		p.clients.Wait()
		if f.saved.Load() != 17 {
			t.Errorf("there were %v", f)
		}
	})
}

func TestUploadsThatOnlyWaitForSyncsHoldNoOthersUp(t *testing.T) {
	for _, c := range []struct {
		size, clients int
		sync          time.Duration
	}{
		{size: 2_800_000, clients: 8, sync: 2 * time.Second},
		{size: 1_000_000, clients: 24, sync: 2 * time.Second},
		{size: pageBytes, clients: 16, sync: 4 * time.Second},
	} {
		t.Run(fmt.Sprint(c.size), func(t *testing.T) {
			scenario(t, 3, 1, roomy, func(t *testing.T, n *custodytest.Network) {
				n.BeforeStep(func(_ roster.Box, op, _ string) {
					if strings.HasPrefix(op, "sync") {
						time.Sleep(c.sync)
					}
				})
				burst := func(clients int) time.Duration {
					began := time.Now()
					p := &thinPublisher{Publisher: n.Box("s0-0").Publisher}
					f := new(fates)
					for range clients {
						p.clients.Go(func() { p.put(c.size, f) })
					}
					p.clients.Wait()
					if f.saved.Load() != int64(clients) {
						t.Errorf("there were %v", f)
					}
					return time.Since(began)
				}
				alone := burst(1)
				if together := burst(c.clients); together > 3*alone {
					t.Errorf("one upload took %v of simulated time, and %d took %v", alone, c.clients, together)
				}
			})
		})
	}
}

// overloadThroughGate sends 750 uploads in 30 s, of which the link has time for 60. As at a box,
// only so many are let in at once, and the rest wait.
func overloadThroughGate(t *testing.T, places int) (saved, late int64) {
	const size = 80_000
	const perSecond = 25
	const seconds = 30
	var f fates
	behindThinLink(t, func(t *testing.T, p *thinPublisher) {
		gate := make(chan struct{}, places)
		for range perSecond * seconds {
			p.clients.Go(func() {
				began := time.Now()
				gate <- struct{}{}
				defer func() { <-gate }()
				upload := api.Upload{Name: "venue/menu", Size: size, Body: bytes.NewReader(make([]byte, size)), Waited: time.Since(began)}
				_, err := p.Publish(context.Background(), upload)
				if time.Since(began) > 25*time.Second {
					f.wasted.Add(1)
				} else if err == nil {
					f.saved.Add(1)
				}
			})
			time.Sleep(time.Second / perSecond)
		}
		p.clients.Wait()
	})
	return f.saved.Load(), f.wasted.Load()
}

func TestAnOverloadedPublisherAnswersInTimeThoseWhoWaitAtItsGate(t *testing.T) {
	t.Parallel()
	for _, places := range []int{30, 60} {
		saved, late := overloadThroughGate(t, places)
		if saved < 60 || late > 0 {
			t.Errorf("with %d places, %d were saved in time, and %d answered late", places, saved, late)
		}
	}
}

// A longLink is a publisher's network, which is never full, and on which a call takes several round
// trips.
type longLink struct{ peer.Network }

const longRoundTrip = 600 * time.Millisecond

func (longLink) RTT(roster.Site) (time.Duration, bool) { return longRoundTrip, true }

func (l longLink) Call(ctx context.Context, to roster.Box, m peer.Message) (peer.Reply, error) {
	time.Sleep(4 * longRoundTrip)
	return l.Network.Call(ctx, to, m)
}

func TestAFarPublisherDoesNotTakeItsRoundTripsForAFullLink(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		net, members := newWillingBoxes(t, 33)
		p := &thinPublisher{Publisher: publish.New(publish.Config{Net: longLink{net}, Ledger: willingLedger{members: members}})}
		f := p.offer(20*pageBytes, 100, 1)
		p.clients.Wait()
		if f.saved.Load() != 100 {
			t.Errorf("there were %v", f)
		}
		time.Sleep(time.Minute) // for the calls that were outrun
	})
}

func TestAThinLinkTakesTheTenUploadsThatAnS3ToolKeepsOpen(t *testing.T) {
	t.Parallel()
	behindThinLink(t, func(t *testing.T, p *thinPublisher) {
		f := new(fates)
		for range 10 {
			p.clients.Go(func() {
				for range 2 {
					p.put(50*pageBytes, f)
				}
			})
		}
		p.clients.Wait()
		if f.saved.Load() != 20 {
			t.Errorf("there were %v", f)
		}
	})
}

func TestAShortLineIsNoOverloadOnceAnothersBurstHasEnded(t *testing.T) {
	t.Parallel()
	behindThinLink(t, func(t *testing.T, p *thinPublisher) {
		p.offer(50*pageBytes, 20, 1)
		p.clients.Wait()
		f := p.offer(50*pageBytes, 10, 1)
		p.clients.Wait()
		if f.saved.Load() != 10 {
			t.Errorf("there were %v", f)
		}
	})
}
