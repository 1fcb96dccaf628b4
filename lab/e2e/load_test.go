package e2e

import (
	"bytes"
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

// acknowledgements are the versions that publishers were told are saved.
type acknowledgements struct {
	mu      sync.Mutex
	objects []harness.Object
}

func (k *acknowledgements) add(o harness.Object) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.objects = append(k.objects, o)
}

func (k *acknowledgements) soFar() []harness.Object {
	k.mu.Lock()
	defer k.mu.Unlock()
	return slices.Clone(k.objects)
}

// edition is the nth content of a name. It begins with n, so that a reader can check any
// answer, even of a publish whose acknowledgement was lost.
func edition(name string, n int) []byte {
	head := fmt.Sprintf("%08d", n)
	return append([]byte(head), harness.Noise(name+head, 1000+n%7*30_000)...)
}

func isAnEdition(name string, body []byte) bool {
	n, err := strconv.Atoi(string(body[:min(8, len(body))]))
	return err == nil && bytes.Equal(body, edition(name, n))
}

// inTurn tries boxes from a random one on, as a client would, until one gives the wanted status.
func inTurn(boxes []*harness.Box, status int, try func(*harness.Box) harness.Answer) (a harness.Answer) {
	first := rand.IntN(len(boxes))
	for i := range boxes {
		a = try(boxes[(first+i)%len(boxes)])
		if a.Has(status) == nil {
			break
		}
	}
	return a
}

// busy keeps three names being published and read in sites s0 to s2, by clients that fail over.
// A read that no box of its site will serve fails the test.
func busy(t *testing.T, n *harness.Network) (acknowledged *acknowledgements, stop func()) {
	acknowledged = new(acknowledgements)
	var reads, refusedPublishes atomic.Int64
	var load []func()
	for i := range 3 {
		name := fmt.Sprintf("boards/%d", i)
		first := n.Boxes[i].Publish(name, edition(name, 0))
		readEverywhere(t, n.Boxes, first)
		acknowledged.add(first)

		editions := 0
		newest := first.Version
		load = append(load, every(t, 200*time.Millisecond, func() error {
			editions++
			body := edition(name, editions)
			a := inTurn(n.Boxes, http.StatusCreated, func(b *harness.Box) harness.Answer { return b.Put(name, body) })
			switch {
			case a.Status != http.StatusCreated: // the ledger may be between leaders
				refusedPublishes.Add(1)
			case a.Version() <= newest:
				return fmt.Errorf("%s got version %d after %d", name, a.Version(), newest)
			default:
				newest = a.Version()
				acknowledged.add(a.Published(name, body))
			}
			return nil
		}))
		for _, site := range []string{"s0", "s1", "s2"} { // a reader in each, which knows only its own site's boxes
			seen := first.Version
			load = append(load, every(t, 25*time.Millisecond, func() error {
				a := inTurn(n.Site(site), http.StatusOK, func(b *harness.Box) harness.Answer {
					return b.Get(name, "Tidewater-Min-Version", strconv.FormatUint(seen, 10))
				})
				if err := a.Has(http.StatusOK); err != nil {
					return fmt.Errorf("no box of %s would serve version %d: %w", site, seen, err)
				}
				if a.Version() < seen || !isAnEdition(name, a.Body) {
					return fmt.Errorf("%s: version %d after %d; right bytes: %v", a.Request, a.Version(), seen, isAnEdition(name, a.Body))
				}
				seen = a.Version()
				reads.Add(1)
				return nil
			}))
		}
	}
	return acknowledged, func() {
		for _, stop := range load {
			stop()
		}
		t.Logf("%d reads, %d publishes, and %d more that every box refused", reads.Load(), len(acknowledged.objects), refusedPublishes.Load())
	}
}

// nothingWasLost insists that these boxes alone hold the floor of every object, and serve it by its number.
func nothingWasLost(t *testing.T, boxes []*harness.Box, objects []harness.Object) {
	t.Helper()
	harness.Must(t, harness.OnFloor(boxes, objects...))
	for i, o := range objects {
		harness.Must(t, boxes[i%len(boxes)].Get(fmt.Sprintf("%s?version=%d", o.Name, o.Version)).Is(o))
	}
}
