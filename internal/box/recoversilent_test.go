package box

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/knownbug"
	"harborline.example/tidewater/internal/transport/identity"
)

func TestKnownIssueARecoveryAtANewAddressHearsARunningBoxBehindNAT(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.leaveAHiddenBoxAhead()
	successor := n.configure("depot-9")
	must(n.founder.InitSuccessor(successor.CredentialsDir, "depot-9", "depot", identity.Notes{Advertise: successor.PeerListen}))
	must(0, os.Mkdir(successor.DataDir, 0o700))
	r := must(Recover(t.Context(), successor, RecoveryOptions{FromDisk: n.configs["depot-1"].DataDir}))
	var symptom error
	if r.Source != "pier-1" {
		symptom = fmt.Errorf("--force would give up what only %v has", r.Hidden)
		if !slices.Equal(r.Hidden, []roster.Box{"pier-1"}) {
			t.Fatalf("it neither heard that box nor named it: %+v", r)
		}
	}
	knownbug.Expect(t, "restore-gives-up-what-boxes-behind-nat-have", symptom)
}
