package diagnosis

import (
	"slices"
	"testing"

	"harborline.example/tidewater/internal/roster"
)

func TestABoxBehindNATIsAFaultOnlyIfItIsTrustedOrHasNoNATRelay(t *testing.T) {
	w := newTown(3, 2)
	w.at("s0-0 s1-0 s2-0", func(b *Box) { b.Trusted = true })
	w.at("s1-0 s1-1 s2-1", func(b *Box) { b.Health.Undialable = true })
	w.at("s2-1", func(b *Box) { b.Health.NATRelays = []roster.Box{"s0-1"} })
	blamed := map[Severity][]roster.Box{}
	for _, f := range Diagnose(w.View).Findings {
		blamed[f.Severity] = append(blamed[f.Severity], f.Boxes...)
	}
	if len(blamed) != 2 || !slices.Equal(blamed[Warning], []roster.Box{"s1-0", "s1-1"}) || !slices.Equal(blamed[Notice], []roster.Box{"s2-1"}) {
		t.Errorf("the findings name %v", blamed)
	}
}
