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
func check(path string) (err error) {
	if info, err := os.Stat(path); err != nil || info.Size() == 0 {
		return nil // it is about to be made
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
		return errors.Join(errDamaged, err)
	} else if err != nil {
		return nil // not the file's fault, and opening it in earnest will say so
	}
	defer db.Close()
	file, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer file.Close()
	// Not tx.Check, which faults on a rotten page in a goroutine of its own, where nothing can recover.
	return db.View(func(tx *bolt.Tx) error {
		if !pagesFormATree(file, tx) || !rowsAreWhole(tx) {
			return errDamaged
		}
		return nil
	})
}

func rowsAreWhole(tx *bolt.Tx) bool {
	var found, want uint64
	err := tx.ForEach(func(name []byte, bucket *bolt.Bucket) error {
		if len(name) != 1 || bucket == nil {
			return errDamaged
		} else if Table(name[0]) == rowCounter {
			want = bucket.Sequence()
		}
		var last []byte
		return bucket.ForEach(func(row, stored []byte) error {
			if int64(len(row)+len(stored)) > tx.Size() { // first, since a rotten length would be followed out of the file
				return errDamaged
			}
			inPlace := row[0] == name[0] && bytes.Compare(last, row) < 0
			if !inPlace || !intact(row, stored) || bucket.Get(row) == nil {
				return errDamaged
			}
			found++
			last = row
			return nil
		})
	})
	return err == nil && found == want
}
