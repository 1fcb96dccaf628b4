package tables

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"runtime/debug"

	bolt "go.etcd.io/bbolt"
	berrors "go.etcd.io/bbolt/errors"
)

// rowCounter is the table, with no rows of its own, whose sequence number counts the rows of all the others.
const rowCounter Table = 0

var errDamaged = errors.New("the file is damaged")

// check reads a whole file before it is trusted. A row's checksum speaks only when the row is
// found, and a row whose key or page has rotted is not: its version would pass for released.
// It gives the file's links, or none if there is no file to read. Any error but errDamaged is not the file's fault.
func check(path string) (found links, err error) {
	info, err := os.Stat(path)
	if errors.Is(err, os.ErrNotExist) || err == nil && info.Size() == 0 {
		return nil, nil // it is about to be made
	}
	// bbolt trusts its pages, and follows a rotten one out of its mapping.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %v", errDamaged, cause)
		}
	}()
	db, err := bolt.Open(path, 0o600, &bolt.Options{Timeout: lockTimeout, InitialMmapSize: mappedBytes, ReadOnly: true})
	if errors.Is(err, berrors.ErrInvalid) || errors.Is(err, berrors.ErrChecksum) || errors.Is(err, berrors.ErrVersionMismatch) {
		return nil, errors.Join(errDamaged, err)
	} else if err != nil {
		return nil, fmt.Errorf("opening %s (is a box already using it?): %w", path, err)
	}
	defer db.Close()
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	// Not tx.Check, which faults on a rotten page in a goroutine of its own, where nothing can recover.
	err = db.View(func(tx *bolt.Tx) error {
		rows := &rowCheck{tx: tx}
		if !pagesFormATree(file, tx, rows) || rows.found != rows.want {
			return errDamaged
		}
		found = rows.links()
		return nil
	})
	return found, err
}

// A rowCheck is shown a file's tables and keys in their order. It makes sure that every row is intact, and that a search will find it.
type rowCheck struct {
	tx          *bolt.Tx
	found, want uint64
	set         links
	// ends has the last mark of each table that has been read.
	ends map[Table]mark

	begun bool
	table Table
	last  mark
	// lastRow is the table's last so far, and least what the branches above say of the next.
	lastRow, least []byte
}

func (c *rowCheck) beginTable(name []byte, header page) bool {
	inOrder := len(name) == 1 && (!c.begun || Table(name[0]) > c.table)
	if !inOrder || c.tx.Bucket(name) == nil {
		return false
	}
	c.begun = true
	c.table = Table(name[0])
	c.last = c.table.edge()
	c.lastRow = c.lastRow[:0]
	c.least = c.least[:0]
	if c.table != rowCounter {
		return true
	}
	c.want = header.u64(sequenceAt)
	if c.want > uint64(c.tx.Size()/elementBytes) {
		return false
	}
	c.set = newLinks(int(c.want) + tableCount)
	return true
}

// branch takes the key of a branch's child, which must lie between the rows before that child and those in it.
func (c *rowCheck) branch(key []byte) bool {
	inPlace := c.comesNext(key)
	c.least = append(c.least[:0], key...)
	return inPlace
}

func (c *rowCheck) comesNext(key []byte) bool {
	return bytes.Compare(c.lastRow, key) < 0 && bytes.Compare(c.least, key) <= 0
}

func (c *rowCheck) row(row, stored []byte) bool {
	inPlace := c.comesNext(row) && Table(row[0]) == c.table
	if !inPlace || !intact(row, stored) || c.found == c.want {
		return false
	}
	c.found++
	c.set.add(linkOf(c.last, markOf(stored)))
	c.last = markOf(stored)
	c.lastRow = append(c.lastRow[:0], row...)
	return true
}

func (c *rowCheck) endTable() {
	if c.ends == nil {
		c.ends = map[Table]mark{}
	}
	c.ends[c.table] = c.last
}

// links completes the set with each table's last step.
func (c *rowCheck) links() links {
	if c.set == nil {
		c.set = newLinks(tableCount)
	}
	for t := Table(tableCount); t > rowCounter; t-- {
		last, exists := c.ends[t]
		if !exists {
			last = t.edge()
		}
		c.set.add(linkOf(last, t.edge()))
	}
	return c.set
}
