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
	for name, c := range map[string]struct {
		namings []Naming
		want    string // the names, each junior with its senior
	}{
		"a chain is one lineage":         {[]Naming{named("x", "a"), named("y", "x")}, "a b c x:a y:a"},
		"it can't second its own":        {[]Naming{named("x", "a"), named("y", "a"), named("y", "x")}, "a b c x:a y:a"},
		"it outlasts its senior":         {[]Naming{named("x", "a"), named("y", "a"), resigns("a"), named("a", "y")}, "b c x:/y y:/y a:/y"},
		"a move leaves no junior":        {[]Naming{named("x", "a"), resigns("a")}, "b c x"},
		"a second sponsor frees a name":  {[]Naming{named("x", "a"), named("x", "b")}, "a b c x"},
		"but not those it may have made": {[]Naming{named("x", "a"), named("y", "x"), named("x", "b"), named("x", "b")}, "a b c x y:x"},
		"a trusted box needs no second":  {[]Naming{named("x", "trusted"), named("trusted", "a")}, "a b c x trusted"},
	} {
		r := object.Record{Holders: []roster.Box{"a", "b", "c"}}
		for _, n := range c.namings {
			after, allowed := n.Apply(r, 1, func(box roster.Box) bool { return box == "trusted" }, func(roster.Box) bool { return false })
			if allowed {
				r = after
			}
		}
		if got := spellNames(r); got != c.want {
			t.Errorf("%s: got %v, want %s", name, got, c.want)
		}
	}
}

func TestOnlyWhoeverTakesOverFromTheLastNameMayBeDrawn(t *testing.T) {
	named := func(box, sponsor roster.Box) Naming { return Naming{Box: box, Sponsor: sponsor} }
	resigns := func(box roster.Box) Naming { return Naming{Box: box, Seen: 1} }
	for name, c := range map[string]struct {
		namings []Naming
		want    []roster.Box
	}{
		"it moves":                       {[]Naming{named("x", "c"), resigns("c")}, []roster.Box{"x"}},
		"another moves":                  {[]Naming{named("x", "a"), resigns("a")}, []roster.Box{"c"}},
		"both move at once":              {[]Naming{named("x", "c"), named("y", "a"), resigns("c"), resigns("a")}, []roster.Box{"x"}},
		"it sponsors a stand-in":         {[]Naming{named("x", "c"), resigns("a")}, []roster.Box{"c"}},
		"and leaves an accomplice too":   {[]Naming{named("x", "c"), named("y", "c"), resigns("c")}, []roster.Box{"x", "y"}},
		"until the stand-in is seconded": {[]Naming{named("x", "c"), named("y", "c"), named("y", "b"), resigns("c")}, []roster.Box{"x"}},
		"it is replaced":                 {[]Naming{resigns("c"), named("x", "a"), named("x", "b")}, []roster.Box{"b"}},
		"a trusted box passes it on":     {[]Naming{named("trusted", "c"), resigns("c"), named("x", "trusted"), named("y", "a"), resigns("trusted")}, []roster.Box{"x"}},
	} {
		r := object.Record{Holders: []roster.Box{"a", "b", "c"}}
		for _, n := range c.namings {
			r, _ = n.Apply(r, 1, func(box roster.Box) bool { return box == "trusted" }, func(roster.Box) bool { return false })
		}
		if got := r.MayBeDrawn(); !slices.Equal(got, c.want) {
			t.Errorf("%s: of %v, %v may be drawn, not %v", name, r.Holders, got, c.want)
		}
	}
}

