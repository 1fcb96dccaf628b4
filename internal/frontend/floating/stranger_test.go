package floating

import (
	"fmt"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/sys/knownbug"
)

func TestKnownIssueAnotherMachineHasItsAddressBackAfterItsReboot(t *testing.T) {
	var symptom error
	synctest.Test(t, func(t *testing.T) {
		l := newLAN(t, 1, 1, 1)
		routers := l.floats[0]
		isTakenAfter := func(stranger netip.Addr, wait time.Duration) (is bool) {
			l.locked(func() { l.stranger = stranger })
			time.Sleep(wait)
			l.locked(func() { is = l.hosts[0].has(routers) })
			return is
		}
		if isTakenAfter(routers, time.Minute) {
			t.Fatal("the box took an address that its router answers for")
		}
		isTakenAfter(netip.Addr{}, 8*time.Second)
		if isTakenAfter(routers, time.Minute) {
			symptom = fmt.Errorf("a minute after its router came back, the box still has %v", routers)
		}
	})
	knownbug.Expect(t, "float-keeps-the-routers-address-after-its-reboot", symptom)
}
