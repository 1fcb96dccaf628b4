package voting

import (
	"testing"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/sys/volatile"
)

// BenchmarkNote is what the note adds to each sync of a seat's file.
func BenchmarkNote(b *testing.B) {
	notes, err := volatile.Dir()
	if err != nil {
		b.Skip(err)
	}
	disk, err := createSeat(b.TempDir(), newSeatID(), catalog.Summary{Mark: chain.Mark{Position: 1, Term: 1}})
	must(err)
	defer disk.close()
	disk.noteDir = notes
	for b.Loop() {
		must(disk.note())
	}
	must(disk.forgetNote(notes))
}
