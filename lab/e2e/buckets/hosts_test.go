package buckets

import (
	"io"
	"net/http"
	"testing"
	"time"

	"harborline.example/tidewater/internal/service/servicetest"
	"harborline.example/tidewater/lab/harness"
)

func getAt(t *testing.T, host, url string, token string) harness.Answer {
	request, err := http.NewRequest("GET", url, nil)
	harness.Must(t, err)
	request.Host = host
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := http.DefaultClient.Do(request)
	harness.Must(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	harness.Must(t, err)
	return harness.Answer{Request: url + " at " + host, Status: response.StatusCode, Header: response.Header, Body: body}
}

func TestEachOfABucketsHostNamesIsItsAlone(t *testing.T) {
	t.Parallel()
	n := start(t, 3, 1)
	box := n.Box("s0-0")
	n.command("bucket", "shop", "--host", "shop.example", "--host", "www.shop.example")
	module := servicetest.Probe(t)
	for _, bucket := range []string{"shop", "rival"} {
		box.Publish(bucket+"/index.html", []byte(bucket))
		box.Publish(bucket+"/probe.wasm", module)
	}
	n.settle()

	for _, host := range []string{"shop.example", "www.shop.example"} {
		harness.Must(t, getAt(t, host, box.URL+"/?version=2.1", "").Has(http.StatusOK))
		harness.Within(t, time.Minute, "the site's own service runs", func() error {
			return getAt(t, host, box.URL+"/-/run/shop/probe.wasm", "").Has(http.StatusOK)
		})
		for _, url := range []string{box.URL + "/-/signed/x/rival/index.html", box.URL + "/-/run/rival/probe.wasm", box.S3URL + "/rival/index.html"} {
			harness.Must(t, getAt(t, host, url, "").Has(http.StatusNotFound))
		}
		harness.Must(t, getAt(t, host, box.URL+"/-/stderr/rival/probe.wasm", box.Token).Has(http.StatusNotFound))
	}

	harness.Within(t, time.Minute, "the rival's service runs at the box's own name", func() error {
		return box.Get("-/run/rival/probe.wasm").Has(http.StatusOK)
	})

	n.command("bucket", "shop", "--host", "")
	harness.Must(t, getAt(t, "shop.example", box.URL+"/rival/index.html", "").Has(http.StatusOK))
}
