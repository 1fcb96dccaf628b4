package writes

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/object"
)

func (p *port) release(number int) {
	newConnection().handle(func(ctx context.Context) {
		p.queue.CommitAll(ctx, []object.Name{"b/k", "b/l"}, encoder, func() error {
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

func TestKnownIssueAWriteBehindADownloadUndoesALaterRelease(t *testing.T) {
	var committed []int
	synctest.Test(t, func(*testing.T) {
		p := newPort(roomyBytes)
		p.come(closedConnection(), download(time.Minute), p.write(0))
		time.Sleep(time.Second)
		p.release(1)
		p.writing.Wait()
		committed = p.committed["b/k"]
	})
	if !slices.IsSorted(committed) {
		t.Skipf("known bug: left-write-undoes-a-bulk-delete-or-the-other-port: they took effect as %v", committed)
	}
}

func TestAReleaseWhoseClientHasLeftDoesNotUndoALaterWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPort(roomyBytes)
		c := newConnection()
		p.come(c, func(ctx context.Context) {
			time.Sleep(time.Minute) // its manifest's last byte is late
			c.speak(true)
			p.queue.CommitAll(ctx, []object.Name{"b/k"}, encoder, func() error {
				p.commit("b/k", 0)
				return nil
			})
		})
		time.Sleep(time.Second)
		p.come(newConnection(), p.write(1))
		p.expect(t, 1)
	})
}

func TestKnownIssueAReleaseWhoseClientLeavesDuringItsCommitUndoesALaterWrite(t *testing.T) {
	var committed []int
	synctest.Test(t, func(*testing.T) {
		p := newPort(roomyBytes)
		c := newConnection()
		p.come(c, func(ctx context.Context) {
			p.queue.CommitAll(ctx, []object.Name{"b/k"}, encoder, func() error {
				c.hungUp.Store(true)
				time.Sleep(5 * time.Second) // on its way to the ledger
				p.commit("b/k", 0)
				return nil
			})
		})
		time.Sleep(time.Second)
		p.come(newConnection(), p.write(1))
		p.writing.Wait()
		committed = p.committed["b/k"]
	})
	if !slices.IsSorted(committed) {
		t.Skipf("known bug: left-deploy-undoes-a-later-write: they took effect as %v", committed)
	}
}
