package nat

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/lab/harness"
)

// An arena is a venue behind NAT, whose boxes each have a floating address of each family.
type arena struct {
	*internet
	router machine
	mates  []*harness.Box
	floats []string
}

func newArena(t *testing.T, number, boxes int) *arena {
	a := &arena{internet: newInternet(t, number)}
	a.router = a.internet.router(10)
	for i := range boxes {
		m := a.behind(a.router, 2+i)
		m.sh("ip addr add fd00::%d/64 dev eth0 nodad", 2+i)
		a.mates = append(a.mates, a.start(m, fmt.Sprint("arena-", i), "--dns-listen", ":5300", "--dns-name", "edge.test"))
		a.floats = append(a.floats, fmt.Sprint("192.168.1.", 20+i), fmt.Sprint("fd00::", 20+i))
	}
	a.awaitReady()
	a.float(a.floats...)
	return a
}

func (a *arena) float(addresses ...string) {
	harness.MustRun(a.t, slices.Concat([]string{"site", "--admin-url", a.boxes[0].AdminURL, "--token", a.token, "arena", "--float"}, addresses)...)
}

func (m machine) output(argv ...string) string {
	argv = m.command(argv...)
	said, _ := exec.Command(argv[0], argv[1:]...).CombinedOutput() // the caller looks for what it wants
	return string(said)
}

// holders lists, for each floating address, those of some boxes whose kernels have it.
func (a *arena) holders(among []*harness.Box) map[string][]*harness.Box {
	holders := map[string][]*harness.Box{}
	for _, b := range among {
		said := a.machines[b].output("ip", "-brief", "addr")
		for _, address := range a.floats {
			if strings.Contains(said, " "+address+"/") {
				holders[address] = append(holders[address], b)
			}
		}
	}
	return holders
}

// plug puts a box's cable into the venue's switch, or into none. Either way, the box sees a carrier.
func (a *arena) plug(b *harness.Box, in bool) {
	a.router.sh("ip link set p%s %s", a.machines[b].pid, map[bool]string{true: "master br0", false: "nomaster"}[in])
}

// unitsCapabilities has a command run with only the package's. Binding a low port is left out, since the test itself may not.
func unitsCapabilities(t *testing.T) []string {
	unit, err := os.ReadFile("../../../deploy/tidewater.service")
	harness.Must(t, err)
	granted := "-all"
	for _, name := range strings.Fields(regexp.MustCompile(`(?m)^AmbientCapabilities=(.*)`).FindStringSubmatch(string(unit))[1]) {
		if name != "CAP_NET_BIND_SERVICE" {
			granted += ",+" + strings.ToLower(strings.TrimPrefix(name, "CAP_"))
		}
	}
	return []string{"setpriv", "--inh-caps=" + granted, "--ambient-caps=" + granted}
}

// waitAt has a rider open connections and only wait, until a successor knows of them. It gives a way to await their reset.
func waitAt(rider machine, addresses []string, successor *harness.Box) (awaitReset func()) {
	const (
		each     = 5 // so that one of curl's, listed earlier, can't pass for them
		timedOut = 124
	)
	t := rider.t
	var waiting sync.WaitGroup
	var left atomic.Int32
	for _, address := range slices.Repeat(addresses, each) {
		script := fmt.Sprintf(`exec 3<>/dev/tcp/%s/8080; printf 'GET /menus/today HTTP/1.1\r\nHost: edge.test\r\n\r\n' >&3; exec cat <&3`, address)
		argv := rider.command("timeout", "150", "bash", "-c", script)
		left.Add(1)
		waiting.Go(func() {
			defer left.Add(-1)
			exit, _ := errors.AsType[*exec.ExitError](exec.CommandContext(t.Context(), argv[0], argv[1:]...).Run())
			if exit != nil && exit.ExitCode() == timedOut {
				t.Errorf("a connection to %s was never reset", address)
			}
		})
	}
	t.Cleanup(waiting.Wait)
	harness.Within(t, repairTime, "the successor knows of the connections", func() error {
		open := strings.Count(rider.output("ss", "-Htn", "state", "established"), "\n")
		listed := int(metric(successor, "floating_connections_listed"))
		if min(open, listed) < int(left.Load()) {
			return fmt.Errorf("%d are open, and it knows of %d", open, listed)
		}
		return nil
	})
	return func() {
		began := time.Now()
		waiting.Wait()
		t.Logf("the last was reset %v later", time.Since(began).Round(time.Millisecond))
	}
}

