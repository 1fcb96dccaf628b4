package delivery_test

import (
	"context"
	"testing"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/delivery"
	"harborline.example/tidewater/internal/roster"
)

// A beatless ledger has had no word from a leader for long.
type beatless struct{ delivery.Catalog }

func (beatless) Fresh(context.Context) bool { return false }
func (beatless) LastPeerAhead() time.Time   { return time.Time{} }

func leaderless() layout {
	l := line(2, 2)
	l.ledger = func(_ roster.Box, c delivery.Catalog) delivery.Catalog { return beatless{c} }
	return l
}

func TestWithNoLeaderAMissingNameIsRefusedWithinTwoSecondsHoweverPatientItsClient(t *testing.T) {
	scenario(t, leaderless(), func(r *rig) {
		o := r.try("a0", api.Query{Name: "b/never", Patience: 27 * time.Second})
		refusal := object.AsRefusal(o.err)
		if refusal.Reason != object.NotNow || !refusal.Later || o.wait > 2*time.Second { // of simulated time
			t.Errorf("it gave %+v after %v", refusal, o.wait)
		}
	})
}

func TestWithNoLeaderANameIsStillAwaitedForAClientThatHasSeenIt(t *testing.T) {
	scenario(t, leaderless(), func(r *rig) {
		time.AfterFunc(10*time.Second, func() { r.publish("b/map", kb, "b0") })
		if o := r.try("a0", api.Query{Name: "b/map", MinVersion: 1, Patience: 27 * time.Second}); o.err != nil {
			t.Errorf("it gave %v after %v", o.err, o.wait)
		}
	})
}
