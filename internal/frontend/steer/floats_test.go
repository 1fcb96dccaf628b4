package steer

import (
	"fmt"
	"net/netip"
	"testing"

	"harborline.example/tidewater/internal/roster"
)

func TestRidersAreSentToTheFloatingAddressesThatTheyReachAndThatAreTheSites(t *testing.T) {
	ips := func(texts ...string) (all []netip.Addr) {
		for _, text := range texts {
			all = append(all, netip.MustParseAddr(text))
		}
		return all
	}
	venue := roster.Venue{Floats: ips("10.0.0.20", "10.0.0.21")}
	box := func(a Address) Box { return boxAt(roster.Member{Site: "quay"}, a.in(venue)) }
	holder := box(Address{URL: "http://198.51.100.1:80", IPs: ips("198.51.100.1", "2001:db8::1"), Floats: ips("10.0.0.20", "10.0.0.21")})
	liar := box(Address{URL: "http://10.0.0.2:80", IPs: ips("10.0.0.2"), Floats: ips("10.0.0.66")})
	secure := box(Address{URL: "https://10.0.0.3", IPs: ips("10.0.0.3"), Floats: ips("10.0.0.21")})
	inside := rider{site: "quay"}
	from := netip.MustParseAddr("10.0.0.99")
	for _, c := range []struct{ got, want any }{
		{got: nearestIPs([]Box{liar, holder}, inside), want: "[10.0.0.20 10.0.0.21 2001:db8::1]"},
		{got: nearestIPs([]Box{liar}, inside), want: "[10.0.0.2]"},
		{got: nearestIPs([]Box{liar, holder}, rider{}), want: "[198.51.100.1 2001:db8::1]"},
		{got: inside.urlOf(holder, from), want: "http://10.0.0.20:80"},
		{got: inside.urlOf(liar, from), want: liar.URL},
		{got: inside.urlOf(secure, from), want: secure.URL},
		{got: rider{}.urlOf(holder, from), want: holder.URL},
	} {
		if fmt.Sprint(c.got) != c.want {
			t.Errorf("got %v, want %v", c.got, c.want)
		}
	}
}
