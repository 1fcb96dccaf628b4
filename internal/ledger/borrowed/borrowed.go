// Package borrowed keeps the loans that a box has answered by, until its own catalogue has got as far.
//
// A loan says what is newest for only a few seconds, but stays a lower bound for ever. A box that forgot one in a cut, or at
// a restart, would go back to a version that it knew to be replaced or deleted. So when there is no room, no new loan is taken.
package borrowed

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/durable"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

const (
	// maxBytes bounds the files, and with them the memory. It is room for 8,192 names, whose file takes a block however short it is.
	maxBytes   = 32 << 20
	blockBytes = 4 << 10
	// maxVersions of one name are kept, to fall back on. A read that would need an earlier one is refused.
	maxVersions = 4
	// keepTime is how long a read waits for the disk. It is many syncs, and leaves the read most of its 10 s to do without the loan.
	keepTime = 2 * time.Second
)

// ErrFull means that no more can be kept until the catalogue has caught up.
var ErrFull = errors.New("too many loans are kept")

// ErrSlow means that the disk has not answered. The loan may yet be kept, which does no harm.
var ErrSlow = errors.New("the disk is too slow to keep a loan")

// A Store has a file for each name.
type Store struct {
	dir   string
	home  durable.Home
	added chan struct{} // has an element if a loan has been kept since Run last looked

	writing   chan struct{}                        // is full across changes to the disk, for which lookups don't wait
	busySince atomic.Pointer[time.Time]            // nil unless a loan is being written
	writeFile func(path string, data []byte) error // a test's may hang
	bytes     int

	mu    sync.RWMutex // changing names takes writing too
	names map[object.Name]entry
}

type entry struct {
	Name object.Name `cbor:"1,keyasint"`
	// Loans are of different versions, newest first.
	Loans []object.Loan `cbor:"2,keyasint"`
	bytes int
}

// Open loads the loans in a folder, which need not exist. A damaged file is passed over.
func Open(dir string) (*Store, error) {
	s := &Store{
		dir:       dir,
		home:      durable.HomeOf(dir),
		added:     make(chan struct{}, 1),
		writing:   make(chan struct{}, 1),
		writeFile: durable.WriteFile,
		names:     map[object.Name]entry{},
	}
	files, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !durable.Damaged(err) {
		return nil, err
	}
	for _, file := range files {
		path := filepath.Join(dir, file.Name())
		data, err := os.ReadFile(path)
		if err != nil && !durable.Damaged(err) {
			return nil, err
		}
		e, ok := decode(data)
		if !ok || path != s.pathOf(e.Name) {
			_ = os.Remove(path) // if it stays, it is passed over again
			continue
		}
		s.put(e, len(data))
	}
	return s, nil
}

// Of gives a name's loans, newest first. Do not modify them.
func (s *Store) Of(name object.Name) []object.Loan {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.names[name].Loans
}

// Keep returns nil once a loan, or a later one of its name, is on disk. A disk that hangs holds up one goroutine, and no caller for long.
func (s *Store) Keep(name object.Name, loan *object.Loan) error {
	if covers(s.Of(name), loan) {
		return nil
	}
	if since := s.busySince.Load(); since != nil && time.Since(*since) >= keepTime {
		return ErrSlow
	}
	late := time.After(keepTime)
	select {
	case s.writing <- struct{}{}:
	case <-late:
		return ErrSlow
	}
	s.busySince.Store(new(time.Now()))
	name = object.Name(strings.Clone(string(name))) // the write may outlast the request whose buffer that is in
	kept := make(chan error, 1)
	go func() {
		err := s.keep(name, loan)
		s.busySince.Store(nil)
		<-s.writing
		kept <- err
	}()
	select {
	case err := <-kept:
		return err
	case <-late:
		return ErrSlow
	}
}

func (s *Store) keep(name object.Name, loan *object.Loan) error {
	before := s.names[name]
	if covers(before.Loans, loan) {
		return nil
	}
	e := entry{Name: name, Loans: []object.Loan{*loan}}
	for _, earlier := range before.Loans {
		if earlier.Newest.Version != loan.Newest.Version && len(e.Loans) < maxVersions {
			e.Loans = append(e.Loans, earlier)
		}
	}
	data := encode(e)
	if s.bytes-before.bytes+roomFor(len(data)) > maxBytes {
		return ErrFull
	}
	if err := s.write(name, data); err != nil {
		return err
	}
	s.put(e, len(data))
	select {
	case s.added <- struct{}{}:
	default:
	}
	return nil
}

// Run drops the loans that the catalogue has reached, until ctx ends. await returns once that has got to a position.
func (s *Store) Run(ctx context.Context, await func(context.Context, object.Version) error) {
	for {
		if furthest := s.furthest(); furthest != 0 {
			if await(ctx, furthest) != nil {
				return
			}
			s.dropUpTo(furthest)
		}
		select {
		case <-s.added:
		case <-ctx.Done():
			return
		}
	}
}

func (s *Store) furthest() (position object.Version) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, e := range s.names {
		position = max(position, e.Loans[0].AsOf)
	}
	return position
}

func (s *Store) dropUpTo(position object.Version) {
	s.writing <- struct{}{}
	defer func() { <-s.writing }()
	isReached := func(_ object.Name, e entry) bool { return e.Loans[0].AsOf <= position }
	for name, e := range s.names {
		if isReached(name, e) {
			_ = os.Remove(s.pathOf(name)) // if it stays, it is dropped after the next start
			s.bytes -= e.bytes
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.names, isReached)
}

func (s *Store) put(e entry, fileBytes int) {
	e.bytes = roomFor(fileBytes)
	s.bytes += e.bytes - s.names[e.Name].bytes
	s.mu.Lock()
	defer s.mu.Unlock()
	s.names[e.Name] = e
}

func (s *Store) write(name object.Name, data []byte) error {
	if err := s.home.Check(); err != nil {
		return err
	}
	if len(s.names) == 0 {
		if err := os.Mkdir(s.dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
		if err := durable.SyncDir(filepath.Dir(s.dir)); err != nil {
			return err
		}
	}
	if err := s.writeFile(s.pathOf(name), data); err != nil {
		return err
	}
	return s.home.Check() // again, since a read will be answered on the strength of this
}

func (s *Store) pathOf(name object.Name) string {
	sum := object.Sum([]byte(name))
	return filepath.Join(s.dir, hex.EncodeToString(sum[:]))
}

func covers(kept []object.Loan, loan *object.Loan) bool {
	return len(kept) > 0 && kept[0].AsOf >= loan.AsOf
}

func roomFor(fileBytes int) int { return (fileBytes + blockBytes - 1) / blockBytes * blockBytes }

// encode puts a checksum before an entry.
func encode(e entry) []byte {
	body := wire.Encode(e)
	sum := object.Sum(body)
	return append(sum[:], body...)
}

func decode(data []byte) (e entry, ok bool) {
	body := data[min(len(data), len(object.Hash{})):]
	if sum := object.Sum(body); !bytes.HasPrefix(data, sum[:]) {
		return entry{}, false
	}
	e, err := wire.Decode[entry](body)
	return e, err == nil && len(e.Loans) > 0
}
