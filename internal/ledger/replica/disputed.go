package replica

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/durable"
)

// disputed has the uploads that were versions in a catalogue which this box gave up, and are none in the one that it took.
// Some box may have acknowledged them, so that they have no record is no proof that their files may go.
type disputed struct {
	path    string
	uploads sync.Map // of object.UploadID
}

func (d *disputed) load(dir string) error {
	d.path = filepath.Join(dir, "disputed")
	data, err := os.ReadFile(d.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var upload object.UploadID
	for id := range slices.Chunk(data, len(upload)) {
		copy(upload[:], id)
		d.uploads.Store(upload, true)
	}
	return err
}

// add durably notes the uploads that own has, and agreed lacks.
func (d *disputed) add(own, agreed *catalog.Catalog) error {
	const atOnce = 1024
	last := cmp.Or(own.Summary().Attestation().First, own.Position())
	for some := own.Scan(0, atOnce); len(some) > 0 && some[0].Version <= last; some = own.Scan(some[len(some)-1].Version, atOnce) {
		for _, r := range some {
			if _, isKept := agreed.Lookup(r.Version); !isKept && r.Version <= last && r.HasFile() && r.Origin == nil {
				d.uploads.Store(r.Upload, true)
			}
		}
	}
	var data []byte
	for key := range d.uploads.Range {
		upload := key.(object.UploadID)
		data = append(data, upload[:]...)
	}
	return durable.WriteFile(d.path, data)
}

// IsDisputed reports whether an upload lost its record when this box took the attested catalogue in place of its own.
func (r *Replica) IsDisputed(upload object.UploadID) bool {
	_, is := r.disputed.uploads.Load(upload)
	return is
}
