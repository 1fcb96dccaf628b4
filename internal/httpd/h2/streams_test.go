package h2_test

import (
	"bytes"
	"context"
	crand "crypto/rand"
	"crypto/tls"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"harborline.example/tidewater/internal/httpd/exchange"
)

func TestAReadThatBlocksHoldsUpNoOtherStream(t *testing.T) {
	letGo := make(chan struct{})
	defer close(letGo)
	c := dial(t, serve(t, func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/miss":
			<-r.Context().Done()
		case "/disk": // which gives no sign that it waits
			<-letGo
		}
		sized(w, r)
	}).addr)
	for _, blocker := range []string{"/miss", "/disk"} {
		before := c.get("/1")
		c.get(blocker)
		c.awaitEnd(before)
		for range 50 {
			c.get(blocker)
		}
		c.awaitEnd(c.get("/1"))
	}
}

func TestAStartIsSentBeforeAnotherStreamsTail(t *testing.T) {
	const first = 200_000
	c := dial(t, serve(t, sized).addr, window(1<<30))
	c.WriteWindowUpdate(0, first-65535)
	long := c.get("/5000000")
	for got := 0; got < first; {
		got += len(next[*http2.DataFrame](c).Data())
	}
	short := c.get("/30000")
	next[*http2.MetaHeadersFrame](c)
	c.WriteWindowUpdate(0, 1<<30)
	if got := c.awaitEnd(short); got[long] > 0 {
		t.Errorf("%d bytes of the long answer came first", got[long])
	}
}

func TestLongAnswersShareTheirConnection(t *testing.T) {
	const step = 16 << 10
	c := dial(t, serve(t, sized).addr, window(0))
	c.get("/2000000")
	c.get("/2000000")
	next[*http2.MetaHeadersFrame](c)
	next[*http2.MetaHeadersFrame](c)
	c.WriteSettings(window(1 << 30))
	got := map[uint32]int{}
	for got[1] < 2_000_000 && got[3] < 2_000_000 {
		data := next[*http2.DataFrame](c)
		got[data.StreamID] += len(data.Data())
		c.WriteWindowUpdate(0, min(data.Length, step))
		time.Sleep(time.Millisecond) // a link is slower than a handler
	}
	if min(got[1], got[3]) < 500_000 {
		t.Errorf("when one ended, they had had %v", got)
	}
}

func TestAnUploadThatIsNotReadHoldsUpNoOther(t *testing.T) {
	const waiting = 20
	p := serve(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/wait" {
			<-r.Context().Done()
		}
		io.Copy(io.Discard, r.Body)
	})
	browser := newBrowser(t, p)
	for range waiting {
		r, _ := http.NewRequestWithContext(t.Context(), "PUT", "https://box/wait", bytes.NewReader(make([]byte, 2<<20)))
		go browser.RoundTrip(r)
	}
	eventually(t, "the bodies that wait are charged", func() bool { return p.held() > waiting*exchange.UnaskedBytes })
	r, _ := http.NewRequest("PUT", "https://box/", bytes.NewReader(make([]byte, 8<<20)))
	_, err := browser.RoundTrip(r)
	if err != nil || p.held() > 2*waiting*exchange.UnaskedBytes {
		t.Errorf("%v, with %d bytes held", err, p.held())
	}
}

// newBrowser is Go's client, on one connection.
func newBrowser(t *testing.T, p port) *http.ClientConn {
	transport := &http.Transport{ForceAttemptHTTP2: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, ExpectContinueTimeout: time.Hour}
	conn, err := transport.NewClientConn(t.Context(), "https", p.addr)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return conn
}

