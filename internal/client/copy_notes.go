// Code generated from client/notes.go. DO NOT EDIT.

package client

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
)

// noteLife is far longer than any proxy holds a write.
const noteLife = 24 * time.Hour

// A writeNote is a file, NAME-TIME-ID, that is locked while its write is awaited, and stays if that ends in doubt.
// So a later process finds the writes that were given up, even by one that was killed.
type writeNote struct {
	file *os.File
	path string
	// givenUp are the IDs in the name's other notes that are not locked, oldest first, and their paths.
	givenUp, givenUpPaths []string
}

// A noteText is what a note has in it. One folder serves every network, so Box and TokenHash say whose the write is.
type noteText struct{ Name, Box, TokenHash string }

func shortHash(text string) string {
	sum := sha256.Sum256([]byte(text))
	return fmt.Sprintf("%x", sum[:16])
}

// noteWrite gives nil if the folder can't be written.
func noteWrite(dir, id string, text noteText) *writeNote {
	prefix := shortHash(text.Name)
	n := &writeNote{path: filepath.Join(dir, fmt.Sprintf("%s-%019d-%s", prefix, time.Now().UnixNano(), id))}
	if os.MkdirAll(dir, 0o700) != nil || n.create(filepath.Join(dir, fmt.Sprintf("new-%019d-%s", time.Now().UnixNano(), id)), text) != nil {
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
func (n *writeNote) create(draft string, text noteText) (err error) {
	n.file, err = os.OpenFile(draft, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	err = lockToWrite(n.file)
	if err == nil {
		_ = json.NewEncoder(n.file).Encode(text) // on a full disk, an empty note still serves its name's next write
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
	other, isNote := parseNoteName(path)
	switch {
	case !isNote || other.prefix != prefix && !other.isOld || !isUnlocked(path):
	case other.prefix == prefix:
		n.givenUp = append(n.givenUp, other.id)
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

// A noteName is what the name of a note's file says.
type noteName struct {
	prefix, id string
	isOld      bool
}

func parseNoteName(path string) (_ noteName, isNote bool) {
	parts := strings.Split(filepath.Base(path), "-")
	if len(parts) != 3 {
		return noteName{}, false
	}
	unixNs, err := strconv.ParseInt(parts[1], 10, 64)
	return noteName{prefix: parts[0], id: parts[2], isOld: time.Since(time.Unix(0, unixNs)) > noteLife}, err == nil
}

// notedDoubts lists the writes in Config.DoubtsDir that nobody awaits, and that had this Client's token or one of its boxes.
func (c *Client) notedDoubts() (writes []doubtedWrite) {
	files, _ := os.ReadDir(c.cfg.DoubtsDir) // a folder that can't be read has had no notes
	for _, file := range files {
		path := filepath.Join(c.cfg.DoubtsDir, file.Name())
		note, isNote := parseNoteName(path)
		if !isNote || note.isOld {
			continue
		}
		var text noteText
		encoded, _ := os.ReadFile(path) // one that has gone has been settled
		if json.Unmarshal(encoded, &text) != nil || !isUnlocked(path) {
			continue
		}
		write := doubtedWrite{name: text.Name, id: note.id, notePath: path}
		box, err := url.Parse(text.Box)
		if slices.ContainsFunc(c.boxes.given, func(given *url.URL) bool { return given.String() == text.Box }) {
			writes = append(writes, write)
		} else if err == nil && text.TokenHash == shortHash(c.cfg.Token) {
			write.host = box.Host
			writes = append(writes, write)
		}
	}
	return writes
}
