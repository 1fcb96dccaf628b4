package admission

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestAReadWhoseSendingIsCostlyKeepsItsPlaceUntilItIsSentOrItsClientIsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for takes, want := range map[time.Duration]time.Duration{tick: tick, time.Minute: longestSend} {
			g := full(t)
			sending, cancel := context.WithTimeout(t.Context(), takes)
			g.LeaveOnceSent(context.WithValue(t.Context(), SendingKey{}, &Sending{Unsent: sending}))
			began := time.Now()
			if err := g.Enter(t.Context(), clipBytes); err != nil || time.Since(began) != want {
				t.Errorf("behind an answer that takes %v, the next read entered after %v: %v", takes, time.Since(began), err)
			}
			cancel()
		}
	})
}
