package client_test

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/lab/bench/catalogue"
	"harborline.example/tidewater/lab/bench/client"
	"harborline.example/tidewater/lab/bench/content"
	"harborline.example/tidewater/lab/bench/history"
	"harborline.example/tidewater/lab/bench/system"
	"harborline.example/tidewater/lab/bench/workload"
)

const (
	name = "clips/goal"
	size = 600_000
)

// version is the publish that every test knows by that number.
func version(n uint64) content.Content { return content.Content{Name: name, Number: n, Size: size} }

// A site is boxes that each behave as they are told. A nil one is dead.
type site struct {
	system.System
	boxes   []system.Box
	servers []*httptest.Server
	clients *client.Clients
}

func (s *site) Boxes() []system.Box { return s.boxes }
func (s *site) Pinned() bool        { return false }

func (s *site) Target(name string, version uint64) string {
	return fmt.Sprintf("/%s?version=%d", name, version)
}

func (s *site) Publish(ctx context.Context, by *http.Client, box string, c content.Content) (uint64, error) {
	_, err := system.Put(ctx, cmp.Or(by, http.DefaultClient), "http://"+s.boxes[box[len(box)-1]-'0'].Addr, "", c)
	return c.Number, err
}

// patient never runs out, so that a slow machine can't change a test's course.
func patient() client.Patience {
	return client.Patience{Silence: time.Minute, GiveUp: time.Minute, Idle: time.Minute}
}

// newSite has versions 1 and 2 acknowledged, and 3 on its way.
func newSite(t *testing.T, patience client.Patience, boxes ...http.HandlerFunc) *site {
	return newSiteOf(t, client.Config{Patience: patience}, boxes...)
}

func newSiteOf(t *testing.T, config client.Config, boxes ...http.HandlerFunc) *site {
	s := new(site)
	for i, box := range boxes {
		addr := "127.0.0.1:1"
		if box != nil {
			server := serve(t, config.Certificate, box)
			s.servers = append(s.servers, server)
			addr = server.Listener.Addr().String()
		}
		s.boxes = append(s.boxes, system.Box{Name: fmt.Sprint("s-", i), Site: "s", Addr: addr, TLSAddr: addr})
	}
	clock, start := history.NewClock()
	known := catalogue.New()
	for n := range uint64(3) {
		known.Expect(version(n + 1))
		if n < 2 {
			known.Name(name).Acknowledge(version(n+1), n+1, clock)
		}
	}
	start(time.Now())
	config.System = s
	config.Catalogue = known
	config.Clock = clock
	s.clients = client.New(config)
	t.Cleanup(s.clients.Close)
	return s
}

func (s *site) get(box, object, span string) history.Row {
	return s.clients.Get(context.Background(), history.Row{Due: s.clients.Clock(), Op: workload.Get, Client: 1, Box: box, Object: object, Range: span})
}

// serves answers with version n, or with the one asked for.
func serves(n uint64) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		n := n
		if asked, _ := strconv.ParseUint(r.FormValue("version"), 10, 64); asked > 0 {
			n = asked
		}
		passesOff(version(n), n)(w, r)
	}
}

func passesOff(c content.Content, as uint64) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(c.From(0))
		w.Header().Set("Tidewater-Version", fmt.Sprint(as))
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(body))
	}
}

func answers(status int) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "no", status) }
}

func defers(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Tidewater-Retry", "later")
	w.WriteHeader(http.StatusServiceUnavailable)
}

// ifMarked gives a 400 to a request whose Tidewater-Try is not the one expected.
func ifMarked(try string, then http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Tidewater-Try") != try {
			w.WriteHeader(http.StatusBadRequest)
			return
		}
		then(w, r)
	}
}

func silent(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }

// begins sends the first 1,000 bytes of version 1, and then does something else.
func begins(then http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Tidewater-Version", "1")
		w.Header().Set("Content-Length", fmt.Sprint(size))
		io.CopyN(w, version(1).From(0), 1000)
		http.NewResponseController(w).Flush()
		then(w, r)
	}
}

