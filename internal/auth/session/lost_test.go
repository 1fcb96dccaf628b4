package session

import (
	"fmt"
	"slices"
	"testing"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

const newEpoch = 1 << 40

// recovered is a ledger that gave up everything from 1000 to its new epoch. Its value is each bucket's release.
type recovered object.Version

func (recovered) Recovered() bool { return true }

func (recovered) GivenUp(v object.Version) bool { return 1000 <= v && v < newEpoch }

func (r recovered) Bucket(string) object.Bucket { return object.Bucket{Release: object.Version(r)} }

func (recovered) Position() object.Version { return 3 * newEpoch }

func (r recovered) HistoryID(v object.Version) (from object.Version, id uint64) {
	if r.GivenUp(v) {
		return 0, 0
	}
	return r.Opening(v), hash(fmt.Sprint(r.Opening(v)))
}

func (recovered) Foreseen() []object.HistorySpan { return nil }

func (recovered) Opening(v object.Version) object.Version {
	if v < newEpoch {
		return 1
	}
	return newEpoch
}

// roam reads many names of the new epoch, one at a time, so that all that the client saw before is folded and covered.
func (c *client) roam() {
	for i := range 1000 {
		c.ask(object.Name(fmt.Sprintf("news/%d/story", i)), newEpoch+object.Version(i))()
	}
}

// isHeldTo reports whether the client's read of a name is bounded by a position that was given up.
func (c *client) isHeldTo(name object.Name, givenUp object.Version) bool {
	jar := c.jar()
	q := api.Query{Name: name}
	jar.Bound(&q)
	return slices.Contains([]object.Version{q.MinVersion, q.MinPosition}, givenUp)
}

func everyKindOfJar() map[string]*client {
	return map[string]*client{
		"a browser":                         {},
		"curl":                              {isCurl: true},
		"one that keeps cookies that ended": {keepsEnded: true},
		"one that keeps the latest cookie":  {keepsOne: true},
		"one that heeds the first":          {heeds: func(headers []string) []string { return headers[:1] }},
	}
}

func TestNothingOfANewEpochHidesAVersionThatWasGivenUp(t *testing.T) {
	for kind, c := range everyKindOfJar() {
		c.ask("app/kept", 900)()
		c.ask("app/lost", 1500)()
		c.history = recovered(newEpoch + 5)

		c.ask("app/", newEpoch+5)()
		if !c.isHeldTo("app/lost", 1500) {
			t.Errorf("%s: a newer release has hidden it", kind)
		}
		c.roam()
		if !c.isHeldTo("app/lost", 1500) {
			t.Errorf("%s: folding has hidden it", kind)
		}
		if c.isHeldTo("app/kept", 1500) {
			t.Errorf("%s is refused a name that was kept", kind)
		}
	}
}

func TestAReleaseThatWasGivenUpHoldsItsBucketBackUntilTheNext(t *testing.T) {
	c := new(client)
	c.ask("app/", 1500)()
	c.history = recovered(900)
	c.roam()
	if !c.isHeldTo("app/index.html", 1500) {
		t.Error("it would be given the release before")
	}
	c.history = recovered(newEpoch + 2000)
	jar := c.jar()
	if c.isHeldTo("app/index.html", 1500) || jar.Lost("app/index.html").MayHideEntries() {
		t.Error("it is refused the files that the next release leaves unchanged")
	}
}

func TestAVersionThatWasFoldedBeforeItWasGivenUpIsNotHiddenEither(t *testing.T) {
	c := new(client)
	for i := range object.Version(500) {
		c.ask(object.Name(fmt.Sprint("app/", i)), 1000+i)()
	}
	c.history = recovered(0)
	c.roam()
	jar := c.jar()
	for i := range object.Version(500) {
		q := api.Query{Name: object.Name(fmt.Sprint("app/", i))}
		jar.Bound(&q)
		if q.MinVersion < 1000+i {
			t.Fatalf("%s may be given version %d", q.Name, q.MinVersion)
		}
	}
}

func TestABoxThatHasYetToHearOfARecoveryKeepsWhatAOneCookieClientHasLost(t *testing.T) {
	c := &client{keepsOne: true}
	c.ask("app/lost", 1500)()
	c.history = recovered(0)
	c.roam()
	c.history = nil
	c.ask("app/other", 2*newEpoch)()
	c.history = recovered(0)
	if !c.isHeldTo("app/lost", 1500) {
		t.Errorf("its cookie is %s", c.header())
	}
}

func (c *client) minVersion(name object.Name) object.Version {
	jar := c.jar()
	q := api.Query{Name: name}
	jar.Bound(&q)
	if !q.SawLost {
		return 0 // a box that lacked the name would deny it
	}
	return q.MinVersion
}

func TestAClientThatHasSeenALostNameAgainIsRefusedNothingForIt(t *testing.T) {
	for kind, c := range everyKindOfJar() {
		c.ask("app/times/rail", 1500)()
		c.history = recovered(0)
		c.ask("app/times/bus", newEpoch+1)()
		if jar := c.jar(); !jar.Lost("news/").MayHideEntries() {
			t.Errorf("%s may be given a listing that lacks the name", kind)
		}
		c.ask("app/times/rail", newEpoch+2)()
		c.roam()
		if jar := c.jar(); jar.Lost("news/").MayHideEntries() {
			t.Errorf("no service may list a folder for %s", kind)
		}
	}
}

func TestANewVersionUnderTheSameKeyDoesNotHideTheOneThatWasLost(t *testing.T) {
	const lost = "app/times/rail"
	namesake := object.Name("app/times/0")
	for i := 1; keyOf(namesake) != keyOf(lost); i++ {
		namesake = object.Name(fmt.Sprint("app/times/", i))
	}
	c := &client{keepsOne: true}
	c.ask(lost, 1500)()
	c.history = recovered(0)
	c.ask(namesake, newEpoch+1)()
	c.roam()
	if !c.isHeldTo(lost, 1500) {
		t.Errorf("%s has hidden it", namesake)
	}
}
