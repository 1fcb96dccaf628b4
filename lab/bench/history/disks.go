package history

import (
	"encoding/hex"
	"fmt"
	"time"

	"harborline.example/tidewater/lab/bench/content"
	"harborline.example/tidewater/lab/bench/workload"
)

// A Fault is an event as it was really applied, to one box or to the links.
type Fault struct {
	// The fault took effect somewhere between Began and Done.
	Began, Done time.Duration
	Op          workload.Op
	Box, Arg    string
}

// Faults has every fault applied, including the lab's own clearing up after the last event.
func Faults() Table[Fault] {
	return Table[Fault]{File: "faults.csv.gz", header: "began_ms,done_ms,op,box,arg", columns: func(c *codec, f *Fault) {
		millis(c, &f.Began)
		millis(c, &f.Done)
		text(c, &f.Op)
		text(c, &f.Box)
		text(c, &f.Arg)
	}}
}

// A Change is what happened to a floor copy.
type Change string

// The audit reports Found and Gone. The other two are the lab's own doing.
const (
	Found     Change = "found"     // the box holds the bytes, intact
	Gone      Change = "gone"      // it no longer does
	Erased    Change = "erased"    // the copy went with a wiped or restored disk
	Corrupted Change = "corrupted" // the lab flipped a byte in it
)

// A Sighting is a change in a box's floor copies. Disks are scanned while the
// system runs, so all that is known is that it happened between After and By.
type Sighting struct {
	After, By time.Duration
	Box       string
	Change    Change
	Content   content.Fingerprint
}

// Sightings has every change seen, in order of By for any one box.
func Sightings() Table[Sighting] {
	return Table[Sighting]{File: "floor.csv.gz", header: "after_ms,by_ms,box,change,bytes,head", columns: func(c *codec, s *Sighting) {
		millis(c, &s.After)
		millis(c, &s.By)
		text(c, &s.Box)
		text(c, &s.Change)
		integer(c, &s.Content.Size)
		column(c, &s.Content.Head, func(head [16]byte) string { return hex.EncodeToString(head[:]) }, parseHead)
	}}
}

func parseHead(s string) ([16]byte, error) {
	head, err := hex.DecodeString(s)
	if err != nil || len(head) != 16 {
		return [16]byte{}, fmt.Errorf("%q is not 16 bytes in hexadecimal", s)
	}
	return [16]byte(head), nil
}

// A DiskUse is the object bytes that lay on one box's disk at one moment.
type DiskUse struct {
	At                     time.Duration
	Box                    string
	FloorFiles, FloorBytes int64
	// The others are demand copies, partial ones, and a cache's whole contents.
	OtherFiles, OtherBytes int64
	// KeptBytes are a trusted box's kept copies, which serve no read while the floor does.
	KeptBytes int64
}

// DiskUses has every measurement of a disk, in order of time.
func DiskUses() Table[DiskUse] {
	return Table[DiskUse]{File: "disks.csv.gz", header: "ms,box,floor_files,floor_bytes,other_files,other_bytes,kept_bytes", columns: func(c *codec, u *DiskUse) {
		millis(c, &u.At)
		text(c, &u.Box)
		integer(c, &u.FloorFiles)
		integer(c, &u.FloorBytes)
		integer(c, &u.OtherFiles)
		integer(c, &u.OtherBytes)
		integer(c, &u.KeptBytes)
	}}
}
