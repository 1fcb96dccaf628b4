package session

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

// poll follows three names that are often published, one request at a time.
func (c *client) poll(reads int) {
	for i := range reads {
		c.ask(object.Name(fmt.Sprint("live/", i%3)), object.Version(1+i))()
	}
}

// mustRemember fails unless every box would hold the client to what it has seen, or refuse it.
func (c *client) mustRemember(t *testing.T) {
	t.Helper()
	jar := c.jar()
	if jar.IsCutShort() {
		return
	}
	for name, saw := range c.saw {
		if c.bound(name) < saw {
			t.Fatalf("after %d requests it may be given an older version of %s", c.now, name)
		}
	}
}

func TestAJarThatBringsEndedPartsBackAndLeavesCookiesOutForgetsNothing(t *testing.T) {
	c := &client{isCurl: true}
	c.browse(t, rand.New(rand.NewPCG(1, 0)), 1, 1000)
	if kept := len(strings.Join(c.cookies, "; ")); kept > 12<<10 {
		t.Errorf("its file has grown to %d bytes", kept)
	}
}

func TestAJarThatBringsEndedPartsBackNeverHasMoreCookiesThanCurlSends(t *testing.T) {
	const sentCookies = 150 // beyond that, curl leaves some out whatever their names
	for names := 1; names <= 20; names++ {
		c := &client{isCurl: true}
		for i := range 400 {
			c.ask(object.Name(fmt.Sprint("b/", i%names)), object.Version(1+i))()
		}
		if len(c.cookies) > sentCookies/2 {
			t.Errorf("following %d names, it has come to %d cookies", names, len(c.cookies))
		}
		for name, saw := range c.saw {
			if c.bound(name) < saw {
				t.Errorf("following %d names, it may be given an older version of %s", names, name)
			}
		}
	}
}

func TestAJarThatBringsEndedPartsBackMayHaveManyRequestsInFlight(t *testing.T) {
	for polls := 0; polls <= 400; polls += 7 {
		c := &client{isCurl: true}
		c.poll(polls)
		var flying []func()
		for i := range 12 {
			flying = append(flying, c.askAmidOthers(object.Name(fmt.Sprint("b/", i)), object.Version(1000+i)))
		}
		for _, arrive := range flying {
			arrive()
		}
		c.mustRemember(t)
		if c.refused != 0 {
			t.Errorf("after %d polls it was refused %d times", polls, c.refused)
		}
	}
}

func TestACurlThatSendsOneRequestAtATimeIsHeldOnlyToWhatItHasSeen(t *testing.T) {
	c := &client{isCurl: true, history: ledger{position: 1e6}}
	for i := range 3000 {
		c.ask(object.Name(fmt.Sprint("live/", i%40)), object.Version(1+i))()
	}
	if bound := c.bound("menus/today"); bound != 0 {
		t.Errorf("a box that is behind %d would refuse it a name that it has never read", bound)
	}
}

func TestACurlWithFiftyRequestsAlwaysInFlightForgetsNothingAndIsNotRefused(t *testing.T) {
	for seed := range uint64(5) {
		random := rand.New(rand.NewPCG(seed, 0))
		c := &client{isCurl: true}
		c.poll(random.IntN(100))
		var flying []func()
		for i := range 600 {
			c.history = ledger{position: object.Version(10_000 + i)} // which other publishers keep moving
			flying = append(flying, c.askAmidOthers(object.Name(fmt.Sprint("b/", i)), object.Version(1000+i)))
			if len(flying) == 50 {
				flying[0]()
				flying = flying[1:]
			}
			if i%25 == 0 {
				c.mustRemember(t)
			}
		}
		if c.refused != 0 {
			t.Errorf("seed %d: it was refused %d times", seed, c.refused)
		}
	}
}

func TestACurlThatLeavesCookiesOutIsRefusedUntilItHasRoom(t *testing.T) {
	c := &client{isCurl: true}
	var flying []func()
	for i := range 300 {
		flying = append(flying, c.askAmidOthers(object.Name(fmt.Sprint("b/", i)), object.Version(1000+i)))
	}
	for _, arrive := range flying {
		arrive()
	}
	for range 10 {
		c.mustRemember(t)
		c.ask("b/0", 1000)()
		c.wait(requestsInASecond)
	}
	if jar := c.jar(); c.refused == 0 || jar.IsCutShort() {
		t.Errorf("it was refused %d times, and has %d cookies", c.refused, len(c.cookies))
	}
}

func TestACurlThatGivesAnotherNameIsFoundOutOnce(t *testing.T) {
	c := &client{isCurl: true, agent: "Mozilla/5.0"}
	for i := range 1000 {
		c.ask(object.Name(fmt.Sprint("b/", i%200)), object.Version(1+i))()
		if i%20 == 0 {
			c.mustRemember(t)
		}
	}
	if c.refused > 1 || len(c.cookies) > curlCrowdedCookies {
		t.Errorf("it was refused %d times, and has %d cookies", c.refused, len(c.cookies))
	}
}

// A box of an earlier build understands the whole, and not the part that covers every name.
func TestTheWholeIsToldOfWhatOnlyTheSharedPositionCovered(t *testing.T) {
	var early Versions
	early.Note("a/first", 700)
	names := Jar{network: network}
	shared := table{width: 1}.with(everythingKey, 1024).join()
	c := &client{isCurl: true, cookies: []string{names.name("") + "=" + string(early), names.nameOf(shared) + "=" + string(shared)}}

	c.ask("b/fare", 1000)()
	if whole := c.jar().whole; whole.Highest() < 1000 {
		t.Errorf("the whole has seen nothing beyond %d", whole.Highest())
	}
}

// justRecovered is a ledger that gave up everything from 1000 on, and has had a few entries since. Its epoch begins as a real one does.
type justRecovered struct{ ledger }

func (justRecovered) Position() object.Version { return object.Opening(1) + 5 }

func (justRecovered) Recovered() bool { return true }

func (justRecovered) GivenUp(v object.Version) bool { return 1000 <= v && v < object.Opening(1) }

func (justRecovered) Opening(v object.Version) object.Version { return object.Opening(object.Epoch(v)) }

func (r justRecovered) Tenure(v object.Version) (from object.Version, id uint64) {
	if r.GivenUp(v) {
		return 0, 0
	}
	return ledger{position: r.Position(), elections: []object.Version{object.Opening(1)}}.Tenure(v)
}

func (c *client) mustHaveLostNothing(t *testing.T) {
	t.Helper()
	jar := c.jar()
	q := api.Query{Name: "other/name"}
	jar.Bound(&q)
	if q.SawLost {
		t.Errorf("it is refused every version below %d of a name that it has never read", q.MinVersion)
	}
}

func TestACrowdedCurlIsNotHeldToAPositionThatARecoveryGaveUp(t *testing.T) {
	c := &client{isCurl: true, history: justRecovered{}}
	var flying []func()
	for i := range curlCrowdedCookies {
		flying = append(flying, c.ask(object.Name(fmt.Sprint("b/", i)), object.Version(1+i)))
	}
	for _, arrive := range flying {
		arrive()
	}
	c.ask("b/index.html", 1)()
	c.mustRemember(t)
	c.mustHaveLostNothing(t)
}
