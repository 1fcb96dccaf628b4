//go:build faults

package faults

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quic-go/quic-go/http3"

	"harborline.example/tidewater/internal/auth/certificate/certificatetest"
	"harborline.example/tidewater/internal/httpd/h3/h3test"
	"harborline.example/tidewater/lab/harness"
)

const (
	// streamsEach is how many requests share a connection before another is opened, as if by another rider.
	streamsEach = 16
	// chromiumsHeadStart is how long it gives a handshake before it tries TCP too.
	chromiumsHeadStart = 300 * time.Millisecond
)

func quicHost(bucket string) string { return bucket + ".h3.example" }

// offerHTTP3 gives each bucket a host name with HTTP/3.
func offerHTTP3(t *testing.T, b *harness.Box, buckets ...string) {
	for _, bucket := range buckets {
		harness.Within(t, harness.RepairedIn, "the setting", func() error {
			_, err := harness.Run(t, "bucket", bucket, "--host", quicHost(bucket), "--http3", "--admin-url", b.AdminURL, "--token", b.Token)
			return err
		})
	}
}

// useHTTP3 starts a network's boxes again with one certificate, and returns once each serves the buckets over HTTP/3.
func useHTTP3(t *testing.T, n *harness.Network, buckets ...string) *browsers {
	offerHTTP3(t, n.Boxes[0], buckets...)
	admin, _ := url.Parse(n.Boxes[0].AdminURL)
	pair := certificatetest.NewAuthority(t).Issue(time.Hour, quicHost("*"), admin.Hostname())
	files := harness.WriteFolder(t, map[string][]byte{"chain.pem": pair.Chain, "key.pem": pair.Key})
	trust(t, files)
	for _, b := range n.Boxes {
		b.Stop()
		b.Argv = append(b.Argv, "--tls-cert", files+"/chain.pem", "--tls-key", files+"/key.pem")
		for _, address := range []*string{&b.URL, &b.AdminURL, &b.S3URL} {
			*address = strings.Replace(*address, "http:", "https:", 1)
		}
		b.Start()
		b.AwaitReady()
		awaitOffer(t, b, buckets[len(buckets)-1])
	}
	offerHTTP3(t, n.Boxes[0], buckets[0]) // which shows that the ledger has a leader again
	return newBrowsers(t, buckets...)
}

var trusting sync.Mutex

// trust has the commands that any test runs from now on trust the certificates in a folder too.
func trust(t *testing.T, folder string) {
	trusting.Lock()
	defer trusting.Unlock()
	harness.Must(t, os.Setenv("SSL_CERT_DIR", strings.TrimPrefix(os.Getenv("SSL_CERT_DIR")+":"+folder, ":")))
}

func awaitOffer(t *testing.T, b *harness.Box, bucket string) {
	harness.Within(t, time.Minute, b.Name+" offers HTTP/3", func() error {
		if a := b.Get("-/boxes", "Host", quicHost(bucket)); a.Header.Get("Alt-Svc") == "" {
			return errors.Join(errors.New("it sends no Alt-Svc"), a.Err)
		}
		return nil
	})
}

// browsers send a request for /BUCKET/KEY to that bucket's host name, by HTTP/3, and a read as early data if they can.
// As real ones do, they go by TCP if they get no handshake or a 421, or if a read's connection ends before its answer begins.
type browsers struct {
	riders        map[string]*h3test.Rider
	tcp           *http.Transport
	byQUIC, byTCP atomic.Int64
	// headStart is how long a handshake has before its request goes by TCP.
	headStart time.Duration

	mu sync.Mutex
	// seats has a connection once for each further request that it may carry, by its box's address and its bucket.
	seats map[[2]string][]*h3test.Conn
	all   []*h3test.Conn
}

// newBrowsers fails the test unless most answers come by HTTP/3.
func newBrowsers(t *testing.T, buckets ...string) *browsers {
	bs := &browsers{riders: map[string]*h3test.Rider{}, seats: map[[2]string][]*h3test.Conn{}}
	bs.headStart = 2 * time.Second
	bs.tcp = &http.Transport{ForceAttemptHTTP2: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}
	for _, bucket := range buckets {
		bs.riders[bucket] = &h3test.Rider{Host: quicHost(bucket)}
	}
	t.Cleanup(func() {
		for _, conn := range bs.all {
			conn.Close()
		}
		bs.tcp.CloseIdleConnections()
		t.Logf("%d answers came by HTTP/3, and %d by TCP", bs.byQUIC.Load(), bs.byTCP.Load())
		if bs.byQUIC.Load() <= bs.byTCP.Load() {
			t.Error("so HTTP/3 was hardly tried")
		}
	})
	return bs
}

func (bs *browsers) RoundTrip(r *http.Request) (*http.Response, error) {
	named, isCall := strings.CutPrefix(r.URL.Path, "/-/run")
	bucket, key, _ := strings.Cut(named[1:], "/")
	isByNumber := r.Method != http.MethodDelete && r.URL.Query().Has("version") // which a site's host name ignores
	if bs.riders[bucket] == nil || isByNumber {
		return bs.tcp.RoundTrip(r)
	}
	atHost := r.Clone(r.Context())
	atHost.Host = quicHost(bucket)
	if !isCall {
		atHost.URL.Path = "/" + key
	}
	response, mayRepeat, err := bs.tryQUIC(atHost, bucket)
	if !mayRepeat || r.Context().Err() != nil && err != nil {
		return response, err
	}
	if r.GetBody != nil {
		atHost.Body, _ = r.GetBody() // its bytes are in memory
	}
	response, err = bs.tcp.RoundTrip(atHost)
	if err == nil {
		bs.byTCP.Add(1)
	}
	return response, err
}

