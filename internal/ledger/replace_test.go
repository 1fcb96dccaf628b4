package ledger

import (
	"slices"
	"testing"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

func TestOnlyATrustedBoxMayReplaceHolders(t *testing.T) {
	c := catalog.Command{Op: catalog.OpChangeCustody}
	if c.Check(roster.Member{Box: "thief"}) == nil || c.Check(roster.Member{Box: "keeper", Trusted: true}) != nil {
		t.Error("the check doesn't go by the asker's role")
	}
}

func TestAReleaseSaysWhetherARuleMadeIt(t *testing.T) {
	s := newShelf(t, Retention{KeepVersions: 2})
	versions := s.publish("b/menu", 4)
	commands := []catalog.Command{{Op: catalog.OpErase, Record: object.Record{Name: "b/menu", Version: versions[1]}}}
	commands = append(commands, catalog.Command{Op: catalog.OpTick, Time: catalog.Time{ElapsedMs: 1}})
	var byRule []bool
	for _, c := range commands {
		c.ID = catalog.NewRequestID()
		s.Apply([]chain.Entry{{Position: s.Position() + 1, Command: wire.Encode(c)}}, func(change catalog.Change) {
			if change.Erased {
				byRule = append(byRule, change.ByRule)
			}
		})
	}
	if !slices.Equal(byRule, []bool{false, true}) {
		t.Errorf("a publisher's release and then the rule's were marked %v", byRule)
	}
}
