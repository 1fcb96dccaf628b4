// Package delegation delegates a zone to a box, and has a real resolver and dig ask it from several sites' own networks.
package delegation

import (
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"harborline.example/tidewater/lab/harness"
)

// Of five sites, s3 and s4 are behind NAT.
func TestMain(m *testing.M) { harness.MainOnPackets(m, "-nat=0.4") }

const unbound = "/usr/sbin/unbound"

func ipOf(b *harness.Box) string {
	u, _ := url.Parse(b.URL)
	return u.Hostname()
}

// dig runs on a box's machine. Its output has single spaces between words.
func dig(on *harness.Box, args ...string) string {
	var out []byte
	on.OnMachine(func() (err error) {
		out, err = exec.Command("dig", append([]string{"+time=2", "+tries=1"}, args...)...).CombinedOutput()
		return err
	})
	return strings.Join(strings.Fields(string(out)), " ")
}

// allowPort53 changes only the box's own network namespace.
func allowPort53(t *testing.T, on *harness.Box) {
	harness.Must(t, on.OnMachine(func() error { return os.WriteFile("/proc/sys/net/ipv4/ip_unprivileged_port_start", []byte("53"), 0) }))
}

// startResolver runs unbound on a box's machine, with a root of its own that delegates edge.example. It is as strict as it can be.
func startResolver(t *testing.T, on *harness.Box, serverIP string) {
	root := ". 60 SOA a. b. 1 60 60 60 60\n. 60 NS a.\nedge.example. 60 NS ns1.edge.example.\nns1.edge.example. 60 A " + serverIP + "\n"
	dir := harness.WriteFolder(t, map[string][]byte{"root": []byte(root)})
	settings := fmt.Sprintf(`server:
		directory: %q
		chroot: ""
		username: ""
		pidfile: ""
		do-ip6: no
		module-config: "subnetcache iterator"
		send-client-subnet: %s
		max-client-subnet-ipv4: 32
		qname-minimisation-strict: yes
		harden-referral-path: yes
		use-caps-for-id: yes
	auth-zone:
		name: "."
		zonefile: "root"
		for-downstream: no
	`, dir, serverIP)
	file := filepath.Join(dir, "unbound.conf")
	harness.Must(t, os.WriteFile(file, []byte(settings), 0o644))
	allowPort53(t, on)
	on.StartBeside(unbound, "-dd", "-c", file)
}

func TestAResolverFollowsADelegationAndEachRiderIsSentToItsOwnSite(t *testing.T) {
	for _, tool := range []string{"dig", unbound} {
		if _, err := exec.LookPath(tool); err != nil && os.Getenv("CI") != "true" {
			t.Skip("needs", tool)
		}
	}
	n := harness.Start(t, 5, 2, "--trusted-sites", "3", "--trusted", "1")
	hub := n.Boxes[0]
	mall := n.Site("s4")
	outsider := n.Site("s2")[0]
	harness.MustRun(t, "site", "--dir", n.Dir, "s3", "--riders", "203.0.113.0/24", "--metered")
	harness.MustRun(t, "bucket", "--dir", n.Dir, "shop", "--host", "www.shop.edge.example")
	hub.Stop()
	allowPort53(t, hub)
	hub.Argv = append(hub.Argv, "--dns-listen", ":53", "--dns-name", "edge.example", "--public-ip", "198.51.100.1", "--dns-ns", "ns1.edge.example="+ipOf(hub))
	for i := range 7 { // which are too many for 512 bytes
		hub.Argv = append(hub.Argv, "--dns-ns", fmt.Sprintf("ns%060d.edge.example=%s", i, ipOf(hub)))
	}
	hub.Start()
	hub.AwaitReady()

	resolves := func(on *harness.Box, query string, want ...string) {
		t.Helper()
		harness.Within(t, harness.RepairedIn, query+" on "+on.Name, func() error {
			got := strings.Fields(dig(on, strings.Fields("@127.0.0.1 +short "+query)...))
			if !slices.Equal(slices.Sorted(slices.Values(got)), want) {
				return fmt.Errorf("got %v, and not %v", got, want)
			}
			return nil
		})
	}
	venue := n.Site("s3")
	for _, on := range []*harness.Box{mall[0], outsider} {
		startResolver(t, on, ipOf(hub))
	}
	resolves(mall[0], "www.shop.edge.example", ipOf(mall[0]), ipOf(mall[1]))
	resolves(outsider, "+subnet=203.0.113.0/24 edge.example", ipOf(venue[0]), ipOf(venue[1]))
	resolves(outsider, "+subnet=192.0.2.0/24 edge.example", "198.51.100.1")

	for query, wanted := range map[string][]string{
		"@127.0.0.1 nobody.edge.example":               {"NXDOMAIN", "SOA ns1.edge.example."},
		"@127.0.0.1 edge.example SOA":                  {"NOERROR", "ANSWER: 1"},
		"@hub +noedns edge.example SOA":                {"qr aa", "ANSWER: 1", "ADDITIONAL: 0"},
		"@hub +noedns edge.example TYPE1000":           {"NOERROR", "ANSWER: 0, AUTHORITY: 1"},
		"@hub +noedns +ignore edge.example NS":         {"qr aa tc"},
		"@hub +bufsize=512 +ignore edge.example NS":    {"qr aa tc", "EDNS: version: 0"},
		"@hub +noedns edge.example NS":                 {"(TCP)", "ANSWER: 8"},
		"@hub edge.example NS":                         {"(UDP)", "ANSWER: 8"},
		"@hub +edns=1 +noednsneg edge.example SOA":     {"BADVERS", "EDNS: version: 0", "ANSWER: 0"},
		"@hub +ednsopt=100 +ednsflags=64 edge.example": {"NOERROR", "flags:; udp: 1232 ;; QUESTION"},
		"@hub +dnssec edge.example":                    {"NOERROR", "flags: do;"},
		"@hub +opcode=15 +noedns +header-only":         {"NOTIMP"},
		"@hub +subnet=203.0.113.0/24 edge.example":     {"203.0.113.0/24/24", ipOf(venue[0])},
		"@hub +subnet=203.0.113.0/24 edge.example SOA": {"203.0.113.0/24/0"},
		"@hub +subnet=2001:db8::/56 +tcp edge.example": {"2001:db8::/56/56", "ANSWER: 1", "198.51.100.1"},
		"@hub +subnet=0 edge.example":                  {"NOERROR", "/0/0"},
		"@hub +ednsopt=8:00011400c00002 edge.example":  {"FORMERR"},
	} {
		harness.Within(t, harness.RepairedIn, "dig "+query, func() error {
			said := dig(outsider, strings.Fields(strings.Replace(query, "hub", ipOf(hub), 1))...)
			if slices.ContainsFunc(wanted, func(want string) bool { return !strings.Contains(said, want) }) {
				return fmt.Errorf("some of %q are not in: %s", wanted, said)
			}
			return nil
		})
	}
}
