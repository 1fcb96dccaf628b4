package delivery_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read"
	"harborline.example/tidewater/internal/read/admission"
	"harborline.example/tidewater/internal/read/delivery"
	"harborline.example/tidewater/internal/read/locate"
	"harborline.example/tidewater/internal/read/version"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/buffer"
	"harborline.example/tidewater/internal/sys/sleep"
)

// A thief can take a box's CPU.
type thief struct {
	*rig
	gate     *admission.Gate
	isTaking atomic.Bool
}

// thiefAt must come before any read.
func (r *rig) thiefAt(box roster.Box) *thief {
	t := &thief{rig: r, gate: r.boxes[box].Reader.Gate}
	t.gate.AwaitRound = func() {
		if t.isTaking.Load() {
			time.Sleep(time.Second)
		}
	}
	return t
}

// starve makes the box short of CPU until feed is called: its rounds take a second, and hits flood it.
func (t *thief) starve() (feed func()) {
	gate := t.gate
	starving, stop := context.WithCancel(t.t.Context())
	t.isTaking.Store(true)
	var flood sync.WaitGroup
	flood.Go(func() {
		for sleep.For(starving, 5*time.Millisecond) {
			flood.Go(func() { _ = gate.Enter(starving, admission.Read{Bytes: 10 * mb}) })
		}
	})
	for !gate.IsShortOfCPU() {
		time.Sleep(time.Second)
	}
	return func() {
		stop()
		t.isTaking.Store(false)
		flood.Wait()
		time.Sleep(3 * time.Second)
	}
}

// Holding it would add its interim answers and its next tries to the overload.
func TestAPatientReadThatIsShedIsRefusedAndNotHeld(t *testing.T) {
	const reads = 500
	scenario(t, line(3, 2), func(r *rig) {
		var names []object.Name
		for i := range reads {
			names = append(names, r.publish(object.Name(fmt.Sprint("b/", i)), kb, "a0").Name)
		}
		time.Sleep(time.Hour) // until they are no longer news
		feed := r.thiefAt("c0").starve()
		var reading sync.WaitGroup
		var shed atomic.Int64
		for _, name := range names {
			reading.Go(func() {
				o := r.try("c0", api.Query{Name: name, Patience: time.Minute})
				if o.err != nil && !admission.IsShed(o.err) || o.wait > 3*time.Second {
					t.Errorf("after %v: %v", o.wait, o.err)
				} else if o.err != nil {
					shed.Add(1)
				}
			})
		}
		reading.Wait()
		if shed.Load() < reads/2 {
			t.Errorf("only %d of %d were shed", shed.Load(), reads)
		}
		feed()
		r.get("c0", names[0])
	})
}

// All that a box still holds when an overload ends stands between it and its usual waits.
func TestAnOverloadedBoxHoldsOnlyItsNewestFewReads(t *testing.T) {
	const reads = 1000
	scenario(t, line(3, 2), func(r *rig) {
		thief := r.thiefAt("c0")
		rec := r.publish("b/page", kb, "a0", "b0")
		time.Sleep(time.Hour)
		r.world.IsolateSites("c")
		var reading sync.WaitGroup
		served := make(chan int, reads)
		for i := range reads {
			reading.Go(func() {
				if o := r.try("c0", api.Query{Name: rec.Name, Patience: time.Minute}); o.err == nil {
					served <- i
				} else if !admission.IsShed(o.err) {
					t.Error(o.err)
				}
			})
			time.Sleep(time.Millisecond)
		}
		time.Sleep(15 * time.Second)
		feed := thief.starve()
		time.Sleep(time.Second)
		feed()
		r.world.Heal()
		reading.Wait()
		if len(served) != 64 {
			t.Errorf("it held %d of %d reads", len(served), reads)
		}
		for len(served) > 0 {
			if i := <-served; i < reads-100 {
				t.Errorf("it held read %d of %d", i, reads)
			}
		}
	})
}

// A stuckLedger has heard of entries that never come.
type stuckLedger struct{ delivery.Catalog }

func (stuckLedger) Fresh(context.Context) bool   { return false }
func (l stuckLedger) Advertised() object.Version { return l.Position() + 1 }

func TestOnlySoManyReadsWaitForTheLedgerAndTheRestAreRefusedAtOnce(t *testing.T) {
	const (
		room  = 4096
		extra = 100
	)
	l := line(2, 1)
	l.ledger = func(_ roster.Box, c delivery.Catalog) delivery.Catalog { return stuckLedger{c} }
	scenario(t, l, func(r *rig) {
		rec := r.publish("b/page", kb, "a0")
		var reading sync.WaitGroup
		var atOnce atomic.Int64
		for range room + extra {
			reading.Go(func() {
				if o := r.try("a0", api.Query{Name: rec.Name}); admission.IsShed(o.err) && o.wait < time.Second {
					atOnce.Add(1)
				} else if o.wait > version.VisibleIn {
					t.Errorf("a read waited %v", o.wait)
				}
			})
		}
		reading.Wait()
		if atOnce.Load() != extra {
			t.Errorf("%d of %d were refused at once", atOnce.Load(), room+extra)
		}
	})
}

