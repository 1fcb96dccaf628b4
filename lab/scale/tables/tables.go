// Package tables stands in for internal/ledger/tables, whose place it takes when the simulation is built. Rows are kept in
// a B-tree that is copied on write, and a Store's file holds only the number of its tree. So copying the file gives another
// box the same catalogue, which costs memory only where the two come to differ. Every change is durable at once.
package tables

import (
	"bytes"
	"os"
	"strconv"
	"sync"

	"github.com/tidwall/btree"
)

// A Table is a set of rows, ordered by key.
type Table byte

func (t Table) row(key string) string { return string([]byte{byte(t)}) + key }

type tree = btree.Map[string, []byte]

// disks stands for the contents of every file. It is global because a path is all that Open is given.
var disks struct {
	sync.Mutex
	stores []*Store
	// common is the first catalogue that was copied. A snapshot's rows share their memory with its own.
	common *tree
}

// A Store is some tables, in one file.
type Store struct {
	path   string
	number int
	common *tree // may be nil

	mu   sync.RWMutex
	rows *tree
}

// Open opens or creates a Store.
func Open(path string) (*Store, error) {
	disks.Lock()
	defer disks.Unlock()
	s := &Store{path: path, number: len(disks.stores), rows: new(tree)}
	text, _ := os.ReadFile(path) // a file that is missing is an empty Store
	number, err := strconv.Atoi(string(text))
	if err == nil {
		s.rows = disks.stores[number].copyRows()
		if disks.common == nil {
			disks.common = s.rows.Copy()
		}
	}
	s.common = disks.common
	disks.stores = append(disks.stores, s)
	return s, os.WriteFile(path, []byte(strconv.Itoa(s.number)), 0o600)
}

// OpenArriving is Open for a Store that is only filled, and then given to Replace.
func OpenArriving(path string) (*Store, error) { return Open(path) }

func (s *Store) copyRows() *tree {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.rows.Copy()
}

// View runs read on one consistent state.
func (s *Store) View(read func(*View)) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	read(&View{rows: s.rows})
}

// Update runs change alone.
func (s *Store) Update(change func(*Edit)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change(&Edit{View{rows: s.rows}})
}

// Export runs read on one consistent state, which stays put while changes go on.
func (s *Store) Export(read func(*View) error) error { return read(&View{rows: s.copyRows()}) }

// Replace takes over the contents of another Store. It calls swapped before any reader sees them.
func (s *Store) Replace(with *Store, swapped func(*View)) error {
	rows := with.takeRows()
	if s.common != nil {
		rows = rebased(rows, s.common)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.rows = rows
	swapped(&View{rows: rows})
	return os.Remove(with.path)
}

func (s *Store) takeRows() *tree {
	s.mu.Lock()
	defer s.mu.Unlock()
	rows := s.rows
	s.rows = new(tree)
	return rows
}

// rebased has the same contents as rows, but shares all the nodes that it can with common.
func rebased(rows, common *tree) *tree {
	disks.Lock()
	result := common.Copy()
	disks.Unlock()
	common.Scan(func(row string, _ []byte) bool {
		_, kept := rows.Get(row)
		if !kept {
			result.Delete(row)
		}
		return true
	})
	rows.Scan(func(row string, value []byte) bool {
		shared, _ := common.Get(row)
		if !bytes.Equal(shared, value) {
			result.Set(row, value)
		}
		return true
	})
	return result
}

// Unflushed is always zero.
func (*Store) Unflushed() int { return 0 }

// Flush has nothing to do.
func (*Store) Flush() error { return nil }

// CheckStuck has nothing to do.
func (*Store) CheckStuck() {}

// Close has nothing to do.
func (*Store) Close() error { return nil }

// A View reads a Store.
type View struct{ rows *tree }

// Get returns a row's value, or nil.
func (v *View) Get(t Table, key string) []byte {
	value, _ := v.rows.Get(t.row(key))
	return value
}

// Ascend visits a table's rows in order, from a key onwards, until visit returns false.
func (v *View) Ascend(t Table, from string, visit func(key string, value []byte) bool) {
	v.rows.Ascend(t.row(from), func(row string, value []byte) bool {
		return Table(row[0]) == t && visit(row[1:], value)
	})
}

// An Edit is a View that can also write.
type Edit struct{ View }

// Put sets a row, or deletes it if value is nil.
func (e *Edit) Put(t Table, key string, value []byte) {
	if value == nil {
		e.Delete(t, key)
		return
	}
	e.rows.Set(t.row(key), value)
}

// Delete removes a row.
func (e *Edit) Delete(t Table, key string) { e.rows.Delete(t.row(key)) }
