package catalog

import (
	"slices"
	"strings"
	"testing"

	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// Boxes get the same entries in different batches, and must all name the same holders.
func TestNamingsGoByTheRosterAsOfTheirEntryHoweverEntriesAreBatched(t *testing.T) {
	const version = 4
	change := func(op Op, m roster.Member) Command { return Command{Op: op, ID: NewRequestID(), Member: m} }
	name := func(box, sponsor roster.Box) Command {
		return Command{Op: OpName, Namings: []Naming{{Version: version, Box: box, Sponsor: sponsor}}}
	}
	commands := []Command{
		change(OpEnrol, roster.Member{Box: "a"}),
		change(OpEnrol, roster.Member{Box: "b"}),
		change(OpEnrol, roster.Member{Box: "c"}),
		{Op: OpPublish, ID: NewRequestID(), Record: object.Record{Name: "maps/a", Holders: []roster.Box{"a", "b", "c"}}},
		name("too-soon", "trusted"),
		change(OpEnrol, roster.Member{Box: "trusted", Trusted: true}),
		change(OpRemove, roster.Member{Box: "b"}),
		name("by-a-removed-holder", "b"),
		change(OpRemove, roster.Member{Box: "c"}),
		change(OpEnrol, roster.Member{Box: "c"}),
		name("d", "trusted"),
		change(OpRevoke, roster.Member{Box: "trusted"}),
		name("too-late", "trusted"),
	}
	var entries []chain.Entry
	for i, command := range commands {
		entries = append(entries, chain.Entry{Position: object.Version(i + 1), Command: wire.Encode(command)})
	}
	for size := 1; size <= len(entries); size++ {
		c := open(t)
		for batch := range slices.Chunk(entries, size) {
			c.Apply(batch, func(Change) {})
		}
		r, _ := c.Lookup(version)
		if want := []roster.Box{"a", "c", "d"}; !slices.Equal(r.Holders, want) {
			t.Errorf("in batches of %d, the holders are %v, not %v", size, r.Holders, want)
		}
	}
}

func TestANameIsOfItsSponsorsLineageUntilAnotherSecondsIt(t *testing.T) {
	named := func(box, sponsor roster.Box) Naming { return Naming{Box: box, Sponsor: sponsor} }
	resigns := func(box roster.Box) Naming { return Naming{Box: box, Seen: 1} }
	var crowd []Naming
	for _, box := range []roster.Box{"u", "v", "w", "x", "y", "z"} {
		crowd = append(crowd, named(box, "a"))
	}
	for name, c := range map[string]struct {
		namings []Naming
		want    string // the names, each junior with its senior
	}{
		"a chain is one lineage":         {[]Naming{named("x", "a"), named("y", "x")}, "a b c x:a y:a"},
		"it can't second its own":        {[]Naming{named("x", "a"), named("y", "a"), named("y", "x")}, "a b c x:a y:a"},
		"it outlasts its senior":         {[]Naming{named("x", "a"), named("y", "a"), resigns("a"), named("a", "y")}, "b c x y:x a:x"},
		"a move leaves no junior":        {[]Naming{named("x", "a"), resigns("a")}, "b c x"},
		"a second sponsor frees a name":  {[]Naming{named("x", "a"), named("x", "b")}, "a b c x"},
		"but not those it may have made": {[]Naming{named("x", "a"), named("y", "x"), named("x", "b"), named("x", "b")}, "a b c x y:x"},
		"a trusted box needs no second":  {[]Naming{named("x", "trusted"), named("trusted", "a")}, "a b c x trusted"},
		"one lineage leaves room":        {crowd, "a b c u:a v:a w:a x:a y:a"},
	} {
		r := object.Record{Holders: []roster.Box{"a", "b", "c"}}
		for _, n := range c.namings {
			after, allowed := n.Apply(r, 1, func(box roster.Box) bool { return box == "trusted" }, func(roster.Box) bool { return false })
			if allowed {
				r = after
			}
		}
		var got []string
		for _, box := range r.Holders {
			got = append(got, strings.TrimSuffix(string(box+":"+r.Lineages.Of(box)), string(":"+box)))
		}
		if strings.Join(got, " ") != c.want {
			t.Errorf("%s: got %v, want %s", name, got, c.want)
		}
	}
}
