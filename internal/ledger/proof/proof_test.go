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

func TestAStatementNeverLooksNewerThanItIs(t *testing.T) {
	drawn := time.Now()
	const challenged = time.Hour
	for _, travel := range []time.Duration{0, time.Second} {
		for _, signersRate := range []float64{0.995, 1, 1.005} {
			for _, later := range []time.Duration{-5 * time.Second, 0, time.Hour} {
				var clocks Clocks
				clocks.Calibrate(Statement{Clock: 1, Challenged: challenged}, drawn)
				complete := challenged + time.Duration(float64(later)*signersRate)
				placed := clocks.Place(Statement{Clock: 1, Complete: complete})
				truth := drawn.Add(travel + later)
				if placed.IsZero() || placed.After(truth) {
					t.Errorf("after %v on the way, at a rate of %v, %v later: it looks %v newer", travel, signersRate, later, placed.Sub(truth))
				}
			}
		}
	}
}

func TestAChallengeThatWasHeldUpSpoilsNoCalibration(t *testing.T) {
	drawn := time.Now()
	var clocks Clocks
	clocks.Calibrate(Statement{Clock: 1, Challenged: time.Second}, drawn)
	statement := Statement{Clock: 1, Complete: time.Minute}
	before := clocks.Place(statement)
	clocks.Calibrate(Statement{Clock: 1, Challenged: 30 * time.Second}, drawn.Add(time.Second))
	if after := clocks.Place(statement); after.Before(before) {
		t.Errorf("the statement looks %v older", before.Sub(after))
	}
	if !clocks.Place(Statement{Clock: 2, Complete: time.Minute}).IsZero() {
		t.Error("another clock's reading was placed")
	}
}