func TestAStandInRelievesARoverOnlyByCountingAsOneWithIt(t *testing.T) {
	named := func(box, sponsor roster.Box) []Naming { return []Naming{{Box: box, Sponsor: sponsor}} }
	standsIn := func(box roster.Box) []Naming { return slices.Concat(named(box, "a"), named(box, "b")) }
	relieves := func(box roster.Box) []Naming { return slices.Concat(standsIn(box), named(box, box)) }
	moves := func(from, to roster.Box) []Naming { return append(named(to, from), Naming{Box: from, Seen: 1}) }
	for name, c := range map[string]struct {
		namings [][]Naming
		want    string
		rover   roster.Box
	}{
		"it becomes its junior":          {namings: [][]Naming{relieves("d")}, want: "a b c d:c", rover: "d"},
		"as does whoever draws it":       {namings: [][]Naming{relieves("d"), moves("d", "x")}, want: "a b c x:c", rover: "x"},
		"also from a trusted box":        {namings: [][]Naming{relieves("trusted"), moves("trusted", "x")}, want: "a b c x:c", rover: "x"},
		"the rover can't second it":      {namings: [][]Naming{relieves("d"), named("x", "d"), named("x", "c")}, want: "a b c d:c x:c", rover: "d"},
		"but another holder can":         {namings: [][]Naming{relieves("d"), named("d", "a")}, want: "a b c d", rover: "c"},
		"a junior can't change lineage":  {namings: [][]Naming{named("d", "a"), named("d", "d")}, want: "a b c d:a", rover: "c"},
		"the rover's own stays as it is": {namings: [][]Naming{named("d", "c"), named("e", "d"), named("e", "e")}, want: "a b c d:c e:c", rover: "e"},
		"an older name may not ask":      {namings: [][]Naming{named("a", "a")}, want: "a b c", rover: "c"},
		"a trusted rover needs no watch": {namings: [][]Naming{moves("c", "trusted"), relieves("d")}, want: "a b trusted d", rover: "d"},
		"room is kept for a move": {
			namings: [][]Naming{relieves("d"), relieves("e"), relieves("f"), relieves("g"), relieves("h")}, want: "a b c d:c e:c f:c g:c h", rover: "g",
		},
	} {
		r := object.Record{Holders: []roster.Box{"a", "b", "c"}}
		for _, n := range slices.Concat(c.namings...) {
			r, _ = n.Apply(r, 1, func(box roster.Box) bool { return box == "trusted" }, func(roster.Box) bool { return false })
		}
		if got := spellNames(r); got != c.want || r.Rover() != c.rover {
			t.Errorf("%s: got %s with the rover %s, want %s with %s", name, got, r.Rover(), c.want, c.rover)
		}
	}
}

// A box that is upgraded late has applied a's move as if its entries had none of the leader's lineages or marks.
func TestBoxesThatWereUpgradedAtDifferentTimesNeverKnowDifferentRovers(t *testing.T) {
	const version = 4 // the first naming is at 5
	byOldLeader := func(n Naming) Command { return Command{Op: OpName, Namings: []Naming{n}} }
	byLeader := func(c Command, r object.Record) Command {
		c.Kinships = []Kinship{{Version: version, NamedAt: r.NamedAt, Lineages: r.Lineages}}
		c.Markings = []Marking{{Version: version, NamedAt: r.NamedAt, Names: len(r.Holders), Drawn: r.MayBeDrawn()}}
		return c
	}
	apply := func(catalog *Catalog, c Command) object.Record {
		catalog.Apply([]chain.Entry{{Position: catalog.Position() + 1, Command: wire.Encode(c)}}, func(Change) {})
		r, _ := catalog.Lookup(version)
		return r
	}
	for name, leaderIsLate := range map[string]bool{"the leader is upgraded first": false, "it is upgraded last": true} {
		early := open(t)
		late := open(t)
		var atEarly, atLate object.Record
		holders := []roster.Box{"a", "b", "c"}
		var commands []Command
		for _, box := range holders {
			commands = append(commands, Command{Op: OpEnrol, ID: NewRequestID(), Member: roster.Member{Box: box}})
		}
		for _, c := range append(commands, Command{Op: OpPublish, ID: NewRequestID(), Record: object.Record{Name: "maps/a", Holders: holders}}) {
			atEarly = apply(early, c)
			atLate = apply(late, c)
		}
		for _, n := range []Naming{{Version: version, Box: "x", Sponsor: "a"}, {Version: version, Box: "a", Seen: 5}} {
			entry := byOldLeader(n)
			atLate = apply(late, entry)
			if !leaderIsLate {
				entry = byLeader(entry, atEarly)
			}
			atEarly = apply(early, entry)
		}
		if atLate.KnowsDrawn() || atEarly.KnowsDrawn() == leaderIsLate {
			t.Errorf("%s: one box has the marks %v, and the other %v", name, atEarly.Drawn, atLate.Drawn)
		}
		answer := byLeader(Command{Op: OpName}, atEarly)
		atEarly = apply(early, answer)
		atLate = apply(late, answer)
		if !atLate.KnowsDrawn() || atLate.Rover() != atEarly.Rover() {
			t.Errorf("%s: after the leader's answer, one box has the marks %v, and the other %v", name, atEarly.Drawn, atLate.Drawn)
		}
	}
}

