package ledger_test

import (
	"strings"
	"testing"

	"harborline.example/tidewater/internal/roster"
)

func TestABoxListsItsOwnHomesButNeitherItsObservedAddressNorPadding(t *testing.T) {
	simulate(t, shape{sites: 2, boxes: 2, trusted: func(site, _ int) bool { return site == 0 }}, func(n *network) {
		const box = "s1-0"
		honest := roster.Reach{Hidden: true, NATRelays: [2]roster.Box{"s0-0"}}
		claiming := honest
		claiming.Observed = "203.0.113.7"
		for said, want := range map[roster.Reach]roster.Reach{claiming: honest, {Local: strings.Repeat("x", 50_000)}: {}} {
			if err := n.at(box).Relist(n.Context(), n.members[box].Addr, said.Pack()); err != nil {
				n.Fatal(err)
			}
			if listed, _ := n.at(box).Roster().Lookup(box); listed.Reach != want.Pack() {
				n.Errorf("it is listed as %.80q", listed.Reach)
			}
		}
	})
}
