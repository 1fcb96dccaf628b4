package services_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/internal/service/servicetest"
	"harborline.example/tidewater/lab/harness"
)

// A town has three sites, each with a trusted box and an ordinary one.
type town struct {
	*harness.Network
	t *testing.T
}

func startTown(t *testing.T) town {
	return town{Network: harness.Start(t, 3, 2, "--trusted", "1"), t: t}
}

func (n town) command(args ...string) string {
	n.t.Helper()
	return harness.MustRun(n.t, append(args, "--dir", n.Dir)...)
}

// install publishes a service, and waits until every box can call it.
func (n town) install(name string, module []byte) {
	n.t.Helper()
	service := n.Box("s0-0").Publish(name, module)
	for _, b := range n.Boxes {
		harness.Within(n.t, firstCompile, name+" answers at "+b.Name, func() error {
			if a := b.Get("-/run/" + name); a.Version() != service.Version || a.Status >= http.StatusInternalServerError {
				return fmt.Errorf("%d %s", a.Status, a.Body)
			}
			return nil
		})
	}
}

func post(b *harness.Box, call string, header ...string) harness.Answer {
	return harness.Do(http.MethodPost, b.URL+"/-/run/"+call, nil, header...)
}

// insist makes a call as a careful client does: under one key, at box after box, until it has a definite answer.
func (n town) insist(firstBox int, call, key string) (a harness.Answer) {
	for deadline := time.Now().Add(firstCompile); time.Now().Before(deadline); firstBox++ {
		a = post(n.Boxes[firstBox%len(n.Boxes)], call, "Idempotency-Key", key)
		if a.Err == nil && !slices.Contains([]int{http.StatusConflict, http.StatusServiceUnavailable, http.StatusGatewayTimeout}, a.Status) {
			break
		}
		time.Sleep(100 * time.Millisecond)
	}
	return a
}

// race makes so many calls at once, spread over the boxes, and gives the bodies of the answers, sorted.
func (n town) race(calls int, call func(i int) string) []string {
	bodies := make([]string, calls)
	var rivals sync.WaitGroup
	for i := range calls {
		rivals.Go(func() { bodies[i] = string(n.insist(i, call(i), fmt.Sprint(call(i), i)).Body) })
	}
	rivals.Wait()
	slices.Sort(bodies)
	return bodies
}

func countOf(bodies []string, prefix string) int {
	return len(slices.DeleteFunc(slices.Clone(bodies), func(body string) bool { return !strings.HasPrefix(body, prefix) }))
}

const script = "app/script.wasm?"

func (n town) expect(a harness.Answer, want ...string) {
	n.t.Helper()
	if a.Status != http.StatusOK || string(a.Body) != strings.Join(want, "\n") {
		n.t.Fatalf("%s: got %d %.600q (%v), want %q", a.Request, a.Status, a.Body, a.Err, want)
	}
}

func TestServicesThatWrite(t *testing.T) {
	t.Parallel()
	n := startTown(t)
	n.command("bucket", "app", "--writable", "s/")
	n.install("app/script.wasm", servicetest.Script(t))
	for _, scenario := range []struct {
		name string
		run  func(town)
	}{
		{"a call sees its own writes, and the next sees them at any box", writesAreSeenAtOnce},
		{"a call that fails or passes a limit writes nothing", failuresWriteNothing},
		{"a writable prefix is private, and holds no service", writableIsPrivate},
		{"rival increments all count", rivalIncrementsAllCount},
		{"an audit sees no half of a transfer, and a far publisher gets its turn", transfersKeepTheirSum},
		{"a listing is part of what was read", listingsAreTested},
		{"a retry is given the first answer", retriesCountOnce},
		{"an ordinary box forwards a long body", longBodiesAreForwarded},
		{"a site's rule leads to a service", rulesLeadToAService},
		{"a retry is not run again by a module that a deploy has renamed", retriesOutlastARenaming},
		{"a box that is cut off refuses to read or write", cutsRefuse},
		{"a full quota refuses all of a call", quotasRefuse},
	} {
		t.Run(scenario.name, func(t *testing.T) { scenario.run(town{Network: n.Network, t: t}) })
	}
	for _, b := range n.Boxes {
		if b.Ordinary && len(workers(b.PID)) > 0 {
			t.Errorf("the ordinary box %s runs a service that has powers", b)
		}
	}

	n.expect(n.insist(0, script+"mv,s/hello.wasm,s/planted.wasm", "plant"), "ok")
	n.command("bucket", "app", "--writable", "")
	n.command("bucket", "app", "--public")
	harness.Within(t, harness.VisibleIn, "the prefix is public", func() error { return n.Boxes[0].Get("app/s/planted.wasm").Has(http.StatusOK) })
	harness.Must(t, n.insist(0, "app/s/planted.wasm", "").Refuses(http.StatusNotFound))
}

