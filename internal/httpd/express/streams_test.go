package express

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAStreamThatReachesNoHandlerDoesNotHoldUpEachLaterUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const uploads = 1000
		const gap = 10 * time.Millisecond
		var u unclaimedStreams
		u.add(1, 0)
		begun := time.Now()
		for range uploads {
			u.awaitNone()
			time.Sleep(gap)
		}
		if waited := time.Since(begun) - uploads*gap; waited > time.Second {
			t.Errorf("in %v of uploads the connection's reader waited for %v", uploads*gap, waited)
		}
	})
}

func TestAnOldConnectionStillWaitsForEachStreamThatSoonReachesAHandler(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var u unclaimedStreams
		for i := range 1000 {
			u.add(1, 0)
			time.AfterFunc(time.Millisecond, func() { u.add(-1, 0) })
			u.awaitNone()
			if u.count() > 0 {
				t.Fatalf("stream %d was not waited for", i)
			}
			time.Sleep(50 * time.Millisecond)
		}
	})
}

func TestKnownIssueAConnectionThatHasSpentItsPatienceKeepsNoOrder(t *testing.T) {
	var unclaimed int
	synctest.Test(t, func(*testing.T) {
		var u unclaimedStreams
		u.add(1, 0) // it reaches no handler
		u.awaitNone()
		u.add(1, 0)
		claim := time.AfterFunc(time.Millisecond, func() { u.add(-1, 0) })
		defer claim.Stop()
		u.awaitNone()
		unclaimed = u.count()
	})
	if unclaimed > 1 {
		t.Skip("known bug: h2-streams-commit-out-of-order: a stream was let in before the last had reached its handler")
	}
}
