package client_test

import (
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/lab/bench/client"
	"harborline.example/tidewater/lab/bench/content"
	"harborline.example/tidewater/lab/bench/history"
	"harborline.example/tidewater/lab/bench/system"
	"harborline.example/tidewater/lab/bench/workload"
)

func newCertificate(t *testing.T) *system.Certificate {
	certificate, err := system.NewCertificate(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	return certificate
}

func byEachProtocol(t *testing.T, name string, test func(*testing.T, *system.Certificate)) {
	t.Run(name+"/h1", func(t *testing.T) { test(t, nil) })
	t.Run(name+"/h2", func(t *testing.T) { test(t, newCertificate(t)) })
}

// serve starts a box, which has plain HTTP if there is no certificate. Each option may change it first.
func serve(t *testing.T, certificate *system.Certificate, box http.HandlerFunc, options ...func(*httptest.Server)) *httptest.Server {
	server := httptest.NewUnstartedServer(box)
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	t.Cleanup(server.Close)
	if certificate == nil {
		server.Start()
		return server
	}
	pair, err := tls.LoadX509KeyPair(certificate.CertFile, certificate.KeyFile)
	if err != nil {
		t.Fatal(err)
	}
	server.TLS = &tls.Config{Certificates: []tls.Certificate{pair}}
	server.EnableHTTP2 = true
	for _, option := range options {
		option(server)
	}
	server.StartTLS()
	return server
}

func newRiders(t *testing.T, patience client.Patience, boxes ...http.HandlerFunc) *site {
	return newSiteOf(t, client.Config{Patience: patience, Certificate: newCertificate(t)}, boxes...)
}

// newRidersAt has one box, which is changed by an option before it starts.
func newRidersAt(t *testing.T, option func(*httptest.Server)) *site {
	s := newRiders(t, patient(), nil)
	s.boxes[0].TLSAddr = serve(t, s.clients.Certificate, serves(2), option).Listener.Addr().String()
	s.clients = client.New(s.clients.Config)
	t.Cleanup(s.clients.Close)
	return s
}

// ride is one client's read, which must succeed.
func (s *site) ride(t *testing.T, rider int64, box string) history.Row {
	t.Helper()
	row := s.clients.Get(t.Context(), history.Row{Due: s.clients.Clock(), Op: workload.Get, Client: rider, Box: box, Object: name, Range: "0-999", Live: true})
	if row.Outcome != history.OK {
		t.Errorf("got %+v", row)
	}
	return row
}

func TestEachRiderHasOneHTTP2ConnectionForAllItsReads(t *testing.T) {
	var mu sync.Mutex
	reads := map[string]int{}
	s := newRiders(t, patient(), func(w http.ResponseWriter, r *http.Request) {
		if r.ProtoMajor != 2 || r.TLS.Version != tls.VersionTLS13 || r.Host != system.HostName {
			t.Errorf("got %s by %s, for %s", r.Proto, tls.VersionName(r.TLS.Version), r.Host)
		}
		mu.Lock()
		reads[r.RemoteAddr]++
		mu.Unlock()
		passesOff(version(2), 2)(w, r)
	})
	var all sync.WaitGroup
	for i := range int64(100) {
		all.Go(func() { s.ride(t, i%20, "s-0") })
	}
	all.Wait()
	for _, n := range reads {
		if n != 5 {
			t.Fatalf("20 riders' five reads each came on these connections: %v", reads)
		}
	}
	if got := s.clients.Counts(); got != (history.Connections{Opened: 20, MostOpen: 20}) {
		t.Errorf("got %+v", got)
	}
}

func TestARiderConnectsAgainWhenItComesBackToABox(t *testing.T) {
	s := newRiders(t, patient(), serves(2), serves(2))
	for _, box := range []string{"s-0", "s-0", "s-1", "s-0"} {
		s.ride(t, 1, box)
	}
	if got := s.clients.Counts(); got.Opened != 3 || got.MostOpen != 1 {
		t.Errorf("got %+v", got)
	}
}

func TestARiderWhoMovesOnFinishesItsReadAtTheLastBox(t *testing.T) {
	begun := make(chan struct{})
	moved := make(chan struct{})
	s := newRiders(t, patient(), begins(func(w http.ResponseWriter, _ *http.Request) {
		close(begun)
		<-moved
		io.Copy(w, version(1).From(1000))
	}), serves(1))
	go func() {
		defer close(moved)
		<-begun
		s.ride(t, 1, "s-1")
	}()
	if row := s.get("s-0", name, ""); row.Outcome != history.OK || row.Tries != 1 {
		t.Errorf("got %+v", row)
	}
}

func TestAnIdleRiderHangsUpAndThenResumesItsSession(t *testing.T) {
	closed := make(chan struct{}, 2)
	s := newRidersAt(t, func(server *httptest.Server) {
		server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
			if state == http.StateClosed {
				closed <- struct{}{}
			}
		}
	})
	s.clients.Patience.Idle = 50 * time.Millisecond
	s.clients = client.New(s.clients.Config)
	for range 2 {
		s.ride(t, 1, "s-0")
		<-closed
	}
	if got := s.clients.Counts(); got != (history.Connections{Opened: 2, Resumed: 1, MostOpen: 1}) {
		t.Errorf("got %+v", got)
	}
}

