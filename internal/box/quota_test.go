package box

import (
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
)

func TestWhatRidersHavePulledCountsWithItsCompressedForms(t *testing.T) {
	t.Parallel()
	const quotaBytes = 1_000_000
	// Each compressed form of a page of random digits is over half its size.
	old := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		size, _ := strconv.Atoi(strings.TrimPrefix(r.URL.Path, "/"))
		noise := make([]byte, size/2)
		rand.Read(noise)
		w.Header().Set("Content-Type", "text/plain")
		io.WriteString(w, hex.EncodeToString(noise))
	}))
	defer old.Close()
	n := newNetwork(t)
	n.eventually("the bucket has its origin", func() bool {
		settings := fmt.Appendf(nil, `{"origin": %q, "quota_bytes": %d}`, old.URL, quotaBytes)
		return n.ask("PATCH", n.configs["depot-1"].AdminListen+"/v1/buckets/old", settings).status == http.StatusOK
	})
	pull := func(size int) (name string) {
		name = fmt.Sprint("old/", size)
		var got response
		n.eventually(name+" is answered", func() bool {
			got = n.get("depot-1", name)
			return got.status != http.StatusServiceUnavailable
		})
		if got.status != http.StatusOK || len(got.body) != size {
			t.Fatalf("%s: %d, with %d bytes", name, got.status, len(got.body))
		}
		return name + "?version=" + got.version
	}

	first := pull(300_000)
	pull(300_002)
	if got := n.get("depot-1", first); got.status != http.StatusNotFound {
		t.Errorf("two pages that take over 600 kB each are both kept: %s is %d", first, got.status)
	}
	pull(900_000) // which fits only without its compressed forms
}
