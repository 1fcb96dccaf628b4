package writes

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/object"
)

func (p *port) release(number int) {
	newConnection().handle(func(ctx context.Context) {
		p.queue.CommitAll(ctx, "b", []object.Name{"b/k", "b/l"}, encoder, func() error {
			p.commit("b/k", number)
			return nil
		})
	})
}

func TestAReleaseGoesAfterAWriteWhoseClientHasLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPort(roomyBytes)
		p.put("b/k", 0, short)
		p.release(1)
		p.expect(t, 0, 1)
	})
}

func TestAWriteBehindADownloadDoesNotUndoALaterRelease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPort(roomyBytes)
		p.come(closedConnection(), download(time.Minute), p.write(0))
		time.Sleep(time.Second)
		p.release(1)
		p.expect(t, 1)
	})
}

func TestAReleaseWhoseClientHasLeftDoesNotUndoALaterWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPort(roomyBytes)
		c := newConnection()
		p.come(c, func(ctx context.Context) {
			time.Sleep(time.Minute) // its manifest's last byte is late
			c.speak(true)
			p.queue.CommitAll(ctx, "b", []object.Name{"b/k"}, encoder, func() error {
				p.commit("b/k", 0)
				return nil
			})
		})
		time.Sleep(time.Second)
		p.come(newConnection(), p.write(1))
		p.expect(t, 1)
	})
}

// leaveDuringRelease begins a release of some names whose client leaves while it is on its way to the ledger.
func (p *port) leaveDuringRelease(names ...object.Name) {
	c := newConnection()
	p.come(c, func(ctx context.Context) {
		p.queue.CommitAll(ctx, "b", names, encoder, func() error {
			c.hungUp.Store(true)
			time.Sleep(2 * patience)
			p.commit("b/k", 0)
			return nil
		})
	})
	time.Sleep(time.Second)
}

func TestAReleaseWhoseClientLeavesDuringItsCommitDoesNotUndoALaterWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPort(roomyBytes)
		p.leaveDuringRelease("b/k")
		p.confirmAtOnce(1)
		p.expect(t, 0, 1)
	})
}

func TestNorALaterReleaseOfOtherNames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPort(roomyBytes)
		p.leaveDuringRelease("b/old")
		p.release(1)
		p.expect(t, 0, 1)
	})
}

func TestAReleaseHoldsUpNoOtherNameOfItsBucket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPort(roomyBytes)
		p.leaveDuringRelease("b/other")
		p.confirmAtOnce(1)
		p.expect(t, 1, 0)
	})
}

func TestTheLargestReleaseDropsNoWriteOfAnotherName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPort(roomyBytes)
		p.come(closedConnection(), download(time.Minute), p.write(0))
		time.Sleep(time.Second)
		names := make([]object.Name, object.MaxReleaseFiles)
		for i := range names {
			names[i] = object.Name(fmt.Sprint("b/file", i))
		}
		p.queue.CommitAll(t.Context(), "b", names, encoder, func() error { return nil })
		p.expect(t, 0)
	})
}

func TestAWriteBehindADownloadDoesNotUndoOneThatManyOthersHaveFollowed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPort(roomyBytes)
		p.come(closedConnection(), download(time.Minute), p.write(0))
		time.Sleep(time.Second)
		p.confirmAtOnce(1)
		for i := range mostRemembered {
			turn := p.queue.JoinWhole(t.Context(), object.Name(fmt.Sprint("c/", i)), "other", time.Now())
			turn.Committed()
			turn.Done()
		}
		p.expect(t, 1)
	})
}

func TestAWriteIsNotDroppedForAReleaseThatWaitsForAnotherNamesLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPort(roomyBytes)
		for i := range 300 { // which take a minute
			p.put("b/l", i, short)
		}
		p.writing.Go(func() { p.release(1) })
		time.Sleep(time.Second)
		p.put("b/k", 0, short)
		p.expect(t, 0, 1)
	})
}
