package catalog

import (
	"slices"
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
