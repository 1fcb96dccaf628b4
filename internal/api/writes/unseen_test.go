package writes

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/object"
)

// largeShare is how many large uploads of one token are read at once.
const largeShare = 32

// putUnseen sends a whole, large write and leaves. That shows only once the body has been read, which takes readTime.
func (p *port) putUnseen(number int, readTime time.Duration) {
	sender := apitest.Send(false)
	p.writing.Go(func() {
		sender.Handle(func(ctx context.Context) {
			ctx, leave := context.WithCancel(ctx)
			defer leave()
			turn := p.queue.Join(ctx, "b/k")
			defer turn.Done()
			pass, err := p.admit(ctx, encoder, chunked, turn)
			if err != nil {
				return
			}
			defer pass.Leave()
			time.Sleep(readTime)
			leave()
			p.publish("b/k", number)(turn)
		})
	})
	time.Sleep(time.Millisecond)
}

// importFor takes the encoder's share for large uploads, for a while.
func (p *port) importFor(t *testing.T, while time.Duration) {
	for range largeShare {
		pass, err := p.admit(t.Context(), encoder, chunked, nil)
		if err != nil {
			t.Fatal(err)
		}
		time.AfterFunc(while, pass.Leave)
	}
}

func (p *port) expect(t *testing.T, want ...int) {
	t.Helper()
	p.writing.Wait()
	if got := p.committed["b/k"]; !slices.Equal(got, want) {
		t.Errorf("%v took effect, want %v", got, want)
	}
}

func TestWritesWhoseLeavingIsUnseenAllTakeEffectAfterABurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const seen = 50
		const unseen = 100
		p := newPort(roomyBytes)
		p.burst(seen, short)
		for i := range unseen {
			p.putUnseen(seen+i, time.Millisecond)
		}
		p.expectAllInOrder(t, seen+unseen)
	})
}

func TestAParkedWriteWhoseLeavingIsUnseenGoesBeforeItsTokensNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPort(roomyBytes)
		p.importFor(t, 3*patience)
		p.putUnseen(0, patience/2)
		p.send(encoder, "b/k", short, false, p.publish("b/k", 1))
		p.expect(t, 0, 1)
	})
}

func TestAParkedWriteHoldsUpNoRivalWithAnotherToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPort(roomyBytes)
		p.importFor(t, 3*patience)
		p.putUnseen(0, time.Second)
		p.send("other", "b/k", short, false, p.publish("b/k", 1))
		p.expect(t, 1, 0)
	})
}

func TestASlowParkedWriteWhoseClientWaitsIsPassedButNotRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPort(roomyBytes)
		p.importFor(t, time.Second)
		p.send(encoder, "b/k", chunked, false, func(turn *Turn) {
			time.Sleep(2 * patience)
			p.publish("b/k", 0)(turn)
		})
		p.send(encoder, "b/k", short, false, p.publish("b/k", 1))
		p.expect(t, 1, 0)
	})
}

func TestAWriteThatIsSeenToHaveLeftTooLateDoesNotUndoItsTokensNext(t *testing.T) {
	for scenario, readTime := range map[string]time.Duration{"which is committing": time.Second / 20, "which has committed": time.Second} {
		t.Run(scenario, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				p := newPort(roomyBytes)
				p.putUnseen(0, readTime)
				p.send(encoder, "b/k", short, false, p.publish("b/k", 1))
				p.expect(t, 1)
			})
		})
	}
}

func TestALaterWriteThatFailsOutdatesNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPort(roomyBytes)
		p.putUnseen(0, time.Second)
		p.send(encoder, "b/k", short, false, func(turn *Turn) {
			turn.Await()
			time.Sleep(2 * time.Second)
		})
		p.expect(t, 0)
	})
}

// overtake has later writes take the encoder's whole share for large uploads, and then wait for ones that were slow to reach the gate.
func (p *port) overtake(names []object.Name, early func(object.Name) func(*Turn)) {
	var senders []*apitest.Sender
	for range names {
		senders = append(senders, apitest.Send(true))
	}
	time.Sleep(time.Millisecond)
	for i := range largeShare {
		name := names[i%len(names)]
		p.send(encoder, name, chunked, true, func(turn *Turn) {
			time.Sleep(time.Second)
			p.publish(name, 1+i)(turn)
		})
	}
	for i, name := range names {
		p.sendFrom(senders[i], encoder, name, chunked, true, early(name))
	}
}

func TestLaterWritesThatHoldTheWholeShareDoNotStarveTheOnesThatTheyWaitFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPort(roomyBytes)
		names := []object.Name{"b/k", "b/l", "b/m", "b/n"}
		p.overtake(names, func(name object.Name) func(*Turn) { return p.publish(name, 0) })
		p.writing.Wait()
		for _, name := range names {
			if got := p.committed[name]; len(got) != 1+largeShare/len(names) || !slices.IsSorted(got) {
				t.Errorf("of %s, %v took effect", name, got)
			}
		}
	})
}

func TestATokenGoesOverItsShareByOneUploadAtMost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPort(roomyBytes)
		var letIn atomic.Int32
		p.overtake([]object.Name{"b/k", "b/l", "b/m", "b/n"}, func(object.Name) func(*Turn) {
			return func(*Turn) {
				letIn.Add(1)
				time.Sleep(patience)
			}
		})
		time.Sleep(patience / 2)
		if letIn.Load() != 1 {
			t.Errorf("%d were let in over the share", letIn.Load())
		}
		p.writing.Wait()
	})
}

// The gate's line is first come, first served, so the import's later uploads are let in before any write that is still outside.
func TestRivalsStandInTheGatesLineTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPort(roomyBytes)
		p.importFor(t, time.Second)
		for i := range largeShare {
			p.send(encoder, "b/k", chunked, false, p.publish("b/k", i))
		}
		for range 2 * largeShare {
			p.send(encoder, "b/import", chunked, false, func(*Turn) { time.Sleep(time.Minute) })
		}
		time.Sleep(patience)
		p.mu.Lock()
		if got := len(p.committed["b/k"]); got != largeShare {
			t.Errorf("%d of %d went before the uploads that came after them", got, largeShare)
		}
		p.mu.Unlock()
		p.writing.Wait()
	})
}

func TestALongLineWhoseLeavingIsUnseenHoldsUpAnotherNameOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const count = 10 * mostAtGate
		p := newPort(roomyBytes)
		p.importFor(t, time.Second)
		for i := range count {
			p.putUnseen(i, time.Millisecond)
		}
		p.put("b/other", 0, chunked)
		time.Sleep(patience)
		p.mu.Lock()
		if len(p.committed["b/other"]) == 0 {
			t.Error("another name's write waits behind the line")
		}
		p.mu.Unlock()
		p.expectAllInOrder(t, count)
	})
}

func TestRivalsWhoReachTheGateOutOfOrderAreNotLetInOneByOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPort(roomyBytes)
		var early []*apitest.Sender
		for range largeShare {
			early = append(early, apitest.Send(false))
		}
		time.Sleep(time.Millisecond)
		for i := range largeShare {
			p.send(encoder, "b/k", chunked, false, func(turn *Turn) {
				time.Sleep(time.Second)
				p.publish("b/k", i)(turn)
			})
		}
		for i, sender := range early {
			p.sendFrom(sender, encoder, "b/k", chunked, false, p.publish("b/k", largeShare+i))
		}
		time.Sleep(3 * time.Second)
		p.mu.Lock()
		if got := len(p.committed["b/k"]); got != 2*largeShare {
			t.Errorf("only %d of %d have committed", got, 2*largeShare)
		}
		p.mu.Unlock()
		p.writing.Wait()
	})
}
