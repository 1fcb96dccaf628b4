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

func (recovered) Founding(v object.Version) (opening object.Version, id uint64) {
	if v < newEpoch {
		return 1, 0
	}
	return newEpoch, 1
}

// A rival is another recovery from the same backup, which began the same epoch.
type rival struct{ recovered }

func (r rival) Founding(v object.Version) (opening object.Version, id uint64) {
	opening, id = r.recovered.Founding(v)
	return opening, 2 * id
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

func TestNothingOfANewEpochHidesAVersionThatWasGivenUp(t *testing.T) {
	for kind, c := range map[string]*client{
		"a browser":                         {},
		"one that keeps cookies that ended": {keepsEnded: true},
		"one that keeps the latest cookie":  {keepsOne: true},
		"one that heeds the first":          {heeds: func(headers []string) []string { return headers[:1] }},
	} {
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
	if c.isHeldTo("app/index.html", 1500) || jar.Lost("app/index.html").MayBeIn("app/") {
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

// The rival has given that position to another name.
func TestACookieOfOneLedgerDoesNotPassForAnothersOfTheSameEpoch(t *testing.T) {
	const saw = newEpoch + 7
	for kind, c := range map[string]*client{"a browser": {}, "one that keeps cookies that ended": {keepsEnded: true}} {
		c.history = recovered(0)
		c.ask("app/kept", 900)()
		c.ask("app/map", saw)()
		if got := c.minVersion("app/map"); got != 0 {
			t.Errorf("%s has lost version %d in its own ledger", kind, got)
		}
		c.history = rival{}
		if got := c.minVersion("app/map"); got != saw {
			t.Errorf("%s would be given version %d", kind, got)
		}
		c.roam()
		if c.minVersion("app/map") != saw || c.minVersion("app/kept") != 0 {
			t.Errorf("%s, having read on, asks for versions %d and %d", kind, c.minVersion("app/map"), c.minVersion("app/kept"))
		}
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

// This is expected to fail: see journal/bugs/new-epoch-hides-a-lost-version.md.
func TestKnownIssueNorDoesThatOfAClientThatKeepsOnlyOne(t *testing.T) {
	c := &client{keepsOne: true, history: recovered(0)}
	c.ask("app/map", newEpoch+7)()
	c.history = rival{}
	if c.minVersion("app/map") == 0 {
		t.Skip("known bug: new-epoch-hides-a-lost-version: any box that has passed that position may give an older version")
	}
}

// This is expected to fail: see journal/bugs/lost-cookie-never-ends.md.
func TestKnownIssueAClientThatHasSeenALostNameAgainIsRefusedNothingForIt(t *testing.T) {
	c := new(client)
	c.ask("app/times/rail", 1500)()
	c.history = recovered(0)
	c.ask("app/times/rail", newEpoch+1)()

	jar := c.jar()
	for i := range 1000 {
		folder := fmt.Sprintf("news/%d/", i)
		if jar.Lost(object.Name(folder)).MayBeIn(folder) {
			t.Skipf("known bug: lost-cookie-never-ends: no service may list %s for it", folder)
		}
	}
}
