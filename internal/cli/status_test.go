package cli

import (
	"strings"
	"testing"

	"harborline.example/tidewater/internal/frontend/admin"
	"harborline.example/tidewater/internal/roster"
)

func TestALedgerWithOneVoterSaysSo(t *testing.T) {
	s := admin.Status{}
	s.Fresh = true
	s.Leader = "depot-1"
	s.Voters = []roster.Box{"depot-1"}
	if got := describeLedger(s); !strings.HasSuffix(got, "the only voter") {
		t.Errorf("the ledger is %s", got)
	}
}
