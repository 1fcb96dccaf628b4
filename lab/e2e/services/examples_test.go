package services_test

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"flag"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/internal/service/servicetest"
	"harborline.example/tidewater/lab/harness"
)

var (
	votes    = flag.Int("votes", 1200, "how many votes the poll is sent")
	votesFor = flag.Duration("votes-for", 8*time.Second, "over how long")
)

func (n town) setSecret(name, value string) {
	n.t.Helper()
	command := exec.Command(harness.Binary(n.t), "secret", name, "--dir", n.Dir)
	command.Stdin = strings.NewReader(value)
	if out, err := command.CombinedOutput(); err != nil {
		n.t.Fatalf("tidewater secret: %v\n%s", err, out)
	}
}

func (n town) installExample(bucket, name string) {
	n.install(bucket+"/"+name+".wasm", servicetest.Module(n.t, "harborline.example/tidewater/examples/"+name))
}

func TestThePollCountsEveryVoteOnceThroughAKilledHostAndAChangeOfLeader(t *testing.T) {
	n := town{Network: harness.Start(t, 3, 2), t: t}
	n.command("bucket", "match", "--writable", "votes/")
	n.install("match/poll.wasm", exampleInC(t, "poll/poll.c"))
	var status struct {
		Leader string
		Voters []string
	}
	harness.Within(t, firstCompile, "five boxes vote", func() error {
		if err := n.Boxes[0].Admin("/v1/status", &status); err != nil || len(status.Voters) < 5 {
			return fmt.Errorf("%v vote: %v", status.Voters, err)
		}
		return nil
	})
	leader := n.Box(status.Leader)
	host := n.Where(func(b *harness.Box) bool { return b.Site != leader.Site })[0]

	const shirts = 97
	var acknowledged [shirts + 1]atomic.Int64
	waits := make([]time.Duration, *votes)
	var voters sync.WaitGroup
	began := time.Now()
	for i := range *votes {
		voters.Go(func() {
			due := began.Add(*votesFor * time.Duration(i) / time.Duration(*votes))
			time.Sleep(time.Until(due))
			if err := says(n.insist(i, fmt.Sprint("match/poll.wasm/", 1+i%shirts), fmt.Sprint("vote-", i)), "thank you"); err != nil {
				t.Error(err)
			}
			acknowledged[1+i%shirts].Add(1)
			waits[i] = time.Since(due)
		})
	}
	time.Sleep(*votesFor / 3)
	host.Kill()
	time.Sleep(*votesFor / 4)
	leader.Kill()
	voters.Wait()
	slices.Sort(waits)
	t.Logf("%d votes in %v: median %v, p99 %v", *votes, time.Since(began), waits[*votes/2], waits[*votes*99/100])

	want := ""
	for shirt := 1; shirt <= shirts; shirt++ {
		want += fmt.Sprintf("%d,%d\n", shirt, acknowledged[shirt].Load())
	}
	for _, b := range n.Live() {
		var count harness.Answer
		harness.Within(t, firstCompile, "the count", func() error {
			count = b.Get("-/run/match/poll.wasm/")
			return count.Has(http.StatusOK)
		})
		n.expect(count, want)
	}
	listing := n.Live()[0].Get("-/list/match/votes/", "Authorization", "Bearer "+n.Token)
	t.Logf("they are in %d objects", bytes.Count(listing.Body, []byte(`"match/votes/`)))
}

func TestOfFiftyRivalsForATicketOneIsAdmittedAndNoPieIsSoldTwice(t *testing.T) {
	t.Parallel()
	n := startTown(t)
	n.command("bucket", "gates", "--writable", "used/")
	n.setSecret("gates/ticket-key", "box office")
	n.installExample("gates", "ticket")
	harness.Must(t, n.insist(1, "gates/ticket.wasm/A1/00", "").Has(http.StatusForbidden))
	for _, seat := range []string{"A1", "A2", "A3"} {
		mac := hmac.New(sha256.New, []byte("box office"))
		mac.Write([]byte(seat))
		call := fmt.Sprintf("gates/ticket.wasm/%s/%x", seat, mac.Sum(nil))
		bodies := n.race(50, func(int) string { return call })
		if countOf(bodies, "welcome") != 1 || countOf(bodies, "already used at s") != 49 {
			t.Errorf("seat %s: %q", seat, bodies)
		}
	}

	n.command("bucket", "food", "--writable", "stock/", "--writable", "orders/")
	n.Box("s0-0").Publish("food/stock/pie", []byte("25\n"))
	n.installExample("food", "order")
	bodies := n.race(40, func(int) string { return "food/order.wasm/pie" })
	if countOf(bodies, "sold out") != 15 || countOf(slices.Compact(slices.Clone(bodies)), "order ") != 25 {
		t.Errorf("40 orders for 25 pies: %q", bodies)
	}
}

