package catalog

import (
	"compress/gzip"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"

	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// releasedLog reads the whole log of a network that ran a format's release under the load of lab/promises.
func releasedLog(t *testing.T, f Format) []chain.Entry {
	t.Helper()
	file, err := os.Open(fmt.Sprintf("testdata/format%d.cbor.gz", f))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	unpacked, err := gzip.NewReader(file)
	if err != nil {
		t.Fatal(err)
	}
	data, err := io.ReadAll(unpacked)
	if err != nil {
		t.Fatal(err)
	}
	entries, err := wire.DecodeOwn[[]chain.Entry](data)
	if err != nil {
		t.Fatal(err)
	}
	return entries
}

// A log has the hashes of the checkpoints that its release came to, so this fails if a change to what an
// entry does, or to a row's bytes, is not behind a later format.
func TestEachReleasesLogLeadsToTheCheckpointsThatItAttested(t *testing.T) {
	for f := Format5; f < NewestFormat; f++ {
		t.Run(fmt.Sprint("format ", f), func(t *testing.T) { replayReleased(t, f) })
	}
}

func replayReleased(t *testing.T, f Format) {
	c, err := Open(filepath.Join(t.TempDir(), "catalog"))
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	hashes := map[object.Version]tables.Hash{}
	entries := releasedLog(t, f)
	for i := range entries {
		c.Apply(entries[i:i+1], func(Change) {})
		if c.Store().Unsaved() > 0 {
			if err := c.Store().Flush(); err != nil {
				t.Fatal(err)
			}
			hashes[c.Position()] = c.Store().Saved()[0].Hash()
		}
		attested := c.Summary().Attestation()
		if hashes[attested.Position] != attested.Manifest {
			t.Fatalf("the checkpoint at %d is not the one that the release had", attested.Position)
		}
	}
	if s := c.Summary(); s.Format != f || s.Attestation().Position < object.Version(len(entries))*9/10 {
		t.Errorf("in format %d, only %d of %d entries were compared", s.Format, s.Attestation().Position, len(entries))
	}
}
