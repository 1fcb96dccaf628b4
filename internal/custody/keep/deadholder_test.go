package keep_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"harborline.example/tidewater/internal/custody/custodytest"
)

func TestATrustedBoxsDrainEndsThoughAnotherIsDead(t *testing.T) {
	scenario(t, func(t *testing.T, n *custodytest.Network) {
		publishMany(t, n, 20, 2000)
		time.Sleep(soon)
		n.Crash(trustedHolders[1])
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
		defer cancel()
		if err := errors.Join(n.Drain(ctx, trustedHolders[0]), n.Box(trustedHolders[0]).TrustedHolder.HandOn(ctx)); err != nil {
			t.Error(err)
		}
	})
}
