package machine

import (
	"testing"
	"time"
)

func TestInAJamAQuestionWaitsForABoxThatSendsNothing(t *testing.T) {
	s := burst(t)
	asked := s.now
	s.pass(150 * ms)
	s.pass(8*time.Second, "near", "far")
	if !s.Queued("third", asked, s.now) {
		t.Error("it was given up before any chunk had come whole")
	}
	s.send("near", 0, bytesOf(0))
	s.pass(7*time.Second, "near")
	if !s.Queued("third", asked, s.now) {
		t.Error("it was given up between two chunks")
	}
}

func TestAQueueThatHasGrownSinceTheLastChunkIsReckonedSo(t *testing.T) {
	s := burst(t)
	asked := s.now
	s.pass(2*time.Second, "near")
	s.send("near", 0, bytesOf(0))
	s.pass(4*time.Second, "near")
	if !s.Queued("third", asked, s.now) {
		t.Error("it was given up")
	}
}

func TestASiteMateThatKnowsLessDoesNotUndoAnothersReport(t *testing.T) {
	s := play(t, near, far)
	asked := s.now
	s.pass(10 * time.Second)
	s.Reported(Report{Took: 9 * time.Second, Proven: true}, s.now)
	s.Reported(Report{}, s.now)
	if !s.Queued("near", asked, s.now) {
		t.Error("it was given up")
	}
}

// jammed has had bytes coming for 12 s, and no chunk whole.
func jammed(t *testing.T) *script {
	s := burst(t)
	s.pass(150 * ms)
	s.pass(12*time.Second, "near", "far")
	return s
}

// getPromptly has some chunks asked for, and sent at once.
func (s *script) getPromptly(chunks ...int) {
	for _, chunk := range chunks {
		s.want("bob", Start, chunk).effects()
		s.after(10*ms).send("far", chunk, bytesOf(chunk))
	}
}

func TestASilenceThatFollowsAJamIsTakenForACutOnlyOnceItHasLastedAsLong(t *testing.T) {
	s := jammed(t)
	s.pass(time.Second)
	asked := s.now
	s.pass(9 * time.Second)
	if !s.Queued("third", asked, s.now) || s.Backlog(asked, s.now) != s.now-asked {
		t.Errorf("after 10 s a question was given up, or the queue was only %v long", s.Backlog(asked, s.now))
	}
	s.pass(3 * time.Second)
	if s.Queued("third", asked, s.now) {
		t.Error("after 13 s it still waits")
	}
}

func TestOnePromptChunkDoesNotEndAJamButSeveralDo(t *testing.T) {
	s := jammed(t)
	asked := s.now
	s.pass(time.Second)
	s.getPromptly(20)
	if !s.Queued("third", asked, s.now) {
		t.Error("a question was given up after one")
	}
	s.getPromptly(21, 22)
	if s.Queued("third", asked, s.now) {
		t.Error("it still waits after three")
	}
}

func TestChunksThatComeTogetherAfterACutAreNoJam(t *testing.T) {
	s := play(t, near)
	s.want("ann", Start, 0, 1, 2, 3).effects()
	s.now += 20 * time.Second
	for chunk := range 4 {
		s.send("near", chunk, bytesOf(chunk))
		s.now += 10 * ms
	}
	asked := s.now
	s.pass(3 * time.Second)
	if s.Queued("near", asked, s.now) {
		t.Error("the next cut is taken for a queue")
	}
}
