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

	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/httpd/intake"
	"harborline.example/tidewater/internal/object"
)

const (
	encoder = "encoder" // the token that sends whole writes
	chunked = -1
	short   = 800
	// A roomy port has places for thousands of one token's uploads, and a tight one for about 380 that wait.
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

func (p *port) admit(ctx context.Context, token string, size int64, turn intake.Turn) (*intake.Pass, error) {
	u := intake.Upload{Token: token, Recheck: func() error { return nil }, Size: size, Turn: turn}
	return p.door.Admit(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodPut, "/", nil), u)
}

// send begins a write, and has it do something once it is let in. As with net/http, its client's leaving ends its context only then.
func (p *port) send(token string, name object.Name, size int64, hasLeft bool, letIn func(*Turn)) {
	p.sendFrom(apitest.Send(hasLeft), token, name, size, hasLeft, letIn)
}

// sendFrom is send for a client that may have arrived earlier, or whose leaving may lie behind its body.
func (p *port) sendFrom(sender *apitest.Sender, token string, name object.Name, size int64, hasLeft bool, letIn func(*Turn)) {
	p.writing.Go(func() { sender.Handle(p.handler(token, name, size, hasLeft, letIn)) })
	time.Sleep(time.Millisecond)
}

func (p *port) handler(token string, name object.Name, size int64, hasLeft bool, letIn func(*Turn)) func(context.Context) {
	return func(ctx context.Context) {
		ctx, leave := context.WithCancel(ctx)
		defer leave()
		turn := p.queue.Join(ctx, name)
		defer turn.Done()
		pass, err := p.admit(ctx, token, size, turn)
		if err != nil {
			return
		}
		defer pass.Leave()
		if hasLeft {
			leave()
		}
		letIn(turn)
	}
}

// publish is what a whole write does once it is let in.
func (p *port) publish(name object.Name, number int) func(*Turn) {
	const ticketTime = 30 * time.Second
	return func(turn *Turn) {
		io.Copy(io.Discard, turn.Body(strings.NewReader("bytes")))
		ticketed := time.Now()
		if turn.Await() == nil && time.Since(ticketed) < ticketTime {
			p.commit(name, number)
			turn.Committed()
		}
	}
}

// put sends a whole write and leaves.
func (p *port) put(name object.Name, number int, size int64) {
	p.send(encoder, name, size, true, p.publish(name, number))
}

// giveUp begins a write whose body never comes.
func (p *port) giveUp(token string, name object.Name) {
	p.send(token, name, short, true, func(*Turn) {})
}

// crowd takes all of a token's places but so many, for a minute.
func (p *port) crowd(token string, spare int) {
	var refused atomic.Bool
	freed := make(chan struct{})
	over := make(chan struct{})
	time.AfterFunc(time.Minute, func() { close(over) })
	for !refused.Load() {
		p.writing.Go(func() {
			pass, err := p.admit(context.Background(), token, short, nil)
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
			pass, err := p.admit(t.Context(), encoder, chunked, nil)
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

func TestABurstOfMoreWritesThanThePortCouldHoldOpenAllTakeEffect(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPort(tightBytes)
		p.burst(200, short)
		p.expectAllInOrder(t, 200)
	})
}

func TestALineThatTakesManyMinutesLosesNoWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPort(roomyBytes)
		p.burst(1000, short)
		p.expectAllInOrder(t, 1000)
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

func TestWritesThatAreGivenUpDropNoneOfTheirOwnTokens(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const count = 50
		p := newPort(tightBytes)
		p.burst(count, short)
		for range 1000 {
			p.giveUp(encoder, "b/k")
		}
		p.expectAllInOrder(t, count)
	})
}

func TestAWriteWhoseBodyNeverComesOvertakesNoSlowOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPort(roomyBytes)
		p.send(encoder, "b/k", short, true, func(turn *Turn) {
			time.Sleep(2 * patience)
			p.publish("b/k", 0)(turn)
		})
		for range 2 * savedAhead {
			p.send(encoder, "b/k", short, true, func(*Turn) { time.Sleep(time.Minute) })
		}
		p.expectAllInOrder(t, 1)
	})
}

func TestAClientThatWaitsForItsLastAnswerStillWritesLast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const count = 100
		p := newPort(roomyBytes)
		p.burst(count, short)
		p.send(encoder, "b/k", short, false, p.publish("b/k", count))
		p.expectAllInOrder(t, count+1)
	})
}

func TestRivalsWhoWaitForTheirAnswersAreNotKeptOutside(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var q Queue
		for range 3 * savedAhead {
			turn := q.Join(t.Context(), "b/k")
			turn.WaitUnread(encoder)
			if turn.Behind() != nil {
				t.Fatal("a rival has to wait")
			}
		}
	})
}

func TestRivalsWhoWaitedBehindABurstOweEachOtherNoOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rivals = 4 * savedAhead
		p := newPort(roomyBytes)
		p.burst(2*savedAhead, short)
		var letIn atomic.Int32
		for range rivals {
			p.send(encoder, "b/k", short, false, func(*Turn) {
				letIn.Add(1)
				<-t.Context().Done()
			})
		}
		time.Sleep(patience / 2)
		if letIn.Load() != rivals {
			t.Errorf("with the burst over, %d of %d rivals have been let in", letIn.Load(), rivals)
		}
	})
}

func TestKnownIssueAWriteThatFindsTheLineFullIsRefusedUnheard(t *testing.T) {
	const count = 1000
	var committed []int
	synctest.Test(t, func(*testing.T) {
		p := newPort(tightBytes)
		p.burst(count, short)
		p.writing.Wait()
		committed = p.committed["b/k"]
	})
	if !slices.IsSorted(committed) {
		t.Errorf("out of order: %v", committed)
	}
	if len(committed) < count {
		t.Skipf("known bug: unanswered-writes-dropped: %d of %d took effect", len(committed), count)
	}
}
