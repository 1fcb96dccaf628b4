// Code generated from client/notes.go. DO NOT EDIT.

package client

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"
)

// noteLife is far longer than any proxy holds a write.
const noteLife = 24 * time.Hour

// A writeNote is an empty file, NAME-TIME-ID, that is locked while its write is awaited, and stays if that ends in doubt.
// So a later process finds the writes that were given up, even by one that was killed.
type writeNote struct {
	file *os.File
	path string
	// givenUp are the IDs in the name's other notes that are not locked, oldest first, and their paths.
	givenUp, givenUpPaths []string
}

// noteWrite gives nil if the folder can't be written.
func noteWrite(dir, name, id string) *writeNote {
	sum := sha256.Sum256([]byte(name))
	prefix := fmt.Sprintf("%x", sum[:16])
	n := &writeNote{path: filepath.Join(dir, fmt.Sprintf("%s-%019d-%s", prefix, time.Now().UnixNano(), id))}
	if os.MkdirAll(dir, 0o700) != nil || n.create(filepath.Join(dir, fmt.Sprintf("new-%019d-%s", time.Now().UnixNano(), id))) != nil {
		return nil
	}
	others, _ := os.ReadDir(dir) // one that is missed only leaves its write as it would be with no note
	for _, other := range others {
		n.consider(filepath.Join(dir, other.Name()), prefix)
	}
	n.givenUp = latestIDs(n.givenUp)
	n.givenUpPaths = latestIDs(n.givenUpPaths)
	return n
}

// create locks the file before it has its name, or another process might take its write for given up.
func (n *writeNote) create(draft string) (err error) {
	n.file, err = os.OpenFile(draft, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	err = lockToWrite(n.file)
	if err == nil {
		err = os.Rename(draft, n.path)
	}
	if err != nil {
		n.file.Close()
		os.Remove(draft)
	}
	return err
}

// consider takes another note's write for given up, if it is of the same name and not locked. It removes a note that has outlived its use.
func (n *writeNote) consider(path, prefix string) {
	parts := strings.Split(filepath.Base(path), "-")
	if len(parts) != 3 {
		return
	}
	unixNs, err := strconv.ParseInt(parts[1], 10, 64)
	isOld := time.Since(time.Unix(0, unixNs)) > noteLife
	switch {
	case err != nil || parts[0] != prefix && !isOld || !isUnlocked(path):
	case parts[0] == prefix:
		n.givenUp = append(n.givenUp, parts[2])
		n.givenUpPaths = append(n.givenUpPaths, path)
	default:
		os.Remove(path)
	}
}

// end removes what no later write needs. A note that stays by mistake costs the next write a few bytes.
func (n *writeNote) end(isConfirmed, isInDoubt bool) {
	defer n.file.Close()
	if !isInDoubt {
		os.Remove(n.path)
	}
	if isConfirmed {
		for _, path := range n.givenUpPaths {
			os.Remove(path)
		}
	}
}
