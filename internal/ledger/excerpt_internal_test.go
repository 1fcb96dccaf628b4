package ledger

import (
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer/peertest"
)

// A stolen parent could otherwise keep back an old proof, and stretch it past an excerpt that came after it.
func TestABoxForgetsNoExcerptOnAnOrdinaryBoxsWordThatItHasEverything(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		world := peertest.New(1)
		defer world.Close()
		self := roster.Member{Box: "late", Site: "s"}
		l, err := Open(Config{Dir: dir, Net: world.Add(self), Self: self})
		if err != nil {
			t.Fatal(err)
		}
		defer l.Close()
		proven := time.Now()
		time.Sleep(time.Second)
		l.replica.Lease.Hear(time.Now(), time.Now(), proven)
		if got := l.excerpts.CompleteAt(); !got.Equal(proven) {
			t.Errorf("it takes itself for complete %v after the proof", got.Sub(proven))
		}
	})
}
