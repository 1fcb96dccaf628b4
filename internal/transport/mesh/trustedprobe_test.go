package mesh

import (
	"crypto/ed25519"
	"errors"
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/identity"
	"harborline.example/tidewater/internal/transport/peer"
)

func (w *world) enrolTrusted(box roster.Box, site roster.Site) *identity.Credentials {
	dir := w.t.TempDir()
	member := roster.Member{Box: box, Site: site, Trusted: true, Addr: string(box)}
	key, keyErr := identity.BoxKey(dir)
	grant, grantErr := w.authority.Grant(member, key.Public().(ed25519.PublicKey), time.Now())
	credentials, err := identity.Accept(dir, grant, identity.Notes{})
	if err := errors.Join(keyErr, grantErr, err); err != nil {
		w.t.Fatal(err)
	}
	member.Key = credentials.Self().Key
	w.members.Store(roster.New(append(slices.Clone(w.members.Load().Members()), member)))
	return credentials
}

func TestAnOrdinaryBoxSeldomProbesATrustedOneThatIsLate(t *testing.T) {
	scenario(t, func(t *testing.T, w *world) {
		v := newVenue(w, 1)
		voter := w.start(w.enrolTrusted("voter", "depot"), nil)
		w.settle(append(v.all(), voter)...)
		time.Sleep(5 * time.Second)
		v.setCable(voter, 100*time.Millisecond)
		judge := v.mates[0]
		for range 100 {
			judge.Probe("voter")
			time.Sleep(100 * time.Millisecond)
		}
		var probes int64
		for _, row := range judge.Stats().Sent {
			if row.Kind == peer.KindPing {
				probes += row.Messages
			}
		}
		if probes > 16 {
			t.Errorf("in 10 s it sent %d probes, with the controls'", probes)
		}
	})
}
