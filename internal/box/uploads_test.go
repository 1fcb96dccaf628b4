package box

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"testing"
	"time"

	"harborline.example/tidewater/internal/auth/access"
)

func TestAnUploadThatSendsNothingIsStillJudgedByItsQuotaAndItsToken(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	depot := n.configs["depot-1"]
	n.eventually("the bucket has its quota", func() bool {
		return n.ask("PATCH", depot.AdminListen+"/v1/buckets/kiosk", []byte(`{"quota_bytes": 5000000}`)).status == http.StatusOK
	})
	var keys access.Keys
	n.eventually("the token is made", func() bool {
		made := n.ask("POST", depot.AdminListen+"/v1/tokens", []byte(`{"role": "publisher"}`))
		return made.status == http.StatusOK && json.Unmarshal(made.body, &keys) == nil
	})
	// open returns the statuses of an upload's answers, as they come, or zero.
	open := func(size int) (next func() int) {
		conn := must(net.Dial("tcp", depot.Listen))
		t.Cleanup(func() { conn.Close() })
		conn.SetDeadline(time.Now().Add(patience / 2)) // before the box would give up on a client that stalls
		fmt.Fprintf(conn, "PUT /kiosk/photo.jpg HTTP/1.1\r\nHost: box\r\nAuthorization: Bearer %s\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n", keys.Token, size)
		answers := bufio.NewReader(conn)
		return func() int {
			answer, err := http.ReadResponse(answers, nil)
			if err != nil {
				return 0
			}
			return answer.StatusCode
		}
	}
	var status int
	var next func() int
	begin := func(size int) {
		n.eventually("the box has a leader", func() bool {
			next = open(size)
			status = next()
			return status != http.StatusServiceUnavailable
		})
	}

	begin(6_000_000)
	if status != http.StatusInsufficientStorage {
		t.Errorf("an upload that is larger than the quota got %d", status)
	}
	begin(4_000_000)
	if status != http.StatusContinue {
		t.Fatalf("an upload that fits got %d", status)
	}
	n.eventually("the token is revoked", func() bool {
		return n.ask("DELETE", depot.AdminListen+"/v1/tokens/"+keys.AccessKey, nil).status == http.StatusNoContent
	})
	if status := next(); status != http.StatusUnauthorized {
		t.Errorf("once its token was revoked, it got %d", status)
	}
}
