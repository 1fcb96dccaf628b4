package machine

import (
	"slices"
	"testing"

	"harborline.example/tidewater/internal/object"
)

var (
	depot      = Source{Box: "depot", Site: "depot", RTT: 5 * ms}
	otherDepot = Source{Box: "other-depot", Site: "other-depot", RTT: 5 * ms}
)

// asksWithinASecond lists the requests that are made while nothing answers for a second.
func (s *script) asksWithinASecond() (asks []string) {
	for range 100 {
		asks = append(asks, s.after(10*ms).effects()...)
	}
	return slices.DeleteFunc(asks, func(effect string) bool { return effect[:3] != "ask" })
}

func TestATrustedHolderIsAskedOnceEveryHolderIsLate(t *testing.T) {
	s := play(t, near, far)
	s.trusted = []Source{depot}
	s.rec.Size = object.PieceChunks * object.ChunkBytes
	s.want("ann", Start, 0).want("ann", Deep, 9).then("ask near for 0")
	if asks := s.asksWithinASecond(); !slices.Equal(asks, []string{"ask near for 9", "ask far for 0", "ask depot for 0"}) {
		t.Fatalf("it made these requests: %v", asks)
	}
	s.send("depot", 0, bytesOf(0)).then("ask depot for 9", "give ann 0")
	if s.hedges.spent() > 0 {
		t.Errorf("%v hedges were not given back", s.hedges.spent())
	}
	s.want("ann", Start, 1).then("ask depot for 1")
	s.send("near", 0, bytesOf(0)).want("ann", Start, 2).then("ask near for 2")
}

func TestTrustedHoldersAreAskedBeforeHoldersThatAreShortOfCPUAreInsistedOn(t *testing.T) {
	s := play(t, near, far)
	s.trusted = []Source{depot, otherDepot}
	s.want("ann", Start, 0).then("ask near for 0")
	s.refuse("near", 0, Crowded).then("ask far for 0")
	s.refuse("far", 0, Crowded).then("ask depot for 0")
	s.refuse("depot", 0, Absent).then("ask other-depot for 0")
	s.refuse("other-depot", 0, Absent).then("ask near for 0 and insist")
}

func TestTrustedHoldersAreSparedCrowdsGuessesAndMissingCopies(t *testing.T) {
	s := play(t, near)
	s.trusted = []Source{depot}
	s.want("ann", Start, 0).then("ask near for 0")
	s.refuse("near", 0, Crowded, far).then("ask far for 0")
	s.refuse("far", 0, Absent).then("ask near for 0 and insist")
	s.refuse("near", 0, Absent).then("search")

	s = play(t, near)
	s.trusted = []Source{depot}
	s.want(guesser, Background, 0).then("ask near for 0")
	s.refuse("near", 0, Crowded).then("fail guesser: no source is left")
}

func TestAHedgeThatIsTurnedBackIsFollowedByAnotherAtOnce(t *testing.T) {
	s := play(t, near, far)
	s.trusted = []Source{depot}
	s.rec.Size = object.ChunkBytes
	s.want("ann", Start, 0).then("ask near for 0")
	s.after(900*ms).then("ask far for 0", "doubt near")
	s.refuse("far", 0, Crowded).then()
	s.after(0).then("ask depot for 0", "doubt near")
}
