package box

import (
	"fmt"
	"os"
	"testing"

	"harborline.example/tidewater/internal/sys/knownbug"
	"harborline.example/tidewater/internal/transport/identity"
)

func TestARecoveryAtANewAddressGivesUpNothingThatARunningBoxBehindNATHas(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.leaveAHiddenBoxAhead()
	successor := n.configure("depot-9")
	must(n.founder.InitSuccessor(successor.CredentialsDir, "depot-9", "depot", identity.Notes{Advertise: successor.PeerListen}))
	must(0, os.Mkdir(successor.DataDir, 0o700))
	r := must(Recover(t.Context(), successor, RecoveryOptions{Force: true, FromDisk: n.configs["depot-1"].DataDir}))
	var symptom error
	if r.Source != "pier-1" {
		symptom = fmt.Errorf("it went ahead without %v", r.Silent)
	}
	knownbug.Expect(t, "restore-gives-up-what-boxes-behind-nat-have", symptom)
}
