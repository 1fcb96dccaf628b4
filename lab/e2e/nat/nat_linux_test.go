package nat

import (
	"cmp"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/miekg/dns"

	"harborline.example/tidewater/lab/harness"
)

const (
	repairTime = 60 * time.Second
	followTime = 15 * time.Second
)

func (n *internet) publish(folder string, count int) (objects []harness.Object) {
	for i := range count {
		name := fmt.Sprint("menus/", folder, "/", i)
		objects = append(objects, n.boxes[i%3].Publish(name, harness.Noise(name, 1000+i*i*500)))
	}
	return objects
}

func mustAllRead(t *testing.T, boxes []*harness.Box, objects []harness.Object) {
	t.Helper()
	harness.AwaitVisible(t, boxes, objects[len(objects)-1], time.Now())
	for _, b := range boxes {
		for _, o := range objects {
			if err := b.Get(o.Name).Is(o); err != nil {
				t.Fatalf("%s: %v", b, err)
			}
		}
	}
}

func TestSevenVenuesBehindNATReadEverythingHoldCopiesAndOutliveAHolderAndANATRelay(t *testing.T) {
	t.Parallel()
	for number, warmPeers := range []string{"144", "4"} {
		t.Run(warmPeers+" warm peers", func(t *testing.T) {
			t.Parallel()
			n := newInternet(t, number, "--warm-peers", warmPeers)
			routed := []*harness.Box{n.start(n.routed(4), "hub1-1"), n.start(n.routed(5), "hub2-1"), n.start(n.routed(6), "hub3-1")}
			n.awaitReady()
			var hidden []*harness.Box
			for venue := range 7 {
				hidden = append(hidden, n.start(n.behind(n.router(10+venue), 2), fmt.Sprintf("venue%d-1", venue)))
			}
			n.awaitReady()
			mustAllRead(t, n.boxes, n.publish("read", 30))
			if said := n.status(); !strings.Contains(said, "7 boxes take no inbound connections") {
				t.Errorf("status says:\n%s", said)
			}

			unread := n.publish("unread", 30)
			holds := func(b *harness.Box) int {
				return len(slices.DeleteFunc(slices.Clone(unread), func(o harness.Object) bool { return b.FloorFile(o.Bytes) == "" }))
			}
			holder := slices.MaxFunc(hidden, func(a, b *harness.Box) int { return holds(a) - holds(b) })
			natRelay := slices.MaxFunc(append(routed, n.boxes[1:3]...), func(a, b *harness.Box) int {
				return cmp.Compare(metric(a, "home_wards"), metric(b, "home_wards"))
			})
			if holds(holder) == 0 || metric(natRelay, "home_wards") == 0 {
				t.Fatalf("no venue holds a floor copy, or %s is no NAT relay", natRelay)
			}
			holder.Kill()
			natRelay.Kill()
			killed := time.Now()
			left := slices.DeleteFunc(slices.Clone(n.boxes), func(b *harness.Box) bool { return b == holder || b == natRelay })
			mustAllRead(t, left, unread[:15])
			harness.Within(t, repairTime-time.Since(killed), "the floor is whole again", func() error { return harness.OnFloor(left, unread...) })
			t.Logf("repaired after %v", time.Since(killed).Round(time.Second))
			mustAllRead(t, left, unread)
		})
	}
}

func TestAVenueReadsWhatOnlyOtherVenuesHoldJustAsItsNATRelaysAreCutOff(t *testing.T) {
	t.Parallel()
	n := newInternet(t, 4)
	var hidden []*harness.Box
	for venue := range 4 {
		hidden = append(hidden, n.start(n.behind(n.router(10+venue), 2), fmt.Sprintf("venue%d-1", venue)))
	}
	n.awaitReady()
	objects := n.publish("unread", 30)
	harness.AwaitVisible(t, n.boxes, n.publish("last", 1)[0], time.Now())
	objects = slices.DeleteFunc(objects, func(o harness.Object) bool { return len(harness.Holders(hidden, o)) == 0 })
	natRelays := slices.SortedFunc(slices.Values(n.boxes[:3]), func(a, b *harness.Box) int {
		return cmp.Compare(metric(b, "home_splices"), metric(a, "home_splices"))
	})
	for _, natRelay := range natRelays[:2] {
		n.machines[natRelay].sh("ip link set eth0 down")
	}
	var readers sync.WaitGroup
	for _, b := range hidden {
		for _, o := range objects {
			readers.Go(func() {
				if err := b.Get(o.Name).Is(o); err != nil {
					t.Errorf("%s: %v", b, err)
				}
			})
		}
	}
	readers.Wait()
}