// tryQUIC uses a connection of the request's own if that says Close.
func (bs *browsers) tryQUIC(r *http.Request, bucket string) (response *http.Response, mayRepeat bool, err error) {
	conn, release, err := bs.seat(r, bucket)
	if err != nil {
		return nil, true, err
	}
	isRead := r.Method == http.MethodGet || r.Method == http.MethodHead
	early := r.Clone(r.Context())
	if r.Method == http.MethodGet {
		early.Method = http3.MethodGet0RTT
	}
	slow := time.AfterFunc(bs.headStart, func() {
		if !conn.ConnectionState().TLS.HandshakeComplete {
			conn.Close()
		}
	})
	response, err = conn.RoundTrip(early)
	slow.Stop()
	if err != nil {
		if r.Context().Err() == nil {
			conn.Close()
		}
		release()
		return nil, isRead || !conn.ConnectionState().TLS.HandshakeComplete, err
	}
	response.Body = releasing{ReadCloser: response.Body, release: sync.OnceFunc(release)}
	if response.StatusCode == http.StatusMisdirectedRequest {
		response.Body.Close()
		return nil, true, nil
	}
	bs.byQUIC.Add(1)
	return response, false, nil
}

func (bs *browsers) seat(r *http.Request, bucket string) (conn *h3test.Conn, release func(), err error) {
	at := [2]string{r.URL.Host, bucket}
	giveBack := func(seats int) {
		bs.mu.Lock()
		defer bs.mu.Unlock()
		bs.seats[at] = append(bs.seats[at], slices.Repeat([]*h3test.Conn{conn}, seats)...)
	}
	bs.mu.Lock()
	for !r.Close && conn == nil && len(bs.seats[at]) > 0 {
		last := len(bs.seats[at]) - 1
		if bs.seats[at][last].Context().Err() == nil {
			conn = bs.seats[at][last]
		}
		bs.seats[at] = bs.seats[at][:last]
	}
	bs.mu.Unlock()
	if conn != nil {
		return conn, func() { giveBack(1) }, nil
	}
	ctx, cancel := context.WithTimeout(r.Context(), bs.headStart)
	defer cancel()
	conn, err = bs.riders[bucket].Dial(ctx, r.URL.Host)
	if err != nil || r.Close {
		return conn, func() { conn.Close() }, err
	}
	giveBack(streamsEach - 1)
	bs.mu.Lock()
	defer bs.mu.Unlock()
	bs.all = append(bs.all, conn)
	return conn, func() { giveBack(1) }, nil
}

type releasing struct {
	io.ReadCloser
	release func()
}

func (r releasing) Close() error {
	defer r.release()
	return r.ReadCloser.Close()
}

// beginOverHTTP3 is begin, with the usual load's reads and writes over HTTP/3.
func beginOverHTTP3(t *testing.T, sites, boxes int) *trial {
	t.Parallel()
	tr := newTrial(t, sites, boxes)
	tr.transport = useHTTP3(t, tr.Network, "live", "shelf", "new", "maps")
	tr.writeTransport = tr.transport
	return tr.watch()
}

func TestAClientRoamsIntoACutOffSiteOverHTTP3(t *testing.T) {
	roamIntoACutOffSite(beginOverHTTP3(t, 5, 2))
}

func TestSoakOverHTTP3(t *testing.T) {
	tr := beginOverHTTP3(t, 3, 2)
	tr.load()
	for range *storms {
		tr.storm(100 * time.Second)
	}
	tr.finish()
}

// Nothing tells a box that such a client has gone. Its write waits in the socket, and the box catches up before it reads that.
func TestAWriteOverHTTP3WhoseClientWasKilledUndoesNoLaterOne(t *testing.T) {
	t.Parallel()
	n := harness.Start(t, harness.SitesWithRouted(t, 5), 1)
	bs := useHTTP3(t, n, "live")
	other := n.Boxes[0]
	paused := n.Boxes[4]
	conn, err := bs.riders["live"].Dial(t.Context(), strings.TrimPrefix(paused.URL, "https://"))
	harness.Must(t, err)
	defer conn.Close()
	request, _ := http.NewRequest(http.MethodPut, paused.URL+"/live/board", strings.NewReader("first"))
	request.Header.Set("Authorization", "Bearer "+n.Token)
	harness.Must(t, send(&http.Client{Transport: bs}, request).Has(http.StatusCreated))
	<-conn.HandshakeComplete()
	put := func(key string) {
		const dataFrame = 0
		header := h3test.Header(http.MethodPut, quicHost("live"), key, "authorization", "Bearer "+n.Token, "content-length", "9")
		_, err := conn.Send(t.Context(), append(header, h3test.Frame(dataFrame, []byte("abandoned"))...), true)
		harness.Must(t, err)
	}
	isPublished := func(key string) func() error {
		return func() error { return other.Get("live" + key).Has(http.StatusOK) }
	}
	put("/before")
	harness.Within(t, time.Minute, "the connection carries writes", isPublished("/before"))

	paused.Pause()
	sent := conn.ConnectionStats().PacketsSent
	put("/board")
	put("/marker")
	harness.Within(t, time.Minute, "both have been sent", func() error {
		if conn.ConnectionStats().PacketsSent < sent+3 { // and then sent again
			return errors.New("not yet")
		}
		return nil
	})
	conn.Mute()
	var later harness.Object
	harness.Within(t, harness.RepairedIn, "a later write", func() error {
		a := other.Put("live/board", []byte("later"))
		later = a.Published("live/board", []byte("later"))
		return a.Has(http.StatusCreated)
	})
	paused.Resume()
	harness.Within(t, time.Minute, "the write that undoes nothing takes effect", isPublished("/marker"))
	time.Sleep(3 * time.Second) // only to let the other show
	harness.Must(t, other.Get(later.Name).Is(later))
}