func TestTheBoardAsksItsUpstreamOnceAndItsSecretIsNowhereInClear(t *testing.T) {
	t.Parallel()
	const key = "sk-live-7d1c0ffee5a17ed5ea"
	var boards, orders atomic.Int64
	var n town
	upstream := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Method == http.MethodPost:
			orders.Add(1)
			n.Box("s0-0").Put("app/s/n", []byte("10")) // which the caller has read
		case r.Header.Get("Authorization") != "Bearer "+key:
			w.WriteHeader(http.StatusUnauthorized)
		default:
			boards.Add(1)
			fmt.Fprintf(w, "next from %s", r.FormValue("stop"))
		}
	}))
	defer upstream.Close()
	n = startTown(t)
	n.command("bucket", "app", "--allow-fetch", upstream.URL+"/api", "--writable", "s/")
	n.setSecret("app/api-key", key)
	n.Box("s0-0").Publish("app/api-url", []byte(upstream.URL+"/api"))
	n.installExample("app", "board")

	began := time.Now()
	var riders sync.WaitGroup
	for i := range 300 {
		riders.Go(func() {
			if err := says(n.Boxes[i%len(n.Boxes)].Get("-/run/app/board.wasm/harbor", "Host", "harborline.example"), "next from harbor"); err != nil {
				t.Error(err)
			}
		})
	}
	riders.Wait()
	const trustedBoxes = 3
	const maxAge = 10 * time.Second
	if asked := boards.Load(); asked > trustedBoxes*int64(1+time.Since(began)/maxAge) {
		t.Errorf("the upstream was asked %d times in %v", asked, time.Since(began))
	}

	n.install("app/script.wasm", servicetest.Script(t))
	ordinary := n.Box("s1-1")
	harness.Must(t, says(post(ordinary, script+"fetch,GET,"+url.QueryEscape(upstream.URL+"/api/../admin")), "403 "))
	harness.Must(t, post(ordinary, script+"add,s/n,1;fetch,POST,"+url.QueryEscape(upstream.URL+"/api")).Refuses(http.StatusConflict))
	if orders.Load() != 1 {
		t.Errorf("a call that met a conflict sent its POST %d times", orders.Load())
	}

	// The answer is kept for a retry, and the log has it too.
	n.expect(n.insist(3, script+"ls,/secrets;get,/secrets/api-key;add,s/n,1", "echo"), "[api-key]", key, "11")
	failure := post(ordinary, script+"log,/secrets/api-key;exit")
	harness.Must(t, failure.Refuses(http.StatusBadGateway))
	var log harness.Answer
	harness.Within(t, harness.VisibleIn, "the log", func() error {
		log = n.Box("s0-0").Get("-/stderr/app/script.wasm", "Authorization", "Bearer "+n.Token)
		return says(log, "it is [secret]")
	})
	backup := t.TempDir()
	shown := n.command("backup", backup) + n.command("bucket") + n.command("bucket", "--json") + n.command("ls", "app/") + string(log.Body) + string(failure.Body)
	isIn := func(text []byte) bool {
		return bytes.Contains(text, []byte(key)) || bytes.Contains(text, base64.RawStdEncoding.AppendEncode(nil, []byte(key)))
	}
	if isIn([]byte(shown)) || !strings.Contains(shown, "api-key") {
		t.Errorf("the commands should show a secret's name, and never its value:\n%s", shown)
	}
	for _, folder := range []string{n.Dir, backup} {
		_ = filepath.WalkDir(folder, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() { // files come and go
				if content, _ := os.ReadFile(path); isIn(content) {
					t.Errorf("%s has the secret", path)
				}
			}
			return nil
		})
	}
	n.setSecret("app/api-key", "")
	harness.Within(t, harness.VisibleIn, "the secret is gone", func() error { return says(post(ordinary, script+"ls,/secrets"), "[]") })
}
