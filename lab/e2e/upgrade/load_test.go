package upgrade

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

// A load is publishers and readers behind a load balancer, which is told of each box that is to be replaced.
type load struct {
	t       *testing.T
	boxes   []*harness.Box
	inUse   map[*harness.Box]*sync.RWMutex
	clients sync.WaitGroup
	ctx     context.Context
	cancel  context.CancelFunc

	reads, turnedAway, refusedPublishes atomic.Int64

	mu           sync.Mutex
	acknowledged []harness.Object
}

// edition is the nth content of a name: up to 1.5 MB, and text that compresses if n is odd.
// It begins with n, so that a reader can check any answer, even of a publish whose acknowledgement was lost.
func edition(name string, n int) []byte {
	head := fmt.Sprintf("%08d", n)
	size := []int{2_000, 30_000, 300_000, 5_000, 1_500_000}[n%5]
	if n%2 == 1 {
		return bytes.Repeat([]byte(head), size/len(head))
	}
	return append([]byte(head), harness.Noise(name+head, size)...)
}

func isAnEdition(name string, body []byte) bool {
	n, err := strconv.Atoi(string(body[:min(8, len(body))]))
	return err == nil && bytes.Equal(body, edition(name, n))
}

func startLoad(t *testing.T, n *harness.Network) *load {
	l := &load{t: t, boxes: n.Boxes, inUse: map[*harness.Box]*sync.RWMutex{}}
	for _, b := range n.Boxes {
		l.inUse[b] = new(sync.RWMutex)
	}
	l.ctx, l.cancel = context.WithCancel(t.Context())
	t.Cleanup(l.clients.Wait)
	trusted := n.Where(func(b *harness.Box) bool { return !b.Ordinary })
	for i := range 3 {
		name := fmt.Sprintf("boards/%d.txt", i)
		first := trusted[i].Publish(name, edition(name, 0))
		harness.AwaitVisible(t, n.Boxes, first, time.Now())
		l.acknowledge(first)
		l.every(250*time.Millisecond, l.publisher(trusted, first))
		for _, way := range ways() {
			l.every(50*time.Millisecond, l.roamer(name, way))
		}
		l.every(25*time.Millisecond, l.readAnyVersion)
	}
	return l
}

func (l *load) every(pause time.Duration, step func() error) {
	l.clients.Go(func() {
		for ; l.ctx.Err() == nil; time.Sleep(pause) {
			if err := step(); err != nil {
				l.t.Errorf("%s: %v", time.Now().Format("15:04:05.000"), err)
				return
			}
		}
	})
}

// at makes a request of any of these boxes that is in service.
func (l *load) at(boxes []*harness.Box, request func(*harness.Box) harness.Answer) harness.Answer {
	for {
		if b := boxes[rand.IntN(len(boxes))]; l.inUse[b].TryRLock() {
			defer l.inUse[b].RUnlock()
			return request(b)
		}
	}
}

func (l *load) replace(b *harness.Box, binary string) {
	l.inUse[b].Lock()
	defer l.inUse[b].Unlock()
	replace(b, binary)
}

// goOn lets the load run on the present mixture of builds, which must acknowledge publishes.
func (l *load) goOn() {
	before := len(l.soFar())
	time.Sleep(mixedFor)
	harness.Within(l.t, harness.VisibleIn, "a publish is acknowledged", func() error {
		if len(l.soFar()) == before {
			return fmt.Errorf("%d have been refused", l.refusedPublishes.Load())
		}
		return nil
	})
}

func (l *load) acknowledge(o harness.Object) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.acknowledged = append(l.acknowledged, o)
}

func (l *load) soFar() []harness.Object {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clip(l.acknowledged)
}

func (l *load) publisher(trusted []*harness.Box, newest harness.Object) func() error {
	editions := 0
	return func() error {
		editions++
		body := edition(newest.Name, editions)
		a := l.at(trusted, func(b *harness.Box) harness.Answer { return b.Put(newest.Name, body) })
		if a.Status == http.StatusServiceUnavailable { // the ledger may be between leaders
			l.refusedPublishes.Add(1)
			return nil
		} else if err := a.Has(http.StatusCreated); err != nil {
			return err
		} else if a.Version() <= newest.Version {
			return fmt.Errorf("%s got version %d after %d", newest.Name, a.Version(), newest.Version)
		}
		newest = a.Published(newest.Name, body)
		l.acknowledge(newest)
		return nil
	}
}

// readAnyVersion has no second try: a box that is in service must serve whatever was acknowledged, with the same ETag.
func (l *load) readAnyVersion() error {
	all := l.soFar()
	o := all[rand.IntN(len(all))]
	l.reads.Add(1)
	return l.at(l.boxes, func(b *harness.Box) harness.Answer { return b.Get(exactly(o)) }).Is(o)
}

func exactly(o harness.Object) string { return fmt.Sprintf("%s?version=%d", o.Name, o.Version) }

// roamer reads a name at one box after another. A box that is behind it may turn it away, but not three in a row.
func (l *load) roamer(name string, way *way) func() error {
	var seen uint64
	return func() error {
		var a harness.Answer
		for range 3 {
			a = l.at(l.boxes, func(b *harness.Box) harness.Answer { return way.get(b, name) })
			if a.Status != http.StatusServiceUnavailable {
				break
			}
			l.turnedAway.Add(1)
		}
		if a.Status != http.StatusNotModified {
			if err := a.Has(http.StatusOK); err != nil {
				return err
			} else if !isAnEdition(name, a.Body) {
				return fmt.Errorf("%s: WRONG BYTES in version %d", a.Request, a.Version())
			}
		}
		if a.Version() < seen {
			return fmt.Errorf("%s: with %s, version %d came after %d", a.Request, way.header, a.Version(), seen)
		}
		seen = a.Version()
		l.reads.Add(1)
		return nil
	}
}

func (l *load) stop() {
	l.cancel()
	l.clients.Wait()
	l.t.Logf("%d reads, and %d turned away; %d publishes, and %d refused", l.reads.Load(), l.turnedAway.Load(), len(l.soFar()), l.refusedPublishes.Load())
}

// A way is one of the three in which a client keeps from going backwards.
type way struct {
	header string
	kept   map[string]string
}

func ways() (all []*way) {
	for _, header := range []string{"Tidewater-Min-Version", "If-None-Match", "Cookie"} {
		all = append(all, &way{header, map[string]string{}})
	}
	return all
}

func (w *way) get(b *harness.Box, path string) harness.Answer {
	var header []string
	for _, value := range w.kept {
		if header == nil {
			header = []string{w.header, value}
		} else {
			header[1] += "; " + value
		}
	}
	a := b.Get(path, header...)
	switch {
	case a.Status != http.StatusOK:
	case w.header == "If-None-Match":
		w.kept[""] = a.Header.Get("ETag")
	case w.header == "Cookie":
		for _, cookie := range (&http.Response{Header: a.Header}).Cookies() {
			w.kept[cookie.Name] = cookie.Name + "=" + cookie.Value
		}
	default:
		w.kept[""] = a.Header.Get("Tidewater-Version")
	}
	return a
}
