package session

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"harborline.example/tidewater/internal/object"
)

// A rival is another recovery from the same backup, which began the same epoch.
type rival struct{ recovered }

func (r rival) HistoryID(v object.Version) (from object.Version, id uint64) {
	from, id = r.recovered.HistoryID(v)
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

func (ledger) Foreseen() []object.HistorySpan { return nil }

func (ledger) Opening(object.Version) object.Version { return 1 }

func (ledger) Bucket(string) object.Bucket { return object.Bucket{} }

func (l ledger) HistoryID(v object.Version) (from object.Version, id uint64) {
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

func TestTwoLedgersAreToldApartWithRequestsInFlightToBoth(t *testing.T) {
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

func TestALedgerThatWasPutBackFromABackupIsToldFromTheFirst(t *testing.T) {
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
			c.ask(object.Name(fmt.Sprint("b/", i%170)), position+1-i%3)() // now and then a version from an excerpt
			if jar := c.jar(); jar.Lost("b/") != (Lost{}) {
				t.Fatalf("%s has lost something at position %d", kind, position)
			}
		}
	}
}

// A twin is a rival whose history span has the id that it is given.
type twin struct {
	recovered
	id uint64
}

func (w twin) HistoryID(v object.Version) (from object.Version, id uint64) {
	from, id = w.recovered.HistoryID(v)
	if v >= newEpoch {
		id = w.id
	}
	return from, id
}

func TestTwoLedgersWhoseIdsDifferInOneBitAreToldApart(t *testing.T) {
	const saw = newEpoch + 7
	_, id := recovered(0).HistoryID(saw)
	for bit := range 64 {
		for kind, c := range everyKindOfJar() {
			c.history = recovered(0)
			c.ask("app/map", saw)()
			c.history = twin{id: id ^ 1<<bit}
			if c.minVersion("app/map") != saw {
				t.Errorf("to %s, a ledger whose id differs only in bit %d passes for the same", kind, bit)
			}
		}
	}
}

func TestTwoLedgersAreToldApartByANoteWhoseWholeHasBeenOverwritten(t *testing.T) {
	const saw = newEpoch + 7
	_, id := recovered(0).HistoryID(saw)
	for bit := range 64 {
		c := &client{history: recovered(0)}
		first := c.ask("app/map", saw)
		second := c.ask("app/other", saw)
		first()
		second()
		if got := c.minVersion("app/map"); got != 0 {
			t.Fatalf("it has lost version %d in its own ledger", got)
		}
		c.history = twin{id: id ^ 1<<bit}
		if c.minVersion("app/map") != saw {
			t.Errorf("a ledger whose id differs only in bit %d passes for the same", bit)
		}
	}
}

// A lateBox is a box that has had excerpts ahead of its ledger.
type lateBox struct {
	ledger
	foreseen []object.HistorySpan
}

func (b lateBox) Foreseen() []object.HistorySpan { return b.foreseen }

// The two ledgers part at 500, beyond the lateBox. The lender's has had an election since, or has not.
func TestALentVersionIsMarkedAsOfItsLendersLedger(t *testing.T) {
	behind := ledger{position: 400, elections: []object.Version{100}}
	putBack := ledger{position: 900, elections: []object.Version{100, 500}}
	for _, elections := range [][]object.Version{{100}, {100, 550}} {
		lender := ledger{position: 900, elections: elections}
		from, id := lender.HistoryID(600)
		for kind, c := range everyKindOfJar() {
			c.history = lateBox{ledger: behind, foreseen: []object.HistorySpan{{ID: id, From: from, Through: 700}}}
			c.ask("app/map", 600)()
			c.ask("app/own", 300)()
			for _, same := range []History{c.history, behind, lender} {
				c.history = same
				if got := c.minVersion("app/map"); got != 0 {
					t.Errorf("%s has lost version %d in its own ledger", kind, got)
				}
			}
			c.history = putBack
			if got := c.minVersion("app/map"); got != 600 {
				t.Errorf("%s, after elections at %v, would be given version %d", kind, elections, got)
			}
		}
	}
}

func TestWhatAnotherLedgersHostHasShownDoesNotPassForThisOnes(t *testing.T) {
	host := network
	host.History = rival{}
	var shown Versions
	shown.Note("app/map", newEpoch+7)
	c := &client{history: recovered(0)}
	jar := c.jar()
	host.MarkOwn(&shown)
	jar.Shown = Parse(shown.Text())
	c.take(jar.SetCookies()[0])
	if got := c.minVersion("app/map"); got != newEpoch+7 {
		t.Errorf("it would be given version %d", got)
	}
}

func TestMarksAreReadAsTheyWereWrittenAndRaiseNoPosition(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 2000 {
		var marks []mark
		var highest object.Version
		for range 1 + random.IntN(maxMarks) {
			through := 1 + object.Version(random.Uint64()>>(1+random.IntN(63)))
			m := mark{HistorySpan: object.HistorySpan{ID: random.Uint64(), From: 1 + through/2, Through: through}}
			if random.IntN(3) == 0 {
				m.isShort = true
				m.ID = m.ID >> tailBits << tailBits
			}
			marks = append(marks, m)
			highest = max(highest, through)
		}
		v := Versions{marks: marks}
		v.Note("b/k", highest)
		if got := Parse(v.Text()); !slices.Equal(got.marks, marks) || got.Highest() != highest {
			t.Fatalf("%+v became %+v, with a position of %d", marks, got.marks, got.Highest())
		}
	}
}

// The ledgers part at 500. The client has seen 600, and then something of each later history span.
func TestABoxThatHasNotReachedACookiesLatestHistorySpansGivesNoVersionOfAnotherLedger(t *testing.T) {
	for later := range object.Version(2 * maxMarks) {
		for kind, c := range everyKindOfJar() {
			first := ledger{position: 900, elections: []object.Version{100, 500}}
			for i := range later {
				first.elections = append(first.elections, 800+10*i)
			}
			c.history = first
			c.ask("app/map", 600)()
			for i := range 80 {
				c.ask(object.Name(fmt.Sprint("news/", i)), object.Version(800+i))()
			}
			c.history = ledger{position: 700, elections: []object.Version{100}}
			if c.minVersion("app/map") != 600 && c.bound("app/map") <= 700 {
				t.Errorf("after %d more elections, %s is taken for one that is merely ahead", later, kind)
			}
			c.history = first
			if got := c.bound("app/map"); got != 600 {
				t.Errorf("after %d more elections, %s is held to %d in its own ledger", later, kind, got)
			}
		}
	}
}

// A growing ledger is one that catches up, or gets an excerpt, during a read.
type growing struct{ History }

func TestABoxThatCatchesUpOrBorrowsDuringAReadFindsOutAnotherLedgersCookie(t *testing.T) {
	behind := ledger{position: 400, elections: []object.Version{100}}
	_, id := behind.HistoryID(400)
	for way, then := range map[string]History{
		"catches up": ledger{position: 700, elections: behind.elections},
		"borrows":    lateBox{ledger: behind, foreseen: []object.HistorySpan{{ID: id, From: 100, Through: 700}}},
	} {
		c := &client{history: ledger{position: 900, elections: []object.Version{100, 500}}}
		c.ask("app/map", 600)()
		box := &growing{History: behind}
		c.history = box
		jar := c.jar()
		wasFound := jar.Recheck()
		box.History = then
		if wasFound || !jar.Recheck() || jar.Recheck() || jar.Lost("app/map").Names == "" {
			t.Errorf("a box that %s has the client's loss as %+v", way, jar.Lost("app/map"))
		}
	}
}
