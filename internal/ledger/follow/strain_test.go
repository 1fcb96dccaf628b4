package follow

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestABoxSaysThatItIsStrainedForAWhileAfterSeveralLateTimersButNotAfterOnePause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s strain
		s.noteLateness(time.Minute)
		if s.isSaid() {
			t.Error("one pause was enough")
		}
		s.noteLateness(100 * time.Millisecond)
		if !s.isSaid() {
			t.Error("it has not noticed")
		}
		time.Sleep(strainTime)
		if s.isSaid() {
			t.Error("it goes on saying so")
		}
	})
}