func breaksOff(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }

func TestHowAReadEnds(t *testing.T) {
	type boxes = []http.HandlerFunc
	rewrites := func(span string) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			r.Header.Set("Range", span)
			serves(2)(w, r)
		}
	}
	hasty := client.Patience{Silence: 200 * time.Millisecond, GiveUp: time.Minute}
	for scenario, c := range map[string]struct {
		boxes    boxes
		span     string
		patience client.Patience
		want     string // outcome, last box, version, bytes
	}{
		"a plain answer": {boxes: boxes{serves(2)}, patience: patient(), want: "ok s-0 2 600000"},
		"a range that runs past the end": {
			boxes:    boxes{serves(2)},
			span:     "599990-700000",
			patience: patient(),
			want:     "ok s-0 2 10",
		},
		"a range that the box ignores": {
			boxes:    boxes{rewrites("")},
			span:     "300000-300009",
			patience: patient(),
			want:     "ok s-0 2 10",
		},
		"a read that overtakes its publish": {
			boxes:    boxes{passesOff(version(3), 9)},
			patience: patient(),
			want:     "ok s-0 9 600000",
		},
		"a dead box and a 503 are passed over": {
			boxes:    boxes{nil, answers(503), serves(2)},
			patience: patient(),
			want:     "ok s-2 2 600000",
		},
		"a broken answer resumes in its version": {
			boxes:    boxes{begins(breaksOff), serves(2)},
			patience: patient(),
			want:     "ok s-1 1 600000",
		},
		"a silent box is not the last": {
			boxes:    boxes{silent, serves(2)},
			patience: hasty,
			want:     "ok s-1 2 600000",
		},
		"a 503 that says later fails the read": {
			boxes:    boxes{answers(503), defers, serves(2)},
			patience: patient(),
			want:     "refused s-1 0 0",
		},
		"a 503 that says later fails a resumed read": {
			boxes:    boxes{begins(breaksOff), defers, serves(2)},
			patience: patient(),
			want:     "refused s-1 1 1000",
		},
		"each try after the first has its number": {
			boxes:    boxes{ifMarked("", answers(503)), ifMarked("2", answers(503)), ifMarked("3", serves(2))},
			patience: patient(),
			want:     "ok s-2 2 600000",
		},
		"every box refuses": {
			boxes:    boxes{answers(503), nil},
			patience: patient(),
			want:     "refused s-0 0 0",
		},
		"a 404 is not tried elsewhere": {
			boxes:    boxes{answers(404), serves(2)},
			patience: patient(),
			want:     "refused s-0 0 0",
		},
		"nobody can finish": {
			boxes:    boxes{begins(breaksOff), nil},
			patience: patient(),
			want:     "broken s-0 1 1000",
		},
		"nobody answers": {
			boxes:    boxes{silent, nil},
			patience: client.Patience{Silence: time.Millisecond, GiveUp: 50 * time.Millisecond},
			want:     "timeout  0 0",
		},
		"a correct 416": {
			boxes:    boxes{serves(2)},
			span:     "600000-600001",
			patience: patient(),
			want:     "unscored s-0 0 0",
		},
		"a false 416": {
			boxes:    boxes{answers(416)},
			span:     "0-9",
			patience: patient(),
			want:     "wrong s-0 0 0",
		},
		"another range": {
			boxes:    boxes{rewrites("bytes=1-10")},
			span:     "0-9",
			patience: patient(),
			want:     "wrong s-0 2 0",
		},
		"old bytes under a new version": {
			boxes:    boxes{passesOff(version(1), 2)},
			patience: patient(),
			want:     "wrong s-0 2 0",
		},
		"known bytes under an unknown version": {
			boxes:    boxes{passesOff(version(1), 9)},
			patience: patient(),
			want:     "wrong s-0 9 0",
		},
		"a part that is passed off as the whole": {
			boxes:    boxes{passesOff(content.Content{Name: name, Number: 2, Size: 5}, 2)},
			patience: patient(),
			want:     "wrong s-0 2 0",
		},
		"an answer that resumes in a new version": {
			boxes:    boxes{begins(breaksOff), passesOff(version(2), 2)},
			patience: patient(),
			want:     "wrong s-1 2 1000",
		},
	} {
		byEachProtocol(t, scenario, func(t *testing.T, certificate *system.Certificate) {
			row := newSiteOf(t, client.Config{Patience: c.patience, Certificate: certificate}, c.boxes...).get("s-0", name, c.span)
			if got := fmt.Sprint(row.Outcome, " ", row.AnsweredBy, " ", row.Version, " ", row.Bytes); got != c.want {
				t.Errorf("got %q (%s), want %q", got, row.Note, c.want)
			}
		})
	}
}

