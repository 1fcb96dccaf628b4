//go:build faults

package faults

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"harborline.example/tidewater/lab/harness"
)

const (
	// The shelf is larger than any site's spare disk, so most reads stay misses however long they go on.
	shelfObjects     = 24
	shelfObjectBytes = 4_000_000
	shelfDiskMB      = 72
	sliceBytes       = 200_000
	// An answer is of use to a rider for usefulWait. After giveUp, the rider hangs up.
	usefulWait     = 3 * time.Second
	giveUp         = 8 * time.Second
	overloadFactor = 8
	overloadLength = 30 * time.Second
	// maxRiders keeps the test within its own open files.
	maxRiders = 8000
)

// Boxes get a sliver of one core, and eight times the reads that they can answer with it. That may cost
// time, or a refusal that says so. It must not cost a right answer, most of the throughput, or any time afterwards.
func TestOverloadCostsOnlyTimeOrRefusals(t *testing.T) {
	for name, sites := range map[string][]string{"site": {"s2"}, "network": {"s0", "s1", "s2"}} {
		t.Run(name, func(t *testing.T) { overload(t, sites, func([]*harness.Box) {}) })
	}
}

// A box must not hold a pause's backlog against its clients, but nor may a flood hide behind one.
func TestAFloodThatBeginsInAPauseCostsNoMore(t *testing.T) {
	overload(t, []string{"s0", "s1", "s2"}, func(victims []*harness.Box) {
		time.Sleep(4 * time.Second)
		for _, b := range victims {
			b.Pause()
		}
		time.AfterFunc(2*time.Second, func() {
			for _, b := range victims {
				b.Resume()
			}
		})
	})
}

// overload starves the sites' boxes of CPU, measures what they can still do, and offers them several times that.
func overload(t *testing.T, sites []string, beforeFlood func(victims []*harness.Box)) {
	n := harness.Start(t, 3, 2, "--disk-mb", strconv.Itoa(shelfDiskMB))
	victims := n.Where(func(b *harness.Box) bool { return slices.Contains(sites, b.Site) })
	overloadBy(t, n, newFlood(t, n, victims), beforeFlood)
}

func overloadBy(t *testing.T, n *harness.Network, f *flood, beforeFlood func(victims []*harness.Box)) {
	victims := f.boxes
	defer watchVisibility(t, n)()

	f.closedLoop(8*len(victims), 2*time.Second) // fills the disks, so that capacity won't grow later
	coreTime, feed := starve(t, victims, 20)
	f.clock = coreTime
	capacity := f.closedLoop(16*len(victims), 8*time.Second)
	beforeFlood(victims)
	under := f.openLoop(overloadFactor*capacity, overloadLength)
	t.Logf("capacity %.0f reads/s; offered %d times that: %v", capacity, overloadFactor, under)
	if goodput := float64(under.useful.Load()) / under.offeredFor.Seconds(); goodput < capacity/2 {
		t.Errorf("goodput fell to %.0f reads/s, from %.0f", goodput, capacity)
	}

	// The load falls, but the boxes get no more CPU: nothing left over from the flood may keep them down.
	f.openLoop(capacity/4, 3*time.Second)
	after := f.openLoop(capacity/4, 5*time.Second)
	t.Logf("at a quarter of capacity again: %v", after)
	if after.useful.Load() < after.sent.Load()*99/100 {
		t.Errorf("no recovery: %v", after)
	}
	feed()
}

// On a machine that is far behind, a box runs in snatches, and everything that it asks is answered late.
// It is never paused for long enough to notice, and it can reach every other box all the time.
func TestBoxesThatRunInSnatchesServeNothingTooOld(t *testing.T) {
	const (
		stopped = 1200 * time.Millisecond
		running = 40 * time.Millisecond
	)
	n := harness.Start(t, 5, 2)
	defer watchVisibility(t, n)()
	stutter := &workers{stopping: make(chan struct{})}
	defer stutter.stop()
	for i, b := range n.Boxes[6:] {
		time.Sleep(time.Duration(i) * stopped / 4)
		stutter.every(running, func() {
			b.Pause()
			time.Sleep(stopped)
			b.Resume()
		})
	}
	time.Sleep(overloadLength)
}

