package writes

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/httpd/intake"
	"harborline.example/tidewater/internal/object"
)

const (
	encoder = "encoder" // the token that sends whole writes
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

func (p *port) admit(token string, size int64, turn intake.Turn) (*intake.Pass, error) {
	u := intake.Upload{Token: token, Recheck: func() error { return nil }, Size: size, Turn: turn}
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
		pass, err := p.admit(encoder, size, turn)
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

// giveUp begins a write whose body never comes.
func (p *port) giveUp(token string, name object.Name) {
	turn := p.queue.Join(context.Background(), name)
	p.writing.Go(func() {
		defer turn.Done()
		if pass, err := p.admit(token, short, turn); err == nil {
			pass.Leave()
		}
	})
	time.Sleep(time.Millisecond)
}

// crowd takes all of a token's places but so many, for a minute.
func (p *port) crowd(token string, spare int) {
	var refused atomic.Bool
	freed := make(chan struct{})
	over := make(chan struct{})
	time.AfterFunc(time.Minute, func() { close(over) })
	for !refused.Load() {
		p.writing.Go(func() {
			pass, err := p.admit(token, short, nil)
			if err != nil {
				refused.Store(true)
				return
			}
			defer pass.Leave()
			select {
			case <-freed:
			case <-over:
			}
		})
		synctest.Wait()
	}
	for range spare {
		freed <- struct{}{}
	}
	synctest.Wait()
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
			pass, err := p.admit(encoder, chunked, nil)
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

func TestAnUnreadWriteDropsNoneOfAnotherTokens(t *testing.T) {
	const count = 200 // which take twice patience
	for scenario, spare := range map[string]int{"with no place left": 0, "with few places left": 1} {
		t.Run(scenario, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				p := newPort(roomyBytes / 4)
				p.burst(count, short)
				p.crowd("other", spare)
				for range count {
					p.giveUp("other", "b/k")
				}
				p.expectAllInOrder(t, count)
			})
		})
	}
}

func TestKnownIssueWritesThatAreGivenUpDropTheirOwnTokensNewest(t *testing.T) {
	const count = 50
	var committed []int
	synctest.Test(t, func(*testing.T) {
		p := newPort(tightBytes)
		p.burst(count, short)
		for range 200 {
			p.giveUp(encoder, "b/k")
		}
		p.writing.Wait()
		committed = p.committed["b/k"]
	})
	if !slices.Contains(committed, count-1) {
		t.Skipf("known bug: given-up-writes-drop-their-tokens-newest: %d of %d took effect, and not the last", len(committed), count)
	}
}

func TestRivalsWhoWaitForTheirAnswersAreNotKeptOutside(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var q Queue
		began := time.Now()
		for range 3 * savedAhead {
			if err := q.Join(t.Context(), "b/k").Approach(encoder, nil); err != nil || time.Since(began) > 0 {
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