func TestA416NamesTheEarliestPublishThatIsTooShort(t *testing.T) {
	if row := newSite(t, patient(), serves(2)).get("s-0", name, "600000-600001"); row.Publish != 1 {
		t.Errorf("got %+v", row)
	}
}

func TestALaterFromTheFirstBoxFailsAReadThatTheSecondHasBegunToAnswer(t *testing.T) {
	stalled := make(chan struct{})
	first := func(w http.ResponseWriter, r *http.Request) {
		<-stalled
		defers(w, r)
	}
	// The third is asked only once the second's bytes have been counted, and have stopped.
	third := func(w http.ResponseWriter, r *http.Request) {
		close(stalled)
		silent(w, r)
	}
	patience := client.Patience{Silence: 100 * time.Millisecond, GiveUp: 10 * time.Second}
	row := newSite(t, patience, first, begins(silent), third).get("s-0", name, "")
	if row.Outcome != history.Refused || row.AnsweredBy != "s-0" {
		t.Errorf("got %+v", row)
	}
}

func TestAStalledBoxMayStillFinishAfterTheNextWasAsked(t *testing.T) {
	asked := make(chan string, 1)
	finishes := func(w http.ResponseWriter, _ *http.Request) {
		<-asked
		io.Copy(w, version(1).From(1000))
	}
	next := func(w http.ResponseWriter, r *http.Request) {
		asked <- r.URL.RawQuery
		silent(w, r)
	}
	s := newSite(t, client.Patience{Silence: 100 * time.Millisecond, GiveUp: time.Minute}, begins(finishes), next)
	if row := s.get("s-0", name, ""); row.Outcome != history.OK || row.AnsweredBy != "s-0" || row.Tries != 2 {
		t.Errorf("got %+v", row)
	}
}

func TestOneFlippedByteDeepInAnAnswerIsWrong(t *testing.T) {
	s := newSite(t, patient(), begins(func(w http.ResponseWriter, _ *http.Request) {
		rest, _ := io.ReadAll(version(1).From(1000))
		rest[len(rest)-1] ^= 1
		w.Write(rest)
	}))
	if row := s.get("s-0", name, ""); row.Outcome != history.Wrong {
		t.Errorf("got %+v", row)
	}
}

func TestAClientCarriesWhatItHasSeenToTheNextBox(t *testing.T) {
	behind := func(w http.ResponseWriter, r *http.Request) {
		if got := r.Header.Get("Tidewater-Min-Version"); got != "2" {
			t.Errorf("Tidewater-Min-Version is %q", got)
		}
		serves(1)(w, r)
	}
	s := newSite(t, patient(), serves(2), behind, answers(404))
	s.get("s-0", name, "")
	for _, box := range []string{"s-1", "s-2"} {
		if row := s.get(box, name, ""); row.Outcome != history.Wrong || row.MinVersion != 2 {
			t.Errorf("going backwards at %s gave %+v", box, row)
		}
	}
}

func TestA404BeforeTheFirstAcknowledgementIsUnscored(t *testing.T) {
	if row := newSite(t, patient(), answers(404)).get("s-0", "clips/next", ""); row.Outcome != history.Unscored {
		t.Errorf("got %+v", row)
	}
}

