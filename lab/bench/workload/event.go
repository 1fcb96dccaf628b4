package workload

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// An Op is what an event does.
type Op string

// The ops, as they are spelled in events.csv.
const (
	Get     Op = "get"
	Put     Op = "put"
	Call    Op = "call"
	Phase   Op = "phase"
	Kill    Op = "kill"
	Start   Op = "start"
	Pause   Op = "pause"
	Resume  Op = "resume"
	Wipe    Op = "wipe"
	Backup  Op = "backup"
	Restore Op = "restore"
	Corrupt Op = "corrupt"
	Cut     Op = "cut"
	Heal    Op = "heal"

	SlowLink Op = "slow-link"
	SlowDisk Op = "slow-disk"
	SlowCPU  Op = "slow-cpu"
	Recover  Op = "recover"
)

const (
	// Warmup names the phase that is checked but not scored.
	Warmup = "warmup"
	// Unnamed is the phase of any requests that come before the first phase event.
	Unnamed = "main"
)

// ByClient reports whether the op is a client's request.
func (op Op) ByClient() bool { return op.Reads() || op == Put }

// Reads reports whether the op is answered with an object: directly, or by a service that reads it.
func (op Op) Reads() bool { return op == Get || op == Call }

// OnBox reports whether the op is a fault that acts on a box.
func (op Op) OnBox() bool {
	switch op {
	case Kill, Start, Pause, Resume, Wipe, Backup, Restore, Corrupt, SlowLink, SlowDisk, SlowCPU, Recover:
		return true
	}
	return false
}

// An Event is one row of events.csv.
type Event struct {
	// At is the time since the clock started.
	At     time.Duration
	Op     Op
	Client int64
	Box    string
	Object string
	// Arg is as in the file. Range, Count and Sites interpret it.
	Arg string
}

// A Range is the bytes from First to Last, inclusive.
type Range struct{ First, Last int64 }

func (r Range) String() string { return fmt.Sprintf("%d-%d", r.First, r.Last) }

// ParseRange reads "first-last".
func ParseRange(s string) (r Range, ok bool) {
	first, last, _ := strings.Cut(s, "-")
	a, errFirst := strconv.ParseUint(first, 10, 63)
	b, errLast := strconv.ParseUint(last, 10, 63)
	return Range{int64(a), int64(b)}, errFirst == nil && errLast == nil && a <= b
}

// Range is the bytes that a Get asks for. ok is false if it asks for the whole object.
func (e Event) Range() (r Range, ok bool) {
	if e.Arg == "" {
		return Range{}, false
	}
	return ParseRange(e.Arg)
}

// Count is a Put's bytes, or a Corrupt's files.
func (e Event) Count() int64 {
	n, _ := strconv.ParseInt(e.Arg, 10, 64) // checked by Load
	return n
}

// Sites is the side that a Cut separates from the rest.
func (e Event) Sites() []string { return strings.Split(e.Arg, "+") }
