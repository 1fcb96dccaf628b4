package address

import (
	"fmt"
	"testing"

	"harborline.example/tidewater/internal/sys/knownbug"
)

func TestKnownIssueABoxFollowsANewLeaseThatHasNoGateway(t *testing.T) {
	host := &fakeHost{ips: "10.0.0.2"}
	f := Finder{Host: host, Listening: anyInterface}
	before := f.Find(somePeers)
	*host = fakeHost{ips: "10.0.0.3", noRoute: true}
	var after Place
	for range 100 {
		after = f.Find(somePeers)
	}
	var symptom error
	if after == before {
		symptom = fmt.Errorf("it is still at %s, which its host has lost", after.Addr)
	} else if after != (Place{Addr: "10.0.0.3:7400"}) {
		t.Fatalf("it is at %+v", after)
	}
	knownbug.Expect(t, "box-that-moves-with-no-gateway-keeps-its-dead-address", symptom)
}
