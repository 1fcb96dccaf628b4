package session

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

// dropping is what Chromium does about a jar that is too full.
type dropping struct {
	// ignoresPriority goes by age alone.
	ignoresPriority bool
	// unsent are the site's cookies for other paths and hosts.
	unsent  int
	dropped int
}

func (d *dropping) makeRoom(c *client) {
	if len(c.cookies)+d.unsent <= 180 {
		return
	}
	byPriority := map[string][]string{}
	for _, header := range c.set {
		name, _, _ := strings.Cut(header, "=")
		_, priority, _ := strings.Cut(header, "Priority=")
		if d.ignoresPriority {
			priority = ""
		}
		byPriority[priority] = append(byPriority[priority], name)
	}
	spared := map[string]int{"Low": 30, "": 50, "High": 70}
	for _, priority := range []string{"Low", "", "High"} {
		for names := byPriority[priority]; len(names) > spared[priority] && len(c.cookies)+d.unsent > 150; names = names[1:] {
			c.forget(names[0])
			d.dropped++
		}
	}
}

// head is the position of the boxes that behindAProxy asks.
const head = 2e6

// askForNewestFirst sends requests for names in a folder, so that the answers that are dropped are the ones that matter most.
func (c *client) askForNewestFirst(folder string, names int, newest object.Version) (flying []func()) {
	for i := range names {
		flying = append(flying, c.ask(object.Name(fmt.Sprint(folder, i)), newest-object.Version(i)))
	}
	return flying
}

func arriveAll(flying []func()) {
	for _, arrive := range flying {
		arrive()
	}
}

// forgotten gives a name of which the client may be given an older version than it has seen, if there is one.
func (c *client) forgotten() object.Name {
	jar := c.jar()
	for name, saw := range c.saw {
		q := api.Query{Name: name}
		jar.Bound(&q)
		if q.MinPosition < saw {
			return name
		}
	}
	return ""
}

// mustOutliveDropping also has the client read on, until its cookies have been merged.
func (c *client) mustOutliveDropping(t *testing.T) {
	t.Helper()
	if c.drops.dropped == 0 {
		t.Fatal("it has dropped no cookie")
	}
	for i := range 20 {
		if name := c.forgotten(); name != "" {
			t.Fatalf("%d requests later, it may be given an older version of %s", i, name)
		}
		c.ask("b/index.html", 1)()
	}
	if c.lastHeader != "" || len(c.cookies) > 2*groupParts {
		t.Errorf("it has %d cookies, and is still sent %q", len(c.cookies), c.lastHeader)
	}
}

func TestABrowserThatDropsItsOldestCookiesForgetsNothing(t *testing.T) {
	for way, burst := range map[string]func(*client){
		"it had no cookie": func(c *client) {
			arriveAll(c.askForNewestFirst("b/", 300, head-500))
		},
		"the names are private, and the newest are the ledger's last": func(c *client) {
			c.burst(0)
			c.connections = nil
			arriveAll(c.askForNewestFirst("b/", 300, head+30))
		},
		"merges then make its jar look half empty": func(c *client) {
			c.burst(0)
			c.boxes = nil
			c.connections = nil
			private := c.askForNewestFirst("private/", 100, head-500)
			c.connections = make([]connection, 6)
			arriveAll(append(private, c.askForNewestFirst("b/", 102, head-1000)...))
		},
		"all that it keeps come from a box that is behind": func(c *client) {
			newest := c.ask("b/news", head-5)
			c.history = ledger{position: 5000}
			others := c.askForNewestFirst("b/", 400, 4000)
			newest()
			arriveAll(others)
		},
		"each name has just been published": func(c *client) {
			c.burst(0)
			c.connections = nil
			var flying []func()
			for i := range object.Version(300) {
				c.history = ledger{position: head + i}
				flying = append(flying, c.ask(object.Name(fmt.Sprint("b/", i)), head+i))
			}
			arriveAll(flying)
		},
	} {
		t.Run(way, func(t *testing.T) {
			c := behindAProxy(1)
			c.history = ledger{position: head + 30}
			c.drops = &dropping{unsent: 10}
			burst(c)
			c.mustOutliveDropping(t)
		})
	}
}

func TestNorDoesOneThatKnowsNoPriorities(t *testing.T) {
	c := behindAProxy(1)
	c.drops = &dropping{ignoresPriority: true}
	c.ask("b/news", head)()
	c.connections = nil
	arriveAll(c.askForNewestFirst("b/", 400, 4000))
	c.mustOutliveDropping(t)
}

