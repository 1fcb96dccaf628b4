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
