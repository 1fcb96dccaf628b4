package liveness

import (
	"testing"
	"testing/synctest"
	"time"
)

const ms = time.Millisecond

var (
	mate = Path{RTT: 2 * ms}
	far  = Path{Far: true, RTT: 40 * ms}
)

// stall has a box wait so long for its next turn at running.
func (c *Clock) stall(length time.Duration) {
	time.Sleep(c.expect(busyTick) + length)
	c.look()
}

// untilSuspect doubts a peer that never answers, and times the verdict.
func untilSuspect(d *Detector, p Path) time.Duration {
	var r Record
	began := time.Now()
	for r.TimeSilence(d, p); !r.Suspect(); {
		time.Sleep(ms)
	}
	return time.Since(began)
}

func TestASilentPeerIsSuspectedInAFewRoundTripsAndClearedByAWord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := new(Detector)
		if near, far := untilSuspect(d, mate), untilSuspect(d, far); near != 24*ms || far != 100*ms {
			t.Errorf("a site-mate took %v, and a far box %v", near, far)
		}
		var r Record
		if !r.TimeSilence(d, far) || r.TimeSilence(d, far) || r.Suspect() {
			t.Error("a doubt is one probe, and no verdict")
		}
		r.Fail()
		if !r.Suspect() {
			t.Error("a refused connection needs no waiting for")
		}
		r.Hear(time.Now())
		if r.Suspect() {
			t.Error("it was heard, and is still a suspect")
		}
	})
}

func TestABoxsOwnPauseIsHeldAgainstNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var d Detector
		var r Record
		r.TimeSilence(&d, Path{Far: true, RTT: 80 * ms})
		asked := time.Now()
		time.Sleep(d.expect(busyTick) + time.Minute)
		if r.Suspect() || !d.Starved() {
			t.Error("what ran before the clock's own timer did not see the pause")
		}
		d.look()
		if r.Suspect() || d.Since(asked) != Turn || !d.Ago(Turn).Equal(asked) {
			t.Errorf("it listened for %v of a minute's pause", d.Since(asked))
		}
		time.Sleep(time.Second)
		if !r.Suspect() || d.Starved() {
			t.Error("the clock did not start again")
		}
	})
}

func TestABoxThatRunsInSnatchesStillComesToAVerdict(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var d Detector
		asked := time.Now()
		turns := 0
		for ; d.Since(asked) < d.Patience(); turns++ {
			d.stall(time.Second)
		}
		if turns != 8 {
			t.Errorf("it took %d turns", turns)
		}
	})
}

func TestAChokedUplinkLengthensTimeoutsUntilItClears(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := new(Detector)
		for queue := 0 * ms; queue <= 1500*ms; queue += 50 * ms {
			d.Answered(far, far.RTT+queue)
		}
		if d.Timeout(far) < 3*time.Second || d.Patience() < 5*time.Second || untilSuspect(d, mate) != 24*ms {
			t.Errorf("behind a queue of 1.5 s, a far box has %v and %v, and a site-mate %v", d.Timeout(far), d.Patience(), d.Timeout(mate))
		}
		time.Sleep(20 * time.Second)
		if d.Timeout(far) > 110*ms || d.Patience() != time.Second {
			t.Errorf("long after, a far box has %v and %v", d.Timeout(far), d.Patience())
		}
	})
}

func TestOneAnswerFromAPeerThatWasPausedIsNoQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := new(Detector)
		d.Answered(far, time.Minute)
		if d.Timeout(far) > 150*ms {
			t.Errorf("every far box now has %v", d.Timeout(far))
		}
	})
}
