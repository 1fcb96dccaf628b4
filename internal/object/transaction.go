package object

import (
	"encoding/binary"
	"strings"
)

// MaxListedInTransaction bounds the records that one Transaction's Reads look through. Every box does that while its readers wait.
const MaxListedInTransaction = 4096

// A Transaction changes some writable names of one bucket in one step, if all its Reads still hold and none of its Receipts is known.
type Transaction struct {
	Reads []Read `cbor:"1,keyasint,omitempty"`
	// Files are staged versions, each of which becomes its name's newest. Removed are keys.
	Files   []Version `cbor:"2,keyasint,omitempty"`
	Removed []string  `cbor:"3,keyasint,omitempty"`
	// Receipts are the calls that had an Idempotency-Key, and Answers is the staged version that has what they were answered.
	Receipts []ReceiptID `cbor:"4,keyasint,omitempty"`
	Answers  Version     `cbor:"5,keyasint,omitempty"`
}

// A ReceiptID is a hash of a service's name, or a site's path, and an Idempotency-Key.
type ReceiptID [16]byte

// A Receipt says that a call has taken effect.
type Receipt struct {
	_        struct{} `cbor:",toarray"`
	Position Version
	Answers  Version
}

// An Aspect is what is read at a key.
type Aspect uint8

const (
	FileVersion   Aspect = iota // a file's newest version, or zero if there is no such file
	FolderExists                // 1 if a folder has any file below it, or else zero
	FolderEntries               // a hash of what is directly in a folder
	// FolderUnfilled is only for a Read, from the ledger's format 5 on. Its State is a position since which no file has been put below a writable folder.
	FolderUnfilled
)

// A Subject is something that can be read. A folder's Key is "" or ends in a slash.
type Subject struct {
	_      struct{} `cbor:",toarray"`
	Key    string
	Aspect Aspect
}

// A Read is a Subject, and the State in which it was found.
type Read struct {
	_       struct{} `cbor:",toarray"`
	Subject Subject
	State   uint64
}

// A Sighting is what a catalogue has of a Subject.
type Sighting struct {
	State uint64
	// Entries are a folder's, in order. A subfolder's ends in a slash. For FolderExists there is only the first.
	Entries []string
	// Newest is the highest version among the records that were looked at, deletions included. Listed counts those, for a folder.
	Newest Version
	Listed int
	// Witness is, for FolderExists, the file that was found. While that holds, so does this.
	Witness Read
}

// NewestRecords is a catalogue, as far as Look needs one. Its records may be deletions.
type NewestRecords interface {
	Newest(Name) (Record, bool)
	// First finds the first name that begins with prefix and comes after another.
	First(prefix, after string) (Record, bool)
}

// Look finds a subject's state in a bucket. It reports false if that takes more than maxListed records.
func (s Subject) Look(in NewestRecords, bucket string, maxListed int) (found Sighting, ok bool) {
	path := bucket + "/" + s.Key
	if s.Aspect == FileVersion {
		record, _ := in.Newest(Name(path))
		found.Newest = record.Version
		if !record.Deleted {
			found.State = uint64(record.Version)
		}
		return found, true
	}
	for after := ""; s.Aspect == FolderEntries || len(found.Entries) == 0; {
		record, more := in.First(path, after)
		if !more {
			break
		}
		found.Listed++
		if found.Listed > maxListed {
			return found, false
		}
		found.Newest = max(found.Newest, record.Version)
		after = string(record.Name)
		if record.Deleted {
			continue
		}
		found.Witness = Read{Subject: Subject{Key: record.Name.Key()}, State: uint64(record.Version)}
		entry, isFolder := EntryOf(after[len(path):])
		found.Entries = append(found.Entries, entry)
		if isFolder {
			after = path + entry + "\xff" // beyond everything in it, since names are UTF-8
		}
	}
	found.State = s.StateOf(found.Entries)
	return found, true
}

// EntryOf is how a path appears in the listing of the folder that it is relative to.
func EntryOf(path string) (entry string, isFolder bool) {
	if i := strings.IndexByte(path, '/'); i >= 0 {
		return path[:i+1], true
	}
	return path, false
}

// StateOf is the state of a folder that has some entries, which must be in order.
func (s Subject) StateOf(entries []string) uint64 {
	if s.Aspect == FolderExists || len(entries) == 0 {
		return uint64(min(len(entries), 1))
	}
	sum := Sum([]byte(strings.Join(entries, "\x00")))
	return binary.BigEndian.Uint64(sum[:])
}