func TestABoxFollowsAChangeOfItsOwnAddressAndOfItsRouters(t *testing.T) {
	t.Parallel()
	n := newInternet(t, 2)
	router := n.router(10)
	mate := n.start(n.behind(router, 2), "quay-1", "--dns-listen", ":5300", "--dns-name", "edge.test")
	mover := n.start(n.behind(router, 3), "quay-2")
	n.start(n.behind(n.router(11), 3), "mall-1")
	n.awaitReady()
	harness.Within(t, followTime, "the box is listed", func() error { return sendsRidersTo(mate, "192.168.1.3", "192.168.1.99") })

	follows := func(what string, check func() error) {
		moved := time.Now()
		harness.Within(t, followTime, what, check)
		t.Logf("%s after %v", what, time.Since(moved).Round(100*time.Millisecond))
		time.Sleep(time.Until(moved.Add(followTime)))
		mustAllRead(t, n.boxes, n.publish(strings.Fields(what)[0], 10))
	}
	n.machines[mover].sh("ip addr flush dev eth0; ip addr add 192.168.1.99/24 dev eth0; ip route add default via 192.168.1.1")
	follows("riders get the new address", func() error { return sendsRidersTo(mate, "192.168.1.99", "192.168.1.3") })

	router.renumber(99)
	follows("others know the venue by its new address", func() error {
		argv := n.machines[mate].command("curl", "--silent", "--noproxy", "*", "--max-time", "2", "http://"+publicIP(1)+":8080/-/boxes")
		said, err := exec.Command(argv[0], argv[1:]...).Output()
		if !strings.Contains(string(said), "192.168.1.99") {
			return fmt.Errorf("a rider there is given %s: %v", said, err)
		}
		return nil
	})
}

// sendsRidersTo checks a box's DNS and its list.
func sendsRidersTo(b *harness.Box, wanted, unwanted string) error {
	host := strings.TrimSuffix(strings.TrimPrefix(b.URL, "http://"), ":8080")
	reply, err := dns.Exchange(new(dns.Msg).SetQuestion("edge.test.", dns.TypeA), host+":5300")
	if err != nil {
		return err
	}
	for _, said := range []string{reply.String(), string(b.Get("-/boxes").Body)} {
		if !strings.Contains(said, wanted) || strings.Contains(said, unwanted) {
			return fmt.Errorf("%s says %s", b, said)
		}
	}
	return nil
}

func TestSiteMatesWithPortForwardsAndNoHairpinFindEachOtherAndOutliveTheForwards(t *testing.T) {
	t.Parallel()
	n := newInternet(t, 3)
	router := n.router(10)
	var mates []*harness.Box
	for host := 2; host <= 3; host++ {
		router.sh("nft add rule ip venue forwards iifname eth0 fib daddr type local tcp dport 740%[1]d dnat to 192.168.1.%[1]d:7400", host)
		mates = append(mates, n.start(n.behind(router, host), fmt.Sprint("quay-", host), "--advertise", fmt.Sprintf("%s:740%d", publicIP(10), host)))
	}
	n.awaitReady()
	have := func(undialable float64) func() error {
		return func() error {
			for _, b := range mates {
				warm := metric(b, "peers_warm")
				if int(warm) != len(n.boxes)-1 || metric(b, "undialable") != undialable {
					return fmt.Errorf("%s has %v connections, and undialable is %v", b, warm, metric(b, "undialable"))
				}
			}
			return nil
		}
	}
	harness.Within(t, followTime, "they are connected, and not hidden", have(0))
	router.renumber(99)
	harness.Within(t, followTime, "they are connected, and hidden", have(1))
}
