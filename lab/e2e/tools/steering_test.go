package tools

import (
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/internal/devnet/ports"
	"harborline.example/tidewater/internal/devnet/process"
	"harborline.example/tidewater/lab/harness"
)

// goneIn is how soon a dead box is promised to be out of DNS answers, a resolver's cache included.
const goneIn = 5 * time.Second

func TestDigStopsGettingADeadBox(t *testing.T) {
	t.Parallel()
	dig := need(t, "dig")
	dnsmasq := need(t, "dnsmasq")
	n := harness.Start(t, 3, 3)
	harness.MustRun(t, "bucket", "--dir", n.Dir, "app", "--host", "app.edge.example")
	lease, err := ports.Reserve(t.TempDir(), []string{"s0-0", "s0-1", "s0-2", "resolver"})
	harness.Must(t, err)
	defer lease.Close()
	port := func(name string) string {
		_, port, _ := net.SplitHostPort(lease.Addr(name))
		return port
	}

	// The venue's boxes get addresses of their own, and its resolver the line that the guide gives.
	venue := n.Site("s0")
	for i, b := range venue {
		b.Stop()
		b.Argv = append(b.Argv, "--listen", strings.TrimPrefix(b.URL, "http://127.0.0.1"), "--public-ip", fmt.Sprint("127.0.9.", i),
			"--dns-listen", lease.Addr(b.Name), "--dns-name", "Edge.example")
		b.Start()
		b.AwaitReady()
	}
	resolver, err := process.Start([]string{dnsmasq.path, "--keep-in-foreground", "--conf-file=/dev/null", "--pid-file", "--no-resolv", "--no-hosts",
		"--listen-address=127.0.0.1", "--bind-interfaces", "--port=" + port("resolver"), "--all-servers",
		"--server=/edge.example/127.0.0.1#" + port("s0-0"), "--server=/edge.example/127.0.0.1#" + port("s0-1"), "--server=/edge.example/127.0.0.1#" + port("s0-2"),
	}, nil, filepath.Join(t.TempDir(), "log"))
	harness.Must(t, err)
	defer resolver.Kill()
	ask := func(server string, args ...string) string {
		out, _ := dig.try(append([]string{"@127.0.0.1", "-p", port(server), "+time=1", "+tries=1"}, args...)...)
		return out
	}
	answers := func(server, name string, want ...string) func() error {
		return func() error {
			if got := slices.Sorted(strings.FieldsSeq(ask(server, "+short", name))); !slices.Equal(got, want) {
				return fmt.Errorf("%s gave %q for %s, and not %q", server, got, name, want)
			}
			return nil
		}
	}

	all := []string{"127.0.9.0", "127.0.9.1", "127.0.9.2"}
	harness.Within(t, harness.VisibleIn, "the whole site is given out", answers("resolver", "app.edge.example", all...))
	harness.Within(t, harness.VisibleIn, "so it is for a name that is no bucket's", answers("s0-0", "EDGE.example", all...))
	for query, want := range map[string]string{"+tcp edge.example": "ANSWER: 3", "edge.example AAAA": "status: NOERROR", "other.example": "status: REFUSED"} {
		if out := ask("s0-0", strings.Fields(query)...); !strings.Contains(out, want) {
			t.Errorf("dig %s lacks %q:\n%s", query, want, out)
		}
	}
	harness.Must(t, harness.Do(http.MethodGet, strings.Replace(venue[1].URL, "127.0.0.1", all[1], 1)+"/-/boxes", nil).Has(http.StatusOK))

	for _, fault := range []struct {
		name     string
		do, undo func()
	}{
		{name: "killed", do: venue[1].Kill, undo: venue[1].Start},
		{name: "paused", do: venue[1].Pause, undo: venue[1].Resume},
	} {
		harness.Within(t, harness.RepairedIn, "the box is given out", answers("resolver", "app.edge.example", all...))
		began := time.Now()
		fault.do()
		harness.Within(t, goneIn-time.Since(began), "a box that was "+fault.name+" is gone", answers("resolver", "app.edge.example", all[0], all[2]))
		for _, server := range []string{"s0-0", "s0-2"} {
			harness.Within(t, goneIn-time.Since(began), "it is gone at "+server, answers(server, "app.edge.example", all[0], all[2]))
		}
		fault.undo()
	}

	n.Cut("s0")
	time.Sleep(goneIn) // for whatever was known before the cut to expire
	harness.Within(t, harness.VisibleIn, "a venue that is cut off keeps its riders", answers("resolver", "app.edge.example", all...))
}
