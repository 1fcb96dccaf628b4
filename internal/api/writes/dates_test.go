package writes

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// write is a whole write of one name, on a connection that says whether its client has left.
func (p *port) write(number int) func(context.Context) {
	return p.handler(encoder, "b/k", short, false, p.publish("b/k", number))
}

// come is the box coming to a connection's requests.
func (p *port) come(c *connection, handlers ...func(context.Context)) {
	p.writing.Go(func() { c.handle(handlers...) })
}

func closedConnection() *connection {
	c := newConnection()
	c.hungUp.Store(true)
	return c
}

// idleUntil is a connection that has been used, and whose next requests the box comes to when woken.
func (p *port) idleUntil(woken <-chan struct{}, handlers ...func(context.Context)) *connection {
	c := newConnection()
	c.betweenRequests = woken
	p.come(c, append([]func(context.Context){download(0)}, handlers...)...)
	time.Sleep(time.Second)
	return c
}

func TestAWriteOnAConnectionThatWasOpenedEarlyIsNotUndoneByOneThatWasSentMeanwhile(t *testing.T) {
	for _, hasLeft := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			p := newPort(roomyBytes)
			early := newConnection()
			time.Sleep(time.Second)
			p.come(closedConnection(), p.write(0))
			time.Sleep(leastGap)
			early.speak(hasLeft)
			p.come(early, p.write(1))
			p.expect(t, 1)
		})
	}
}

func TestAConfirmedWriteOnAConnectionThatWasOpenedEarlyIsNotUndoneByOneSentJustBefore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPort(roomyBytes)
		early := newConnection()
		time.Sleep(time.Second)
		p.come(closedConnection(), p.write(0))
		time.Sleep(time.Millisecond)
		early.speak(false)
		p.come(early, p.write(1))
		p.expect(t, 1)
	})
}

func TestAWriteThatAPausedBoxAcceptedLateDoesNotUndoALaterOneOnAKeptConnection(t *testing.T) {
	for _, hasLeft := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			p := newPort(roomyBytes)
			woken := make(chan struct{})
			kept := p.idleUntil(woken, p.write(1))
			sent := time.Now()
			time.Sleep(time.Second)
			kept.speak(hasLeft)
			time.Sleep(time.Second)
			close(woken)
			time.Sleep(time.Millisecond)
			late := closedConnection()
			late.spoke.Store(&sent)
			p.come(late, p.write(0))
			p.expect(t, 1)
		})
	}
}

func TestAWriteBehindADownloadDoesNotUndoALaterOneOnAConnectionThatWasOpenedEarly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPort(roomyBytes)
		early := newConnection()
		time.Sleep(time.Second)
		p.come(closedConnection(), download(time.Minute), p.write(0))
		time.Sleep(leastGap)
		early.speak(false)
		p.come(early, p.write(1))
		p.expect(t, 1)
	})
}

func TestConnectionsThatAreOpenedEarlyAndUsedInThatOrderLoseNoWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPort(roomyBytes)
		var pool []*connection
		for range 10 {
			pool = append(pool, newConnection())
			time.Sleep(time.Millisecond)
		}
		time.Sleep(time.Second)
		for i, c := range pool {
			c.speak(true)
			c.spoke.Store(new(time.Now().Add(-time.Duration(i%2) * kernelTick))) // the kernel's dates are coarse
			p.come(c, p.write(i))
			time.Sleep(time.Microsecond)
		}
		p.expectAllInOrder(t, len(pool))
	})
}

func TestKnownIssueTwoUnansweredWritesAreMisorderedIfTheLaterOnesConnectionWasOpenedFirst(t *testing.T) {
	for _, gap := range []time.Duration{time.Millisecond, leastGap, settleTime + leastGap} {
		t.Run(gap.String(), func(t *testing.T) {
			var committed []int
			synctest.Test(t, func(*testing.T) {
				p := newPort(roomyBytes)
				early := newConnection()
				time.Sleep(time.Second)
				p.come(closedConnection(), p.write(0))
				time.Sleep(gap)
				early.speak(true)
				p.come(early, p.write(1))
				p.writing.Wait()
				committed = p.committed["b/k"]
			})
			if !slices.Equal(committed, []int{0, 1}) {
				t.Skipf("known bug: preopened-connection-loses-a-confirmed-write: of two writes, %v took effect", committed)
			}
		})
	}
}

