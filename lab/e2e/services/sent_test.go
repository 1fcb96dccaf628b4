package services_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"

	"harborline.example/tidewater/internal/service/servicetest"
	"harborline.example/tidewater/lab/harness"
)

const shopHost = "shop.localhost"

// deployShop gives the bucket "shop" a release that has the script, and some rules.
func deployShop(n town, c *counter, rules string) {
	n.t.Helper()
	n.command("bucket", "shop", "--writable", "s/", "--allow-fetch", c.url, "--host", shopHost)
	files := map[string][]byte{"index.html": []byte("shop"), "script.wasm": servicetest.Script(n.t), "_redirects": []byte(rules)}
	n.command("deploy", harness.WriteFolder(n.t, files), "shop")
	n.settle()
}

func order(b *harness.Box, steps string, header ...string) harness.Answer {
	return harness.Do(http.MethodPost, b.URL+"/api/orders?"+steps, nil, append(header, "Host", shopHost)...)
}

const apiRule = "/api/* /script.wasm/:splat 200\n"

func openShop(n town, c *counter) {
	n.t.Helper()
	deployShop(n, c, apiRule)
	harness.Within(n.t, firstCompile, "the shop answers", func() error {
		if a := order(n.Box("s0-0"), "nonce"); a.Status != http.StatusOK || a.Header.Get("Tidewater-Stale") != "" {
			return fmt.Errorf("%d %s", a.Status, a.Body)
		}
		return nil
	})
}

func sentCallsAreSaved(n town, c *counter) {
	defer n.command("bucket", "shop", "--public")
	for i, change := range [][]string{
		{"deploy", harness.WriteFolder(n.t, map[string][]byte{"script.wasm": servicetest.Script(n.t), "_redirects": []byte(apiRule + "/sale / 302\n")}), "shop"},
		{"bucket", "shop", "--host", ""},
		{"bucket", "shop", "--private"},
	} {
		openShop(n, c)
		key := fmt.Sprint("s/paid", i)
		charges := c.charges.Load()
		steps := c.post("/charge") + ";" + c.wait() + ";" + c.post("/charge") + ";put," + key + ",1"
		a := c.during(n.t, func() harness.Answer { return order(n.Box("s0-0"), steps) }, func() { n.command(change...) })
		if change[0] == "deploy" {
			n.expect(a, "200 ", "200 ", "200 ", "ok")
		} else if a.Status != http.StatusOK && a.Status != http.StatusServiceUnavailable {
			n.t.Errorf("after %v the call got %d %s", change, a.Status, a.Body)
		}
		n.settle()
		saved := n.Box("s0-0").Get("shop/"+key, "Authorization", "Bearer "+n.Token)
		if saved.Status != http.StatusOK || c.charges.Load() != charges+2 {
			n.t.Errorf("after %v there were %d charges of 2, and the order reads as %d", change, c.charges.Load()-charges, saved.Status)
		}
	}
}

func sentCallsAreNotDenied(n town, c *counter) {
	n.command("bucket", "app", "--private")
	defer n.command("bucket", "app", "--public")
	for _, then := range []string{"put,s/unsaved,1", c.post("/charge")} {
		var seller struct {
			Token     string
			AccessKey string `json:"access_key"`
		}
		harness.Must(n.t, json.Unmarshal([]byte(n.command("token", "create", "--role", "publisher", "--bucket", "app", "--json")), &seller))
		n.settle()
		call := func() harness.Answer {
			return post(n.Box("s0-0"), script+c.post("/charge")+";"+c.wait()+";"+then, "Authorization", "Bearer "+seller.Token)
		}
		a := c.during(n.t, call, func() { n.command("token", "revoke", seller.AccessKey) })
		harness.Must(n.t, a.Refuses(http.StatusServiceUnavailable))
		if !strings.Contains(string(a.Body), "may have had an effect") {
			n.t.Errorf("the call was told %s", a.Body)
		}
	}
	harness.Must(n.t, n.Box("s0-0").Get("app/s/unsaved", "Authorization", "Bearer "+n.Token).Has(http.StatusNotFound))
}

func retriesOutlastRules(n town, c *counter) {
	openShop(n, c)
	call := func(b *harness.Box, key string) harness.Answer {
		return order(b, "add,s/count,1", "Idempotency-Key", key)
	}
	n.expect(call(n.Box("s0-0"), "first"), "1")
	deployShop(n, c, "/sale / 302\n")
	for _, b := range n.Boxes {
		harness.Within(n.t, firstCompile, "the retry is answered at "+b.Name, func() error {
			a := call(b, "first")
			if a.Status != http.StatusServiceUnavailable {
				n.expect(a, "1")
			}
			return a.Has(http.StatusOK)
		})
	}
	harness.Must(n.t, call(n.Box("s0-0"), "another").Has(http.StatusMethodNotAllowed))
}

func retriesOutlastTheirModulesPath(n town, c *counter) {
	n.command("bucket", "till", "--writable", "orders/s/")
	n.install("till/orders/script.wasm", servicetest.Script(n.t))
	const call = "till/orders/script.wasm?add,orders/s/count,1"
	n.expect(n.insist(0, call, "first"), "1")
	n.command("bucket", "till", "--writable", "orders/")
	n.settle()
	for i := range n.Boxes {
		n.expect(n.insist(i, call, "first"), "1")
		harness.Must(n.t, n.insist(i, call, "another").Has(http.StatusNotFound))
	}
}
