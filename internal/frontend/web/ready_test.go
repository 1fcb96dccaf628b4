package web_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/auth/session"
	"harborline.example/tidewater/internal/frontend/web"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/buffer"
)

// A changingBox can go out of touch, lose its ledger or its bytes, and give a version up. It counts the reads that are demand.
type changingBox struct {
	*apitest.Box
	isStale, isBehind, lacksBytes bool
	givenUp                       object.Version
	opened, hits                  int
}

func (b *changingBox) Fresh(context.Context) bool { return !b.isStale }

func (b *changingBox) CaughtUp(context.Context) error {
	if b.isBehind {
		return object.ErrTooFarBehind
	}
	return nil
}

func (b *changingBox) Recovered() bool                                 { return b.givenUp != 0 }
func (b *changingBox) GivenUp(v object.Version) bool                   { return v != 0 && v == b.givenUp }
func (*changingBox) HistoryID(object.Version) (object.Version, uint64) { return 0, 0 }
func (*changingBox) Foreseen() []object.HistorySpan                    { return nil }
func (*changingBox) Opening(object.Version) object.Version             { return 0 }

func (b *changingBox) Open(ctx context.Context, q api.Query) (api.Answer, error) {
	if b.Bucket(q.Name.Bucket()).Private {
		return api.Answer{}, object.Refuse(object.Unauthenticated, "private")
	}
	if b.isBehind || b.lacksBytes || b.GivenUp(q.MinPosition) {
		return api.Answer{}, object.Refuse(object.NotNow, "not now")
	}
	answer, err := b.Box.Open(ctx, q)
	answer.Stale = b.isStale
	if len(answer.First) > 0 {
		b.opened++
	}
	return answer, err
}

func (b *changingBox) Hit(rec *object.Record, span object.Span) (buffer.Bytes, bool) {
	if b.lacksBytes {
		return buffer.Bytes{}, false
	}
	b.hits++
	return b.Box.Hit(rec, span)
}

func oneOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// change makes one change at random. None of them can be refused.
func (b *changingBox) change(ctx context.Context, random *rand.Rand) {
	name := oneOf[object.Name](random, "app/a", "app/index.html", "other/a")
	seldom := random.IntN(5) == 0
	configure := func(change object.BucketChange) func() {
		return func() { _ = b.Configure(ctx, "app", change) }
	}
	publish := func() {
		meta := oneOf(random, nil, map[string]string{"content-language": "en", object.MetaCacheControl: "max-age=60"})
		_, _ = b.Publish(ctx, api.Upload{Name: name, Meta: meta, Body: strings.NewReader(fmt.Sprint(random.Int()))})
	}
	files := object.RuleFiles{Headers: oneOf(random, "", "/*\n Cache-Control: max-age=5"), Redirects: oneOf(random, "", "", "/a /b 302")}
	oneOf(random, publish, publish, publish,
		func() { _, _ = b.Delete(ctx, name, object.Condition{}) },
		func() { b.SetRules("app", object.SiteRules{RuleFiles: files}) },
		configure(object.BucketChange{Private: &seldom}),
		configure(object.BucketChange{NoCookie: &seldom}),
		configure(object.BucketChange{Hosts: new(oneOf(random, []string{}, []string{"app.example"}))}),
		configure(object.BucketChange{CORS: new(oneOf(random, nil, []object.CORSRule{{AllowedOrigin: []string{"*"}, AllowedMethod: []string{"GET"}}}))}),
		func() { b.isStale = seldom },
		func() { b.isBehind = seldom },
		func() { b.lacksBytes = seldom },
		func() { b.givenUp = oneOf(random, 0, b.Position()) },
	)()
}

