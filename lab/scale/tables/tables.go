// Package tables stands in for internal/ledger/tables, whose place it takes when the simulation is built. Every box comes to have
// the same rows, so a Store is a tree that boxes share, under a small one of its own latest changes. Every change is durable at once.
// A Store's file holds only its number, so copying the file gives another box the same catalogue.
package tables

import (
	"hash/maphash"
	"os"
	"strconv"
	"sync"
	"weak"

	"github.com/tidwall/btree"
)

// shareOneIn states of the catalogue are shared. They are picked by their contents, so every box picks the same ones.
const shareOneIn = 8

// BulkBytes is that of the tables for which these stand in.
const BulkBytes = 10 << 20

// A Table is a set of rows, ordered by key.
type Table byte

func (t Table) row(key string) string { return string([]byte{byte(t)}) + key }

type tree = btree.Map[string, []byte]

// disks stands for the contents of every file. It is global because a path is all that Open is given.
var disks = struct {
	sync.Mutex
	seed   maphash.Seed
	stores []*Store
	shared map[digest]weak.Pointer[tree]
}{seed: maphash.MakeSeed(), shared: map[digest]weak.Pointer[tree]{}}

// A digest identifies a set of rows. It is the sum of theirs.
type digest uint64

func digestOf(row string, value []byte) digest {
	if value == nil {
		return 0
	}
	return digest(maphash.Comparable(disks.seed, [2]uint64{maphash.String(disks.seed, row), maphash.Bytes(disks.seed, value)}))
}

// A View is one state of a Store.
type View struct {
	shared *tree // never modified
	own    *tree // a nil value hides a shared row
	digest digest
}

func emptyView() View { return View{shared: new(tree), own: new(tree)} }

// Get returns a row's value, or nil.
func (v *View) Get(t Table, key string) []byte { return v.get(t.row(key)) }

func (v *View) get(row string) []byte {
	value, changed := v.own.Get(row)
	if !changed {
		value, _ = v.shared.Get(row)
	}
	return value
}

// Ascend visits a table's rows in order, from a key onwards, until visit returns false.
func (v *View) Ascend(t Table, from string, visit func(key string, value []byte) bool) {
	own := v.own.Iter()
	shared := v.shared.Iter()
	moreOwn := own.Seek(t.row(from))
	moreShared := shared.Seek(t.row(from))
	for moreOwn || moreShared {
		top := &shared
		if moreOwn && (!moreShared || own.Key() <= shared.Key()) {
			top = &own
		}
		row := top.Key()
		value := top.Value()
		if Table(row[0]) != t || value != nil && !visit(row[1:], value) {
			return
		}
		if moreOwn && own.Key() == row {
			moreOwn = own.Next()
		}
		if moreShared && shared.Key() == row {
			moreShared = shared.Next()
		}
	}
}

// share gives up the View's own rows for a shared tree that has them, which it makes if it is the first to get here.
func (v *View) share() {
	disks.Lock()
	defer disks.Unlock()
	merged := disks.shared[v.digest].Value()
	if merged == nil {
		merged = v.shared.Copy()
		v.own.Scan(func(row string, value []byte) bool {
			if value == nil {
				merged.Delete(row)
			} else {
				merged.Set(row, value)
			}
			return true
		})
		disks.shared[v.digest] = weak.Make(merged)
	}
	v.shared = merged
	v.own = new(tree)
}

// An Edit is a View that can also write.
type Edit struct{ View }

// Put sets a row, or deletes it if value is nil.
func (e *Edit) Put(t Table, key string, value []byte) {
	row := t.row(key)
	e.digest += digestOf(row, value) - digestOf(row, e.get(row))
	e.own.Set(row, value)
}

// Delete removes a row.
func (e *Edit) Delete(t Table, key string) { e.Put(t, key, nil) }

// A Store is some tables, in one file.
type Store struct {
	path string
	// arriving is set for a snapshot, whose every page is shared with the other boxes that are taking it.
	arriving bool

	mu   sync.RWMutex
	rows Edit
}

// Open opens or creates a Store.
func Open(path string) (*Store, error) {
	s := &Store{path: path, rows: Edit{emptyView()}}
	disks.Lock()
	disks.stores = append(disks.stores, s)
	stores := disks.stores
	disks.Unlock()
	text, _ := os.ReadFile(path) // a file that is missing is an empty Store
	number, err := strconv.Atoi(string(text))
	if err == nil {
		s.rows.View = stores[number].freeze()
	}
	return s, os.WriteFile(path, []byte(strconv.Itoa(len(stores)-1)), 0o600)
}

// OpenArriving is Open for a Store that is only filled, and then given to Replace.
func OpenArriving(path string) (*Store, error) {
	s, err := Open(path)
	s.arriving = true
	return s, err
}

// freeze returns the present state, which later changes leave alone.
func (s *Store) freeze() View {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.rows.share()
	return View{shared: s.rows.shared, own: new(tree), digest: s.rows.digest}
}

// View runs read on one consistent state.
func (s *Store) View(read func(*View)) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	read(&s.rows.View)
}

// Update runs change alone.
func (s *Store) Update(change func(*Edit)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change(&s.rows)
	if s.arriving || s.rows.digest%shareOneIn == 0 {
		s.rows.share()
	}
}

// Export runs read on one consistent state, which stays put while changes go on.
func (s *Store) Export(read func(*View) error) error {
	frozen := s.freeze()
	return read(&frozen)
}

// Replace takes over the contents of another Store. It calls swapped before any reader sees them.
func (s *Store) Replace(with *Store, swapped func(*View)) error {
	arrived := with.freeze()
	with.Update(func(e *Edit) { e.View = emptyView() })
	s.Update(func(e *Edit) {
		e.View = arrived
		swapped(&e.View)
	})
	return os.Remove(with.path)
}

// Unflushed is always zero.
func (*Store) Unflushed() int { return 0 }

// Flush has nothing to do.
func (*Store) Flush() error { return nil }

// CheckStuck has nothing to do.
func (*Store) CheckStuck() {}

// Close has nothing to do.
func (*Store) Close() error { return nil }
