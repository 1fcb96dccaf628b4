package proof

import (
	"testing"
	"time"
)

func TestAProofAnswersTheChallengesThatWereFoldedIntoItAndNoOther(t *testing.T) {
	site := []Challenge{{1}, {2}}
	region := []Challenge{{3}, Fold(site)}
	signed := Proof{Statement: Statement{Challenge: Fold(region)}}
	passedOn := signed.Through(region).Through(site)
	if !passedOn.Answers(Challenge{1}) || !signed.Through(region).Answers(Challenge{3}) {
		t.Error("a challenge that went up the tree is not answered")
	}
	late := Challenge{4}
	if passedOn.Answers(late) || signed.Through(region).Through(append(site, late)).Answers(late) {
		t.Error("a challenge that was added afterwards is answered")
	}
	if (Proof{}).Answers(Challenge{}) {
		t.Error("no proof answers no challenge")
	}
}

func TestAStatementNeverLooksNewerThanItIsNorThanItsChallenge(t *testing.T) {
	drawn := time.Now()
	const challenged = time.Hour
	for _, travel := range []time.Duration{0, time.Second} {
		for _, signersRate := range []float64{0.995, 1, 1.005} {
			for _, later := range []time.Duration{-5 * time.Second, 0, time.Hour} {
				complete := challenged + time.Duration(float64(later)*signersRate)
				placed := Statement{Challenged: challenged, Complete: complete}.CompleteAt(drawn)
				truth := drawn.Add(travel + later)
				if placed.After(truth) || placed.After(drawn) {
					t.Errorf("after %v on the way, at a rate of %v, %v later: it is placed at %v",
						travel, signersRate, later, placed.Sub(drawn))
				}
			}
		}
	}
}
