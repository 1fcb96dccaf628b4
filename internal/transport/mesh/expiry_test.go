package mesh

import (
	"testing"
	"time"

	"harborline.example/tidewater/internal/transport/identity"
)

func TestAMemberWhoseCertificateHasRunOutIsLetInToRenewIt(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		away := w.enrol("b", "south")
		time.Sleep(2 * identity.Lifetime)
		a := w.start(w.enrol("a", "north"), nil)
		b := w.start(away, nil)
		if err := b.echo("a"); err != nil {
			t.Error(err)
		}
		if err := a.echo("b"); err != nil {
			t.Error(err)
		}
	})
}
