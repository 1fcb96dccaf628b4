// Package tables puts a write buffer in front of bbolt. A change is visible at once and costs no
// I/O; many are flushed in each transaction, during which readers and the writer carry on.
package tables

import (
	"errors"
	"fmt"
	"math"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidwall/btree"
	bolt "go.etcd.io/bbolt"

	"harborline.example/tidewater/internal/sys/durable"
)

const (
	// mappedBytes is address space, not memory. bbolt stops every reader to grow
	// its mapping, so it starts with room for some three million records.
	mappedBytes = 1 << 30
	// growthBytes is how much the file grows at a time. bbolt's 16 MB would dwarf a small catalogue.
	growthBytes = 1 << 20
	// rowOverheadBytes is roughly what the buffer spends on a row, beyond its key and value.
	rowOverheadBytes = 64
	// bbolt holds two copies of each page that a transaction changes, which comes to some ten times the rows' own size.
	// So a flush is split into transactions of about transactionBytes of rows at most.
	transactionBytes = 5 << 19
	// BulkBytes of changes are written in one, all the same. So many mean a bulk load, and each transaction reads the whole file.
	BulkBytes = 10 << 20
	// lockTimeout lets a process that has just been killed finish dying.
	lockTimeout = 2 * time.Second
)

// A Table is a set of rows, ordered by key. Upper-case tables get their keys in
// ascending order, which lets their pages be packed full.
type Table byte

const tableCount = math.MaxUint8

// A buffer holds rows by table and key. A nil value hides a row in the layers below.
type buffer = btree.Map[string, []byte]

// An edit is what one Update wrote. The file is only ever left as it was between two.
type edit struct {
	changes []change
	bytes   int
}

type change struct {
	row   string
	value []byte
}

// A file is a database, and the bytes under it.
type file struct {
	*bolt.DB
	raw *os.File
}

// A Store is some tables, in one file.
type Store struct {
	path string
	home durable.Home

	// fileMu is taken before mu, by whatever works on the file for long.
	fileMu sync.Mutex

	file atomic.Pointer[file] // replaced under both locks, but CheckStuck can wait for neither
	// inFile counts those who are reading or writing the file, and busyChecks how many checks in a row have found any.
	inFile     atomic.Int32
	vacated    atomic.Bool // whether there have been none, since the last check
	busyChecks int
	stopping   sync.Once
	halt       func(why string)

	mu         sync.RWMutex
	trusted    [2]links // as in View; changed under both locks
	fresh      *buffer  // the newest changes
	flushing   *buffer  // changes on their way to the file; never modified
	freshBytes int
	edits      []edit // those that made fresh

	// unwritten has the transactions that flushing still needs, in order. It is guarded by fileMu.
	unwritten [][]edit
}

// Open opens or creates a Store. It fails if another process has it open.
func Open(path string) (*Store, error) {
	found, err := check(path)
	if errors.Is(err, errDamaged) {
		err = setAside(path) // every box has the same tables, so starting empty loses nothing
	}
	if err != nil {
		return nil, err
	}
	db, err := openBolt(path)
	if err != nil {
		return nil, err
	}
	s := &Store{path: path, home: durable.HomeOf(path), fresh: new(buffer), flushing: new(buffer), halt: func(why string) { panic(why) }}
	s.file.Store(db)
	if found == nil {
		found = s.readLinks(new(buffer))
	}
	s.trusted[0] = found
	return s, nil
}

// OpenArriving is Open for a Store that is only filled, and then given to Replace. Its links are read once, then, and not at each flush.
func OpenArriving(path string) (*Store, error) {
	s, err := Open(path)
	if err == nil {
		s.trusted = [2]links{}
	}
	return s, err
}

func setAside(path string) error { return os.Rename(path, path+".damaged") }

func openBolt(path string) (*file, error) {
	var raw *os.File
	db, err := bolt.Open(path, 0o600, &bolt.Options{
		Timeout:         lockTimeout,
		InitialMmapSize: mappedBytes,
		FreelistType:    bolt.FreelistMapType,
		NoStatistics:    true,
		OpenFile: func(name string, flag int, mode os.FileMode) (_ *os.File, err error) {
			raw, err = os.OpenFile(name, flag, mode)
			return raw, err
		},
	})
	if err != nil {
		return nil, fmt.Errorf("opening %s (is a box already using it?): %w", path, err)
	}
	db.AllocSize = growthBytes
	return &file{db, raw}, nil
}

// View runs read on one consistent state. Keep it short: changes wait for it.
func (s *Store) View(read func(*View)) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	v := View{store: s, fresh: s.fresh, flushing: s.flushing, trusted: s.trusted}
	defer v.close()
	read(&v)
}

// Update runs change alone. What it writes becomes visible together, and is flushed together.
func (s *Store) Update(change func(*Edit)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	e := Edit{View: View{store: s, fresh: s.fresh, flushing: s.flushing, trusted: s.trusted}}
	defer e.close()
	change(&e)
	if len(e.edit.changes) > 0 {
		s.edits = append(s.edits, e.edit)
		s.freshBytes += e.edit.bytes
	}
}

// Unflushed is about how much memory the changes since the last Flush take.
func (s *Store) Unflushed() int {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.freshBytes
}

