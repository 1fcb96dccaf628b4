package box

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"harborline.example/tidewater/internal/auth/access"
	spare "harborline.example/tidewater/internal/devnet/ports"
	"harborline.example/tidewater/internal/frontend/admin"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/identity"
)

// patience is only there to end a test that would otherwise hang.
const patience = time.Minute

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A network is whole boxes in this process, on loopback. A box's name is its site's, a dash and a number.
type network struct {
	t       *testing.T
	dir     string
	founder *identity.Credentials
	configs map[string]Config
	stops   map[string]func()
	log     journal
}

type journal struct {
	mu   sync.Mutex
	text bytes.Buffer
}

func (j *journal) Write(p []byte) (int, error) {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.text.Write(p)
}

// lines returns the first few lines that mention something.
func (j *journal) lines(about string) (found []string) {
	j.mu.Lock()
	defer j.mu.Unlock()
	for line := range strings.Lines(j.text.String()) {
		if strings.Contains(line, about) && len(found) < 50 {
			found = append(found, line)
		}
	}
	return found
}

// newNetwork starts three trusted boxes in three sites.
func newNetwork(t *testing.T) *network {
	n := &network{t: t, dir: t.TempDir(), configs: map[string]Config{}, stops: map[string]func(){}}
	t.Cleanup(func() {
		for _, stop := range n.stops {
			stop()
		}
		if t.Failed() {
			t.Log(n.log.lines("level=WARN"))
		}
	})
	n.founder = must(identity.Init(n.configure("depot-1").CredentialsDir, "depot-1", "depot", ""))
	n.start("depot-1")
	n.join("quay-1", "depot-1", true)
	n.join("mall-1", "depot-1", true)
	for _, box := range []string{"depot-1", "quay-1", "mall-1"} {
		n.eventually(box+" has its seat", func() bool { return n.shows(box, "ledger_voters 3") && n.shows(box, "ledger_vote_withheld 0") })
	}
	return n
}

func (n *network) configure(name string) Config {
	lease := must(spare.Reserve(n.t.TempDir(), []string{"web", "admin", "peer"}))
	n.t.Cleanup(func() { lease.Close() })
	site, _, _ := strings.Cut(name, "-")
	n.configs[name] = Config{
		CredentialsDir: filepath.Join(n.dir, name, "credentials"), DataDir: filepath.Join(n.dir, name, "data"),
		Listen: lease.Addr("web"), AdminListen: lease.Addr("admin"), PeerListen: lease.Addr("peer"),
		Name: roster.Box(name), Site: roster.Site(site), DiskBytes: 100 << 20, IdleAfter: time.Minute,
		Log: slog.New(slog.NewTextHandler(&n.log, nil)),
	}
	return n.configs[name]
}

func (n *network) join(name, through string, trusted bool) {
	cfg := n.configure(name)
	cfg.Join = n.configs[through].PeerListen
	cfg.JoinToken = must(n.founder.Invite(identity.Invitation{Trusted: trusted, Expires: time.Now().Add(time.Hour)}))
	n.configs[name] = cfg
	n.start(name)
}

// start runs a box, and waits until it is ready.
func (n *network) start(name string) {
	n.launch(name)
	n.eventually(name+" is ready", func() bool { return n.ask("GET", n.configs[name].AdminListen+"/readyz", nil).status == http.StatusOK })
}

func (n *network) launch(name string) {
	ctx, cancel := context.WithCancel(context.Background())
	cfg := n.configs[name]
	var running sync.WaitGroup
	running.Go(func() {
		if err := Run(ctx, cfg); err != nil {
			n.t.Errorf("%s: %v", name, err)
		}
	})
	n.stops[name] = func() {
		cancel()
		running.Wait()
	}
}

func (n *network) eventually(what string, holds func() bool) {
	n.t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			n.t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// A response has the status 0 if there was none, or if it was broken off.
type response struct {
	status  int
	version string
	body    []byte
}

// ask makes a request with the root token.
func (n *network) ask(method, url string, body []byte) response {
	return n.askWith(access.Root(n.founder.Secret()).Token, method, url, body)
}

func (n *network) askWith(token, method, url string, body []byte) response {
	request := must(http.NewRequest(method, "http://"+url, bytes.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+token)
	request.Close = true
	got, err := (&http.Client{Timeout: patience}).Do(request)
	if err != nil {
		return response{}
	}
	defer got.Body.Close()
	r := response{version: got.Header.Get("Tidewater-Version")}
	r.body, err = io.ReadAll(got.Body)
	if err == nil {
		r.status = got.StatusCode
	}
	return r
}

func (n *network) get(box, name string) response {
	return n.ask("GET", n.configs[box].Listen+"/"+name, nil)
}

// publish keeps trying until the version is saved, and returns its number.
func (n *network) publish(box, name string, content []byte) string {
	n.t.Helper()
	var r response
	n.eventually(fmt.Sprint(name, " is published at ", box), func() bool {
		r = n.ask("PUT", n.configs[box].Listen+"/"+name, content)
		return r.status == http.StatusCreated
	})
	return r.version
}

// status is the network as one box sees it.
func (n *network) status(box string) (s admin.Status) {
	json.Unmarshal(n.ask("GET", n.configs[box].AdminListen+"/v1/status", nil).body, &s)
	return s
}
