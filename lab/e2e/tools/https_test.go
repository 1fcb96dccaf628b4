package tools

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/internal/auth/certificate/certificatetest"
	"harborline.example/tidewater/internal/client"
	"harborline.example/tidewater/internal/devnet/ports"
	"harborline.example/tidewater/internal/devnet/process"
	"harborline.example/tidewater/lab/harness"
)

// The steps are those of docs/guides/steering.md, but for the ports, which here can't be 53, 80 and 443.
func TestAClientThatFollowsTheSteeringGuideFailsOverByHTTPS(t *testing.T) {
	t.Parallel()
	dnsmasq := need(t, "dnsmasq")
	n := harness.Start(t, 2, 3)
	menu := n.Boxes[0].Publish("menus/north", []byte("pies"))
	harness.AwaitVisible(t, n.Boxes, menu, time.Now())
	lease, err := ports.Reserve(t.TempDir(), []string{"https", "http", "dns", "resolver"})
	harness.Must(t, err)
	defer lease.Close()
	port := func(use string) string {
		_, port, _ := net.SplitHostPort(lease.Addr(use))
		return port
	}
	ipOf := func(b *harness.Box) string { return fmt.Sprint("127.0.10.", 1+slices.Index(n.Boxes, b)) }
	urlOf := func(host string) string { return "https://" + host + ":" + port("https") }

	authority := certificatetest.NewAuthority(t)
	pair := authority.Issue(time.Hour, "edge.example", "*.edge.example")
	files := tree{"chain.pem": pair.Chain, "key.pem": pair.Key}.write(t)
	venue := n.Site("s0")
	resolverArgs := []string{
		dnsmasq.path, "--keep-in-foreground", "--conf-file=/dev/null", "--pid-file", "--no-resolv", "--no-hosts",
		"--listen-address=127.0.0.1", "--bind-interfaces", "--port=" + port("resolver"), "--all-servers",
	}
	for _, b := range n.Boxes {
		b.Stop()
		b.Argv = append(b.Argv, "--listen", ipOf(b)+":"+port("https"), "--redirect-listen", ipOf(b)+":"+port("http"),
			"--tls-cert", files+"/chain.pem", "--tls-key", files+"/key.pem", "--public-url", urlOf(b.Name+".edge.example"))
		if slices.Contains(venue[:2], b) {
			b.Argv = append(b.Argv, "--dns-listen", ipOf(b)+":"+port("dns"), "--dns-name", "edge.example")
			resolverArgs = append(resolverArgs, "--server=/edge.example/"+ipOf(b)+"#"+port("dns"))
		}
		b.Start()
	}
	resolver, err := process.Start(resolverArgs, nil, filepath.Join(t.TempDir(), "log"))
	harness.Must(t, err)
	defer resolver.Kill()

	phone := newPhone(lease.Addr("resolver"), authority.PEM)
	for _, b := range n.Boxes {
		harness.Within(t, harness.RepairedIn, b.Name+" by its own name", func() error {
			return readsSecurely(phone, "http://"+b.Name+".edge.example:"+port("http")+"/menus/north")
		})
	}
	// One client has the common name. The other has only its own box's, so it has nothing but the list to fail over by.
	var clients []*client.Client
	for _, host := range []string{"edge.example", venue[0].Name + ".edge.example"} {
		c, err := client.New(client.Config{Boxes: []string{urlOf(host)}, HTTP: phone})
		harness.Must(t, err)
		harness.Must(t, c.Discover(t.Context()))
		clients = append(clients, c)
	}
	for _, b := range []*harness.Box{venue[0], venue[2]} {
		b.Kill()
		for _, c := range clients {
			body, _, err := c.Get(t.Context(), menu.Name, client.ReadOptions{})
			if err != nil || string(body) != "pies" {
				t.Fatalf("with %s killed, a client read %q: %v", b, body, err)
			}
		}
	}
}

// newPhone makes a client that knows only the venue's resolver, and trusts only one authority.
func newPhone(resolver string, authorityPEM []byte) *http.Client {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authorityPEM)
	dialer := net.Dialer{Resolver: &net.Resolver{
		PreferGo: true,
		Dial: func(ctx context.Context, network, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, network, resolver)
		},
	}}
	return &http.Client{
		Transport: &http.Transport{DialContext: dialer.DialContext, TLSClientConfig: &tls.Config{RootCAs: roots}},
		Timeout:   harness.VisibleIn,
	}
}

// readsSecurely expects a plain URL to end in an answer by HTTPS, whose cookie keeps to that.
func readsSecurely(phone *http.Client, url string) error {
	answer, err := phone.Get(url)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusOK || answer.TLS == nil || !strings.HasSuffix(answer.Header.Get("Set-Cookie"), "; Secure") {
		return fmt.Errorf("%s gave %s, with %v", answer.Request.URL, answer.Status, answer.Header)
	}
	return nil
}