func writesAreSeenAtOnce(n town) {
	n.expect(post(n.Boxes[1], script+"ls,s;get,s/a;mkdir,s/d/e;put,s/d/e/tmp,1;mv,s/d/e/tmp,s/d/a;push,s/d/a,2;get,s/d/a;ls,s/d;put,s/d/empty"),
		"[]", "-", "ok", "ok", "ok", "ok", "12 ", "[a e]", "ok")
	for i, b := range n.Boxes {
		n.expect(post(b, script+"add,s/turn,1"), strconv.Itoa(i+1))
		n.expect(n.Boxes[(i+3)%len(n.Boxes)].Get("-/run/"+script+"get,s/turn;get,s/d/a;ls,s/d"), strconv.Itoa(i+1), "12 ", "[a empty]")
	}
	n.expect(post(n.Boxes[3], script+"create,s/d/a,x;put,page,x;rm,script.wasm"), "error: open /objects/s/d/a: File exists",
		"error: open /objects/page: Read-only file system", "error: remove /objects/script.wasm: Read-only file system")
	n.expect(post(n.Boxes[4], script+"rmall,s/d;get,s/d/a;rm,s/none"), "ok", "-", "-")
	n.Box("s0-0").Publish("app/s/turn", []byte("40"))
	n.expect(n.Boxes[5].Get("-/run/"+script+"ls,s;ls,;add,s/turn,2;env,TIDEWATER_SITE"), "[turn]", "[s script.wasm]", "42", n.Boxes[5].Site)
}

func failuresWriteNothing(n town) {
	for _, end := range []string{"exit", "fill,s/big,9000000", "header,Status,1"} {
		harness.Must(n.t, post(n.Boxes[1], script+"put,s/lost,1;append,s/lost-log,1;"+end).Refuses(http.StatusBadGateway))
	}
	n.expect(post(n.Boxes[2], script+"get,s/lost;ls,s/lost-log;append,elsewhere,1"), "-", "-", "error: open /outbox/elsewhere: Read-only file system")
}

func writableIsPrivate(n town) {
	n.expect(post(n.Boxes[0], script+"put,s/card,4111"), "ok")
	harness.AwaitVisible(n.t, n.Boxes, n.Box("s0-0").Publish("app/page", []byte("public")), time.Now())
	n.Box("s0-0").Publish("app/s/hello.wasm", example(n.t, "greeter/greeter.wasm"))
	for _, b := range n.Boxes {
		for i := 0; i < 4 && !b.Ordinary; i++ { // enough for an answer to be kept ready
			n.expect(b.Get("app/s/card", "Authorization", "Bearer "+n.Token), "4111")
		}
		harness.Must(n.t, b.Get("app/s/card").Refuses(http.StatusUnauthorized))
		harness.Must(n.t, b.Get("app/s/absent").Refuses(http.StatusUnauthorized))
		harness.Must(n.t, harness.Do(http.MethodGet, b.S3URL+"/app/s/card", nil).Has(http.StatusForbidden))
		harness.Must(n.t, b.Get("-/run/app/s/hello.wasm", "Authorization", "Bearer "+n.Token).Refuses(http.StatusNotFound))
	}
	var observer struct{ Token string }
	harness.Must(n.t, json.Unmarshal([]byte(n.command("token", "create", "--role", "observer", "--json")), &observer))
	harness.Must(n.t, n.Box("s0-0").Get("-/list/app/", "Authorization", "Bearer "+observer.Token).Refuses(http.StatusForbidden))
}

func rivalIncrementsAllCount(n town) {
	const calls = 120
	bodies := n.race(calls, func(int) string { return script + "add,s/count,1" })
	if len(slices.Compact(bodies)) != calls {
		n.t.Errorf("two calls were given one number: %q", bodies)
	}
	n.expect(n.insist(0, script+"get,s/count", ""), strconv.Itoa(calls))
}

func transfersKeepTheirSum(n town) {
	var isOver atomic.Bool
	var tellers sync.WaitGroup
	defer tellers.Wait()
	defer isOver.Store(true)
	for i := range n.Boxes {
		tellers.Go(func() {
			for !isOver.Load() {
				post(n.Boxes[i], fmt.Sprintf("%sadd,s/bank/%d,-7;add,s/bank/%d,7;add,s/fees,1", script, i%3, (i+1)%3))
			}
		})
	}
	for i := range 2 * len(n.Boxes) {
		audit := n.insist(i, script+"get,s/bank/0;get,s/bank/1;get,s/bank/2", "")
		sum := 0
		for balance := range strings.FieldsSeq(string(audit.Body)) {
			amount, _ := strconv.Atoi(balance)
			sum += amount
		}
		if audit.Status != http.StatusOK || sum != 0 {
			n.t.Errorf("an audit found %d %q", audit.Status, audit.Body)
		}
	}
	for _, site := range []string{"s0", "s1", "s2"} {
		n.Site(site)[0].Publish("app/s/fees", []byte("0"))
	}
}

