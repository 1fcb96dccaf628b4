package catalog

import (
	"compress/gzip"
	"io"
	"os"
	"path/filepath"
	"testing"

	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// releasedLog reads the whole log of a network that ran 0.3.0 under the load of lab/promises.
func releasedLog(t *testing.T) []chain.Entry {
	t.Helper()
	file, err := os.Open("testdata/format5.cbor.gz")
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

// The log has the hashes of the checkpoints that 0.3.0 came to, so this fails if a change to what an
// entry does, or to a row's bytes, is not behind a later format.
func TestTheLastReleasesLogLeadsToTheCheckpointsThatItAttested(t *testing.T) {
	c, err := Open(filepath.Join(t.TempDir(), "catalog"))
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	hashes := map[object.Version]tables.Hash{}
	entries := releasedLog(t)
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
			t.Fatalf("the checkpoint at %d is not the one that 0.3.0 had", attested.Position)
		}
	}
	if s := c.Summary(); s.Format != Format5 || s.Attestation().Position < object.Version(len(entries))*9/10 {
		t.Errorf("in format %d, only %d of %d entries were compared", s.Format, s.Attestation().Position, len(entries))
	}
}