func TestStreamsThatComeAndAreResetAtRandomGetTheirOwnBytesAndLeaveNoCharge(t *testing.T) {
	noise := make([]byte, 3<<20)
	crand.Read(noise)
	p := serve(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Echo", r.Header.Get("Echo"))
		body, _ := io.ReadAll(r.Body)
		if r.Method == "GET" {
			body = noise[len(r.URL.Path):][:len(r.URL.Path)*999]
		}
		w.Write(body)
	})
	browser := newBrowser(t, p)
	ask := func(ctx context.Context) {
		want := noise[rand.IntN(1<<20):][:rand.IntN(1<<rand.IntN(22))]
		r, _ := http.NewRequestWithContext(ctx, "PUT", "https://box/", io.MultiReader(bytes.NewReader(want)))
		switch rand.IntN(4) {
		case 0:
			r.Header.Set("Expect", "100-continue")
		case 1:
			r.ContentLength = int64(len(want))
		default:
			path := "/" + strings.Repeat("x", rand.IntN(300))
			r, _ = http.NewRequestWithContext(ctx, "GET", "https://box"+path, nil)
			want = noise[len(path):][:len(path)*999]
		}
		r.Header.Set("Echo", strings.Repeat("~", rand.IntN(30_000)>>rand.IntN(8))) // some take several frames
		answer, err := browser.RoundTrip(r)
		var got []byte
		if err == nil {
			got, err = io.ReadAll(answer.Body)
		}
		if err != nil && ctx.Err() == nil || err == nil && (!bytes.Equal(got, want) || answer.Header.Get("Echo") != r.Header.Get("Echo")) {
			t.Errorf("%s got %d bytes of %d: %v", r.Method, len(got), len(want), err)
		}
	}
	var askers sync.WaitGroup
	for asker := range 24 {
		askers.Go(func() {
			for range 30 {
				limit := 4 * patience
				if asker%3 == 0 {
					limit = rand.N(20 * time.Millisecond)
				}
				ctx, cancel := context.WithTimeout(t.Context(), limit)
				ask(ctx)
				cancel()
			}
		})
	}
	askers.Wait()
	const grownBytes = 150 << 10 // with the buffers of TLS, the framer and the decoder at their largest
	eventually(t, "only the connection is charged", func() bool { return p.held() > 0 && p.held() < grownBytes })
}

func TestAnAnswerThatIsBrokenOffResetsOnlyItsStream(t *testing.T) {
	c := dial(t, serve(t, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Length", "5")
		if r.URL.Path == "/panic" {
			panic("a bug")
		}
		io.WriteString(w, r.URL.Path)
	}).addr)
	for _, path := range []string{"/panic", "/few", "/too-many"} {
		id := c.get(path)
		if reset := next[*http2.RSTStreamFrame](c); reset.StreamID != id || reset.ErrCode != http2.ErrCodeInternal {
			t.Errorf("%s got %v", path, reset)
		}
	}
	c.awaitEnd(c.get("/five"))
}

func TestAStoppingPortSendsItsClientsAwayAndFinishesTheirAnswers(t *testing.T) {
	letGo := make(chan struct{})
	p := serve(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/poll" {
			<-r.Context().Done()
			return
		}
		body, _ := io.ReadAll(r.Body)
		<-letGo
		w.Write(body)
	})
	c := dial(t, p.addr)
	poll := c.get("/poll")
	upload := c.open(request("PUT", "/"), false)
	c.WriteData(upload, true, []byte("whole"))
	c.sync()
	p.stop()
	if away := next[*http2.GoAwayFrame](c); away.ErrCode != http2.ErrCodeNo || away.LastStreamID != upload {
		t.Errorf("got %v, with %d as the last stream", away.ErrCode, away.LastStreamID)
	}
	c.awaitEnd(poll)
	c.get("/late")
	if reset := next[*http2.RSTStreamFrame](c); reset.ErrCode != http2.ErrCodeRefusedStream {
		t.Errorf("a later stream got %v", reset.ErrCode)
	}
	close(letGo)
	if got := c.awaitEnd(upload); got[upload] != len("whole") {
		t.Errorf("the upload's answer had %d bytes", got[upload])
	}
	<-p.stopped
}

func TestAStoppingPortDoesNotWaitOutAClientThatTakesNothing(t *testing.T) {
	p := serve(t, sized)
	c := dial(t, p.addr, window(0))
	c.get("/100000")
	next[*http2.MetaHeadersFrame](c)
	p.stop()
	select {
	case <-p.stopped:
	case <-time.After(20 * time.Second):
		t.Error("it is still waiting")
	}
}

func TestAnEarlyAnswerLeavesWellBeforeTheResetOfItsBody(t *testing.T) {
	c := dial(t, serve(t, sized).addr)
	asked := time.Now()
	id := c.open(request("PUT", "/1"), false)
	c.awaitEnd(id)
	c.WriteData(id, false, []byte("on its way"))
	reset := next[*http2.RSTStreamFrame](c)
	if took := time.Since(asked); reset.ErrCode != http2.ErrCodeNo || took < 100*time.Millisecond { // a busy machine only makes it later
		t.Errorf("got %v after %v", reset.ErrCode, took)
	}
}
