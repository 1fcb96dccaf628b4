package box

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/object"
)

// write sends a request with one header until it gets a final answer, and returns the status.
func (n *network) write(method, path, body, header, value string) (status int) {
	n.eventually(path+" is answered", func() bool {
		request := must(http.NewRequest(method, "http://"+n.configs["depot-1"].Listen+path, strings.NewReader(body)))
		request.Header.Set("Authorization", "Bearer "+access.Root(n.founder.Secret()).Token)
		request.Header.Set(header, value)
		request.Close = true
		got := must(http.DefaultClient.Do(request))
		got.Body.Close()
		status = got.StatusCode
		return status != http.StatusServiceUnavailable
	})
	return status
}

func TestAConditionGoesByWhatTheOriginHas(t *testing.T) {
	t.Parallel()
	old := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/missing" {
			w.WriteHeader(http.StatusNotFound)
		}
		io.WriteString(w, "the origin's")
	}))
	defer old.Close()
	n := newNetwork(t)
	n.eventually("the bucket has its origin", func() bool {
		return n.ask("PATCH", n.configs["depot-1"].AdminListen+"/v1/buckets/old", []byte(`{"origin": "`+old.URL+`"}`)).status == http.StatusOK
	})
	expect := func(method, path, header string, want int) {
		t.Helper()
		if got := n.write(method, path, "", header, "*"); got != want {
			t.Errorf("%s %s with %s: %d, want %d", method, path, header, got, want)
		}
	}
	expect("PUT", "/old/a", "If-None-Match", http.StatusPreconditionFailed)
	expect("PUT", "/old/b", "If-Match", http.StatusCreated)
	expect("DELETE", "/old/c", "If-Match", http.StatusNoContent)
	expect("PUT", "/old/c", "If-None-Match", http.StatusCreated)
	expect("PUT", "/old/missing", "If-Match", http.StatusPreconditionFailed)
	expect("PUT", "/old/missing", "If-None-Match", http.StatusCreated)
}

func TestADeployHasTheHeadersThatWereStagedLast(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	const page = "<p>hi"
	root := object.Sum([]byte(page))
	manifest := fmt.Sprintf(`{"files": [{"key": "page", "bytes": %d, "root": "%x"}]}`, len(page), root[:])
	for _, kind := range []string{"text/plain", "text/html", "text/plain"} {
		n.write("PUT", "/-/stage/site/page", page, "Content-Type", kind)
		n.eventually("the page is deployed", func() bool {
			return n.write("POST", "/-/deploy/site", manifest, "Content-Type", "application/json") == http.StatusCreated
		})
		n.eventually("readers get "+kind, func() bool {
			return n.typeOf("site/page") == kind
		})
	}
}

func (n *network) typeOf(name string) string {
	got := must(http.Head("http://" + n.configs["depot-1"].Listen + "/" + name))
	got.Body.Close()
	return got.Header.Get("Content-Type")
}
