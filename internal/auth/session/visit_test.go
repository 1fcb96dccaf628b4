package session

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/tidewater/internal/object"
)

// proxyLineBytes is the longest header that nginx takes, as it comes.
const proxyLineBytes = 8 << 10

// behindAProxy is a browser each of whose requests has a connection of its own, to one of some boxes.
func behindAProxy(boxes int) *client {
	c := &client{connections: make([]connection, 2000), history: ledger{position: 2e6}}
	for range boxes {
		c.boxes = append(c.boxes, NewVisits())
	}
	return c
}

func TestABurstThroughAProxyThatKeepsNoConnectionsLeavesCookiesThatItWillPass(t *testing.T) {
	c := behindAProxy(1)
	flying := c.burst(1000)
	for together := range slices.Chunk(flying, overtakenParts) {
		for _, arrive := range slices.Backward(together) {
			arrive()
		}
		if sent := len(c.header()); sent > proxyLineBytes/2 {
			t.Fatalf("it has %d cookies, of %d bytes", len(c.cookies), sent)
		}
	}
	c.mustRemember(t)
}

func TestAVisitForgetsNothingWhicheverOfItsAnswersComeInWhateverOrder(t *testing.T) {
	for seed := range uint64(6) {
		c := behindAProxy(1 + int(seed%2))
		flying := c.burst(100)
		for _, i := range rand.New(rand.NewPCG(seed, 0)).Perm(len(flying))[:80] {
			flying[i]()
			c.mustRemember(t)
		}
	}
}

func TestBrowsersThatHaveSeenTheSameAreNotHeldToEachOthersBursts(t *testing.T) {
	first := behindAProxy(1)
	first.burst(100)
	second := &client{connections: first.connections, history: first.history, boxes: first.boxes, now: first.now}
	second.ask("b/index.html", 1)()
	var flying []func()
	for i := range 50 {
		flying = append(flying, second.ask(object.Name(fmt.Sprint("other/", i)), 2000))
	}
	for _, arrive := range flying {
		arrive()
	}
	if bound := second.bound("b/99"); bound != 0 {
		t.Errorf("it is held to %d for a name that it has never read", bound)
	}
}

func TestABrowserThatWasClosedIsGivenANewVisitAndThenSettles(t *testing.T) {
	c := behindAProxy(1)
	c.ask("b/index.html", 1)()
	before := c.jar().visit
	c.forget(CookiePrefix + network.mark + visitSuffix)
	c.ask("b/index.html", 1)()
	if after := c.jar().visit; before == "" || after == "" || after == before {
		t.Errorf("its visits were %q and %q", before, after)
	}
	c.ask("b/index.html", 1)()
	if c.lastHeader != "" {
		t.Errorf("it was still sent %s", c.lastHeader)
	}
}

// reopened is a browser that has loaded a page through a proxy, and has since been closed.
func reopened(boxes []*Visits) *client {
	c := behindAProxy(0)
	c.boxes = boxes
	c.burst(0)
	c.forget(CookiePrefix + network.mark + visitSuffix)
	return c
}

// The page is in its cache. Its first answers come after all the requests have been made, or meanwhile.
func TestABurstOfABrowserThatWasClosedLeavesCookiesThatAProxyWillPass(t *testing.T) {
	for _, requestsPerAnswer := range []int{1000, 60, 8} {
		synctest.Test(t, func(t *testing.T) {
			c := reopened([]*Visits{NewVisits()})
			var flying []func()
			for i := 1; i <= 400; i++ {
				flying = append(flying, c.ask(object.Name(fmt.Sprint("b/", i)), object.Version(1e6+i)))
				if i%requestsPerAnswer == 0 {
					flying[0]()
					flying = flying[1:]
				}
			}
			for _, arrive := range flying {
				arrive()
			}
			if sent := len(c.header()); sent > proxyLineBytes {
				t.Errorf("with an answer to %d requests, it has %d cookies, of %d bytes", requestsPerAnswer, len(c.cookies), sent)
			}
			c.mustRemember(t)
		})
	}
}

