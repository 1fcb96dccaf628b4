package mesh

import (
	"testing"
	"time"

	"harborline.example/tidewater/internal/sys/knownbug"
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

// This is expected to fail: see journal/bugs/future-date-refuses-a-new-site-mate.md.
// To the box, whose date is far ahead, the newcomer's certificate is as old as this one.
func TestKnownIssueABoxWhoseDateIsAheadLetsInANewcomerThatItHasYetToHearOf(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		newcomer := w.certify("b", "north")
		time.Sleep(2 * identity.Lifetime)
		w.start(w.enrol("a", "north"), nil)
		b := w.start(newcomer, nil)
		knownbug.Expect(t, "future-date-refuses-a-new-site-mate", b.echo("a"))
	})
}
