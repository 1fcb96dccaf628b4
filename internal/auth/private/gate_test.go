package private

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/object"
)

// A network is the authority, the agreed time and the settings, in which every bucket is private or none is.
type network struct {
	key             ed25519.PrivateKey
	now             time.Time
	lag             time.Duration // by which now may be behind
	public, undated bool
	position        object.Version
}

func (n *network) Sign(m []byte) ([]byte, error) { return ed25519.Sign(n.key, m), nil }
func (n *network) Verify(m, signature []byte) bool {
	return ed25519.Verify(n.key.Public().(ed25519.PublicKey), m, signature)
}
func (n *network) Now() time.Time          { return n.now }
func (n *network) Latest() time.Time       { return n.now.Add(n.lag) }
func (n *network) Date() (time.Time, bool) { return n.now, !n.undated }

func newGate() (*Gate, *network) {
	_, key, _ := ed25519.GenerateKey(nil)
	n := &network{key: key, now: time.Unix(1e9, 0)}
	return New(Config{
		IsPrivate: func(object.Name) bool { return !n.public },
		Position:  func() object.Version { return n.position },
		Authority: n,
		Clock:     n,
		Keyring:   access.New(apitest.New(), []byte("secret")),
	}), n
}

func signed(t testing.TB, g *Gate, prefix string) api.Proof {
	query, _, err := g.Sign(access.Grant{ID: "TWA", Role: access.Admin}, prefix, time.Hour)
	if err != nil {
		t.Fatal(err)
	}
	return api.Proof{RawQuery: query}
}

func TestALinkCoversItsPrefixUntilTheAgreedTimeIsUp(t *testing.T) {
	g, n := newGate()
	folder := signed(t, g, "paid/final/")
	bucket := signed(t, g, "paid")
	if g.Admit("paid/final/hd/1.ts", folder) != nil || g.Admit("paid/semi/1.ts", bucket) != nil {
		t.Error("a covered name was refused")
	}
	if g.Admit("paid/finals", folder) == nil || g.Admit("paid2/a", bucket) == nil {
		t.Error("a name outside the prefix was admitted")
	}
	n.now = n.now.Add(time.Hour)
	if g.Admit("paid/final/hd/1.ts", folder) == nil {
		t.Error("a link that had been verified outlived its time")
	}
	n.undated = true
	if _, _, err := g.Sign(access.Grant{Role: access.Admin}, "paid/", time.Hour); err == nil {
		t.Error("a box signed by its own clock alone")
	}
}

func TestABoxThatIsUnsureOfTheTimeRefusesALinkThatMayHaveExpired(t *testing.T) {
	g, n := newGate()
	link := signed(t, g, "paid")
	n.lag = 4 * time.Second
	n.now = n.now.Add(time.Hour - 5*time.Second)
	if err := g.Admit("paid/a", link); err != nil {
		t.Errorf("a link that is surely good: %v", err)
	}
	n.now = n.now.Add(2 * time.Second)
	if err := g.Admit("paid/a", link); !errors.Is(err, api.ErrUndated) {
		t.Errorf("a link that may have expired: %v", err)
	}
}

func TestALinkWithAnyCharacterChangedOrFromAnotherNetworkIsRefused(t *testing.T) {
	g, _ := newGate()
	good := signed(t, g, "paid/").RawQuery
	for i := range good {
		for _, forged := range []string{good[:i], good[:i] + string(good[i]^1) + good[i+1:], good[:i] + "\n" + good[i:]} {
			if g.Admit("paid/a", api.Proof{RawQuery: forged}) == nil {
				t.Fatalf("%q was admitted", forged)
			}
		}
	}
	if other, _ := newGate(); other.Admit("paid/a", api.Proof{RawQuery: good}) == nil {
		t.Error("another network's link was admitted")
	}
}

