package intake

import (
	"context"
	"fmt"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

// A busyBox is a gate, and behind it one worker that takes a fixed time over each upload.
// Its time is simulated.
type busyBox struct {
	door    *Door
	each    time.Duration
	worker  chan struct{}
	clients sync.WaitGroup
}

func atBusyBox(t *testing.T, perSecond int, play func(*testing.T, *busyBox)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		play(t, &busyBox{
			door:   New(&rig{}, diskBytes).Door(1 << 30),
			each:   time.Second / time.Duration(perSecond),
			worker: make(chan struct{}, 1),
		})
	})
}

// A crowd is some clients that are alike, and what became of their uploads.
type crowd struct {
	upload   func(n int) Upload
	patience time.Duration
	try      int

	mu                     sync.Mutex
	sent                   int
	saved, refused, wasted int
	toldLater              int
	longestWait            time.Duration
}

func crowdOf(bucket string, size int64) *crowd {
	upload := func(int) Upload { return Upload{Token: "root", Bucket: bucket, Size: size} }
	return &crowd{upload: upload, patience: 10 * time.Second}
}

func (c *crowd) String() string {
	return fmt.Sprintf("of %d, %d were saved within %v, %d refused and %d saved for nobody", c.sent, c.saved, c.longestWait, c.refused, c.wasted)
}

// put reports whether the box saved the upload.
func (b *busyBox) put(c *crowd) bool {
	c.mu.Lock()
	u := c.upload(c.sent)
	c.sent++
	c.mu.Unlock()
	u.Recheck = func() error { return nil }
	ctx, leave := context.WithTimeout(context.WithValue(context.Background(), api.TryKey{}, c.try), c.patience)
	defer leave()
	began := time.Now()
	pass, err := b.door.Admit(nil, httptest.NewRequestWithContext(ctx, "PUT", "/", nil), u)
	if err == nil {
		b.worker <- struct{}{}
		time.Sleep(b.each)
		<-b.worker
		pass.Leave()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case err != nil && object.AsRefusal(err).Later:
		c.toldLater++
		fallthrough
	case err != nil:
		c.refused++
	case ctx.Err() != nil:
		c.wasted++
	default:
		c.saved++
		c.longestWait = max(c.longestWait, time.Since(began))
	}
	return err == nil
}

// send begins uploads at a steady rate, whatever becomes of them, and returns after the last.
func (b *busyBox) send(c *crowd, perSecond, seconds int) {
	for range perSecond * seconds {
		b.clients.Go(func() { b.put(c) })
		time.Sleep(time.Second / time.Duration(perSecond))
	}
}

func TestAFloodOfPublishesIsRefusedInPartAndTheBoxIsPromptSoonAfter(t *testing.T) {
	floods := map[string]func(n int) Upload{
		"one bucket":     func(int) Upload { return Upload{Token: "root", Bucket: "live", Size: 1000} },
		"many buckets":   func(n int) Upload { return Upload{Token: "root", Bucket: fmt.Sprint(n), Size: 1000} },
		"many tokens":    func(n int) Upload { return Upload{Token: fmt.Sprint(n % 20), Bucket: "live", Size: 1000} },
		"unknown length": func(int) Upload { return Upload{Token: "root", Bucket: "live", Size: -1} },
	}
	for name, upload := range floods {
		t.Run(name, func(t *testing.T) {
			const capacity = 400
			const seconds = 20
			atBusyBox(t, capacity, func(t *testing.T, b *busyBox) {
				flood := &crowd{upload: upload, patience: 10 * time.Second}
				after := &crowd{upload: upload, patience: time.Second}
				b.send(flood, 3*capacity, seconds)
				b.send(crowdOf("live", 1000), capacity/4, 3)
				b.send(after, capacity/4, 5)
				b.clients.Wait()
				if flood.saved < capacity*seconds*9/10 || flood.wasted > 0 || after.saved < after.sent {
					t.Errorf("in the flood, %v; after it, %v", flood, after)
				}
			})
		})
	}
}