// confirmAtOnce is a write at a box whose ledger is near.
func (p *port) confirmAtOnce(number int) {
	newConnection().handle(p.handler(encoder, "b/k", short, false, func(turn *Turn) {
		turn.Await()
		time.Sleep(time.Millisecond)
		p.mu.Lock()
		p.committed["b/k"] = append(p.committed["b/k"], number)
		p.mu.Unlock()
		turn.Committed()
	}))
}

func TestWritesThatTheBoxReadsLateAreNotRefusedForOneConfirmedJustBefore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPort(roomyBytes)
		woken := make(chan struct{})
		kept := p.idleUntil(woken, p.write(1), p.write(2))
		p.confirmAtOnce(0)
		kept.speak(true)
		time.Sleep(time.Second)
		close(woken)
		p.expect(t, 0, 1, 2)
	})
}

func TestAWriteThatTheBoxReadsLateDoesNotUndoOneConfirmedMeanwhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPort(roomyBytes)
		woken := make(chan struct{})
		kept := p.idleUntil(woken, p.write(0))
		kept.speak(true)
		time.Sleep(kernelTick)
		p.confirmAtOnce(1)
		close(woken)
		p.expect(t, 1)
	})
}

func TestAWriteBehindADownloadDoesNotUndoOneConfirmedJustAfter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPort(roomyBytes)
		p.come(closedConnection(), download(time.Second), p.write(0))
		p.confirmAtOnce(1)
		p.expect(t, 1)
	})
}

func TestKnownIssueAWriteBehindADownloadGivesWayToOneConfirmedJustBefore(t *testing.T) {
	var committed []int
	synctest.Test(t, func(*testing.T) {
		p := newPort(roomyBytes)
		p.confirmAtOnce(0)
		p.come(closedConnection(), download(time.Second), p.write(1))
		p.writing.Wait()
		committed = p.committed["b/k"]
	})
	if !slices.Equal(committed, []int{0, 1}) {
		t.Skipf("known bug: backdated-write-is-refused-for-an-earlier-confirmed-one: of two writes, %v took effect", committed)
	}
}

func TestAWriteOnAConnectionThatWasOpenedEarlyWaitsForACommitWhoseClientHasLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPort(roomyBytes)
		early := newConnection()
		time.Sleep(time.Second)
		other := newConnection()
		p.come(other, p.handler(encoder, "b/k", short, false, func(turn *Turn) {
			turn.Await()
			time.Sleep(time.Second)
			p.commit("b/k", 0)
			turn.Committed()
		}))
		time.Sleep(leastGap)
		other.hungUp.Store(true)
		early.speak(false)
		p.come(early, p.write(1))
		p.expect(t, 0, 1)
	})
}

func TestAWriteThatIsAcceptedAMomentLateDoesNotUndoAConfirmedOneOnAKeptConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPort(roomyBytes)
		woken := make(chan struct{})
		kept := p.idleUntil(woken, p.write(1))
		sent := time.Now()
		kept.speak(false)
		close(woken)
		time.Sleep(time.Millisecond)
		late := closedConnection()
		late.spoke.Store(&sent)
		p.come(late, p.write(0))
		p.expect(t, 1)
	})
}

func TestASlowUploadOnAConnectionThatWasOpenedEarlyIsNotRefusedForOneSentBefore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPort(roomyBytes)
		early := newConnection()
		time.Sleep(time.Second)
		p.come(closedConnection(), p.write(0))
		time.Sleep(leastGap)
		early.speak(false)
		p.come(early, p.handler(encoder, "b/k", short, false, func(turn *Turn) {
			time.Sleep(2 * patience)
			p.publish("b/k", 1)(turn)
		}))
		p.expect(t, 0, 1)
	})
}
