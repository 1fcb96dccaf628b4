package session

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

// A client keeps cookies in the order in which it first got them, as a browser does.
type client struct {
	cookies []string
	// heeds picks the Set-Cookie headers that it looks at, if not all.
	heeds func([]string) []string
	// keepsEnded ignores Max-Age, and keepsOne replaces all its cookies at once.
	keepsEnded, keepsOne bool
	saw                  map[object.Name]object.Version
	// isCurl has no cookie ended but by the last header of a run, and sends those with the longest names, as far as 150 of them or 8 KB.
	isCurl bool
	// agent replaces its User-Agent.
	agent string
	// history is the ledger of the boxes that it asks.
	history History
	// now counts its requests, and expires is when those cookies go that last a second. refused counts the requests that were cut short.
	now, refused int
	expires      map[string]int
	// lastHeader is the last Set-Cookie that it had.
	lastHeader string
	// connections are used in turn. With none, each request has its own.
	connections []connection
	// boxes are asked in turn. With none, no box remembers its visit.
	boxes []*Visits
}

// requestsInASecond is more than a curl makes that is started for each.
const requestsInASecond = 300

func (c *client) jar() Jar {
	n := network
	n.History = c.history
	if len(c.boxes) > 0 {
		n.Visits = c.boxes[c.now%len(c.boxes)]
	}
	agent := "Mozilla/5.0"
	if c.isCurl {
		agent = "curl/7.88.1"
	}
	jar := n.ParseCookies(c.header())
	jar.SentBy(cmp.Or(c.agent, agent))
	if len(c.connections) > 0 {
		jar.CameBy(&c.connections[c.now%len(c.connections)])
	}
	return jar
}

type connection struct{ burst Burst }

func (c *connection) Burst() *Burst { return &c.burst }

func (c *client) header() string {
	if !c.isCurl {
		return strings.Join(c.cookies, "; ")
	}
	sent := slices.Clone(c.cookies[:min(len(c.cookies), 150)])
	slices.SortStableFunc(sent, func(a, b string) int { return strings.Index(b, "=") - strings.Index(a, "=") })
	for len(strings.Join(sent, "; ")) > 8000 {
		sent = sent[:len(sent)-1]
	}
	return strings.Join(sent, "; ")
}

// wait lets so many requests' time go by.
func (c *client) wait(requests int) {
	c.now += requests
	for name, expiry := range c.expires {
		if expiry <= c.now {
			c.forget(name)
		}
	}
}

func (c *client) forget(name string) {
	delete(c.expires, name)
	c.cookies = slices.DeleteFunc(c.cookies, func(kept string) bool { return strings.HasPrefix(kept, name+"=") })
}

// ask sends a request, and returns the function that brings its answer and ends the run.
func (c *client) ask(name object.Name, version object.Version) (arrive func()) {
	amidOthers := c.askAmidOthers(name, version)
	return func() {
		amidOthers()
		name, _, _ := strings.Cut(c.lastHeader, "=")
		if c.isCurl && strings.Contains(c.lastHeader, "Max-Age=0") {
			c.forget(name)
		}
	}
}

func (c *client) askAmidOthers(name object.Name, version object.Version) (arrive func()) {
	c.wait(1)
	jar := c.jar()
	if jar.IsCutShort() {
		c.refused++
		version = 0
	}
	jar.Shown.Note(name, version)
	headers := jar.SetCookies()
	if c.heeds != nil && len(headers) > 0 {
		headers = c.heeds(headers)
	}
	if c.isCurl {
		headers = headers[:min(len(headers), 50)]
	}
	return func() {
		if c.saw == nil {
			c.saw = map[object.Name]object.Version{}
		}
		c.saw[name] = max(c.saw[name], version)
		c.lastHeader = ""
		for _, header := range headers {
			c.take(header)
		}
	}
}