// spellNames lists a record's names, each junior with its senior.
func spellNames(r object.Record) string {
	var names []string
	for _, box := range r.Holders {
		names = append(names, strings.TrimSuffix(string(box+":"+r.Lineages.Of(box)), string(":"+box)))
	}
	return strings.Join(names, " ")
}

// The names that are wanted here are those that a build from before lineages comes to.
func TestEveryBuildNamesTheSameHoldersAndTakesTheLeadersLineages(t *testing.T) {
	const version = 4 // the first naming is at 5
	byOldLeader := func(sponsor roster.Box, boxes ...roster.Box) Command {
		c := Command{Op: OpName}
		for _, box := range boxes {
			c.Namings = append(c.Namings, Naming{Version: version, Box: box, Sponsor: sponsor})
		}
		return c
	}
	byLeader := func(k Kinship, sponsor roster.Box, boxes ...roster.Box) Command {
		c := byOldLeader(sponsor, boxes...)
		k.Version = version
		c.Kinships = []Kinship{k}
		return c
	}
	first := byLeader(Kinship{}, "a", "x")
	xOfA := Kinship{NamedAt: 5, Lineages: object.Lineages{{Box: "x", Senior: "a"}}}
	removeC := Command{Op: OpRemove, ID: NewRequestID(), Member: roster.Member{Box: "c"}}
	for name, c := range map[string]struct {
		commands []Command
		want     string
	}{
		"a full lineage refuses no name":     {[]Command{byLeader(Kinship{}, "a", "u", "v", "w", "x", "y", "z")}, "a b c u:a v:a w:a x:a y:a z:a"},
		"a seconding drops no name":          {[]Command{first, removeC, byLeader(xOfA, "b", "x")}, "a b c x"},
		"an old leader makes no junior":      {[]Command{byOldLeader("a", "x")}, "a b c x"},
		"nor does it free one":               {[]Command{first, byOldLeader("a", "y")}, "a b c x:a y"},
		"a box learns a lineage it missed":   {[]Command{byOldLeader("a", "x"), byLeader(xOfA, "b", "y")}, "a b c x:a y:b"},
		"and forgets one the leader missed":  {[]Command{first, byLeader(Kinship{NamedAt: 5}, "b", "y")}, "a b c x y:b"},
		"a leader that is behind frees none": {[]Command{first, byLeader(Kinship{}, "a", "y")}, "a b c x:a y:a"},
	} {
		var commands []Command
		holders := []roster.Box{"a", "b", "c"}
		for _, box := range holders {
			commands = append(commands, Command{Op: OpEnrol, ID: NewRequestID(), Member: roster.Member{Box: box}})
		}
		commands = append(commands, Command{Op: OpPublish, ID: NewRequestID(), Record: object.Record{Name: "maps/a", Holders: holders}})
		catalog := open(t)
		for i, command := range append(commands, c.commands...) {
			catalog.Apply([]chain.Entry{{Position: object.Version(i + 1), Command: wire.Encode(command)}}, func(Change) {})
		}
		r, _ := catalog.Lookup(version)
		if got := spellNames(r); got != c.want {
			t.Errorf("%s: got %v, want %s", name, got, c.want)
		}
	}
}
