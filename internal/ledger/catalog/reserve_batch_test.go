package catalog

import (
	"slices"
	"testing"

	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

func TestAPublishAfterAChangeOfDisksHasOneResultHoweverTheEntriesAreBatched(t *testing.T) {
	commands := []Command{BeginFormat(Format5, 0)}
	for i, diskBytes := range []int64{1e6, 40e6, 1e6} {
		for _, box := range "abcde" {
			commands = append(commands, Command{Op: OpEnrol, Member: roster.Member{Box: roster.Box(box), Trusted: true, DiskBytes: diskBytes}})
		}
		commands = append(commands, Command{Op: OpPublish, Record: object.Record{Name: "clips/a", Upload: object.UploadID{1, byte(i)}, Size: 5e6 + int64(i)}})
	}
	var entries []chain.Entry
	for i, c := range commands {
		c.ID = NewRequestID()
		entries = append(entries, chain.Entry{Position: object.Version(i + 1), Command: wire.Encode(c)})
	}
	for size := 1; size <= len(entries); size++ {
		c := open(t)
		for batch := range slices.Chunk(entries, size) {
			c.Apply(batch, func(Change) {})
		}
		if got := c.Summary().Bytes; got != 5e6+1 {
			t.Errorf("in batches of %d it took %d bytes, and only the second publish had room", size, got)
		}
	}
}