// cookiesNear are those of a client that has seen something near a position, or beyond it.
func cookiesNear(position object.Version, network session.Network, random *rand.Rand) string {
	jar := network.ParseCookies()
	seen := position + 1 - object.Version(random.IntN(3))
	if random.IntN(3) == 0 {
		jar.Shown.NoteHost(seen)
	} else {
		jar.Shown.Note(oneOf[object.Name](random, "app/a", "app/", "other/a"), seen)
	}
	var cookies []string
	for _, header := range jar.SetCookies() {
		cookie, _, _ := strings.Cut(header, ";")
		cookies = append(cookies, cookie)
	}
	return strings.Join(cookies, "; ") + oneOf(random, "", "", strings.Repeat("; full=1", 150))
}

func TestAReadyAnswerIsAlwaysTheOneThatWouldHaveBeenWorkedOut(t *testing.T) {
	const steps = 30_000
	random := rand.New(rand.NewPCG(1, 2))
	box := &changingBox{Box: apitest.New()}
	network := session.NetworkOf("test")
	cfg := web.Config{Reader: box, Catalog: box, Network: network}
	cfg.Network.History = box
	usual := web.New(cfg)
	cfg.Ready = web.NewReadyAnswers(box, box)
	ready := web.New(cfg)
	nonce := regexp.MustCompile(`...; Path=/; Max-Age=31536000; Expires=[^;]*; HttpOnly; Priority`)
	for step := range steps {
		if step%20 == 0 {
			box.change(t.Context(), random)
		}
		url := oneOf(random, "http://app.example/a", "http://app.example/", "http://app.example/other/a", "http://box.example/app/a")
		request := httptest.NewRequest("GET", url, nil)
		switch random.IntN(12) {
		case 0:
			request.Method = "HEAD"
		case 1:
			request.URL.RawQuery = "version=1"
		case 2:
			request.Header.Set(oneOf(random, "Range", "If-Match", "If-None-Match", "Origin", "Tidewater-Min-Version"), "*")
		case 3, 4, 5, 6:
			request.Header.Set("Cookie", cookiesNear(box.Position(), network, random))
		}
		answerOf := func(frontend *web.Frontend) string {
			before := box.opened + box.hits
			got := httptest.NewRecorder()
			frontend.ServeHTTP(got, request)
			headers := nonce.ReplaceAllString(fmt.Sprint(got.Header()), "")
			return fmt.Sprintln(got.Code, headers, got.Body, "demand:", box.opened+box.hits-before)
		}
		want := answerOf(usual)
		if got := answerOf(ready); got != want {
			t.Fatalf("step %d, %s with %v:\ngot  %swant %s", step, url, request.Header, got, want)
		}
	}
	if box.hits < steps/20 {
		t.Errorf("only %d answers were ready", box.hits)
	}
}

func TestAnAnswerStaysReadyWhileOtherNamesArePublished(t *testing.T) {
	r := newRig(t, apitest.New())
	r.publish("/app/a", "bytes")
	box := &changingBox{Box: r.box}
	frontend := web.New(web.Config{Reader: box, Catalog: box, Network: session.NetworkOf("test"), Ready: web.NewReadyAnswers(box, box)})
	for range 10 {
		frontend.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest("GET", "/app/a", nil))
		r.publish("/app/b", "other bytes")
	}
	if box.opened != 2 || box.hits != 8 {
		t.Errorf("%d answers were worked out, and %d were ready", box.opened, box.hits)
	}
}

// inMemoryAlone has a copy of nothing.
type inMemoryAlone struct{ *changingBox }

func (inMemoryAlone) Keeps(*object.Record) bool { return false }

func TestAVersionWithAPredecessorIsNotReadyUntilItHasACopy(t *testing.T) {
	r := newRig(t, apitest.New())
	box := &changingBox{Box: r.box}
	ready := web.NewReadyAnswers(box, inMemoryAlone{box})
	frontend := web.New(web.Config{Reader: box, Catalog: box, Network: session.NetworkOf("test"), Ready: ready})
	for _, body := range []string{"first", "second"} {
		r.publish("/app/a", body)
		box.hits = 0
		for range 10 {
			frontend.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest("GET", "/app/a", nil))
		}
		if wasReady := box.hits > 0; wasReady != (body == "first") {
			t.Errorf("%d answers of the %s version were ready", box.hits, body)
		}
	}
}
