package box

import (
	"io"
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"testing"

	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

func TestAStolenBoxGetsNoMoreFromAnOriginThanAReaderCould(t *testing.T) {
	t.Parallel()
	old := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasPrefix(path.Clean(r.URL.Path), "/static/") || r.URL.RawQuery != "" || r.URL.Path == "/static/ours" {
			t.Errorf("the origin was asked for %s", r.URL)
		}
		io.WriteString(w, "the origin's")
	}))
	defer old.Close()
	n := newNetwork(t)
	n.join("pier-1", "depot-1", false)
	n.eventually("the bucket has its origin", func() bool {
		return n.ask("PATCH", n.configs["depot-1"].AdminListen+"/v1/buckets/old", []byte(`{"origin": "`+old.URL+`/static"}`)).status == http.StatusOK
	})
	ours := n.publish("depot-1", "old/ours", []byte("ours"))

	th := steal(n, "pier-1", (*thief).lie)
	for _, to := range th.victims {
		n.eventually(string(to)+" has heard of the publish", func() bool { return n.get(string(to), "old/ours?version="+ours).version == ours })
		for _, name := range []string{"old/ours", "old/../admin", "old/%2e%2e/admin", "old/a?b=c", "old/a\r\nHost: x", "menus/a", old.URL + "/admin", "old/plain"} {
			th.ask(t.Context(), to, peer.KindPull, wire.Encode(name), patience)
		}
	}
	n.eventually("what was pulled has the origin's bytes", func() bool { return string(n.get("quay-1", "old/plain").body) == "the origin's" })
	if got := n.get("quay-1", "old/ours"); string(got.body) != "ours" {
		t.Errorf("the publisher's object is now %d %q", got.status, got.body)
	}
}
