package steer

import (
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"
	"testing/synctest"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer/peertest"
)

func TestADeadBoxDoesNotKeepAPublicAddressThatItsVenueHasLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := peertest.New(1)
		t.Cleanup(w.Close)
		behind := func(ip string) roster.PackedReach { return roster.Reach{Hidden: true, Observed: ip}.Pack() }
		living := []roster.Member{
			{Box: "quay0", Site: "quay", Addr: "192.168.0.10:80", Reach: behind("203.0.113.1")},
			{Box: "mall0", Site: "mall", Addr: "192.168.0.10:80", Reach: behind("203.0.113.3")},
			{Box: "hub0", Site: "hub", Addr: "198.51.100.1:80"},
		}
		members := roster.New(append(living,
			roster.Member{Box: "quay1", Site: "quay", Reach: behind("203.0.113.2")},
			roster.Member{Box: "mall1", Site: "mall", Reach: behind("203.0.113.1")},
		))
		var hub *Directory
		for _, m := range living {
			address := Address{URL: "http://" + m.Addr, IPs: []netip.Addr{netip.MustParseAddrPort(m.Addr).Addr()}}
			hub = New(Config{Net: w.Add(m), Roster: func() *roster.Roster { return members }, Address: always(address), Ready: func() bool { return true }})
		}
		for caller, want := range map[string]string{"203.0.113.1": "quay hub", "203.0.113.2": "hub", "203.0.113.3": "mall hub"} {
			if got := sitesListed(t, hub, caller); got != want {
				t.Errorf("%s was given %q, and not %q", caller, got, want)
			}
		}
	})
}

func TestOnlyABoxsOwnAnswerShowsThatRidersAreForwarded(t *testing.T) {
	_, d := town(t, 1)
	box := httptest.NewTLSServer(d)
	defer box.Close()
	router := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer router.Close()
	for url, want := range map[string]bool{box.URL: true, router.URL: false} {
		if got := LeadsTo(t.Context(), url, "quay"); got != want {
			t.Errorf("%s: %v", url, got)
		}
	}
}