func TestAPlaylistsCookieGoesToTheFolderThatWasSigned(t *testing.T) {
	g, _ := newGate()
	link := signed(t, g, "paid/day 1/fin")
	const name = "paid/day 1/final/index.m3u8"
	for atHost, want := range map[bool]string{false: "/paid/day%201/", true: "/day%201/"} {
		if err := g.Admit(name, link); err != nil {
			t.Fatal(err)
		}
		cookie, err := http.ParseSetCookie(g.Cookie(link.RawQuery, atHost))
		if err != nil || cookie.Path != want {
			t.Fatalf("the cookie is %v (%v), and should go to %s", cookie, err, want)
		}
		proof := api.Proof{Cookies: "a=b; " + cookie.Name + "=" + cookie.Value}
		if g.Admit("paid/day 1/final/7.ts", proof) != nil || g.Admit("paid/day 1/semi/7.ts", proof) == nil {
			t.Error("the cookie does not cover just what the link does")
		}
	}
}

func TestAPlaylistsCookieStopsShortOfAFolderThatClientsSpellInTwoWays(t *testing.T) {
	for _, folder := range []string{"women's", "final (2027)", "a;b", "[hd]", "x+y", "café", "決勝"} {
		g, _ := newGate()
		prefix := "paid/cup/" + folder + "/hls/"
		link := signed(t, g, prefix)
		if err := g.Admit(object.Name(prefix+"index.m3u8"), link); err != nil {
			t.Fatal(err)
		}
		cookie, err := http.ParseSetCookie(g.Cookie(link.RawQuery, false))
		if err != nil || cookie.Path != "/paid/cup/" {
			t.Errorf("the cookie for %s is %v (%v)", prefix, cookie, err)
		}
	}
}

func TestAPlayerMayHaveACookieForEachOfManyPlaylists(t *testing.T) {
	g, _ := newGate()
	var jar []string
	for episode := range 3 * maxCookies {
		prefix := fmt.Sprintf("paid/show/ep%02d", episode)
		text, _ := inQuery(signed(t, g, prefix).RawQuery)
		jar = append(jar, cookiePrefix+"x="+text)
		if err := g.Admit(object.Name(prefix+"-0.ts"), api.Proof{Cookies: strings.Join(jar, "; ")}); err != nil {
			t.Fatalf("episode %d: %v", episode, err)
		}
	}
	err := g.Admit("paid/show/finale.ts", api.Proof{Cookies: strings.Join(jar, "; ")})
	if err == nil || object.AsRefusal(err).Reason != object.Forbidden {
		t.Errorf("a name that none covers: %v", err)
	}
}

type readerFunc func() (api.Answer, error)

func (f readerFunc) Open(context.Context, api.Query) (api.Answer, error) { return f() }

func TestABoxThatHearsOfTheSettingDuringAReadGivesNothingAway(t *testing.T) {
	for _, outcome := range []error{nil, object.Refuse(object.NotFound, "no such name")} {
		g, n := newGate()
		n.public = true
		catchUp := readerFunc(func() (api.Answer, error) {
			n.public = false
			return api.Answer{First: []byte("secret")}, outcome
		})
		answer, err := g.Guard(catchUp, nil).Open(t.Context(), api.Query{Name: "paid/a"})
		if err == nil || !strings.Contains(err.Error(), "is private") || answer.First != nil {
			t.Errorf("it answered %q, %v", answer.First, err)
		}
	}
}

func TestNorDoesOneThatHearsThatALinkHasEnded(t *testing.T) {
	g, n := newGate()
	catchUp := readerFunc(func() (api.Answer, error) {
		n.now = n.now.Add(2 * time.Hour)
		n.position = 7
		return api.Answer{First: []byte("secret")}, nil
	})
	noModule := func(context.Context, object.Record, api.Spelling) (bool, error) { return false, nil }
	if answer, err := g.Guard(catchUp, noModule).Open(t.Context(), api.Query{Name: "paid/a", Proof: signed(t, g, "paid/")}); err == nil {
		t.Errorf("it answered %q", answer.First)
	}
}

// On its way to the lender's position, the box passes through a time when the bucket was public.
func TestNorDoesOneThatWasLentASecret(t *testing.T) {
	g, n := newGate()
	n.public = true
	lent := readerFunc(func() (api.Answer, error) { return api.Answer{First: []byte("secret"), Private: true}, nil })
	if answer, err := g.Guard(lent, nil).Open(t.Context(), api.Query{Name: "paid/a"}); err == nil {
		t.Errorf("it answered %q", answer.First)
	}
}

