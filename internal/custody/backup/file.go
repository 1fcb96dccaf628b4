package backup

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/object"
)

const (
	// MaxTransfers is how many files move at once. A small one is a few round trips and syncs, and so needs many beside it.
	MaxTransfers = 48
	// maxTransferBytes bounds their sizes together, and so the room that they take on their way. A larger one goes alone.
	maxTransferBytes = 128 << 20
	// scanRecords is how many records are read from a catalogue at once.
	scanRecords = 4096
	filesDir    = "files"
)

var (
	// ErrAbsent and ErrDamaged are what may be wrong with a part of a backup.
	ErrAbsent  = errors.New("is missing from the backup")
	ErrDamaged = errors.New("is damaged: its bytes don't match their hash")
)

// A File is the bytes of a version. Versions that have the same bytes share one blob.
type File struct {
	Name    object.Name
	Version object.Version
	Root    object.Hash
	Size    int64
	// IsVariant marks a compressed variant. The plain bytes serve every reader, so to lack one is no loss.
	IsVariant bool
}

func fileOf(r object.Record) File {
	return File{Name: r.Name.Printable(), Version: r.Version, Root: r.Root, Size: r.Size, IsVariant: r.Upload.IsEncoded()}
}

func (f File) blob() string { return fmt.Sprintf("%s-%d", blobName(filesDir, f.Root), f.Size) }

// blobName has a folder for each first byte, which keeps millions of files listable.
func blobName(dir string, hash [32]byte) string {
	return dir + "/" + hex.EncodeToString(hash[:1]) + "/" + hex.EncodeToString(hash[:])
}

// recordsAfter gives those of a catalogue that come after a version, oldest first.
func recordsAfter(c *catalog.Catalog, after object.Version) iter.Seq[object.Record] {
	return func(yield func(object.Record) bool) {
		for page := c.Scan(after, scanRecords); len(page) > 0; page = c.Scan(page[len(page)-1].Version, scanRecords) {
			for _, r := range page {
				if !yield(r) {
					return
				}
			}
		}
	}
}

// filesAfter lists the files of those records.
func filesAfter(c *catalog.Catalog, after object.Version) (files []File) {
	for r := range recordsAfter(c, after) {
		if r.HasFile() {
			files = append(files, fileOf(r))
		}
	}
	return files
}

// A checker passes a file's bytes on. If they are not the right ones, it gives ErrDamaged in place of the last chunk.
type checker struct {
	from   io.Reader
	file   File
	hashes object.ChunkHashes
	read   int64
	buffer []byte
	unread []byte
	// err is what follows unread. It is io.EOF once all is well.
	err error
}

func (f File) checked(from io.Reader) *checker {
	return &checker{from: from, file: f, buffer: make([]byte, min(f.Size+1, object.ChunkBytes))}
}

func (c *checker) Read(p []byte) (int, error) {
	if len(c.unread) == 0 && c.err == nil {
		c.err = c.nextChunk()
	}
	if len(c.unread) == 0 {
		return 0, c.err
	}
	n := copy(p, c.unread)
	c.unread = c.unread[n:]
	return n, nil
}

func (c *checker) nextChunk() error {
	chunk := c.buffer[:min(c.file.Size-c.read, object.ChunkBytes)]
	for filled := 0; filled < len(chunk); {
		n, err := c.from.Read(chunk[filled:])
		filled += n
		if err == io.EOF && filled < len(chunk) { // a broken connection gives another error
			return ErrDamaged
		} else if err != nil && err != io.EOF {
			return err
		}
	}
	if len(chunk) > 0 {
		c.hashes = c.hashes.Add(chunk)
	}
	c.read += int64(len(chunk))
	if c.read < c.file.Size {
		c.unread = chunk
		return nil
	}
	surplus, _ := io.ReadFull(c.from, make([]byte, 1))
	if surplus > 0 || c.hashes.Root() != c.file.Root {
		return ErrDamaged
	}
	c.unread = chunk
	return io.EOF
}

// readFile hands use a file from a store, and checks it as it is read. A fault of the backup's comes before any error of use's own.
func readFile(ctx context.Context, store Store, f File, use func(io.Reader) error) error {
	blob, err := store.Get(ctx, f.blob())
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s %w", f.blob(), ErrAbsent)
	}
	if err != nil {
		return err
	}
	defer blob.Close()
	bytes := &lockedReader{checker: f.checked(blob)}
	err = use(bytes)
	if bytes.end() == ErrDamaged {
		return fmt.Errorf("%s %w", f.blob(), ErrDamaged)
	}
	return err
}

// A lockedReader may be looked at while another goroutine still reads it, as net/http's does after a refusal.
type lockedReader struct {
	mu      sync.Mutex
	checker *checker
}

func (r *lockedReader) Read(p []byte) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.checker.Read(p)
}

func (r *lockedReader) end() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.checker.err
}

func verifyFile(ctx context.Context, store Store, f File) error {
	return readFile(ctx, store, f, func(r io.Reader) error {
		_, err := io.Copy(io.Discard, r)
		return err
	})
}

// A Failure is a version that could not be copied, and why.
type Failure struct {
	File
	Err error
}

func (f Failure) isGone() bool { return errors.Is(f.Err, ErrGone) }

// isAbsentVariant reports whether it is of a variant that the backup never had.
func (f Failure) isAbsentVariant() bool { return f.IsVariant && errors.Is(f.Err, ErrAbsent) }

// losses lists the failures that are not of variants.
func losses(failures []Failure) []Failure {
	return slices.DeleteFunc(slices.Clone(failures), func(f Failure) bool { return f.IsVariant })
}

// A fatalError ends all transfers, since it would befall every one.
type fatalError struct{ error }

func (e fatalError) Unwrap() error { return e.error }

// Progress is told how many bytes are done, of how many.
type Progress func(doneBytes, totalBytes int64)

// transferAll does something with each of some files, up to so many at once, and lists those for which it failed.
func transferAll(ctx context.Context, files []File, atOnce int, progress Progress, do func(context.Context, File) error) (failures []Failure, _ error) {
	var doneBytes, totalBytes int64
	for _, f := range files {
		totalBytes += f.Size
	}
	transfers, transferring := errgroup.WithContext(ctx)
	transfers.SetLimit(atOnce)
	room := semaphore.NewWeighted(maxTransferBytes)
	var mu sync.Mutex
	for _, f := range files {
		weight := min(f.Size, maxTransferBytes)
		if room.Acquire(transferring, weight) != nil {
			break
		}
		transfers.Go(func() error {
			defer room.Release(weight)
			err := do(transferring, f)
			if IsFatal(err) {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				failures = append(failures, Failure{File: f, Err: err})
			}
			doneBytes += f.Size
			progress(doneBytes, totalBytes)
			return nil
		})
	}
	err := transfers.Wait()
	return failures, cmp.Or(ctx.Err(), err)
}
