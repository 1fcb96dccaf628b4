package box

import (
	"os"
	"slices"
	"testing"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/identity"
)

func TestARecoveryAtANewAddressNamesTheBoxBehindNATThatItCannotHear(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.leaveAHiddenBoxAhead()
	successor := n.configure("depot-9")
	must(n.founder.InitSuccessor(successor.CredentialsDir, "depot-9", "depot", identity.Notes{Advertise: successor.PeerListen}))
	must(0, os.Mkdir(successor.DataDir, 0o700))
	r := must(Recover(t.Context(), successor, RecoveryOptions{FromDisk: n.configs["depot-1"].DataDir}))
	if !slices.Equal(r.Hidden, []roster.Box{"pier-1"}) {
		t.Errorf("it found %+v", r)
	}
}