// starve confines boxes to one core, which they share with some busy loops, until feed is called.
//
// coreTime is how long that core has run the boxes and the loops. The loops never rest, so on a quiet machine it
// is the wall clock. On a shared one it stands still while strangers have the core, and rates by it can still be compared.
func starve(t *testing.T, boxes []*harness.Box, hogs int) (coreTime func() time.Duration, feed func()) {
	var all, one unix.CPUSet
	harness.Must(t, unix.SchedGetaffinity(0, &all))
	if all.Count() < 2 {
		t.Skip("the load needs a core that the boxes don't have")
	}
	for one.Count() == 0 {
		if core := rand.IntN(1024); all.IsSet(core) {
			one.Set(core)
		}
	}
	var confined []int
	confine := func(pid int, cores *unix.CPUSet) {
		confined = append(confined, pid)
		threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
		for _, thread := range threads {
			id, _ := strconv.Atoi(thread.Name())
			_ = unix.SchedSetaffinity(id, cores) // it may just have ended
		}
	}
	ctx, stop := context.WithCancel(t.Context())
	for range hogs {
		hog := exec.CommandContext(ctx, "sh", "-c", "while :; do :; done")
		hog.SysProcAttr = &unix.SysProcAttr{Pdeathsig: unix.SIGKILL}
		harness.Must(t, hog.Start())
		confine(hog.Process.Pid, &one)
		go hog.Wait()
	}
	for _, b := range boxes {
		confine(b.PID, &one)
	}
	coreTime = func() (sum time.Duration) {
		for _, pid := range confined {
			var used unix.Timespec
			if err := unix.ClockGettime(int32(^pid<<3|2), &used); err != nil { // as clock_getcpuclockid names a process's clock
				t.Error(err)
			}
			sum += time.Duration(used.Nano())
		}
		return sum
	}
	return coreTime, func() {
		stop()
		for _, b := range boxes {
			confine(b.PID, &all)
		}
	}
}

// watchVisibility republishes a name every second, and reads it at every box, until it is stopped.
func watchVisibility(t *testing.T, n *harness.Network) (stop func()) {
	const name = "live/departures"
	type ack struct {
		version uint64
		at      time.Time
	}
	var mu sync.Mutex
	var served, refused, tooOld int
	acks := []ack{{n.Boxes[0].Publish(name, []byte("0")).Version, time.Now()}}
	watchers := &workers{stopping: make(chan struct{})}
	watchers.every(time.Second, func() {
		watchers.workers.Go(func() {
			if a := n.Boxes[0].Put(name, []byte(time.Now().String())); a.Has(http.StatusCreated) == nil {
				mu.Lock()
				defer mu.Unlock()
				acks = append(acks, ack{a.Version(), time.Now()})
			}
		})
	})
	read := func(b *harness.Box) {
		began := time.Now()
		a := b.Get(name)
		mu.Lock()
		defer mu.Unlock()
		if a.Refuses(http.StatusServiceUnavailable) == nil {
			refused++
			return
		}
		served++
		missed := slices.IndexFunc(acks, func(k ack) bool { return k.version > a.Version() && began.Sub(k.at) >= harness.VisibleIn })
		if a.Err != nil || missed >= 0 {
			tooOld++
			if tooOld <= 3 {
				t.Errorf("%s gave status %d and version %d (%v), %v after a newer was acknowledged",
					b.Name, a.Status, a.Version(), a.Err, began.Sub(acks[max(0, missed)].at).Round(time.Millisecond))
			}
		}
	}
	for _, b := range n.Boxes {
		watchers.every(250*time.Millisecond, func() { watchers.workers.Go(func() { read(b) }) })
	}
	return func() {
		watchers.stop()
		t.Logf("of a name published %d times: %d reads answered, %d of them too old; %d refused", len(acks), served, tooOld, refused)
	}
}

// A flood is riders who read slices of a shelf, and check every byte.
type flood struct {
	t      *testing.T
	boxes  []*harness.Box
	shelf  []harness.Object
	client *http.Client
	// clock is what rates are measured by. Lengths and waits are by the wall clock.
	clock func() time.Duration
	// ride is what each rider of an open loop does. It is read, unless a test replaces it.
	ride func(*outcomes)
}

type outcomes struct {
	sent, useful, late, refused, abandoned atomic.Int64
	offeredFor                             time.Duration
}

