package writes

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/object"
)

// pipeline sends whole writes of some names on one connection, and leaves. They are numbered from first.
func (p *port) pipeline(first int, names ...object.Name) {
	var handlers []func(context.Context)
	for i, name := range names {
		handlers = append(handlers, p.handler(encoder, name, short, true, p.publish(name, first+i)))
	}
	sender := apitest.Send(true)
	p.writing.Go(func() { sender.Handle(handlers...) })
	time.Sleep(time.Millisecond)
}

func times(count int, name object.Name) []object.Name {
	return slices.Repeat([]object.Name{name}, count)
}

func TestWritesThatLieBehindOthersOnAConnectionGoBeforeThoseOfTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPort(roomyBytes)
		p.pipeline(0, times(3, "b/k")...)
		p.pipeline(3, times(3, "b/k")...)
		p.send(encoder, "b/k", short, false, p.publish("b/k", 6))
		p.expectAllInOrder(t, 7)
		synctest.Wait()
		if len(p.queue.byName)+len(p.queue.backlogs) > 0 {
			t.Errorf("left behind: %v and %v", p.queue.byName, p.queue.backlogs)
		}
	})
}

func TestABacklogKeepsItsPlaceForAPlaylistWhileItWritesSegments(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPort(roomyBytes)
		var names []object.Name
		var want []int
		for i := range 10 * mostReserved { // which outlast patience
			want = append(want, len(names))
			names = append(names, "b/k", object.Name(fmt.Sprint("b/segment", i)))
		}
		p.pipeline(0, names...)
		time.Sleep(time.Second)
		p.put("b/k", len(names), short)
		p.expect(t, append(want, len(names))...)
	})
}

func TestBacklogsThatWriteTheSameNamesInAnotherOrderDoNotWaitForEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPort(roomyBytes)
		p.pipeline(0, "b/k", "b/other", "b/k")
		p.pipeline(3, "b/other", "b/k", "b/k")
		p.expect(t, 0, 2, 4, 5)
	})
}

func TestABacklogHoldsUpNoOtherNameOrToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPort(roomyBytes)
		p.pipeline(0, append(times(1, "b/k"), times(100, "b/long")...)...)
		time.Sleep(time.Second)
		p.put("b/other", 0, short)
		p.send("other", "b/k", short, false, p.publish("b/k", 1))
		time.Sleep(time.Second)
		p.mu.Lock()
		if len(p.committed["b/other"]) != 1 || len(p.committed["b/k"]) != 2 {
			t.Errorf("a second later, these have committed: %v", p.committed)
		}
		p.mu.Unlock()
		p.writing.Wait()
	})
}

func TestKnownIssueAWriteDeepInABacklogGivesWayToALaterOne(t *testing.T) {
	for scenario, names := range map[string][]object.Name{
		"of a name that the backlog has yet to write": append(times(10, "b/other"), "b/k"),
		"of a backlog that outlasts patience":         times(300, "b/k"),
	} {
		t.Run(scenario, func(t *testing.T) {
			var committed []int
			synctest.Test(t, func(*testing.T) {
				p := newPort(roomyBytes)
				p.pipeline(0, names...)
				p.put("b/k", len(names), short)
				p.writing.Wait()
				committed = p.committed["b/k"]
			})
			if !slices.IsSorted(committed) || !slices.Contains(committed, len(names)) {
				t.Fatalf("the last one sent is not the newest: %v", committed)
			}
			if !slices.Contains(committed, len(names)-1) {
				t.Skip("known bug: pipelined-writes-are-overtaken: the earlier write never became a version")
			}
		})
	}
}

// net/http ends a request's context when it reads the end of the connection, and so not if another request lies before that.
func TestTheFirstWriteOfABacklogDoesNotReplaceALaterOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPort(roomyBytes)
		p.sendFrom(apitest.Send(true), encoder, "b/k", short, false, func(turn *Turn) {
			time.Sleep(time.Second)
			p.publish("b/k", 0)(turn)
		})
		p.send(encoder, "b/k", short, false, p.publish("b/k", 1))
		p.expect(t, 0, 1)
	})
}

// download is a request that keeps its connection's later ones unread for a while.
func download(while time.Duration) func(context.Context) {
	return func(context.Context) { time.Sleep(while) }
}

func TestAWriteBehindADownloadDoesNotReplaceALaterOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPort(roomyBytes)
		sender := apitest.Send(true)
		p.writing.Go(func() {
			sender.Handle(download(time.Minute), p.handler(encoder, "b/k", short, true, p.publish("b/k", 0)))
		})
		time.Sleep(time.Second)
		p.send(encoder, "b/k", short, false, p.publish("b/k", 1))
		p.expect(t, 1)
	})
}

func TestADownloadInABacklogHoldsANameOnlyForPatience(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPort(roomyBytes)
		first := p.handler(encoder, "b/k", short, true, p.publish("b/k", 0))
		second := p.handler(encoder, "b/k", short, true, p.publish("b/k", 1))
		sender := apitest.Send(true)
		p.writing.Go(func() { sender.Handle(first, download(2*patience), second) })
		time.Sleep(time.Second)
		p.send(encoder, "b/k", short, false, p.publish("b/k", 2))
		p.expect(t, 0, 2)
	})
}

func TestAWriteBehindADownloadIsNotOutdatedByItsOwnConnectionsEarlierOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPort(roomyBytes)
		c := newConnection()
		first := p.handler(encoder, "b/k", short, false, p.publish("b/k", 0))
		second := p.handler(encoder, "b/k", short, false, p.publish("b/k", 1))
		p.writing.Go(func() { c.handle(first, download(time.Minute), second) })
		time.Sleep(time.Second)
		c.hungUp.Store(true)
		p.expect(t, 0, 1)
	})
}

func TestAWriteOnAConnectionThatWasOpenedEarlyIsNotOutdatedByOneConfirmedMeanwhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPort(roomyBytes)
		early := apitest.Send(true)
		time.Sleep(time.Second)
		p.send(encoder, "b/k", short, false, p.publish("b/k", 0))
		p.writing.Wait()
		p.sendFrom(early, encoder, "b/k", short, true, p.publish("b/k", 1))
		p.expect(t, 0, 1)
	})
}

func TestAClientThatLeavesWhileItsWriteCommitsIsSeenByItsNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPort(roomyBytes)
		c := newConnection()
		first := p.handler(encoder, "b/k", short, false, func(turn *Turn) {
			turn.Await()
			time.Sleep(time.Second)
			p.commit("b/k", 0)
		})
		p.writing.Go(func() { c.handle(first) })
		time.Sleep(time.Millisecond)
		c.hungUp.Store(true)
		p.send(encoder, "b/k", short, false, p.publish("b/k", 1))
		p.expect(t, 0, 1)
	})
}

func TestADeletionWhoseNamesAreReadLateDoesNotUndoALaterWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPort(roomyBytes)
		begun := time.Now()
		time.Sleep(time.Second)
		p.send(encoder, "b/k", short, false, p.publish("b/k", 1))
		p.writing.Wait()
		deletion := p.queue.JoinWhole(gone(), "b/k", encoder, begun)
		defer deletion.Done()
		if deletion.Await() == nil {
			t.Error("it may delete what was confirmed meanwhile")
		}
	})
}