// A silentFetcher counts the reads that reach it, and brings them nothing.
type silentFetcher struct {
	read.Fetcher
	reads atomic.Int64
}

func (f *silentFetcher) Read(ctx context.Context, _ locate.Want, _ time.Duration) (buffer.Bytes, api.Source, api.Body, error) {
	f.reads.Add(1)
	<-ctx.Done()
	return buffer.Bytes{}, "", nil, ctx.Err()
}

func TestOnlySoManyMissesReachTheFetcherAndTheirPlacesComeBack(t *testing.T) {
	const (
		places = 4096
		reads  = 5000
	)
	scenario(t, line(2, 1), func(r *rig) {
		var names []object.Name
		for i := range reads {
			rec := r.publish(object.Name(fmt.Sprint("b/", i)), 10)
			r.name(rec, "a0")
			names = append(names, rec.Name)
		}
		reader := r.boxes["b0"].Reader
		fetcher := &silentFetcher{Fetcher: reader.Fetcher}
		reader.Fetcher = fetcher
		for range 2 {
			riders, leave := context.WithTimeout(r.t.Context(), 2900*time.Millisecond)
			var reading sync.WaitGroup
			for _, name := range names {
				reading.Go(func() { _, _ = reader.Open(riders, api.Query{Name: name}) })
			}
			reading.Wait()
			leave()
			if reached := fetcher.reads.Swap(0); reached != places {
				t.Errorf("%d of %d misses reached the fetcher", reached, reads)
			}
			time.Sleep(time.Minute)
		}
	})
}

func TestABoxHoldsABoundedNumberOfReadsAndGivesThePlacesOfThoseWhoLeaveToOthers(t *testing.T) {
	const room = 4096
	scenario(t, line(3, 2), func(r *rig) {
		rec := r.publish("b/feed", kb, "a0", "b0")
		reader := r.boxes["c0"].Reader
		watch := api.Query{Name: rec.Name, MinVersion: rec.Version + 1, Patience: time.Minute}
		r.publish("b/other", kb, "a0", "b0")
		for _, extra := range []int64{100, 0} {
			ctx, leave := context.WithCancel(r.t.Context())
			var watching sync.WaitGroup
			var refused atomic.Int64
			for range room + extra {
				watching.Go(func() {
					if _, err := reader.Open(ctx, watch); admission.IsShed(err) {
						refused.Add(1)
					}
				})
			}
			time.Sleep(time.Second)
			leave()
			watching.Wait()
			if refused.Load() != extra {
				t.Errorf("it refused %d of %d", refused.Load(), room+extra)
			}
		}
	})
}

// A lookupCounter counts the names that reads look up.
type lookupCounter struct {
	read.Catalog
	lookups atomic.Int64
}

func (c *lookupCounter) Newest(name object.Name) (object.Record, bool) {
	c.lookups.Add(1)
	return c.Catalog.Newest(name)
}

func TestHeldWatchesCostNothingUntilTheirOwnNameChanges(t *testing.T) {
	const watches = 200
	scenario(t, line(3, 2), func(r *rig) {
		rec := r.publish("b/feed", kb, "a0", "b0")
		reader := r.boxes["c0"].Reader
		counter := &lookupCounter{Catalog: reader.Catalog}
		reader.Catalog = counter
		r.publish("b/other", kb, "a0", "b0")
		var watching sync.WaitGroup
		for range watches {
			watching.Go(func() {
				q := api.Query{Name: rec.Name, MinVersion: rec.Version + 1, Patience: time.Minute}
				if o := r.try("c0", q); o.err != nil {
					t.Error(o.err)
				}
			})
		}
		time.Sleep(2 * time.Second)
		before := counter.lookups.Load()
		for range 20 {
			r.publish("b/other", kb, "a0", "b0")
			time.Sleep(300 * time.Millisecond)
		}
		if lookups := counter.lookups.Load() - before; lookups >= watches {
			t.Errorf("other names' versions cost %d watches %d look-ups", watches, lookups)
		}
		r.publish("b/feed", kb, "a0", "b0")
		published := time.Now()
		watching.Wait()
		if time.Since(published) > 200*time.Millisecond {
			t.Errorf("the last watch was answered after %v", time.Since(published))
		}
	})
}

// A choosyFetcher brings nothing of one version.
type choosyFetcher struct {
	silentFetcher
	far object.Version
}

func (f *choosyFetcher) Read(ctx context.Context, want locate.Want, patience time.Duration) (buffer.Bytes, api.Source, api.Body, error) {
	if want.Record.Version == f.far {
		return f.silentFetcher.Read(ctx, want, patience)
	}
	return f.Fetcher.Read(ctx, want, patience)
}

