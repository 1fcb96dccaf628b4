package publish_test

import (
	"errors"
	"fmt"
	"io"
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// freedIn is far less than the 45 s for which a stage waits for a publisher that it can't reach.
const freedIn = 8 * time.Second

func TestAHolderThatMissesItsDismissalSoonFreesTheBytes(t *testing.T) {
	for _, c := range []struct{ size, piece int }{{900_000, 20}, {1_700_000, 40}, {streamed, 100}} {
		t.Run(fmt.Sprint(c.size), func(t *testing.T) {
			scenario(t, 4, 1, roomy, func(t *testing.T, n *custodytest.Network) {
				onPiece(n, int64(c.piece), func(box roster.Box) { n.Isolate(box) })
				if _, err := n.Try("s0-0", n.Upload(c.size)); err != nil {
					t.Fatal(err)
				}
				time.Sleep(time.Second) // the notice is lost
				n.Heal()
				time.Sleep(freedIn)
				n.ExpectSettled()
			})
		})
	}
}

func TestAPieceThatComesAgainAfterTheSealIsSoonFreed(t *testing.T) {
	scenario(t, 3, 1, roomy, func(t *testing.T, n *custodytest.Network) {
		var first sync.Once
		var again func()
		n.SetFilter(func(from, to roster.Box, m peer.Message) bool {
			if m.Kind == peer.KindStage {
				first.Do(func() { again = func() { n.Box(from).Net.Send(to, m) } })
			}
			return true
		})
		n.Publish(1, 900_000)
		again()
		time.Sleep(freedIn)
		n.ExpectSettled()
	})
}

func TestAPublisherThatRestartsHasItsStagesFreedAtOnce(t *testing.T) {
	scenario(t, 4, 1, roomy, func(t *testing.T, n *custodytest.Network) {
		onPiece(n, 40, func(roster.Box) { n.Crash("s0-0") })
		if _, err := n.Try("s0-0", n.Upload(streamed)); err == nil {
			t.Fatal("it was acknowledged")
		}
		n.Restart("s0-0")
		time.Sleep(freedIn)
		n.ExpectSettled()
	})
}

func TestAnUnansweredCommitIsResolvedAsSoonAsTheLedgerAnswersAgain(t *testing.T) {
	scenario(t, 3, 1, roomy, func(t *testing.T, n *custodytest.Network) {
		for _, commit := range []bool{true, false} {
			n.Log.Refuse(func() (bool, error) { return commit, errors.New("the leader's answer was lost") })
			if _, err := n.Try("s0-0", n.Upload(1000)); err == nil {
				t.Fatal("it was acknowledged")
			}
		}
		time.Sleep(5 * time.Second)
		n.Log.Refuse(nil)
		time.Sleep(freedIn)
		n.ExpectSettled()
		if len(n.Log.Records()) != 1 {
			t.Errorf("the ledger has %v", n.Log.Records())
		}
	})
}

func TestAPublishThatItsPublisherCallsOffUnderALaterLeaderIsFreed(t *testing.T) {
	scenario(t, 3, 1, roomy, func(t *testing.T, n *custodytest.Network) {
		n.Log.Refuse(func() (bool, error) { return false, errors.New("the leader was cut off") })
		if _, err := n.Try("s0-0", n.Upload(1000)); err == nil {
			t.Fatal("it was acknowledged")
		}
		n.Log.Elect()
		time.Sleep(time.Second)
		n.Log.Refuse(nil)
		time.Sleep(freedIn)
		for _, box := range []roster.Box{"s0-0", "s1-0", "s2-0"} {
			if count := n.Box(box).Floor.Count(); count != 0 {
				t.Errorf("%s has %d floor copies", box, count)
			}
		}
	})
}

type pause time.Duration

func (p pause) Read([]byte) (int, error) {
	time.Sleep(time.Duration(p))
	return 0, io.EOF
}

func TestAClientMayPauseInTheMiddleOfAnUpload(t *testing.T) {
	scenario(t, 3, 1, roomy, func(t *testing.T, n *custodytest.Network) {
		u := n.Upload(streamed)
		u.Body = io.MultiReader(io.LimitReader(u.Body, streamed/2), pause(59*time.Second), u.Body)
		if _, err := n.Try("s0-0", u); err != nil {
			t.Fatal(err)
		}
	})
}
