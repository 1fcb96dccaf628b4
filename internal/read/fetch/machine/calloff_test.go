package machine

import (
	"slices"
	"testing"
)

func (s *script) leave(who any, chunks ...int) *script {
	for _, chunk := range chunks {
		s.Leave(who, s.rec.Version, chunk)
	}
	return s
}

func TestAChunkIsCalledOffWhenItsLastReaderLeaves(t *testing.T) {
	s := play(t, lead, near)
	s.want("ann", Rest, 5).want("bob", Rest, 5).then("ask lead for 5")
	s.leave("ann", 5).then()
	s.leave("bob", 5).then("call off 5 at lead")
	s.leave("bob", 5).then()
	s.refuse("lead", 5, CalledOff).then()
	s.idle()
}

func TestAReaderWhoComesDuringACallOffIsServedByTheSameLead(t *testing.T) {
	s := play(t, lead, near)
	s.want("ann", Start, 0).then("ask lead for 0")
	s.leave("ann", 0).then("call off 0 at lead")
	s.want("bob", Start, 0).then()
	s.refuse("lead", 0, CalledOff).then("ask lead for 0")
	s.send("lead", 0, bytesOf(0)).then("give bob 0")
	s.idle()
}

func TestAChunkThatCrossesItsCallOffIsStillKept(t *testing.T) {
	s := play(t, near)
	s.want("ann", Start, 0).then("ask near for 0")
	s.leave("ann", 0).then("call off 0 at near")
	if e := s.send("near", 0, bytesOf(0)).Flush(s.now); len(e.Arrivals) != 1 {
		t.Errorf("%d chunks were offered to the cache", len(e.Arrivals))
	}
	s.idle()
}

func TestABoxThatAnswersACallOffWhichWasNeverMadeIsNotAskedAgain(t *testing.T) {
	s := play(t, lead, near)
	s.want("ann", Start, 0).then("ask lead for 0")
	s.refuse("lead", 0, CalledOff).then("ask near for 0")
}

func TestALeadPassesACallOffOnAndDropsWhatItHasYetToAskFor(t *testing.T) {
	s := play(t, near)
	for chunk := 10; chunk < 40; chunk++ {
		s.want(Relay{To: "mate", Priority: Rest}, Rest, chunk)
	}
	s.want(Relay{To: "other", Priority: Rest}, Rest, 39)
	asked := slices.Clone(s.Flush(s.now).Asks)
	for chunk := 10; chunk < 40; chunk++ {
		if !s.on(s.rec.Version, s.now).CallOff("mate", chunk) {
			t.Fatalf("its wait for chunk %d was not found", chunk)
		}
	}
	if callOffs := s.Flush(s.now).CallOffs; !slices.Equal(callOffs, asked) {
		t.Fatalf("it had asked for %v, and called off %v", asked, callOffs)
	}
	for _, ask := range asked {
		s.refuse("near", ask.Chunk, CalledOff)
	}
	s.after(Rest.patience()).then("ask near for 39")
	s.send("near", 39, bytesOf(39)).then("give {other 1} 39")
	s.idle()
}