func TestReadsThatHaveWaitedLongGiveTheirPlacesUpToOneThatASiteMateCanAnswer(t *testing.T) {
	scenario(t, line(2, 2), func(r *rig) {
		far := r.publish("b/far", kb, "a0")
		var near []object.Name
		for i := range 20 {
			near = append(near, r.publish(object.Name(fmt.Sprint("b/", i)), kb, "b1").Name)
		}
		r.fillDisk("b0")
		reader := r.boxes["b0"].Reader
		reader.Fetcher = &choosyFetcher{silentFetcher: silentFetcher{Fetcher: reader.Fetcher}, far: far.Version}
		riders, leave := context.WithCancel(r.t.Context())
		var reading sync.WaitGroup
		reading.Go(func() {
			for sleep.For(riders, time.Millisecond) {
				reading.Go(func() { _, _ = reader.Open(riders, api.Query{Name: far.Name}) })
			}
		})
		time.Sleep(6 * time.Second)
		for _, name := range near {
			if o := r.get("b0", name); o.wait > 100*time.Millisecond {
				t.Errorf("a read waited %v", o.wait)
			}
			time.Sleep(50 * time.Millisecond)
		}
		leave()
		reading.Wait()
		if reader.Gate.Shed() == 0 {
			t.Error("the places never ran out")
		}
	})
}

func TestACrowdAtTheStartOfACutLeavesOldVersionsOnTheBoxServed(t *testing.T) {
	const crowd = 9000
	for name, c := range map[string]struct {
		// holder has the older version of the riders' name, and crowdReads is the crowd's name.
		holder     roster.Box
		crowdReads object.Name
		// Each asks from so long after the cut.
		ridersAt, crowdAt time.Duration
	}{
		"behind a crowd":              {holder: "b0", crowdReads: "b/far", ridersAt: 100 * time.Millisecond},
		"ahead of a crowd":            {holder: "b0", crowdReads: "b/far", crowdAt: 100 * time.Millisecond},
		"at a site-mate":              {holder: "b1", crowdReads: "b/far", ridersAt: 100 * time.Millisecond},
		"behind a rewritten name's":   {holder: "b0", crowdReads: "b/rewritten", ridersAt: 100 * time.Millisecond},
		"in a crowd of the same name": {holder: "b0", crowdReads: "b/board", ridersAt: 100 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, line(2, 2), func(r *rig) {
				r.publish("b/far", kb, "a0")
				r.publish("b/rewritten", kb, "a0")
				r.publish("b/rewritten", kb, "a0")
				old := r.publish("b/board", kb, c.holder)
				r.publish("b/board", kb, "a0")
				r.world.IsolateSites("b")
				var reading sync.WaitGroup
				var failed atomic.Int64
				readBoard := func() {
					if o := r.try("b0", api.Query{Name: old.Name}); o.err != nil || o.Record.Version != old.Version || o.wait > version.VisibleIn {
						failed.Add(1)
					}
				}
				for i := range 10 {
					reading.Go(func() {
						time.Sleep(c.ridersAt + time.Duration(i)*400*time.Millisecond)
						readBoard()
					})
				}
				time.Sleep(c.crowdAt)
				for range crowd {
					if c.crowdReads == old.Name {
						reading.Go(readBoard)
					} else {
						reading.Go(func() { r.try("b0", api.Query{Name: c.crowdReads}) })
					}
				}
				reading.Wait()
				if failed.Load() > 0 {
					t.Errorf("%d reads did not get the older version in time", failed.Load())
				}
			})
		})
	}
}

func TestAReadWhoseOlderVersionIsOnTheBoxIsNotRefusedWhenItGivesItsPlaceUp(t *testing.T) {
	scenario(t, line(2, 1), func(r *rig) {
		far := r.publish("b/far", kb, "a0")
		old := r.publish("b/board", kb, "b0")
		newest := r.publish("b/board", kb, "a0")
		r.fillDisk("b0")
		reader := r.boxes["b0"].Reader
		for _, withheld := range []object.Version{far.Version, newest.Version} {
			reader.Fetcher = &choosyFetcher{silentFetcher: silentFetcher{Fetcher: reader.Fetcher}, far: withheld}
		}
		riders, leave := context.WithCancel(r.t.Context())
		var reading sync.WaitGroup
		reading.Go(func() {
			for sleep.For(riders, time.Millisecond/2) {
				reading.Go(func() { _, _ = reader.Open(riders, api.Query{Name: far.Name}) })
			}
		})
		if o := r.try("b0", api.Query{Name: old.Name}); o.err != nil || o.Record.Version != old.Version || o.wait > version.VisibleIn {
			t.Errorf("after %v the read got version %d: %v", o.wait, o.Record.Version, o.err)
		}
		leave()
		reading.Wait()
	})
}
