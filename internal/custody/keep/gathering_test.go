package keep

import (
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/object"
)

// surveysInAMinute has so many versions move in each tick. It counts the surveys, and the versions that are left over.
func surveysInAMinute(trustedHolders, perTick int) (surveys, left int) {
	g := gathering{causes: map[object.Version]cause{}}
	var last object.Version
	for range time.Minute / tick {
		for range perTick {
			last++
			g.keepAllButNew([]object.Record{{Version: last}}, nil)
		}
		left += perTick
		if taken := g.take(trustedHolders); taken != nil {
			surveys++
			left -= len(taken)
		}
		time.Sleep(tick)
	}
	return surveys, left
}

func TestMovesCostAsFewQuestionsAmongManyTrustedHoldersAsAmongTen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		few, left := surveysInAMinute(10, 5)
		if left > 0 {
			t.Errorf("among ten, %d versions were kept waiting", left)
		}
		many, left := surveysInAMinute(100, 5)
		if 100*many > 10*few*5/4 || left > 50 {
			t.Errorf("ten made %d surveys, and a hundred %d, with %d versions left", few, many, left)
		}
	})
}

func TestAFullBatchOfVersionsIsSurveyedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if _, left := surveysInAMinute(100, batch); left > 0 {
			t.Errorf("%d versions were kept waiting", left)
		}
	})
}
