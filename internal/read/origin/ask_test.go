package origin

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/peertest"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// askSlowPuller puts a question to a puller whose every answer takes some time, and knows of no purge.
func askSlowPuller(t *testing.T, q question, answerTime time.Duration) (took time.Duration, err error) {
	synctest.Test(t, func(t *testing.T) {
		world := peertest.New(1)
		defer time.Sleep(time.Minute) // for the last timers
		defer world.Close()
		puller := world.Add(roster.Member{Box: "depot-0", Site: "depot", Trusted: true})
		for _, kind := range []peer.Kind{peer.KindPull, peer.KindPullRequest} {
			puller.Handle(kind, func(context.Context, roster.Member, peer.Message) ([]byte, error) {
				time.Sleep(answerTime)
				return wire.Encode(pullReply{}), nil
			})
		}
		net := world.Add(roster.Member{Box: "kiosk-0", Site: "kiosk"})
		kiosk := &Reader{cfg: Config{Net: net, Ledger: frozen{Box: apitest.New(), world: world}, Log: slog.New(slog.DiscardHandler)}}
		began := time.Now()
		_, err = kiosk.ask(t.Context(), q, false)
		took = time.Since(began)
	})
	return took, err
}

func TestAReaderWaitsForAsLongAsItsPullerAllowsALargeFile(t *testing.T) {
	if took, err := askSlowPuller(t, question{name: "old/film"}, 2*pullTime); err != nil {
		t.Errorf("after %v: %v", took, err)
	}
}

func TestAPullerThatDisagreesOnTheSettingsIsAskedAgainOnlyForAFewSeconds(t *testing.T) {
	if took, err := askSlowPuller(t, question{name: "old/menu", purged: 9}, time.Second); err == nil || took > 2*arrivalWait {
		t.Errorf("after %v: %v", took, err)
	}
}
