package box

import (
	"log/slog"
	"net"
	"net/netip"
	"testing"

	"harborline.example/tidewater/internal/transport/address"
	"harborline.example/tidewater/internal/transport/identity"
	"harborline.example/tidewater/internal/transport/mesh"
)

// A hostAt has one address.
type hostAt string

func (h hostAt) IPs() []netip.Addr            { return []netip.Addr{netip.MustParseAddr(string(h))} }
func (h hostAt) Resolve(string) []netip.Addr  { return nil }
func (h hostAt) Source(netip.Addr) netip.Addr { return h.IPs()[0] }

// A portOnEveryInterface only says where it is.
type portOnEveryInterface struct{ net.Listener }

func (portOnEveryInterface) Addr() net.Addr { return &net.TCPAddr{IP: net.IPv4zero, Port: 7400} }

func TestTheAddressGivenToInitIsLeftForGoodOnlyIfItWasTheHostsOwn(t *testing.T) {
	for given, want := range map[string]string{"10.0.0.2:7400": "10.0.0.3:7400", "203.0.113.7:7400": "203.0.113.7:7400"} {
		cfg := Config{CredentialsDir: t.TempDir()}
		startAt := func(host hostAt) string {
			b := &box{cfg: cfg, log: slog.New(slog.DiscardHandler)}
			b.ports.peer = portOnEveryInterface{}
			return b.findAddress(host, identity.Notes{Advertise: given})
		}
		startAt("10.0.0.2")
		if got := startAt("10.0.0.3"); got != want {
			t.Errorf("given %s, it is at %s after a move and a restart", given, got)
		}
	}
}

func TestRidersAreNotSentToARouterThatForwardsOnlyThePeerPort(t *testing.T) {
	place := address.Place{Addr: "203.0.113.7:7400", Local: "192.168.1.2:7400"}
	b := &box{}
	b.whereabouts.tracker = address.NewTracker(address.Config{Net: mesh.New(mesh.Config{}), Place: place})
	before := b.addressForRiders()
	b.whereabouts.forwardsRiders.Store(&place)
	if after := b.addressForRiders(); before != place.Local || after != place.Addr {
		t.Errorf("they are sent to %s, and to %s once their port is seen to be forwarded", before, after)
	}
}
