package machine

import (
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/roster"
)

// pass lets time go by, in which some boxes keep sending bytes that never make a whole chunk. It counts the requests and the reports.
func (s *script) pass(d time.Duration, sending ...roster.Box) (asks, reports int) {
	s.arriving = map[roster.Box]time.Duration{}
	for end := s.now + d; s.now < end; {
		for _, box := range sending {
			s.arriving[box] = s.now
		}
		e := s.after(10 * ms).Flush(s.now)
		asks += len(e.Asks)
		if e.Report != nil {
			reports++
		}
	}
	return asks, reports
}

// burst has twelve starts asked of the nearer of two boxes, which is then late with a probe.
func burst(t *testing.T) *script {
	s := play(t, near, far)
	s.want("ann", Start, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11).effects()
	s.suspects = []roster.Box{"near"}
	return s
}

func TestABurstIsNotAskedForAgainBeforeAQueueCouldShow(t *testing.T) {
	if asks, _ := burst(t).pass(blindTime - 50*ms); asks != maxBlind {
		t.Errorf("%d chunks were asked for again", asks)
	}
}

func TestOnePromptAnswerShowsThatItIsTheBoxAndNotTheLink(t *testing.T) {
	s := burst(t)
	first, _ := s.pass(150 * ms)
	s.send("far", 0, bytesOf(0))
	if rest, _ := s.pass(150 * ms); first+rest != 12 {
		t.Errorf("only %d and then %d chunks were asked of the other box", first, rest)
	}
}

func TestWhileTwoBoxesSendSlowlyNothingMoreIsAskedAndTheSiteIsTold(t *testing.T) {
	s := burst(t)
	began := s.now
	s.pass(150 * ms)
	if asks, reports := s.pass(12*time.Second, "near", "far"); asks > 0 || reports == 0 {
		t.Errorf("it made %d requests and %d reports", asks, reports)
	}
	if !s.Queued("near", began, s.now) || s.Backlog(began, s.now) != s.now-began {
		t.Errorf("a question is not taken to be in the queue, or that is only %v long", s.Backlog(began, s.now))
	}
}

func TestOneBoxThatSendsSlowlyHasARivalTriedAndBuysNoReadMoreTime(t *testing.T) {
	s := play(t, near, far)
	began := s.now
	s.want("ann", Start, 0).then("ask near for 0")
	if asks, _ := s.pass(2*stalledAfter, "near"); asks != 1 || s.Backlog(began, s.now) != 0 {
		t.Errorf("it made %d more requests, and the backlog is %v", asks, s.Backlog(began, s.now))
	}
}

func TestInACutNothingIsQueuedOrReported(t *testing.T) {
	s := burst(t)
	began := s.now
	if _, reports := s.pass(time.Second); reports > 0 || s.Queued("near", began, s.now) {
		t.Errorf("it made %d reports, or a question is taken to be in a queue", reports)
	}
}

func TestASiteMatesReportIsBelievedAndNotPassedOn(t *testing.T) {
	s := burst(t)
	began := s.now
	for range 8 {
		s.Reported(Report{Proven: true}, s.now)
		if _, reports := s.pass(2 * reportGap); reports > 0 {
			t.Fatal("it made a report of its own")
		}
	}
	if !s.Queued("near", began, s.now) {
		t.Error("a question is not taken to be in the queue")
	}
}

func TestALeadInAQueueIsRemindedOnlyOfWhatIsStillWanted(t *testing.T) {
	s := play(t, lead, near)
	s.want("ann", Rest, 0).then("ask lead for 0")
	inQueue := func() (asks int) {
		for range 2 * lostAfter / reportGap {
			s.now += reportGap
			s.Reported(Report{Proven: true}, s.now)
			for _, a := range s.after(0).Flush(s.now).Asks {
				if a.To != lead {
					t.Fatalf("it asked %s", a.To.Box)
				}
				asks++
			}
		}
		return asks
	}
	if inQueue() == 0 {
		t.Error("the lead was left to think that nobody waits")
	}
	s.Leave("ann", s.rec.Version, 0)
	if asks := inQueue(); asks > 0 {
		t.Errorf("the lead was reminded %d times after the reader had left", asks)
	}
	s.idle()
}

// besideOthers has a lead sit on chunk 0 for twice lostAfter, while it answers for others with some bytes. It reports whether another box was asked for it.
func besideOthers(t *testing.T, p Priority, answer func(chunk int) []byte) (askedAnother bool) {
	const gap = 150 * ms
	s := play(t, lead, near)
	s.want("ann", p, 0).then("ask lead for 0")
	for chunk := 1; chunk <= int(2*lostAfter/gap); chunk++ {
		effects := s.want("bob", Start, chunk).effects()
		effects = append(effects, s.send("lead", chunk, answer(chunk)).after(gap).effects()...)
		s.send("near", chunk, bytesOf(chunk))
		if slices.Contains(effects, "ask near for 0") {
			return true
		}
	}
	return false
}

func TestALeadThatSendsOtherChunksMayHoldBackTheRestOfAReadAndNotItsStart(t *testing.T) {
	if besideOthers(t, Rest, bytesOf) {
		t.Error("what was waiting its turn at the lead was asked for twice")
	}
	if !besideOthers(t, Start, bytesOf) {
		t.Error("a start was left with the lead")
	}
}

func TestALeadThatSendsWrongBytesMayHoldNothingBack(t *testing.T) {
	if !besideOthers(t, Deep, func(int) []byte { return bytesOf(0) }) {
		t.Error("the chunk was left with the lead")
	}
}
