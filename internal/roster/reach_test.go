package roster

import "testing"

func TestAReachSurvivesPackingAndAnEmptyOneTakesNoRoom(t *testing.T) {
	for _, reach := range []Reach{
		{},
		{Hidden: true},
		{Local: "[fd00::2]:7400"},
		{Hidden: true, Observed: "203.0.113.7", NATRelays: [2]Box{"a", "b"}, NATRelayMs: [2]int{0, 12}},
	} {
		packed := reach.Pack()
		if got := packed.Unpack(); got != reach || (packed == "") != (reach == Reach{}) {
			t.Errorf("%+v was packed as %q, and came back as %+v", reach, packed, got)
		}
	}
}

func TestAHiddenBoxsPublicAddressIsNeverItsOwn(t *testing.T) {
	m := Member{Addr: "192.168.1.2:7400"}
	for reach, want := range map[Reach]string{{}: "192.168.1.2", {Hidden: true}: "invalid IP", {Hidden: true, Observed: "203.0.113.7"}: "203.0.113.7"} {
		m.Reach = reach.Pack()
		if got := m.PublicIP().String(); got != want {
			t.Errorf("with %+v it is %s, want %s", reach, got, want)
		}
	}
}
