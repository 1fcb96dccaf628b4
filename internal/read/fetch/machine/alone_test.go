package machine

import (
	"testing"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

func TestAReadThatASiteMateAnswersOnTimeNeverTakesTheMachinesLock(t *testing.T) {
	s := play(t, lead, near)
	hashes := s.hashes
	s.hashes = nil
	s.want("ann", Start, ChunkHashes, 0).want("ann", Rest, 1).then("ask lead for -1", "ask lead for 0", "ask lead for 1")
	s.after(20*ms).send("lead", ChunkHashes, hashes).send("lead", 0, bytesOf(0)).then("give ann -1", "give ann 0")
	s.after(40*ms).send("lead", 1, bytesOf(1)).then("give ann 1")
	s.idle()
	if s.locks > 0 {
		t.Errorf("it was taken %d times", s.locks)
	}
}

// countingView counts how often the machine looks a box up.
type countingView struct {
	*script
	lookUps *int
}

func (v countingView) Contact(box roster.Box) Contact {
	*v.lookUps++
	return v.script.Contact(box)
}

func TestAnAnswerThatIsOnTimeCostsALookAtOneBox(t *testing.T) {
	second := Source{Box: "second", Site: "here", Role: Lead, Mate: true}
	s := play(t, near, far, lead, second)
	lookUps := 0
	s.view = countingView{script: s, lookUps: &lookUps}
	s.want("ann", Start, 0).then("ask lead for 0")
	s.send("lead", 0, bytesOf(0)).then("give ann 0")
	if lookUps != 1 {
		t.Errorf("it looked at %d", lookUps)
	}
}

func TestEachOfManyTransfersIsHedgedAtItsOwnTime(t *testing.T) {
	s := play(t, near, far)
	const reads = maxBlind
	for v := range object.Version(reads) {
		s.read(1000-v, 100)
		s.askedVersions()
		s.now += ms
	}
	for v := range object.Version(reads) {
		s.now = s.Flush(s.now).Wake
		if hedged := s.after(0).askedVersions(); len(hedged) != 1 || hedged[0] != 1000-v {
			t.Fatalf("when %d was due, it hedged %v", 1000-v, hedged)
		}
	}
}