// Flush makes every change so far durable.
func (s *Store) Flush() error {
	s.fileMu.Lock()
	defer s.fileMu.Unlock()
	if err := s.drain(); err != nil { // what an earlier Flush failed to write
		return err
	}
	s.mu.Lock()
	s.flushing = s.fresh
	if s.trusted[0] == nil || s.freshBytes >= BulkBytes {
		s.unwritten = [][]edit{s.edits}
	} else {
		s.unwritten = split(s.edits, s.freshBytes)
	}
	s.forgetFreshLocked()
	s.mu.Unlock()
	return s.drain()
}

func (s *Store) forgetFreshLocked() {
	s.fresh = new(buffer)
	s.freshBytes = 0
	s.edits = nil
}

// split deals edits, of so many bytes in all, into as few transactions as it may, and evenly.
func split(edits []edit, bytes int) (transactions [][]edit) {
	each := bytes/(bytes/transactionBytes+1) + 1
	first := 0
	size := 0
	for i, e := range edits {
		size += e.bytes
		if size >= each || i == len(edits)-1 {
			transactions = append(transactions, edits[first:i+1])
			first = i + 1
			size = 0
		}
	}
	return transactions
}

// drain writes the flushing buffer to the file. The buffer hides every row that is to change until the last has.
func (s *Store) drain() error {
	for len(s.unwritten) > 0 {
		if err := s.commit(s.unwritten[0]); err != nil {
			return fmt.Errorf("flush %s: %w", s.path, err)
		}
		s.unwritten = s.unwritten[1:]
	}
	s.unwritten = nil
	s.mu.Lock()
	defer s.mu.Unlock()
	s.flushing = new(buffer)
	return nil
}

// commit writes some edits in one transaction.
func (s *Store) commit(edits []edit) error {
	rows := new(buffer)
	for _, e := range edits {
		for _, c := range e.changes {
			rows.Set(c.row, c.value)
		}
	}
	if rows.Len() == 0 {
		return nil
	}
	var coming links
	if s.trusted[0] != nil {
		coming = s.readLinks(rows) // before the write, which would copy any damage to a new page
	}
	s.mu.Lock()
	s.trusted[1] = coming
	s.mu.Unlock()
	s.inFile.Add(1)
	err := s.file.Load().Update(func(tx *bolt.Tx) error { return write(tx, rows) })
	s.leaveFile()
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.trusted = [2]links{coming}
	return nil
}

// readLinks reads the whole file, and gives the links that it will have once some rows are written.
func (s *Store) readLinks(rows *buffer) links {
	v := View{store: s, fresh: new(buffer), flushing: rows, trusted: s.trusted}
	defer v.close()
	return v.links()
}

func write(tx *bolt.Tx, rows *buffer) error {
	counter, err := tx.CreateBucketIfNotExists([]byte{byte(rowCounter)})
	if err != nil {
		return err
	}
	count := counter.Sequence()
	var bucket *bolt.Bucket
	var table byte
	rows.Scan(func(key string, value []byte) bool {
		if bucket == nil || key[0] != table {
			table = key[0]
			bucket, err = tx.CreateBucketIfNotExists([]byte{table})
			if err != nil {
				return false
			}
			if 'A' <= table && table <= 'Z' {
				bucket.FillPercent = 1
			}
		}
		if bucket.Get([]byte(key)) != nil {
			count--
		}
		if value == nil {
			err = bucket.Delete([]byte(key))
		} else {
			count++
			err = bucket.Put([]byte(key), withChecksum(key, value))
		}
		return err == nil
	})
	return errors.Join(err, counter.SetSequence(count))
}

// Export runs read on one consistent state, which stays put while changes go on. Flushes wait for it.
func (s *Store) Export(read func(*View) error) error {
	s.fileMu.Lock()
	defer s.fileMu.Unlock()
	s.mu.Lock()
	v := View{store: s, fresh: s.fresh.Copy(), flushing: s.flushing, trusted: s.trusted}
	s.mu.Unlock()
	defer v.close()
	if !v.begin() {
		return fmt.Errorf("export %s: %w", s.path, os.ErrClosed)
	}
	return read(&v)
}

// Replace takes over the contents and the file of another Store, which must not be used again.
// It calls swapped before any reader sees the new contents.
func (s *Store) Replace(with *Store, swapped func(*View)) error {
	if err := with.Flush(); err != nil {
		return err
	}
	trusted := [2]links{with.readLinks(new(buffer))}
	s.fileMu.Lock()
	defer s.fileMu.Unlock()
	if err := s.home.Check(); err != nil {
		return err
	}
	if err := with.Close(); err != nil {
		return err
	}
	if err := durable.Rename(with.path, s.path); err != nil {
		return err
	}
	db, err := openBolt(s.path)
	if err != nil {
		return err
	}
	s.mu.Lock()
	old := s.file.Swap(db)
	s.trusted = trusted
	s.forgetFreshLocked()
	s.flushing = new(buffer)
	s.unwritten = nil
	v := View{store: s, fresh: s.fresh, flushing: s.flushing, trusted: s.trusted}
	swapped(&v)
	v.close()
	s.mu.Unlock()
	_ = old.Close() // its file is gone, so there is nothing left to lose
	return nil
}

// Close closes the file without flushing. Afterwards the file's rows read as absent.
func (s *Store) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.file.Load().Close()
}