func TestAFloodOfOneBucketRefusesNoneOfAnothersUploads(t *testing.T) {
	atBusyBox(t, 400, func(t *testing.T, b *busyBox) {
		live := crowdOf("live", 1000)
		b.clients.Go(func() { b.send(crowdOf("flood0", 1000), 1000, 15) })
		b.send(live, 100, 15)
		b.clients.Wait()
		if live.saved < live.sent {
			t.Error(live)
		}
	})
}

func TestAnOverloadRefusesRetriesFirstAndTellsThemToWait(t *testing.T) {
	atBusyBox(t, 400, func(t *testing.T, b *busyBox) {
		first := crowdOf("live", 1000)
		again := crowdOf("live", 1000)
		again.try = 2
		b.send(crowdOf("live", 1000), 1000, 8)
		b.clients.Go(func() { b.send(again, 500, 5) })
		b.send(first, 500, 5)
		b.clients.Wait()
		areRetriesShed := again.refused > 0 && again.saved < first.saved/10
		if !areRetriesShed || again.toldLater < again.refused || first.toldLater > 0 {
			t.Errorf("first tries: %v; retries: %v, and %d were told to wait", first, again, again.toldLater)
		}
	})
}

func TestAWideImportThatKeepsItsLineLongIsNeverRefused(t *testing.T) {
	atBusyBox(t, 200, func(t *testing.T, b *busyBox) {
		importer := crowdOf("menus", 20_000)
		importer.patience = time.Minute
		for range 2000 {
			b.clients.Go(func() {
				for range 4 {
					b.put(importer)
				}
			})
			time.Sleep(time.Millisecond)
		}
		b.clients.Wait()
		if importer.saved < importer.sent {
			t.Error(importer)
		}
	})
}

func TestUploadsWhoseClientsGaveUpInALongLineAreDropped(t *testing.T) {
	atBusyBox(t, 200, func(t *testing.T, b *busyBox) {
		burst := crowdOf("live", 1000)
		burst.patience = 3 * time.Second
		b.send(burst, 4000, 1)
		b.clients.Wait()
		if burst.wasted > burst.sent/5 {
			t.Error(burst)
		}
	})
}

func TestABurstOfUploadsWhoseClientsNeverWaitIsSavedWhole(t *testing.T) {
	atBusyBox(t, 200, func(t *testing.T, b *busyBox) {
		encoder := crowdOf("live", 1000)
		encoder.patience = 0
		b.send(encoder, 2000, 1)
		b.clients.Wait()
		if encoder.refused > 0 {
			t.Error(encoder)
		}
	})
}

func TestClientsThatRetryAtOnceAreAllSavedInTheEndAndCostBoundedRefusals(t *testing.T) {
	atBusyBox(t, 400, func(t *testing.T, b *busyBox) {
		const clients = 8000
		stubborn := crowdOf("live", 1000)
		began := time.Now()
		for range clients {
			b.clients.Go(func() {
				for !b.put(stubborn) {
					time.Sleep(10 * time.Millisecond) // a round trip
				}
			})
			time.Sleep(time.Millisecond)
		}
		b.clients.Wait()
		seconds := int(time.Since(began).Seconds())
		if stubborn.saved < clients || stubborn.refused > seconds*(promptRefusals+clients) {
			t.Errorf("in %d s, %v", seconds, stubborn)
		}
	})
}

func TestAnOverloadOfASlowLinkIsAnsweredInTimeThoughThatTakesAllThatIsLetIn(t *testing.T) {
	atBusyBox(t, 10, func(t *testing.T, b *busyBox) {
		flood := crowdOf("clips", 500_000)
		flood.patience = 25 * time.Second
		b.send(flood, 25, 60)
		b.clients.Wait()
		if flood.saved < 600 || flood.wasted > 0 {
			t.Error(flood)
		}
	})
}
