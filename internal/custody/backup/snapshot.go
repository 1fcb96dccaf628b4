package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"harborline.example/tidewater/internal/ledger/archive"
	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

const (
	networkBlob  = "network"
	ledgerDir    = "ledger"
	snapshotsDir = "snapshots"
	// layout is the version of the names and the encodings in a store.
	layout = 1
	// maxBlobBytes bounds what is read into memory. It is many times the largest page, run or snapshot.
	maxBlobBytes = 64 << 20
	// nameSumBytes is how much of a snapshot's hash is in its name.
	nameSumBytes = 4
)

// A Snapshot is one finished backup.
type Snapshot struct {
	// Name is its own in the store. Names sort by position.
	Name     string           `cbor:"-"`
	Layout   int              `cbor:"1,keyasint"`
	Manifest archive.Manifest `cbor:"2,keyasint"`
	// Runs continue the manifest's catalogue, in order, as far as Position.
	Runs     []archive.Digest `cbor:"3,keyasint,omitempty"`
	Position object.Version   `cbor:"4,keyasint"`
	// BeganUnix is by the clock of the machine that made it.
	BeganUnix int64 `cbor:"5,keyasint"`
	// HistorySpan says whose history Position is in, as in a catalog.Place. An earlier build left it zero.
	HistoryID uint64 `cbor:"6,keyasint,omitempty"`

	// isDefault says that nobody named it, so that it must not give up what another snapshot has. See checkRivals.
	isDefault bool
}

// Began is when the backup did.
func (s Snapshot) Began() time.Time { return time.Unix(s.BeganUnix, 0).UTC() }

func nameSum(encoded []byte) string {
	sum := sha256.Sum256(encoded)
	return fmt.Sprintf("-%x", sum[:nameSumBytes])
}

func (s *Snapshot) save(ctx context.Context, store Store) error {
	s.Layout = layout
	encoded := wire.Encode(s)
	s.Name = fmt.Sprintf("%016d-%s%s", s.Position, s.Began().Format("20060102T150405Z"), nameSum(encoded))
	return store.Put(ctx, snapshotsDir+"/"+s.Name, bytes.NewReader(encoded))
}

// Snapshots names those in a store, by position.
func Snapshots(ctx context.Context, store Store) (names []string, _ error) {
	sizes, err := store.List(ctx, snapshotsDir)
	for _, blob := range slices.Sorted(maps.Keys(sizes)) {
		if name := path.Base(blob); '0' <= name[0] && name[0] <= '9' { // and so is no other program's
			names = append(names, name)
		}
	}
	return names, err
}

// Find reads a snapshot, or the one that goes furthest if no name is given.
func Find(ctx context.Context, store Store, name string) (Snapshot, error) {
	if _, err := Network(ctx, store); err != nil {
		return Snapshot{}, err
	}
	isDefault := name == ""
	names, err := Snapshots(ctx, store)
	switch {
	case err != nil:
		return Snapshot{}, err
	case len(names) == 0:
		return Snapshot{}, errors.New("no backup there was ever finished: it has no snapshot")
	case isDefault:
		name = names[len(names)-1]
	case !slices.Contains(names, name):
		return Snapshot{}, fmt.Errorf("the backup has no snapshot %q; its newest is %s", name, names[len(names)-1])
	}
	s, err := readSnapshot(ctx, store, name)
	s.isDefault = isDefault
	return s, err
}

// positionIn reads a snapshot's position from its name. It is zero for another program's file.
func positionIn(name string) object.Version {
	digits, _, _ := strings.Cut(name, "-")
	position, _ := strconv.ParseUint(digits, 10, 64)
	return object.Version(position)
}

func readSnapshot(ctx context.Context, store Store, name string) (Snapshot, error) {
	encoded, err := readBlob(ctx, store, snapshotsDir+"/"+name)
	if err != nil {
		return Snapshot{}, err
	}
	s, err := wire.DecodeRow[Snapshot](encoded)
	s.Name = name
	switch {
	case !strings.HasSuffix(name, nameSum(encoded)):
		return s, fmt.Errorf("%s/%s %w", snapshotsDir, name, ErrDamaged)
	case err != nil || s.Layout != layout:
		return s, fmt.Errorf("snapshot %s was made by a later release: upgrade tidewater", name)
	}
	return s, nil
}

// errNoBackup is of a store that has never been backed up to.
var errNoBackup = fmt.Errorf("there is no backup there: it has no file called %q", networkBlob)

// Network is the ID of the one that a store has the backups of.
func Network(ctx context.Context, store Store) (string, error) {
	id, err := readBlob(ctx, store, networkBlob)
	if errors.Is(err, ErrAbsent) {
		err = errNoBackup
	}
	return strings.TrimSpace(string(id)), err
}

func checkNetwork(ctx context.Context, store Store, want string) error {
	found, err := Network(ctx, store)
	if err == nil && found != want {
		return fmt.Errorf("that is a backup of another network, %.32q, and this one is %q", found, want)
	}
	return err
}

func readBlob(ctx context.Context, store Store, name string) ([]byte, error) {
	blob, err := store.Get(ctx, name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s %w", name, ErrAbsent)
	}
	if err != nil {
		return nil, err
	}
	defer blob.Close()
	return io.ReadAll(io.LimitReader(blob, maxBlobBytes))
}

// readPart reads a page or a run.
func readPart(ctx context.Context, store Store, digest archive.Digest) ([]byte, error) {
	name := blobName(ledgerDir, digest)
	data, err := readBlob(ctx, store, name)
	if err == nil && sha256.Sum256(data) != digest {
		return nil, fmt.Errorf("%s %w", name, ErrDamaged)
	}
	return data, err
}

// build makes the snapshot's catalogue in a new file. isSigned judges each seal.
func (s Snapshot) build(ctx context.Context, store Store, path string, isSigned func(claim, seal []byte) bool) (*catalog.Catalog, error) {
	errUnsigned := fmt.Errorf("snapshot %s is not signed by this network's authority", s.Name)
	if !isSigned(s.Manifest.Statement(), s.Manifest.Seal) {
		return nil, errUnsigned
	}
	eachPart := func(digests []archive.Digest, use func([]byte) error) error {
		for _, digest := range digests {
			part, err := readPart(ctx, store, digest)
			if err == nil {
				err = use(part)
			}
			if err != nil {
				return fmt.Errorf("read the ledger of snapshot %s: %w", s.Name, err)
			}
		}
		return nil
	}
	c, err := archive.Build(path, func(add func([]byte) error) (chain.Mark, error) {
		return s.Manifest.Mark, eachPart(s.Manifest.Pages, add)
	})
	if err != nil {
		return nil, err
	}
	err = eachPart(s.Runs, func(encoded []byte) error {
		run, err := archive.Apply(c, encoded, func(catalog.Change) {})
		if err == nil && !isSigned(chain.Committed(run.Head), run.Seal) {
			return errUnsigned
		}
		return err
	})
	if err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}
