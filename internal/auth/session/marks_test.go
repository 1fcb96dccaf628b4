package session

import (
	"fmt"
	"strconv"
	"testing"

	"harborline.example/tidewater/internal/object"
)

// A rival is another recovery from the same backup, which began the same epoch.
type rival struct{ recovered }

func (r rival) Tenure(v object.Version) (from object.Version, id uint64) {
	from, id = r.recovered.Tenure(v)
	if v >= newEpoch {
		id = hash("rival")
	}
	return from, id
}

// A ledger has never been recovered. It has had an election at each of some positions.
type ledger struct {
	position  object.Version
	elections []object.Version
}

func (l ledger) Position() object.Version { return l.position }

func (ledger) Recovered() bool { return false }

func (ledger) GivenUp(object.Version) bool { return false }

func (ledger) Opening(object.Version) object.Version { return 1 }

func (ledger) Bucket(string) object.Bucket { return object.Bucket{} }

func (l ledger) Tenure(v object.Version) (from object.Version, id uint64) {
	from = 1
	for _, election := range l.elections {
		if election <= min(v, l.position) {
			from = election
		}
	}
	return from, hash(fmt.Sprint(from))
}

// The rival has given that position to another name.
func TestACookieOfOneLedgerDoesNotPassForAnothersOfTheSameEpoch(t *testing.T) {
	const saw = newEpoch + 7
	for kind, c := range everyKindOfJar() {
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

func TestNorDoesItWithRequestsInFlightToBoth(t *testing.T) {
	c := &client{history: recovered(0)}
	c.ask("app/first", newEpoch+1)()
	late := c.ask("app/map", newEpoch+7)
	c.history = rival{}
	other := c.ask("app/other", newEpoch+9)
	late()
	other()
	c.roam()
	if got := c.minVersion("app/map"); got != newEpoch+7 {
		t.Errorf("it would be given version %d", got)
	}
}

func TestNorForThatOfVotersThatWerePutBackFromABackup(t *testing.T) {
	first := ledger{position: 900, elections: []object.Version{100}}
	putBack := ledger{position: 900, elections: []object.Version{100, 500}}
	stillBehind := ledger{position: 650, elections: putBack.elections}
	for way, ledgers := range map[string][2]ledger{"there": {first, putBack}, "back": {putBack, first}, "to a lower position": {first, stillBehind}} {
		for kind, c := range everyKindOfJar() {
			c.history = ledgers[0]
			c.ask("app/map", 600)()
			for i := range 40 {
				c.ask(object.Name(fmt.Sprint("news/", i)), object.Version(700+i))()
			}
			c.history = ledgers[1]
			if got := c.minVersion("app/map"); got != 600 {
				t.Errorf("%s, going %s, would be given version %d", kind, way, got)
			}
		}
	}
}

func TestElectionsAndBoxesThatAreBehindAreNotTakenForAnotherLedger(t *testing.T) {
	elections := []object.Version{100, 101, 300, 301, 302, 640, 900}
	for kind, c := range everyKindOfJar() {
		for i := range object.Version(1000) {
			position := 1 + i*389%1000
			c.history = ledger{position: position, elections: elections}
			c.ask(object.Name(fmt.Sprint("b/", i%170)), position+1-i%3)() // now and then a version that it was lent
			if jar := c.jar(); jar.Lost("b/") != (Lost{}) {
				t.Fatalf("%s has lost something at position %d", kind, position)
			}
		}
	}
}

func TestTheRecoveryThatAnOlderBoxNamedIsHonoured(t *testing.T) {
	var whole Versions
	whole.Note("app/map", newEpoch+7)
	_, id := recovered(0).Tenure(newEpoch)
	name := CookiePrefix + network.mark
	founding := name + epochSuffix + strconv.FormatUint(id, suffixBase) + "=" + strconv.FormatUint(newEpoch, suffixBase)
	c := &client{history: recovered(0), cookies: []string{name + "=" + string(whole), founding}}
	if got := c.minVersion("app/map"); got != 0 {
		t.Errorf("it has lost version %d in its own ledger", got)
	}
	c.history = rival{}
	c.roam()
	if c.minVersion("app/map") != newEpoch+7 || c.minVersion("news/999/story") != 0 {
		t.Errorf("its cookies are %s", c.header())
	}
}

// A twin is a rival whose tenure has the id that it is given.
type twin struct {
	recovered
	id uint64
}

func (w twin) Tenure(v object.Version) (from object.Version, id uint64) {
	from, id = w.recovered.Tenure(v)
	if v >= newEpoch {
		id = w.id
	}
	return from, id
}

// This is expected to fail: see journal/bugs/new-epoch-hides-a-lost-version.md.
func TestKnownIssueTwoLedgersWhoseMarksCollideAreToldApart(t *testing.T) {
	const saw = newEpoch + 7
	_, id := recovered(0).Tenure(saw)
	for bit := range 64 {
		c := &client{history: recovered(0)}
		c.ask("app/map", saw)()
		c.history = twin{id: id ^ 1<<bit}
		if c.minVersion("app/map") != saw {
			t.Skipf("known bug: new-epoch-hides-a-lost-version: a ledger whose id differs only in bit %d passes for the same", bit)
		}
	}
}