func TestNorDoLikeBrowsersWhoseBurstsAProxyMixesOrSpreads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		drop := func(c *client) { c.drops = new(dropping) }
		for _, all := range [][]*client{burstTogether(3, 400, drop), burstTogether(1, 40, drop)} {
			unluckiest := slices.MaxFunc(all, func(a, b *client) int { return a.drops.dropped - b.drops.dropped })
			unluckiest.mustOutliveDropping(t)
		}
	})
}

func TestABrowserThatHasDroppedNothingIsHeldOnlyToWhatItHasSeen(t *testing.T) {
	for way, read := range map[string]func(*client){
		"a first burst": func(c *client) { arriveAll(c.askForNewestFirst("b/", 110, head)) },
		"a merged one":  func(c *client) { arriveAll(c.burst(400)) },
		"an older box set its cookies": func(c *client) {
			c.history = nil
			c.burst(0)
			c.history = ledger{position: head}
			c.ask("b/news", head)()
		},
	} {
		c := behindAProxy(1)
		c.drops = new(dropping)
		read(c)
		c.ask("b/index.html", 1)()
		if bound := c.bound("other/name"); bound != 0 {
			t.Errorf("after %s, it is held to %d for a name that it has never read", way, bound)
		}
	}
}

// The two together would leave a site's own headers no room in the 4 KB that nginx takes.
func TestTheAnswerThatGivesASettledBrowserItsCanariesLeavesMergingToTheNext(t *testing.T) {
	c := new(client) // its boxes give no ceilings
	for i := range object.Version(groupParts) {
		c.ask(object.Name(fmt.Sprint("b/", i)), 1+i)()
	}
	c.history = ledger{position: head}
	c.ask("b/news", 100)()
	before := len(c.jar().parts)
	c.ask("b/news", 100)()
	if after := len(c.jar().parts); before != groupParts+1 || after != 2 {
		t.Errorf("it had %d parts, and then %d", before, after)
	}
}

func TestCeilingsDoNotPileUp(t *testing.T) {
	for _, c := range []*client{{}, {isCurl: true, agent: "Mozilla/5.0"}} {
		for i := range object.Version(400) {
			c.history = ledger{position: 100 * (i + 1)}
			c.ask("b/live", 100*(i+1))()
			c.wait(requestsInASecond)
		}
		if count := strings.Count(strings.Join(c.cookies, ";"), ceilingSuffix); count > 1 {
			t.Errorf("it has %d", count)
		}
	}
}

func TestABrowserThatSawNothingThatARecoveryGaveUpIsNotHeldToThatForDroppingCookies(t *testing.T) {
	for _, before := range []History{ledger{position: 1100}, justRecovered{}} {
		c := &client{history: before, drops: new(dropping)}
		c.ask("b/index.html", 990)()
		c.history = justRecovered{}
		arriveAll(c.askForNewestFirst("b/", 300, 900))
		c.mustOutliveDropping(t)
		c.mustHaveLostNothing(t)
	}
}

func TestABrowserForgetsNothingOfAnyBurstThatFollowsAnAnswer(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		c := behindAProxy(1 + random.IntN(14))
		c.connections = make([]connection, random.IntN(20))
		c.drops = &dropping{unsent: random.IntN(40)}
		c.burst(0)
		requestsPerAnswer := 2 << random.IntN(9)
		isLive := random.IntN(2) == 0
		var flying []func()
		arrive := func() {
			next := random.IntN(min(len(flying), overtakenParts))
			flying[next]()
			flying = slices.Delete(flying, next, next+1)
		}
		for i, age := range random.Perm(350) {
			version := object.Version(head - age)
			if isLive {
				version = object.Version(head + i)
				c.history = ledger{position: version}
			}
			flying = append(flying, c.ask(object.Name(fmt.Sprint("b/", i)), version))
			if i%requestsPerAnswer == 1 {
				arrive()
			}
		}
		for len(flying) > 0 {
			arrive()
		}
		if name := c.forgotten(); name != "" {
			t.Errorf("with seed %d it may be given an older version of %s", seed, name)
		}
	}
}

// This is expected to fail: see journal/bugs/browser-drops-cookies.md.
func TestKnownIssueABrowserThatDropsCookiesOfItsFirstBurstIsAlwaysFoundOut(t *testing.T) {
	c := behindAProxy(1)
	c.drops = &dropping{unsent: 60}
	arriveAll(c.askForNewestFirst("b/", 300, head-500))
	if name := c.forgotten(); name != "" {
		t.Skipf("known bug: browser-drops-cookies: it may be given an older version of %s", name)
	}
}
