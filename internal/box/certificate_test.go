package box

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAVoterThatTheLedgerCannotDoWithoutGetsItsLostCertificateBack(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.publish("depot-1", "maps/a", []byte("before"))
	n.stops["mall-1"]()
	n.stops["depot-1"]()
	if err := os.Remove(filepath.Join(n.configs["depot-1"].CredentialsDir, "box.crt")); err != nil {
		t.Fatal(err)
	}
	n.start("depot-1") // the first box, which has never had a token
	n.eventually("the two have a leader", func() bool { return n.status("depot-1").Fresh })
}
