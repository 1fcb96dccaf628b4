package tools

import (
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"

	"harborline.example/tidewater/internal/auth/certificate/certificatetest"
	"harborline.example/tidewater/internal/devnet/ports"
	"harborline.example/tidewater/internal/httpd/h3/h3test"
	"harborline.example/tidewater/lab/harness"
)

func TestABucketsHostNameIsServedByHTTP3AndItsEarlyDataAsksNoOrigin(t *testing.T) {
	t.Parallel()
	const host = "app.example"
	var isHeard, wasAskedEarly atomic.Bool
	origin := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		wasAskedEarly.CompareAndSwap(false, !isHeard.Load())
		io.WriteString(w, "from the origin")
	}))
	defer origin.Close()
	n := harness.Start(t, 4, 1)
	plain := n.Boxes[0]
	plain.Publish("app/menu", []byte("pies"))
	operate := func(args ...string) string {
		output, _ := harness.Run(t, append(args, "--admin-url", plain.AdminURL, "--token", n.Token)...)
		return output
	}
	lease, err := ports.Reserve(t.TempDir(), []string{"dns"})
	harness.Must(t, err)
	defer lease.Close()
	pair := certificatetest.NewAuthority(t).Issue(time.Hour, host)
	files := tree{"chain.pem": pair.Chain, "key.pem": pair.Key}.write(t)
	first := strings.TrimPrefix(n.Boxes[2].URL, "http://")
	second := strings.TrimPrefix(n.Boxes[3].URL, "http://")
	rival, err := net.ListenPacket("udp", second)
	harness.Must(t, err)
	defer rival.Close()
	n.Boxes[2].Argv = append(n.Boxes[2].Argv, "--dns-listen", lease.Addr("dns"))
	for _, b := range n.Boxes[2:] {
		b.Stop()
		b.Argv = append(b.Argv, "--tls-cert", files+"/chain.pem", "--tls-key", files+"/key.pem")
		b.Start()
	}
	harness.Within(t, time.Minute, "the bucket is set", func() error {
		return contains(operate("bucket", "app", "--host", host, "--origin", origin.URL, "--http3"), "public,http3")
	})

	byTCP := &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true}
	isOffered := func(addr, want string) func() error {
		return func() error { return contains(menuBy(byTCP, addr, host), "200 pies, offering "+want+".") }
	}
	harness.Within(t, time.Minute, "the first box offers it", isOffered(first, `h3=":443"; ma=604800`))
	harness.Within(t, time.Minute, "the second serves TCP", isOffered(second, ""))
	harness.Within(t, time.Minute, "status says why", func() error {
		return contains(operate("status", "--json"), "no-http3")
	})
	rival.Close()
	harness.Within(t, time.Minute, "the second offers it too", isOffered(second, `h3=":443"; ma=604800`))
	harness.Within(t, time.Minute, "DNS offers it", func() error {
		answer, _ := dns.Exchange(new(dns.Msg).SetQuestion(host+".", dns.TypeHTTPS), lease.Addr("dns"))
		_, port, _ := net.SplitHostPort(first)
		return contains(answer.String(), `alpn="h3,h2" port="`+port+`"`)
	})

	rider := &h3test.Rider{Host: host}
	harness.Within(t, time.Minute, "a read gives a ticket", func() error {
		conn, err := rider.Dial(t.Context(), first)
		if err != nil {
			return err
		}
		defer conn.Close()
		menuBy(conn, first, host)
		return contains(fmt.Sprint(menuBy(conn, first, host), rider.HasTicket()), "200 pies, offering h3=\":443\"; ma=604800.true")
	})
	conn, err := rider.DialDeaf(t.Context(), second)
	harness.Must(t, err)
	defer conn.Close()
	early, err := conn.Send(t.Context(), h3test.Header("GET", host, "/fares"), true)
	harness.Must(t, err)
	time.Sleep(300 * time.Millisecond) // only to let a fetch show
	isHeard.Store(true)
	conn.Hear()
	frames, err := io.ReadAll(early)
	if err != nil || !conn.ConnectionState().Used0RTT || wasAskedEarly.Load() {
		t.Errorf("early data at the second box gave %q (%v), and asked the origin at once: %v", frames, err, wasAskedEarly.Load())
	}
}

func contains(got, want string) error {
	if !strings.Contains(got, want) {
		return fmt.Errorf("%q is not in %q", want, got)
	}
	return nil
}

func menuBy(transport http.RoundTripper, addr, host string) string {
	request, _ := http.NewRequest(http.MethodGet, "https://"+addr+"/menu", nil)
	request.Host = host
	answer, err := transport.RoundTrip(request)
	if err != nil {
		return err.Error()
	}
	defer answer.Body.Close()
	body, _ := io.ReadAll(answer.Body)
	return fmt.Sprintf("%d %s, offering %s.", answer.StatusCode, body, answer.Header.Get("Alt-Svc"))
}