// The simulation in package floating holds each takeover to its 5 s. This one is for the kernel's part, and logs its times.
func TestFloatingAddressesOutliveTheirBoxesInACutAndAreOnOneBoxAfterAHeal(t *testing.T) {
	t.Parallel()
	a := newArena(t, 5, 3)
	rider := a.behind(a.router, 99)
	// It never asks again who has an address, so only an announcement moves it.
	rider.sh("ip addr add fd00::99/64 dev eth0 nodad; ip ntable change name arp_cache dev eth0 delay_probe 600000; ip ntable change name ndisc_cache dev eth0 delay_probe 600000")
	menu := a.boxes[0].Publish("menus/today", []byte("soup"))
	mustAllRead(t, a.mates, []harness.Object{menu})
	// One read may leave the site's only copy on the box that is to be unplugged, and in a cut the others must then refuse.
	var observer struct{ Token string }
	made := harness.MustRun(t, "token", "create", "--role", "observer", "--json", "--admin-url", a.boxes[0].AdminURL, "--token", a.token)
	harness.Must(t, json.Unmarshal([]byte(made), &observer))
	for _, b := range a.mates {
		b.Token = observer.Token
		harness.Within(t, repairTime, "the box has a copy of its own", func() error {
			harness.Must(t, b.Get(menu.Name).Is(menu))
			copies, err := b.Copies(menu.Name)
			if len(copies) == 0 {
				return fmt.Errorf("%s has none: %v", b, err)
			}
			return nil
		})
	}
	get := func(address, path string) string {
		return rider.output("curl", "--silent", "--noproxy", "*", "--connect-timeout", "0.3", "--max-time", "5", "http://"+net.JoinHostPort(address, "8080")+path)
	}
	settles := func(what string, on ...*harness.Box) {
		t.Helper()
		harness.Within(t, repairTime, what, func() error {
			everywhere := a.holders(on)
			used := map[*harness.Box]bool{}
			for _, address := range a.floats {
				if len(everywhere[address]) != 1 || get(address, "/menus/today") != "soup" {
					return fmt.Errorf("%s is on %v, or the rider can't read there", address, everywhere[address])
				}
				used[everywhere[address][0]] = true
			}
			if len(used) != len(on) {
				return fmt.Errorf("only %v have any", slices.Collect(maps.Keys(used)))
			}
			return nil
		})
	}
	settles("each box has an address", a.mates...)
	harness.Within(t, repairTime, "riders are sent to them", func() error {
		named := strings.Fields(rider.output("dig", "+short", "+tries=1", "-p", "5300", "@"+a.floats[0], "edge.test", "A", "edge.test", "AAAA"))
		listed := get(a.floats[0], "/-/boxes")
		if !slices.Equal(slices.Sorted(slices.Values(named)), slices.Sorted(slices.Values(a.floats))) || strings.Count(listed, "//192.168.1.2") != 3 || strings.Contains(listed, "//192.168.1.2:") {
			return fmt.Errorf("DNS gives %v, and the list %s", named, listed)
		}
		return nil
	})

	first := a.mates[0]
	second := a.mates[1]
	third := a.mates[2]
	a.router.sh("ip link set eth0 down")
	awaitReset := waitAt(rider, a.floats[:2], second)
	a.plug(first, false)
	settles("a takeover from an unplugged box", second, third)
	awaitReset()
	harness.Within(t, repairTime, "the unplugged box takes every address", func() error {
		if held := a.holders(a.mates[:1]); len(held) != len(a.floats) {
			return fmt.Errorf("it has %v", held)
		}
		return nil
	})
	awaitReset = waitAt(rider, a.floats[:2], third) // which watches the stand-in
	a.plug(first, true)
	settles("the heal", a.mates...)
	awaitReset()
	second.Pause()
	settles("a takeover from a hung box", first, third)
	second.Resume()
	settles("its return", a.mates...)
	third.Kill()
	settles("a takeover from a killed box", first, second)
	a.router.sh("ip link set eth0 up")
	inMachine := a.machines[third].command()
	third.Argv = slices.Concat(inMachine, unitsCapabilities(t), third.Argv[len(inMachine):])
	third.Start()
	settles("its return, with only the unit's capabilities", a.mates...)

	a.floats = append(a.floats, "192.168.1.99", "fd00::99")
	a.float("192.168.1.99", "fd00::99")
	harness.Within(t, repairTime, "the rider's own addresses are refused, and the others given up", func() error {
		if said := a.status(); !strings.Contains(said, "192.168.1.99: another machine answers") || len(a.holders(a.mates)) > 0 {
			return fmt.Errorf("the boxes hold %v, and status says:\n%s", a.holders(a.mates), said)
		}
		return nil
	})
	said, err := harness.Run(t, "site", "--admin-url", a.boxes[0].AdminURL, "--token", a.token, "arena", "--float", "192.168.1.3")
	if err == nil || !strings.Contains(said, "is the address of arena-1") {
		t.Errorf("a box's own address was not refused: %s", said)
	}
}