func BenchmarkGuard(b *testing.B) {
	g, n := newGate()
	reader := g.Guard(readerFunc(func() (api.Answer, error) { return api.Answer{}, nil }), func(context.Context, object.Record, api.Spelling) (bool, error) { return false, nil })
	q := api.Query{Name: "paid/final/7.ts", Proof: signed(b, g, "paid/final/")}
	for name, public := range map[string]bool{"public": true, "signed": false} {
		b.Run(name, func(b *testing.B) {
			for n.public = public; b.Loop(); {
				reader.Open(b.Context(), q)
			}
		})
	}
}

func TestARefusalIsMarkedStaleOnlyByABoxThatIsOutOfTouch(t *testing.T) {
	g, _ := newGate()
	for _, isFresh := range []bool{true, false} {
		g.cfg.Fresh = func(context.Context) bool { return isFresh }
		_, err := g.Guard(nil, nil).Open(t.Context(), api.Query{Name: "paid/a"})
		if refusal := object.AsRefusal(err); refusal.Reason != object.Unauthenticated || refusal.Stale == isFresh {
			t.Errorf("fresh: %t, and the refusal is %+v", isFresh, *refusal)
		}
	}
}

func TestABoxThatIsCatchingUpRefusesNoReadByASettingThatHasEnded(t *testing.T) {
	for _, catchesUp := range []bool{true, false} {
		g, n := newGate()
		g.cfg.Regained = func(context.Context) error {
			n.public = catchesUp
			if catchesUp {
				return nil
			}
			return object.ErrTooFarBehind
		}
		_, err := g.Guard(apitest.New(), nil).Open(t.Context(), api.Query{Name: "paid/a"})
		want := map[bool]object.Reason{true: object.NotFound, false: object.NotNow}[catchesUp]
		if object.AsRefusal(err).Reason != want {
			t.Errorf("caught up: %t, and the read got %v", catchesUp, err)
		}
	}
}

// A tooLate reader can't vouch for its box's settings, and notes which names it is asked about.
type tooLate struct {
	spent   time.Duration
	refusal error
	asked   []object.Name
}

func (r *tooLate) Open(_ context.Context, q api.Query) (api.Answer, error) {
	r.asked = append(r.asked, q.Name)
	r.spent = q.Spent
	return api.Answer{}, r.refusal
}

func TestABoxThatKnowsItsSettingsToBeOldCallsNoNamePrivateAndAsksAboutNone(t *testing.T) {
	g, _ := newGate()
	g.cfg.Fresh = func(context.Context) bool { return false }
	for _, refusal := range []error{object.ErrTooFarBehind, object.Refuse(object.NotNow, "too many reads are waiting")} {
		next := &tooLate{refusal: refusal}
		_, err := g.Guard(next, nil).Open(t.Context(), api.Query{Name: "paid/a", IsResolved: true})
		if object.AsRefusal(err).Reason != object.NotNow || len(next.asked) != 1 || next.asked[0] != "paid/" {
			t.Errorf("it asked about %v, and gave %v", next.asked, err)
		}
	}
}

func TestAReadThatAnExcerptRefusesNeedsNoSecondExcerptAndNoSecondWait(t *testing.T) {
	g, _ := newGate()
	x := &object.Excerpt{Topic: object.Topic{Name: "paid/a"}}
	x.Terms.Buckets = []object.BucketTerms{{Name: "paid", Settings: object.Bucket{Private: true}}}
	next := new(tooLate)
	_, err := g.Guard(next, nil).Open(t.Context(), api.Query{Name: "paid/a", IsResolved: true, Excerpt: x, Spent: 8 * time.Second})
	if object.AsRefusal(err).Reason != object.Unauthenticated || len(next.asked) != 1 || next.asked[0] != "paid/a" || next.spent != 8*time.Second {
		t.Errorf("it asked about %v, as if after %v, and gave %v", next.asked, next.spent, err)
	}
}
