package session

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

// readThroughElections has a client read up to 599, and then once after each of some elections. It gives a box that was cut off at 700.
func readThroughElections(c *client, count object.Version) (cutOff ledger) {
	whole := ledger{position: 1000, elections: []object.Version{100}}
	for i := range count {
		whole.elections = append(whole.elections, 800+i)
	}
	c.history = whole
	for i := range 200 {
		c.ask(object.Name(fmt.Sprint("app/", i)), object.Version(400+i))()
	}
	for _, election := range whole.elections[1:] {
		c.ask(object.Name(fmt.Sprint("news/", election)), election)()
	}
	return ledger{position: 700, elections: whole.elections[:1]}
}

func TestABoxThatHasMissedManyElectionsServesACookieTheNamesThatHaveNotChanged(t *testing.T) {
	for _, elections := range []object.Version{4, 5, 12, 17, 40} {
		for kind, c := range everyKindOfJar() {
			c.history = readThroughElections(c, elections)
			for read := range object.Version(3) { // each answer of the box that is cut off writes the whole anew
				if got := c.bound("app/199"); got > 700 {
					t.Fatalf("after %d elections and %d reads, %s is held to %d", elections, read, kind, got)
				}
				c.ask(object.Name(fmt.Sprint("maps/", read)), 690+read)()
			}
		}
	}
}

func TestABoxThatRunsAnothersCallServesTheNamesThatHaveNotChangedAfterManyElections(t *testing.T) {
	c := new(client)
	c.history = readThroughElections(c, 6)
	jar := c.jar()
	resumed := jar.network.Resume(jar.SeenText(), jar.Anchors(), Lost{})
	q := api.Query{Name: "app/199"}
	resumed.Bound(&q)
	if q.MinPosition != 599 {
		t.Errorf("it is held to %d", q.MinPosition)
	}
}

// The ledgers part at 500, and the client has seen 600 of the first. The other's box then shows it a later position of an older history span.
func TestAnOldNameFromAnotherLedgersBoxAnchorsNothingThatTheBoxHasNotChecked(t *testing.T) {
	for kind, c := range everyKindOfJar() {
		first := ledger{position: 900, elections: []object.Version{100, 500, 800, 810, 820, 830}}
		c.history = first
		c.ask("app/old", 300)()
		c.ask("app/map", 600)()
		for i := range object.Version(80) {
			c.ask(object.Name(fmt.Sprint("news/", i)), 800+i)()
		}
		c.history = ledger{position: 700, elections: []object.Version{100}}
		c.ask("other/name", 650)()
		if c.minVersion("app/map") != 600 && c.bound("app/map") <= 700 {
			t.Errorf("%s would be given the other ledger's version", kind)
		}
	}
}

// A client reads in one ledger, and then at boxes of that and of another, anywhere behind. Whichever box is asked, it may serve a name
// only if its ledger is the same up to the version that the client saw in the first.
func TestAnchorsNeverPassAPositionOfAnotherLedger(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	served := 0
	for range 300 {
		first := ledger{position: 1000}
		for at := object.Version(100); at < 1000; at += 2 * (1 + object.Version(random.IntN(50))) {
			first.elections = append(first.elections, at)
		}
		c := &client{history: first}
		for i := range 50 {
			c.ask(object.Name(fmt.Sprint("app/", i)), 1+object.Version(random.IntN(1000)))()
		}
		parting := 101 + 2*object.Version(random.IntN(400))
		other := append(slices.DeleteFunc(slices.Clone(first.elections), func(at object.Version) bool { return at > parting }), parting)
		for step := range 4 {
			box := ledger{position: 1 + object.Version(random.IntN(1000)), elections: [][]object.Version{first.elections, other}[random.IntN(2)]}
			c.history = box
			for i := range 50 {
				name := object.Name(fmt.Sprint("app/", i))
				if c.bound(name) > box.position || c.minVersion(name) != 0 {
					continue
				}
				served++
				if slices.Contains(box.elections, parting) && c.saw[name] >= parting {
					t.Fatalf("the ledgers part at %d, and a box at %d passes %s at %d", parting, box.position, name, c.saw[name])
				}
			}
			c.ask(object.Name(fmt.Sprint("other/", step)), 1+object.Version(random.IntN(int(box.position))))()
		}
	}
	if served == 0 {
		t.Error("no box served anything")
	}
}

func TestDamagedAnchorsCheckNothing(t *testing.T) {
	for _, text := range []string{"-", "z", "0", "-00000000", "z" + digits + digits, "\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff"} {
		jar := Jar{network: Network{History: ledger{position: 700}}, reach: 800, anchors: text}
		if got := jar.checked(); got != 0 {
			t.Errorf("%q passes for %d", text, got)
		}
	}
}