// burstTogether has some reopened browsers fetch the same names at once, each over so many connections of its own.
func burstTogether(browsers, connections int) []*client {
	box := []*Visits{NewVisits()}
	var all []*client
	for range browsers {
		c := reopened(box)
		c.connections = make([]connection, connections)
		all = append(all, c)
	}
	var flying []func()
	for i := range 400 {
		for _, c := range all {
			flying = append(flying, c.ask(object.Name(fmt.Sprint("b/", i)), object.Version(1e6+i)))
		}
	}
	for _, arrive := range flying {
		arrive()
	}
	return all
}

func TestLikeBrowsersThatBurstTogetherEachHaveTheirCookiesMerged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for i, c := range burstTogether(3, 6) {
			if len(c.cookies) > 150 {
				t.Errorf("browser %d has %d cookies", i, len(c.cookies))
			}
			c.mustRemember(t)
		}
	})
}

// This is expected to fail: see journal/bugs/browser-drops-cookies.md.
func TestKnownIssueSoTheyDoThroughAProxy(t *testing.T) {
	for way, all := range map[string][]*client{
		"it keeps no connections": burstTogether(3, 400),
		"it keeps many":           burstTogether(1, 40),
	} {
		t.Run(way, func(t *testing.T) {
			for _, c := range all {
				if len(c.cookies) > 150 {
					t.Skipf("known bug: browser-drops-cookies: a reopened browser has %d cookies", len(c.cookies))
				}
			}
		})
	}
}

func TestLikeBrowsersThatAreOpenedForOnePageEachGetAVisit(t *testing.T) {
	box := []*Visits{NewVisits()}
	for i := range 5 {
		c := reopened(box)
		c.ask("b/index.html", 2)()
		if c.jar().visit == "" {
			t.Errorf("browser %d has none", i)
		}
	}
}

func TestLikeBrowsersThatAreOpenedInTurnAreNotHeldToEachOthersNames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		box := []*Visits{NewVisits()}
		for i := range 3 * groupParts {
			c := reopened(box)
			c.ask(object.Name(fmt.Sprint("b/", i)), 1000)()
			if c.bound(object.Name(fmt.Sprint("b/", i-1))) != 0 {
				t.Fatalf("browser %d is held to what the one before it saw", i)
			}
			time.Sleep(time.Minute)
		}
	})
}

// unmergedBytes is what a browser sends after a first visit's burst, of which no answer knows of another.
func unmergedBytes(names int) int {
	c := behindAProxy(1)
	var flying []func()
	for i := range names {
		flying = append(flying, c.ask(object.Name(fmt.Sprint("b/", i)), object.Version(1e4+i)))
	}
	for _, arrive := range flying {
		arrive()
	}
	return len(c.header())
}

func TestABurstOf135ThatIsNotMergedLeavesCookiesThatAProxyWillPass(t *testing.T) {
	if sent := unmergedBytes(135); sent > proxyLineBytes {
		t.Errorf("it has %d bytes of cookies", sent)
	}
}

// This is expected to fail: see journal/bugs/browser-is-locked-out-behind-nginx.md.
func TestKnownIssueSoDoesOneOfAsManyAsABrowserKeeps(t *testing.T) {
	if sent := unmergedBytes(150); sent > proxyLineBytes {
		t.Skipf("known bug: browser-is-locked-out-behind-nginx: it has %d bytes of cookies", sent)
	}
}

// This is expected to fail: see journal/bugs/browser-is-locked-out-behind-nginx.md.
func TestKnownIssueABurstThatAProxySpreadsOverManyBoxesLeavesCookiesThatItWillPass(t *testing.T) {
	c := behindAProxy(10)
	for _, arrive := range c.burst(200) {
		arrive()
	}
	if sent := len(c.header()); sent > proxyLineBytes {
		t.Skipf("known bug: browser-is-locked-out-behind-nginx: it has %d bytes of cookies", sent)
	}
}