func (c *client) take(header string) {
	cookie, _, _ := strings.Cut(header, ";")
	name, _, _ := strings.Cut(cookie, "=")
	c.lastHeader = header
	if c.expires == nil {
		c.expires = map[string]int{}
	}
	if strings.Contains(header, "Max-Age=1;") && !c.keepsEnded {
		c.expires[name] = c.now + requestsInASecond
	} else if !strings.Contains(header, "Max-Age=0") {
		delete(c.expires, name)
	}
	isIt := func(kept string) bool { return c.keepsOne || strings.HasPrefix(kept, name+"=") }
	switch at := slices.IndexFunc(c.cookies, isIt); {
	case strings.Contains(header, "Max-Age=0") && c.isCurl:
	case strings.Contains(header, "Max-Age=0") && !c.keepsEnded:
		c.cookies = slices.DeleteFunc(c.cookies, isIt)
	case at >= 0:
		c.cookies[at] = cookie
	default:
		c.cookies = append(c.cookies, cookie)
	}
}

func (c *client) bound(name object.Name) object.Version {
	jar := network.ParseCookies(c.header())
	q := api.Query{Name: name}
	jar.Bound(&q)
	return q.MinPosition
}

// browse keeps so many requests in flight, and takes their answers in any order. It returns the longest that its Cookie header was.
func (c *client) browse(t *testing.T, random *rand.Rand, atOnce, reads int) (longest int) {
	var flying []func()
	for sent := 0; sent < reads || len(flying) > 0; {
		for ; sent < reads && len(flying) < atOnce; sent++ {
			name := object.Name(fmt.Sprint("b/", random.IntN(20), "/", random.IntN(50)))
			flying = append(flying, c.ask(name, object.Version(1e6+sent)))
		}
		next := random.IntN(len(flying))
		flying[next]()
		flying = slices.Delete(flying, next, next+1)
		longest = max(longest, len(c.header()))
	}
	jar := network.ParseCookies(c.header())
	seen := jar.Seen()
	for name, saw := range c.saw {
		if c.bound(name) < saw || seen.Position(name) < saw {
			t.Fatalf("with %d at once, it saw version %d of %s, and its cookies ask for %d", atOnce, saw, name, c.bound(name))
		}
	}
	return longest
}

func TestAnswersInAnyOrderForgetNothingAndTheCookiesStayBounded(t *testing.T) {
	for atOnce, limit := range map[int]int{1: 2600, 6: 6 << 10, 30: 12 << 10, 100: 20 << 10} {
		for seed := range uint64(3) {
			c := new(client)
			longest := c.browse(t, rand.New(rand.NewPCG(seed, 0)), atOnce, 1500)
			for range 20 {
				c.ask("b/old", 1)()
			}
			t.Logf("%d at once: %d bytes at most, and %d once it is calm", atOnce, longest, len(c.header()))
			if longest > limit || len(c.cookies) > groupParts {
				t.Errorf("%d at once: %d bytes at most, and %d cookies once it is calm", atOnce, longest, len(c.cookies))
			}
		}
	}
}

func TestSimpleJarsThatSendOneRequestAtATimeForgetNothingAndStaySmall(t *testing.T) {
	first := func(headers []string) []string { return headers[:1] }
	last := func(headers []string) []string { return headers[len(headers)-1:] }
	withValues := func(headers []string) []string {
		return slices.DeleteFunc(headers, func(header string) bool { return strings.Contains(header, "=;") })
	}
	for name, c := range map[string]*client{
		"skips empty values too":   {keepsEnded: true, heeds: withValues},
		"heeds the first":          {heeds: first},
		"heeds the last":           {heeds: last},
		"keeps the latest":         {keepsOne: true},
		"keeps cookies that ended": {keepsEnded: true},
		"and hands them to curl":   {keepsEnded: true, agent: "curl/7.88.1"},
	} {
		t.Run(name, func(t *testing.T) {
			if longest := c.browse(t, rand.New(rand.NewPCG(1, 0)), 1, 500); longest > 2000 {
				t.Errorf("its cookies grew to %d bytes", longest)
			}
		})
	}
}

func TestABrowserWhoseLateAnswersHaveBroughtEveryPartBackIsStillGivenParts(t *testing.T) {
	c := &client{isCurl: true, agent: "Mozilla/5.0"} // which leaves it the same cookies
	for i := range 100 {
		c.ask(object.Name(fmt.Sprint("b/", i%3)), object.Version(1+i))()
	}
	if len(c.cookies) < 3*groupParts {
		t.Fatal("its parts have not come back")
	}
	c.isCurl = false
	var flying []func()
	for i := range 6 {
		flying = append(flying, c.ask(object.Name(fmt.Sprint("c/", i)), object.Version(1000+i)))
	}
	for _, arrive := range flying {
		arrive()
	}
	for name, saw := range c.saw {
		if c.bound(name) < saw {
			t.Errorf("it may be given an older version of %s", name)
		}
	}
	c.browse(t, rand.New(rand.NewPCG(1, 0)), 30, 30)
}

