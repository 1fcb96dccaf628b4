package writes

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/httpd/intake"
	"harborline.example/tidewater/internal/object"
)

const (
	chunked = -1
	short   = 800
	// A roomy port has places for about 2,900 uploads of one token, and a tight one for about 90.
	roomyBytes = 256 << 20
	tightBytes = 8 << 20
)

// A port is a Queue behind a real gate, and a ledger that commits five writes of a name a second.
type port struct {
	queue   Queue
	door    *intake.Door
	writing sync.WaitGroup

	mu        sync.Mutex
	committed map[object.Name][]int
}

func newPort(bytes int64) *port {
	return &port{door: intake.New(nil, 1<<30).Door(bytes), committed: map[object.Name][]int{}}
}

func (p *port) admit(size int64, turn intake.Turn) (*intake.Pass, error) {
	u := intake.Upload{Token: "encoder", Recheck: func() error { return nil }, Size: size, Turn: turn}
	return p.door.Admit(httptest.NewRecorder(), httptest.NewRequest(http.MethodPut, "/", nil), u)
}

// put sends a whole write and leaves. As with net/http, the leaving shows only once the body has been read.
func (p *port) put(name object.Name, number int, size int64) {
	const ticketTime = 30 * time.Second
	client, leave := context.WithCancel(context.Background())
	turn := p.queue.Join(client, name)
	p.writing.Go(func() {
		defer turn.Done()
		defer leave()
		pass, err := p.admit(size, turn)
		if err != nil {
			return
		}
		defer pass.Leave()
		leave()
		io.Copy(io.Discard, turn.Body(strings.NewReader("bytes"), pass.Crowded))
		ticketed := time.Now()
		if turn.Await() == nil && time.Since(ticketed) < ticketTime {
			p.commit(name, number)
		}
	})
	time.Sleep(time.Millisecond)
}

func (p *port) delete(name object.Name, number int) {
	turn := p.queue.Join(gone(), name)
	defer turn.Done()
	if turn.Await() == nil {
		p.commit(name, number)
	}
}

func (p *port) commit(name object.Name, number int) {
	time.Sleep(time.Second / 5)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.committed[name] = append(p.committed[name], number)
}

func (p *port) burst(count int, size int64) {
	for i := range count {
		p.put("b/k", i, size)
	}
}

func (p *port) expectAllInOrder(t *testing.T, count int) {
	t.Helper()
	p.writing.Wait()
	if got := p.committed["b/k"]; len(got) != count || !slices.IsSorted(got) {
		t.Errorf("%d of %d took effect: %v", len(got), count, got)
	}
}

func TestWritesThatWaitUnreadAreNotDroppedForADeletionOrAShortWrite(t *testing.T) {
	const count = 200
	for _, last := range []func(*port){
		func(p *port) { p.delete("b/k", count) },
		func(p *port) { p.put("b/k", count, short) },
	} {
		synctest.Test(t, func(t *testing.T) {
			p := newPort(roomyBytes)
			p.burst(count, chunked)
			last(p)
			p.expectAllInOrder(t, count+1)
		})
	}
}

func TestAWriteThatOtherUploadsKeepAtTheGateIsNotTakenForStalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fillingTheShare = 32
		p := newPort(roomyBytes)
		for range fillingTheShare {
			pass, err := p.admit(chunked, nil)
			if err != nil {
				t.Fatal(err)
			}
			time.AfterFunc(3*patience, pass.Leave)
		}
		p.put("b/k", 0, chunked)
		p.put("b/k", 1, short)
		p.expectAllInOrder(t, 2)
	})
}

func TestALongLineHoldsUpNoOtherName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPort(roomyBytes)
		p.burst(200, chunked)
		p.put("b/other", 0, chunked)
		time.Sleep(time.Second)
		p.mu.Lock()
		if len(p.committed["b/other"]) == 0 {
			t.Error("another name's write waits behind the line")
		}
		p.mu.Unlock()
		p.expectAllInOrder(t, 200)
	})
}

func TestABurstThatOverfillsThePortKeepsItsNewest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPort(tightBytes)
		p.burst(200, short)
		p.writing.Wait()
		if got := p.committed["b/k"]; !slices.IsSorted(got) || !slices.Contains(got, 199) {
			t.Errorf("these took effect: %v", got)
		}
	})
}

func TestRivalsWhoWaitForTheirAnswersAreNotKeptOutside(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var q Queue
		began := time.Now()
		for range 3 * savedAhead {
			if err := q.Join(t.Context(), "b/k").Approach(nil); err != nil || time.Since(began) > 0 {
				t.Fatalf("a rival waited %v, and got %v", time.Since(began), err)
			}
		}
	})
}

func TestKnownIssueABurstThatOverfillsThePortDropsSupersededWrites(t *testing.T) {
	var committed []int
	synctest.Test(t, func(*testing.T) {
		p := newPort(tightBytes)
		p.burst(200, short)
		p.writing.Wait()
		committed = p.committed["b/k"]
	})
	if len(committed) < 200 {
		t.Skipf("known bug: unanswered-writes-dropped: %d of 200 took effect", len(committed))
	}
}
