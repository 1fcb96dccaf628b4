// Package boltfile reads the bbolt file in which formats 1 to 3 kept the catalogue, so that it can be migrated.
package boltfile

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"runtime/debug"
	"time"

	bolt "go.etcd.io/bbolt"
	berrors "go.etcd.io/bbolt/errors"

	"harborline.example/tidewater/internal/sys/durable"
)

// rowCounter is the table, with no rows of its own, whose sequence number counts the rows of all the others.
const rowCounter = 0

// lockTimeout lets a process that has just been killed finish dying.
const lockTimeout = 2 * time.Second

// leastBytes is the four pages with which bbolt begins a file.
const leastBytes = 4 * 4096

// Read shows visit every row in order, with its table as the key's first byte. They count only if it returns nil: a row whose
// key or page has rotted would be missing, and its version would pass for erased. Any error but durable.ErrCorrupt is not the file's fault.
func Read(path string, visit func(key, value []byte)) (err error) {
	info, err := os.Stat(path)
	switch {
	case err != nil || info.Size() == 0: // an empty one was about to be made
		return err
	case info.Size() < leastBytes:
		return durable.ErrCorrupt
	}
	// bbolt trusts its pages, and follows a rotten one out of its mapping.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %v", durable.ErrCorrupt, cause)
		}
	}()
	db, err := bolt.Open(path, 0o600, &bolt.Options{Timeout: lockTimeout, ReadOnly: true})
	if errors.Is(err, berrors.ErrInvalid) || errors.Is(err, berrors.ErrChecksum) || errors.Is(err, berrors.ErrVersionMismatch) {
		return errors.Join(durable.ErrCorrupt, err)
	} else if err != nil {
		return fmt.Errorf("opening %s (is a box already using it?): %w", path, err)
	}
	defer db.Close()
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	// Not tx.Check, which faults on a rotten page in a goroutine of its own, where nothing can recover.
	return db.View(func(tx *bolt.Tx) error {
		rows := &rowCheck{tx: tx, visit: visit}
		if !pagesFormATree(file, tx, rows) || rows.found != rows.want {
			return durable.ErrCorrupt
		}
		return nil
	})
}

// A rowCheck is shown a file's tables and keys in their order. It makes sure that every row is intact, and that a search will find it.
type rowCheck struct {
	tx          *bolt.Tx
	found, want uint64
	visit       func(key, value []byte)

	begun bool
	table byte
	// lastRow is the table's last so far, and least what the branches above say of the next.
	lastRow, least []byte
}

func (c *rowCheck) beginTable(name []byte, header page) bool {
	inOrder := len(name) == 1 && (!c.begun || name[0] > c.table)
	if !inOrder || c.tx.Bucket(name) == nil {
		return false
	}
	c.begun = true
	c.table = name[0]
	c.lastRow = c.lastRow[:0]
	c.least = c.least[:0]
	if c.table == rowCounter {
		c.want = header.u64(sequenceAt)
	}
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
	inPlace := c.comesNext(row) && row[0] == c.table
	if !inPlace || !intact(row, stored) || c.found == c.want {
		return false
	}
	c.found++
	c.visit(row, stored[:len(stored)-crc32.Size])
	c.lastRow = append(c.lastRow[:0], row...)
	return true
}

// intact tests the checksum, of key and value, with which a stored value ends.
func intact(row, stored []byte) bool {
	n := len(stored) - crc32.Size
	return n > 0 && binary.BigEndian.Uint32(stored[n:]) == crc32.Update(crc32.ChecksumIEEE(row), crc32.IEEETable, stored[:n])
}
