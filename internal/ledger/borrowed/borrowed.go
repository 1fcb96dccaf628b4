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
	"slices"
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

// A Register lies on another disk than the loans, and so can tell that some have been lost.
type Register interface {
	// NoteLoan durably records the serial number of the loan that was kept last, and how far it goes.
	NoteLoan(serial uint64, asOf object.Version)
	// NotedLoans gives the last such number, and the furthest that any loan has gone.
	NotedLoans() (serial uint64, furthest object.Version)
}

// A Store has a file for each name.
type Store struct {
	register Register
	lostUpTo object.Version

	dir    string
	anchor durable.Anchor
	added  chan struct{} // has an element if a loan has been kept since Run last looked

	writing   chan struct{}                        // is full across changes to the disk, for which lookups don't wait
	busySince atomic.Pointer[time.Time]            // nil unless a loan is being written
	writeFile func(path string, data []byte) error // a test's may hang
	bytes     int
	serial    uint64 // the last that was given

	mu    sync.RWMutex // changing names takes writing too
	names map[object.Name]entry
	// historySpans has one for each election that the loans span. It is replaced, and never changed.
	historySpans []object.HistorySpan
}

type entry struct {
	Name object.Name `cbor:"1,keyasint"`
	// Loans are of different versions, newest first.
	Loans []object.Loan `cbor:"2,keyasint"`
	// Serial counts the loans that the box had kept by then. An old copy of the folder lacks the highest.
	Serial uint64 `cbor:"3,keyasint,omitempty"`
	bytes  int
}

// Open loads the loans in a folder, which need not exist. A damaged file is a lost loan: see LostUpTo.
func Open(dir string, register Register) (*Store, error) {
	s := &Store{
		register:  register,
		dir:       dir,
		anchor:    durable.AnchorOf(dir),
		added:     make(chan struct{}, 1),
		writing:   make(chan struct{}, 1),
		writeFile: durable.WriteFile,
		names:     map[object.Name]entry{},
	}
	files, err := readUnlessCorrupt(filepath.Dir(dir), dir, os.ReadDir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var useless []string
	isDamaged := false
	for _, file := range files {
		path := filepath.Join(dir, file.Name())
		data, err := readUnlessCorrupt(dir, path, os.ReadFile)
		if err != nil {
			return nil, err
		}
		e, ok := decode(data)
		if !ok || path != s.pathOf(e.Name) {
			useless = append(useless, path)
			isDamaged = isDamaged || isLoansFile(file.Name())
			continue
		}
		s.put(e, len(data))
		s.serial = max(s.serial, e.Serial)
	}
	noted, furthest := register.NotedLoans()
	if isDamaged {
		noted = max(noted, s.serial) + 1 // which no file has, so that the next start finds the loss too
		register.NoteLoan(noted, furthest)
	}
	if s.serial < noted {
		s.serial = noted
		s.lostUpTo = furthest
	}
	for _, path := range useless {
		_ = os.Remove(path) // if it stays, it is passed over again
	}
	return s, nil
}

// readUnlessCorrupt gives no error for a path, in a folder, that is shown to be damaged.
func readUnlessCorrupt[T any](dir, path string, read func(string) (T, error)) (content T, err error) {
	err = durable.Insist(dir, func() (err error) {
		content, err = read(path)
		return err
	})
	if errors.Is(err, durable.ErrCorrupt) {
		return content, nil
	}
	return content, err
}

// isLoansFile is false for what a write that was cut short has left. Nothing was answered by that.
func isLoansFile(name string) bool {
	sum, err := hex.DecodeString(name)
	return err == nil && len(sum) == len(object.Hash{})
}

// LostUpTo is how far the catalogue must get to make up for the loans that were missing at the start. Until then the box can't
// tell what it has said was deleted, so it must answer nothing, and keep no loan. Those that were dropped as reached count too, and are made up for already.
func (s *Store) LostUpTo() object.Version { return s.lostUpTo }

// Of gives a name's loans, newest first. Do not modify them.
func (s *Store) Of(name object.Name) []object.Loan {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.names[name].Loans
}

// HistorySpans gives those that the loans span, each as far as the furthest. Do not modify them.
func (s *Store) HistorySpans() []object.HistorySpan {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.historySpans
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
	e := entry{Name: name, Loans: []object.Loan{*loan}, Serial: s.serial + 1}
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
	s.serial = e.Serial
	s.register.NoteLoan(e.Serial, loan.AsOf)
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
	s.historySpans = slices.DeleteFunc(slices.Clone(s.historySpans), func(t object.HistorySpan) bool { return t.Through <= position })
}

func (s *Store) put(e entry, fileBytes int) {
	e.bytes = roomFor(fileBytes)
	s.bytes += e.bytes - s.names[e.Name].bytes
	s.mu.Lock()
	defer s.mu.Unlock()
	s.names[e.Name] = e
	for _, loan := range e.Loans {
		s.historySpans = withHistorySpan(s.historySpans, loan.HistorySpan)
		for _, span := range loan.Spanned {
			s.historySpans = withHistorySpan(s.historySpans, span)
		}
	}
}

func withHistorySpan(historySpans []object.HistorySpan, added object.HistorySpan) []object.HistorySpan {
	isSame := func(t object.HistorySpan) bool { return t.ID == added.ID }
	if i := slices.IndexFunc(historySpans, isSame); added.ID == 0 || i >= 0 && historySpans[i].Through >= added.Through {
		return historySpans
	}
	return append(slices.DeleteFunc(slices.Clone(historySpans), isSame), added)
}

func (s *Store) write(name object.Name, data []byte) error {
	if err := s.anchor.Check(); err != nil {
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
	return s.anchor.Check() // again, since a read will be answered on the strength of this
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
