// Package nat installs boxes as an operator would, on machines and routers that are network namespaces, with nftables.
package nat

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"harborline.example/tidewater/lab/bench/packets"
	"harborline.example/tidewater/lab/harness"
)

func TestMain(m *testing.M) {
	if !packets.Isolated() {
		status, err := packets.Isolate(context.Background(), os.Args[1:]...)
		if err != nil {
			log.Fatal(err)
		}
		os.Exit(status)
	}
	os.Setenv("PATH", os.Getenv("PATH")+":/usr/sbin")
	harness.Main(m)
}

// A machine is a network namespace, named by the process that holds it.
type machine struct {
	t   *testing.T
	pid string
}

func newMachine(t *testing.T) machine {
	holder := exec.Command("sleep", "1200")
	holder.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	harness.Must(t, holder.Start())
	t.Cleanup(func() {
		holder.Process.Kill()
		holder.Wait()
	})
	m := machine{t: t, pid: strconv.Itoa(holder.Process.Pid)}
	m.sh("ip link set lo up")
	return m
}

func (m machine) command(argv ...string) []string {
	return append([]string{"nsenter", "--target", m.pid, "--net"}, argv...)
}

func (m machine) sh(format string, args ...any) {
	m.t.Helper()
	argv := m.command("sh", "-ec", fmt.Sprintf(format, args...))
	if said, err := exec.Command(argv[0], argv[1:]...).CombinedOutput(); err != nil {
		m.t.Fatalf("%v: %v: %s", argv, err, said)
	}
}

// plugInto cables the machine's eth0 to another's bridge.
func (m machine) plugInto(other machine, ip string) {
	other.sh("ip link add p%[1]s type veth peer name eth0 netns %[1]s; ip link set p%[1]s master br0 up", m.pid)
	m.sh("ip link set eth0 up; ip addr add %s/24 dev eth0", ip)
}

// An internet is 198.18.0.0/24, with trusted boxes at .1 to .3. The test reaches each box by a cable of its own.
type internet struct {
	t        *testing.T
	number   int // keeps those cables apart from other tests'
	core     machine
	dir      string
	token    string
	flags    []string // for every box
	boxes    []*harness.Box
	machines map[*harness.Box]machine
}

func newInternet(t *testing.T, number int, flags ...string) *internet {
	for _, tool := range []string{"nft", "ip", "nsenter"} {
		if _, err := exec.LookPath(tool); err != nil && os.Getenv("CI") == "" {
			t.Skip(err)
		}
	}
	n := &internet{t: t, number: number, core: newMachine(t), dir: t.TempDir(), flags: flags, machines: map[*harness.Box]machine{}}
	n.core.sh("ip link add br0 up type bridge")
	var keys struct{ Token string }
	said := harness.MustRun(t, "init", "--credentials", filepath.Join(n.dir, "dc1-1.keys"), "--name", "dc1-1", "--site", "dc1", "--advertise", "198.18.0.1:7400", "--json")
	harness.Must(t, json.Unmarshal([]byte(said), &keys))
	n.token = keys.Token
	t.Cleanup(func() { harness.ReviewLogs(t, n.boxes) })
	for i := 1; i <= 3; i++ {
		n.start(n.routed(i), fmt.Sprintf("dc%d-1", i)).AwaitReady()
	}
	return n
}

func publicIP(host int) string { return fmt.Sprint("198.18.0.", host) }

func (n *internet) routed(host int) machine {
	m := newMachine(n.t)
	m.plugInto(n.core, publicIP(host))
	return m
}

// router masquerades 192.168.1.0/24 from random ports, and drops what nobody there has asked for.
func (n *internet) router(host int) machine {
	m := n.routed(host)
	m.sh(`ip link add br0 up type bridge; ip addr add 192.168.1.1/24 dev br0; echo 1 >/proc/sys/net/ipv4/ip_forward; nft '
		add table ip venue
		add chain ip venue input { type filter hook input priority filter; policy drop; }
		add chain ip venue forwards { type nat hook prerouting priority dstnat; }
		add chain ip venue out { type nat hook postrouting priority srcnat; }
		add rule ip venue out oifname eth0 masquerade fully-random'`)
	return m
}

// renumber gives a router another public address. Its neighbours' ARP caches would go on bringing it the old one's packets.
func (m machine) renumber(host int) {
	m.sh(`ip addr flush dev eth0; ip addr add %[1]s/24 dev eth0; nft '
		add chain ip venue stale { type filter hook prerouting priority raw; }
		add rule ip venue stale iifname eth0 ip daddr != %[1]s drop'`, publicIP(host))
}

func (n *internet) behind(router machine, host int) machine {
	m := newMachine(n.t)
	m.plugInto(router, fmt.Sprint("192.168.1.", host))
	m.sh("ip route add default via 192.168.1.1")
	return m
}

// start runs a box, whose name is its site's and a number. Those of the sites that begin with "dc" are trusted.
func (n *internet) start(m machine, name string, flags ...string) *harness.Box {
	site, _, _ := strings.Cut(name, "-")
	cable := fmt.Sprintf("10.%d.%d.", n.number, len(n.boxes))
	here := machine{t: n.t, pid: strconv.Itoa(os.Getpid())}
	here.sh("ip link add t%[1]s up type veth peer name test netns %[1]s; ip addr add %[2]s1/24 dev t%[1]s", m.pid, cable)
	n.t.Cleanup(func() { here.sh("ip link delete t%s", m.pid) }) // a namespace lasts as long as its sockets linger
	m.sh("ip link set test up; ip addr add %s2/24 dev test", cable)
	path := filepath.Join(n.dir, name)
	argv := []string{harness.Binary(n.t), "serve", "--credentials", path + ".keys", "--data", path, "--disk-mb", "500", "--admin-listen", ":7401"}
	isTrusted := strings.HasPrefix(site, "dc")
	if len(n.boxes) > 0 {
		token := harness.MustRun(n.t, "invite", "--credentials", filepath.Join(n.dir, "dc1-1.keys"), fmt.Sprint("--trusted=", isTrusted))
		argv = append(argv, "--name", name, "--site", site, "--join", "198.18.0.1:7400", "--join-token", strings.TrimSpace(token))
	}
	b := harness.StartBox(n.t, &harness.Box{
		Name: name, Site: site, Ordinary: !isTrusted, Token: n.token, DataDir: path, Log: path + ".log",
		Argv: m.command(slices.Concat(argv, n.flags, flags)...), URL: "http://" + cable + "2:8080", AdminURL: "http://" + cable + "2:7401",
	})
	n.boxes = append(n.boxes, b)
	n.machines[b] = m
	return b
}

func (n *internet) awaitReady() {
	for _, b := range n.boxes {
		b.AwaitReady()
	}
}

func (n *internet) status(flags ...string) string {
	said, _ := harness.Run(n.t, append([]string{"status", "--admin-url", n.boxes[0].AdminURL, "--token", n.token}, flags...)...)
	return said
}

func metric(b *harness.Box, name string) (value float64) {
	_, rest, _ := strings.Cut(string(harness.Do("GET", b.AdminURL+"/metrics", nil).Body), "\ntidewater_"+name+" ")
	fmt.Sscan(rest, &value)
	return value
}
