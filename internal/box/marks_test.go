package box

import (
	"bytes"
	"context"
	"errors"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/client"
	"harborline.example/tidewater/internal/sys/knownbug"
)

// A forward sends the request that a proxy has in hand to a box.
type forward func(box string) *http.Response

// proxy gives a client whose writes are taken whole, and answered with what a function gives. Its connections outlast the client's.
func (n *network) proxy(doubtsDir string, pass func(forward) *http.Response) *client.Client {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body := must(io.ReadAll(r.Body))
		answer := pass(func(box string) (answer *http.Response) {
			n.eventually("the write is answered", func() bool {
				request := must(http.NewRequest(r.Method, "http://"+n.configs[box].Listen+r.RequestURI, bytes.NewReader(body)))
				request.Header = r.Header
				request.Close = true
				answer = must(http.DefaultClient.Do(request))
				answer.Body = io.NopCloser(bytes.NewReader(must(io.ReadAll(answer.Body))))
				return answer.StatusCode != http.StatusServiceUnavailable
			})
			return answer
		})
		maps.Copy(w.Header(), answer.Header)
		w.WriteHeader(answer.StatusCode)
		io.Copy(w, answer.Body)
	}))
	n.t.Cleanup(server.Close)
	return must(client.New(client.Config{Boxes: []string{server.URL}, Token: access.Root(n.founder.Secret()).Token, DoubtsDir: doubtsDir}))
}

func putText(ctx context.Context, c *client.Client, name, text string, options client.PutOptions) (client.Info, error) {
	return c.Put(ctx, name, strings.NewReader(text), int64(len(text)), options)
}

func TestAWriteThatAProxyRepeatsGetsItsFirstAnswer(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	ctx := t.Context()
	c := n.proxy("", func(to forward) *http.Response {
		first := to("depot-1")
		repeat := to("quay-1")
		said := func(answer *http.Response) string {
			return answer.Status + answer.Header.Get("Tidewater-Version") + answer.Header.Get("Etag")
		}
		if said(first) != said(repeat) {
			t.Errorf("the first try got %s, and its repeat %s", said(first), said(repeat))
		}
		return repeat
	})
	locked := must(putText(ctx, c, "jobs/lock", "mine", client.PutOptions{IfAbsent: true}))
	must(putText(ctx, c, "jobs/lock", "still mine", client.PutOptions{IfMatch: locked.ETag}))
	last := must(putText(ctx, c, "jobs/lock", strings.Repeat("long text ", 200_000), client.PutOptions{}))
	if _, err := putText(ctx, c, "jobs/lock", "yours", client.PutOptions{IfAbsent: true}); !errors.Is(err, client.ErrConditionFailed) {
		t.Errorf("a rival got %v", err)
	}
	must(0, c.Release(ctx, "jobs/lock", locked.Version))
	must(0, c.Release(ctx, "jobs/lock", last.Version))
	must(putText(ctx, c, "jobs/lock", "mine again", client.PutOptions{}))
	must(c.DeleteExisting(ctx, "jobs/lock"))
}

func TestNoTryOfAWriteTakesEffectOnceAnotherHasBeenRefused(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.publish("depot-1", "jobs/lock", []byte("theirs"))
	var late forward
	c := n.proxy("", func(to forward) *http.Response {
		late = to
		return to("depot-1")
	})
	if _, err := putText(t.Context(), c, "jobs/lock", "mine", client.PutOptions{IfAbsent: true}); !errors.Is(err, client.ErrConditionFailed) {
		t.Fatalf("the put got %v", err)
	}
	n.write("DELETE", "/jobs/lock", "", "If-Match", "*")
	if got := late("quay-1").StatusCode; got != http.StatusPreconditionFailed {
		t.Errorf("the try that the proxy had held got %d", got)
	}
}

func TestAWriteThatAProxyHoldsUndoesNoLaterOneOfItsClients(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	for name, doubtsDir := range map[string]string{"live/one-client": "", "live/two-processes": t.TempDir()} {
		ctx, giveUp := context.WithCancel(t.Context())
		var writes atomic.Int32
		letGo := make(chan struct{})
		heldStatus := make(chan int, 1)
		pass := func(to forward) *http.Response {
			if writes.Add(1) > 1 {
				return to("quay-1")
			}
			giveUp()
			<-letGo
			answer := to("depot-1")
			heldStatus <- answer.StatusCode
			return answer
		}
		c := n.proxy(doubtsDir, pass)
		if _, err := putText(ctx, c, name, "1-0", client.PutOptions{}); !errors.Is(err, client.ErrUnsure) {
			t.Errorf("the first put got %v", err)
		}
		if doubtsDir != "" {
			c = n.proxy(doubtsDir, pass)
		}
		_, err := putText(t.Context(), c, name, "2-0", client.PutOptions{})
		close(letGo)
		if status := <-heldStatus; err != nil || status != http.StatusConflict {
			t.Errorf("the later put of %s got %v, and then the one that was given up got %d", name, err, status)
		}
	}
}

func TestKnownIssueAWriteThatAProxyHoldsUndoesNoLaterOneOfAnotherClients(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.publish("quay-1", "live/score", []byte("0-0"))
	held := make(chan forward, 1)
	c := n.proxy("", func(to forward) *http.Response {
		held <- to
		return &http.Response{StatusCode: http.StatusGatewayTimeout, Body: http.NoBody}
	})
	if _, err := putText(t.Context(), c, "live/score", "1-0", client.PutOptions{}); !errors.Is(err, client.ErrUnsure) {
		t.Fatalf("the first put got %v", err)
	}
	n.publish("quay-1", "live/score", []byte("2-0"))
	var symptom error
	if (<-held)("depot-1").StatusCode == http.StatusCreated {
		symptom = errors.New("the put that was given up replaced the later one")
	}
	knownbug.Expect(t, "proxy-hides-an-abandoned-write", symptom)
}