func TestAPutMovesOnOnlyIfTheConnectionIsRefused(t *testing.T) {
	s := newSite(t, patient(), nil, answers(201), answers(503))
	for box, want := range map[string]string{"s-0": "ok s-1", "s-2": "refused s-2"} {
		row := s.clients.Put(context.Background(), history.Row{Op: workload.Put, Box: box, Object: name}, content.Content{Name: name, Number: 4, Size: 10})
		if got := fmt.Sprint(row.Outcome, " ", row.AnsweredBy); got != want {
			t.Errorf("a put through %s: got %q, want %q", box, got, want)
		}
	}
}

// holds sends an interim answer every few milliseconds for so long, and then does something else.
func holds(hold time.Duration, then http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		for until := time.Now().Add(hold); time.Now().Before(until) && r.Context().Err() == nil; time.Sleep(5 * time.Millisecond) {
			w.WriteHeader(http.StatusProcessing)
		}
		then(w, r)
	}
}

func TestABoxThatSendsInterimAnswersIsNotSilent(t *testing.T) {
	t.Parallel()
	patience := client.Patience{Silence: time.Second, GiveUp: time.Minute}
	byEachProtocol(t, "for 2 s", func(t *testing.T, certificate *system.Certificate) {
		t.Parallel()
		row := newSiteOf(t, client.Config{Patience: patience, Certificate: certificate}, holds(2*time.Second, serves(2)), serves(2)).get("s-0", name, "")
		if row.Outcome != history.OK || row.AnsweredBy != "s-0" || row.Tries != 1 {
			t.Errorf("got %+v", row)
		}
	})
}

func TestInterimAnswersDoNotPutOffGivingUp(t *testing.T) {
	patience := client.Patience{Silence: 100 * time.Millisecond, GiveUp: 300 * time.Millisecond}
	row := newSite(t, patience, holds(time.Minute, serves(2))).get("s-0", name, "")
	if row.Outcome != history.Timeout {
		t.Errorf("got %+v", row)
	}
}

func TestHeldReadsLeaveConnectionsForFirstTries(t *testing.T) {
	t.Parallel()
	// Asking every box for every held read would take all of the connections, and more.
	const (
		connections = 60
		boxes       = 5
		heldReads   = 15
	)
	var asked atomic.Int64
	box := func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/"+name {
			serves(2)(w, r)
			return
		}
		asked.Add(1)
		silent(w, r)
	}
	config := client.Config{Connections: connections, Patience: client.Patience{Silence: 20 * time.Millisecond, GiveUp: time.Minute}}
	s := newSiteOf(t, config, box, box, box, box, box)
	var held sync.WaitGroup
	defer held.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for range heldReads {
		held.Go(func() {
			s.clients.Get(ctx, history.Row{Due: s.clients.Clock(), Op: workload.Get, Box: "s-0", Object: "clips/held"})
		})
	}
	for asked.Load() < heldReads {
		time.Sleep(time.Millisecond)
	}
	time.Sleep(4 * boxes * config.Patience.Silence)

	row := s.clients.Get(ctx, history.Row{Due: s.clients.Clock(), Op: workload.Get, Box: "s-0", Object: name, Live: true})
	if row.Outcome != history.OK || s.clients.Starved() != 0 {
		t.Errorf("with %d tries held, %d reads were starved, and one got %+v", asked.Load(), s.clients.Starved(), row)
	}
}

func TestAReadThatTheLabBeginsPastItsPatienceIsNotSent(t *testing.T) {
	s := newSite(t, patient(), func(http.ResponseWriter, *http.Request) { t.Error("the box was asked") })
	row := s.clients.Get(t.Context(), history.Row{Due: -2 * time.Minute, Op: workload.Get, Box: "s-0", Object: name})
	if row.Outcome != history.Timeout {
		t.Errorf("got %+v", row)
	}
}