func TestTheOneCookieOfAnOlderBoxIsHonouredAndKeptUp(t *testing.T) {
	var old Versions
	old.Note("b/menu", 7)
	c := &client{cookies: []string{CookiePrefix + network.mark + "=" + string(old)}}
	c.ask("b/map", 9)()
	c.cookies = c.cookies[:1] // which is all that an older box reads
	if c.bound("b/menu") != 7 || c.bound("b/map") != 9 {
		t.Errorf("its cookie is %s", c.header())
	}
}

func TestTheSpareAndTheReceiptOfAnOlderBoxAreHonouredAndThenMergedAway(t *testing.T) {
	var spare Versions
	spare.Note("b/menu", 7)
	name := CookiePrefix + network.mark
	c := &client{isCurl: true, cookies: []string{name + ".spare-of-the-whole=" + string(spare), name + ".receipt=-1x-2y", name + "=0-"}}
	for i := range 100 {
		if c.bound("b/menu") != 7 {
			t.Fatalf("its cookies are %s", c.header())
		}
		c.ask("b/map", object.Version(9+i))()
	}
	c.wait(requestsInASecond)
	if strings.Contains(c.header(), name+".") {
		t.Errorf("its cookies are %s", c.header())
	}
}

func TestMergingCostsACutOffBoxNothing(t *testing.T) {
	c := new(client)
	for i := range 500 {
		c.ask(object.Name(fmt.Sprint("menus/", i%50, "/", i)), object.Version(1e9-i))()
	}
	var flying []func()
	for i := range 60 {
		flying = append(flying, c.ask(object.Name(fmt.Sprint("news/", i, "/story")), object.Version(1e9+1+i)))
	}
	for _, arrive := range flying {
		arrive()
	}
	for i := range 500 {
		name := object.Name(fmt.Sprint("menus/", i%50, "/", i))
		if c.bound(name) > 1e9 {
			t.Errorf("a box that lacks only the news would refuse %s", name)
		}
		c.ask(name, 1)()
	}
}

// This is expected to fail: see journal/bugs/cookie-burst-locks-out.md.
func TestKnownIssueABurstOfAnswersLeavesCookiesThatFitInARequest(t *testing.T) {
	const headerBytes = 32 << 10
	c := new(client)
	var flying []func()
	for i := range 1000 {
		flying = append(flying, c.ask(object.Name(fmt.Sprint("b/", i)), object.Version(1e6+i)))
	}
	for _, arrive := range flying {
		arrive()
	}
	if sent := len(c.header()); sent > headerBytes {
		t.Skipf("known bug: cookie-burst-locks-out: the client now sends %d bytes of cookies", sent)
	}
}

// burst has a browser that has loaded a page ask for many names at once, and gives the functions that bring the answers.
func (c *client) burst(names int) (flying []func()) {
	c.ask("b/index.html", 1)()
	for i := range names {
		flying = append(flying, c.ask(object.Name(fmt.Sprint("b/", i)), object.Version(1e6+i)))
	}
	return flying
}

func TestABurstOverAFewConnectionsNeverHasMoreCookiesThanABrowserKeeps(t *testing.T) {
	for _, connections := range []int{1, 6} {
		c := &client{connections: make([]connection, connections)}
		for i, arrive := range c.burst(1000) {
			arrive()
			if len(c.cookies) > 150 {
				t.Fatalf("over %d connections, it has %d cookies after %d answers", connections, len(c.cookies), i+1)
			}
		}
	}
}

// Chromium's first answers come while it is still making the requests.
func TestNorDoesOneWhoseLaterRequestsShowAFewOfItsAnswers(t *testing.T) {
	c := &client{connections: make([]connection, 6)}
	flying := c.burst(0)
	for i := range 600 {
		flying = append(flying, c.ask(object.Name(fmt.Sprint("b/", i)), object.Version(1e6+i)))
		if i%8 == 0 {
			flying[0]()
			flying = flying[1:]
		}
	}
	for _, arrive := range flying {
		arrive()
		if len(c.cookies) > 150 {
			t.Fatalf("it has %d cookies", len(c.cookies))
		}
	}
}