func (o *outcomes) String() string {
	return fmt.Sprintf("in %.1f s of the core, %d sent, %d useful, %d late, %d refused, %d abandoned", o.offeredFor.Seconds(), o.sent.Load(), o.useful.Load(), o.late.Load(), o.refused.Load(), o.abandoned.Load())
}

// dialApart dials loopback from an address of its own, so that a flood can't use up the ports from which the test's other readers dial.
func dialApart(ctx context.Context, network, address string) (net.Conn, error) {
	var dialer net.Dialer
	if strings.HasPrefix(address, "127.") {
		dialer.LocalAddr = &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}
		dialer.Control = func(_, _ string, socket syscall.RawConn) error {
			var unset error
			err := socket.Control(func(fd uintptr) {
				unset = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1) // or binding takes the port from every address
			})
			return errors.Join(err, unset)
		}
	}
	return dialer.DialContext(ctx, network, address)
}

func newFlood(t *testing.T, n *harness.Network, boxes []*harness.Box) *flood {
	f := &flood{t: t, boxes: boxes, client: &http.Client{Timeout: giveUp, Transport: &http.Transport{MaxIdleConnsPerHost: maxRiders, DialContext: dialApart}}}
	began := time.Now()
	f.clock = func() time.Duration { return time.Since(began) }
	f.ride = f.read
	t.Cleanup(f.client.CloseIdleConnections)
	for i, name := range numbered("shelf", shelfObjects) {
		f.shelf = append(f.shelf, n.Boxes[i%len(n.Boxes)].Publish(name, harness.Noise(name, shelfObjectBytes)))
	}
	return f
}

func (f *flood) read(o *outcomes) {
	f.readAt(context.Background(), f.boxes[rand.N(len(f.boxes))], http.Header{}, o)
}

func (f *flood) readAt(ctx context.Context, b *harness.Box, header http.Header, o *outcomes) {
	object := f.shelf[rand.N(len(f.shelf))]
	from := rand.N(shelfObjectBytes - sliceBytes)
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, b.URL+"/"+object.Name, nil)
	request.Header = header
	request.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", from, from+sliceBytes-1))
	o.sent.Add(1)
	a := harness.Answer{Request: request.URL.String()}
	began := time.Now()
	response, err := f.client.Do(request)
	if err == nil {
		defer response.Body.Close()
		a.Status = response.StatusCode
		a.Header = response.Header
		a.Body, err = io.ReadAll(response.Body)
	}
	switch {
	case a.Status == http.StatusPartialContent && !bytes.HasPrefix(object.Bytes[from:from+sliceBytes], a.Body):
		f.t.Errorf("%s gave wrong bytes of %s", b.Name, object.Name)
	case err != nil:
		o.abandoned.Add(1)
	case a.Status != http.StatusPartialContent:
		o.refused.Add(1)
		if a.Refuses(http.StatusServiceUnavailable) != nil {
			f.t.Error(a.Refuses(http.StatusServiceUnavailable))
		}
	case time.Since(began) > usefulWait:
		o.late.Add(1)
	default:
		o.useful.Add(1)
	}
}

// closedLoop is how many reads a second some riders get, who each wait for one before the next.
func (f *flood) closedLoop(riders int, length time.Duration) float64 {
	var o outcomes
	c := &workers{stopping: make(chan struct{})}
	began := f.clock()
	for range riders {
		c.every(0, func() { f.read(&o) })
	}
	time.Sleep(length)
	c.stop()
	return float64(o.useful.Load()) / (f.clock() - began).Seconds()
}

// openLoop starts reads at a rate, whatever becomes of them, and waits for them all.
func (f *flood) openLoop(perSecond float64, length time.Duration) *outcomes {
	var o outcomes
	var reads sync.WaitGroup
	riders := make(chan struct{}, maxRiders)
	from := f.clock()
	for began, due := time.Now(), 0; time.Since(began) < length; time.Sleep(2 * time.Millisecond) {
		for o.offeredFor = f.clock() - from; float64(due) < perSecond*o.offeredFor.Seconds(); due++ {
			select {
			case riders <- struct{}{}:
				reads.Go(func() {
					f.ride(&o)
					<-riders
				})
			default:
			}
		}
	}
	reads.Wait()
	return &o
}
