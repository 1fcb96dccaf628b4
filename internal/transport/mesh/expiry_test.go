package mesh

import (
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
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

// callWithAnOldCertificate has a box that joined at position 10 call one that doesn't list it, and by whose date its certificate has run out.
func callWithAnOldCertificate(w *world, calleesPosition object.Version) error {
	w.position = 10
	caller := w.certify("b", "north")
	time.Sleep(2 * identity.Lifetime)
	w.position = calleesPosition
	w.start(w.enrol("a", "north"), nil)
	return w.start(caller, nil).echo("a")
}

func TestABoxWhoseDateIsAheadLetsInANewcomerThatItHasYetToHearOf(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		if err := callWithAnOldCertificate(w, 9); err != nil {
			t.Error(err)
		}
	})
}

func TestABoxThatHasLeftTheRosterIsRefusedOnceItsCertificateHasRunOut(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		if callWithAnOldCertificate(w, 10) == nil {
			t.Error("it was let in")
		}
	})
}