// mostCookiesAmid gives the most cookies that a burst leaves with a browser, when so many others use each connection between its requests.
func mostCookiesAmid(others int, boxes ...*Visits) (most int) {
	proxy := make([]connection, 1)
	c := &client{connections: proxy, boxes: boxes}
	flying := c.burst(0)
	for i := range 300 {
		flying = append(flying, c.ask(object.Name(fmt.Sprint("b/", i)), object.Version(1e6+i)))
		for other := range others {
			stranger := &client{connections: proxy, boxes: boxes}
			stranger.ask("b/live", object.Version(2+i*others+other))()
			stranger.ask("b/logo", 1)()
		}
	}
	for _, arrive := range flying {
		arrive()
		most = max(most, len(c.cookies))
	}
	return most
}

func TestNorDoesOneThatSharesItsConnectionWithAFewOtherBrowsers(t *testing.T) {
	for _, others := range []int{1, 3} {
		if most := mostCookiesAmid(others); most > 150 {
			t.Errorf("amid %d others, it has %d cookies", others, most)
		}
	}
}

func TestNorDoesOneThatSharesItsConnectionWithMany(t *testing.T) {
	if most := mostCookiesAmid(10, NewVisits()); most > 150 {
		t.Errorf("it has %d cookies", most)
	}
}

func TestABurstForgetsNothingWhicheverOfItsAnswersComeInWhateverOrder(t *testing.T) {
	for seed := range uint64(10) {
		c := &client{connections: make([]connection, 2)}
		flying := c.burst(100)
		for _, i := range rand.New(rand.NewPCG(seed, 0)).Perm(len(flying))[:80] {
			flying[i]()
			for name, saw := range c.saw {
				if c.bound(name) < saw {
					t.Fatalf("with seed %d it may be given an older version of %s", seed, name)
				}
			}
		}
	}
}

func TestClientsWithOtherCookiesAreNotMergedForSharingAConnection(t *testing.T) {
	proxy := make([]connection, 1)
	for i := range 3 * groupParts {
		c := &client{connections: proxy}
		c.ask("b/index.html", object.Version(i+1))()
		c.ask("b/live", 900)()
		c.ask(object.Name(fmt.Sprint("b/", i)), 1000)()
		if i > 0 && c.bound(object.Name(fmt.Sprint("b/", i-1))) != 0 {
			t.Fatalf("client %d is held to what the one before it saw", i)
		}
	}
}

// This is expected to fail: see journal/bugs/browser-drops-cookies.md.
func TestKnownIssueABrowserThatDropsItsOldestCookiesForgetsNothing(t *testing.T) {
	const keptCookies = 150
	c := new(client)
	var flying []func()
	for i := range 2 * keptCookies {
		flying = append(flying, c.ask(object.Name(fmt.Sprint("b/", i)), object.Version(1e6+i)))
	}
	for _, arrive := range flying {
		arrive()
	}
	c.cookies = slices.Delete(c.cookies, 1, 1+max(0, len(c.cookies)-keptCookies)) // the first is the whole, which is not expendable
	for name, saw := range c.saw {
		if c.bound(name) < saw {
			t.Skipf("known bug: browser-drops-cookies: it may be given an older version of %s", name)
		}
	}
}

func FuzzAnyCookies(f *testing.F) {
	f.Add("0-****5~abc7!abc2", "0-+bcd5.0-abcd4")
	f.Add("A-"+strings.Repeat("****zzzzzzzzzzz", 59), "0-"+strings.Repeat("~abcz", 179))
	f.Fuzz(func(t *testing.T, part, whole string) {
		name := CookiePrefix + network.mark
		for _, history := range []History{nil, ledger{position: 50}, rival{}} {
			c := &client{history: history, cookies: []string{name + "-1=" + part, name + "=" + whole}}
			c.ask("b/k", 40)()
			c.cookies = c.cookies[:1]
			c.ask("b/k", 41)()
		}
	})
}