func TestTheHandshakeIsPartOfTheWait(t *testing.T) {
	const slow = 200 * time.Millisecond
	s := newRidersAt(t, func(server *httptest.Server) {
		server.TLS.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
			time.Sleep(slow)
			return nil, nil
		}
	})
	s.clients.Warm(t.Context())
	if row := s.ride(t, 1, "s-0"); row.Wait < slow {
		t.Errorf("the wait was %v", row.Wait)
	}
}

func TestARiderTakesNothingButHTTP2ByTLS13(t *testing.T) {
	for lacking, option := range map[string]func(*httptest.Server){
		"HTTP/2":  func(server *httptest.Server) { server.EnableHTTP2 = false },
		"TLS 1.3": func(server *httptest.Server) { server.TLS.MaxVersion = tls.VersionTLS12 },
	} {
		if row := newRidersAt(t, option).get("s-0", name, ""); row.Outcome != history.Broken {
			t.Errorf("a box without %s gave %+v", lacking, row)
		}
	}
}

func TestAConnectionThatTheBoxDroppedCostsOnlyAHandshake(t *testing.T) {
	s := newRiders(t, patient(), serves(2))
	for range 10 {
		if row := s.ride(t, 1, "s-0"); row.Tries != 1 {
			t.Errorf("got %+v", row)
		}
		s.servers[0].CloseClientConnections()
	}
	if got := s.clients.Counts(); got.Opened != 10 || got.Dropped != 9 {
		t.Errorf("got %+v", got)
	}
}

func TestARiderCarriesOnlyItsCookiesAndIsStillHeldToWhatItSaw(t *testing.T) {
	sets := func(w http.ResponseWriter, r *http.Request) {
		http.SetCookie(w, &http.Cookie{Name: r.Method, Value: "1"})
		io.Copy(io.Discard, r.Body)
		if r.Method == http.MethodGet {
			serves(2)(w, r)
		}
	}
	var sent atomic.Value
	behind := func(w http.ResponseWriter, r *http.Request) {
		sent.Store(fmt.Sprint(r.Header["Cookie"], r.Header["Tidewater-Min-Version"]))
		serves(1)(w, r)
	}
	s := newRiders(t, patient(), sets, behind)
	s.ride(t, 1, "s-0")
	s.clients.Put(t.Context(), history.Row{Op: workload.Put, Client: 1, Box: "s-0", Object: name}, content.Content{Name: name, Number: 4, Size: 10})
	if row := s.get("s-1", name, ""); row.Outcome != history.Wrong || row.MinVersion != 4 || sent.Load() != "[GET=1; PUT=1] []" {
		t.Errorf("the rider sent %v, and going backwards gave %+v", sent.Load(), row)
	}
	s.ride(t, 2, "s-1")
	if sent.Load() != "[] []" {
		t.Errorf("another rider sent %v", sent.Load())
	}
}

func TestALabThatIsShortOfFilesClosesIdleConnectionsAndSaysSo(t *testing.T) {
	s := newSiteOf(t, client.Config{Patience: patient(), Certificate: newCertificate(t), Connections: 3}, serves(2))
	for rider := range int64(5) {
		s.ride(t, rider, "s-0")
	}
	if got := s.clients.Counts(); got != (history.Connections{Opened: 5, MostOpen: 3, ClosedEarly: 2}) {
		t.Errorf("got %+v", got)
	}
}

func TestALabWithNoIdleConnectionToCloseCountsTheReadAsStarved(t *testing.T) {
	var s *site
	s = newSiteOf(t, client.Config{Patience: patient(), Certificate: newCertificate(t), Connections: 1}, func(w http.ResponseWriter, r *http.Request) {
		s.clients.Get(t.Context(), history.Row{Due: s.clients.Clock(), Op: workload.Get, Client: 2, Box: "s-0", Object: name, Live: true})
		serves(2)(w, r)
	})
	s.ride(t, 1, "s-0")
	if s.clients.Starved() != 1 {
		t.Errorf("%d reads were starved", s.clients.Starved())
	}
}