func listingsAreTested(n town) {
	bodies := n.race(30, func(int) string { return script + "join,s/table,4" })
	if countOf(bodies, "ok") != 4 || countOf(bodies, "full") != 26 {
		n.t.Errorf("for a table of four, the answers were %q", bodies)
	}
}

func retriesCountOnce(n town) {
	const call = script + "add,s/once,1;append,s/once-log,x;nonce"
	answers := make([]harness.Answer, 2*len(n.Boxes))
	var tries sync.WaitGroup
	for i := range answers {
		tries.Go(func() { answers[i] = n.insist(i, call, "key") })
	}
	tries.Wait()
	for _, a := range append(answers, n.insist(3, call, "key")) {
		n.expect(a, string(answers[0].Body))
	}
	harness.Must(n.t, n.insist(1, script+"add,s/once,5", "key").Refuses(http.StatusUnprocessableEntity))
	n.expect(n.insist(2, script+"get,s/once;join,s/once-log,2", ""), "1", "ok")
}

func longBodiesAreForwarded(n town) {
	harness.Within(n.t, firstCompile, "it is answered", func() error {
		return says(harness.Do(http.MethodPost, n.Box("s2-1").URL+"/-/run/"+script+"body", make([]byte, 3_000_000)), "3000000")
	})
}

func rulesLeadToAService(n town) {
	n.command("bucket", "app", "--host", "app.example")
	n.command("deploy", harness.WriteFolder(n.t, map[string][]byte{
		"_redirects":   []byte("/api/* /-/run/app/script.wasm/v1/:splat 200\n/s/* /script.wasm/:splat 200\n/other/* /-/run/other/x.wasm/:splat 200\n"),
		"api/help.txt": []byte("help"),
	}), "app")
	for _, b := range []*harness.Box{n.Box("s0-0"), n.Box("s2-1")} {
		ask := func(method, path string) harness.Answer {
			return harness.Do(method, b.URL+path, nil, "Host", "app.example")
		}
		harness.Within(n.t, harness.VisibleIn, "the release", func() error { return says(ask(http.MethodGet, "/api/help.txt"), "help") })
		for _, method := range []string{"GET", "POST", "PUT", "DELETE", "OPTIONS"} {
			n.expect(ask(method, "/api/a%20b/c?env,PATH_INFO;env,REQUEST_METHOD"), "/v1/a b/c", method)
		}
		n.expect(ask(http.MethodGet, "/s/card?env,PATH_INFO"), "/card")
		harness.Must(n.t, ask(http.MethodGet, "/other/x").Refuses(http.StatusNotFound))
		harness.Must(n.t, ask(http.MethodPost, "/page").Refuses(http.StatusMethodNotAllowed))
	}
}

func retriesOutlastARenaming(n town) {
	deploy := func(module string) {
		n.command("deploy", harness.WriteFolder(n.t, map[string][]byte{
			"_redirects": []byte("/till/* /" + module + "/" + module + "/:splat 200\n"),
			module:       servicetest.Script(n.t),
		}), "app")
	}
	n.command("bucket", "app", "--host", "app.example")
	sell := func(b *harness.Box, steps, key string) harness.Answer {
		return harness.Do(http.MethodPost, b.URL+"/till/seat?"+steps, nil, "Host", "app.example", "Idempotency-Key", key)
	}
	for _, module := range []string{"till-1.wasm", "till-2.wasm"} {
		deploy(module)
		for _, b := range []*harness.Box{n.Box("s0-0"), n.Box("s2-1")} {
			harness.Within(n.t, firstCompile, module+" answers", func() error {
				return says(sell(b, "env,PATH_INFO", ""), "/"+module+"/seat")
			})
			n.expect(sell(b, "add,s/sold,1", "one seat"), "1")
			harness.Must(n.t, sell(b, "add,s/sold,2", "one seat").Refuses(http.StatusUnprocessableEntity))
		}
	}
}

func cutsRefuse(n town) {
	n.Cut("s2")
	var calls sync.WaitGroup
	for _, steps := range []string{"add,s/cut,1", "append,s/cut-log,1", "get,s/cut"} {
		for _, b := range n.Site("s2") {
			calls.Go(func() {
				if err := post(b, script+steps, "Idempotency-Key", steps).Refuses(http.StatusServiceUnavailable); err != nil {
					n.t.Error(err)
				}
			})
		}
	}
	calls.Wait()
	n.Heal()
	n.expect(n.insist(4, script+"add,s/cut,1", "add,s/cut,1"), "1")
}

func quotasRefuse(n town) {
	var buckets map[string]struct {
		UsedBytes int `json:"used_bytes"`
	}
	harness.Must(n.t, n.Box("s0-0").Admin("/v1/buckets", &buckets))
	n.command("bucket", "app", "--quota", strconv.Itoa(buckets["app"].UsedBytes+100_000))
	harness.Must(n.t, n.insist(1, script+"put,s/small,1;fill,s/large,200000", "").Refuses(http.StatusInsufficientStorage))
	n.expect(n.insist(2, script+"get,s/small;put,s/small,2", "small"), "-", "ok")
}
