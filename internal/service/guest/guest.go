// Package guest is what a box and its worker processes agree on: the limits of one
// call, and the messages on the pipe between them. Both ends are the same binary,
// so the messages have no version.
package guest

import (
	"math/rand/v2"
	"time"

	"harborline.example/tidewater/internal/object"
)

// WorkerCommand is the subcommand of tidewater that is a worker.
const WorkerCommand = "service-worker"

const (
	// MaxModuleBytes is six times a Go service that uses net/http and encoding/json.
	MaxModuleBytes = 32 << 20
	// MaxMemoryBytes bounds a guest's linear memory. Go's runtime alone takes a tenth of it.
	MaxMemoryBytes = 128 << 20
	// MaxOutputBytes bounds standard output and standard error together.
	// An answer is held whole, so that a guest that traps half way sends nothing.
	MaxOutputBytes = 8 << 20
	// KeptStderrBytes is how much standard error reaches the box. A stack trace fits.
	KeptStderrBytes = 16 << 10
	// MaxFailureBytes is how much of a failure's text reaches the box. A trace names the guest's functions, at any length.
	MaxFailureBytes = 4 << 10
	// MaxPathBytes bounds a path below /objects. It is well over the longest key.
	MaxPathBytes = 4 << 10
	// MaxRunTime leaves room, in the 10 s within which a client is promised an answer, for a cold start.
	MaxRunTime = 5 * time.Second
	// WindowBytes is how much of an object one FileQuestion fetches.
	WindowBytes = 256 << 10
	// MaxWrittenFiles and MaxWrittenBytes bound what one call writes, removes and appends. All of it is held in memory until it commits.
	MaxWrittenFiles = 256
	MaxWrittenBytes = 8 << 20
	// MaxFetchBytes bounds a request to /fetch, and the body of its answer.
	MaxFetchBytes = 8 << 20
)

// IsKey reports whether an object could have a key.
func IsKey(key string) bool {
	_, err := object.ParseName("bucket/" + key)
	return err == nil
}

// ProvisionalInode is for a file that has no version yet. It is above every version, and fits a signed number.
func ProvisionalInode() uint64 {
	const least = 1 << 62
	return least + rand.Uint64N(least)
}

// A BoxMessage goes from the box to a worker. Exactly one field is set.
// The first is a Load; then each Run is followed by the answers to its questions.
type BoxMessage struct {
	_    struct{} `cbor:",toarray"`
	Load *Load
	Run  *Run
	File *FileAnswer
}

// A Report goes from a worker to the box. Each Load and each Run ends with a Done.
type Report struct {
	_      struct{} `cbor:",toarray"`
	Ask    *FileQuestion
	Stderr []byte
	Done   *Done
}

// Load gives a worker the one module that it will ever run.
type Load struct {
	_ struct{} `cbor:",toarray"`
	// Module is set for the first worker, which leaves it and its machine code in Dir.
	// Later ones find both there, and must see that the module has the Checksum that the first reported.
	Module   []byte
	Dir      string
	Checksum uint32
}

// Run is one call, in a clean instance.
type Run struct {
	_ struct{} `cbor:",toarray"`
	// Env has NAME=value for each variable, ended by a zero byte.
	Env   []byte
	Stdin []byte
	// HasPowers gives the guest /fetch, /outbox and /secrets. It may write the keys that begin with any of Writable.
	HasPowers bool
	Writable  []string
	// ClockError is how far the machine's wall clock is ahead of the network's date, which is the guest's.
	ClockError time.Duration
}

// Done is the end of a Load or a Run.
type Done struct {
	_ struct{} `cbor:",toarray"`
	// Failure says what went wrong, for the module's author. It is empty on success.
	Failure string
	Stdout  []byte
	// Files, Removed and Appends are what a Run wrote, by key. An append's is its folder, with a final slash.
	Files, Appends map[string][]byte
	Removed        []string
	// Sources has the key that each of Files was moved or edited from, if any.
	Sources map[string]string
	// CPU is the processor time that a Load took, and Checksum is that of the module in its Dir.
	CPU      time.Duration
	Checksum uint32
	// NotCommand says that a Load failed because the module is no WASI command. Any other failure of a Load is the box's own.
	NotCommand bool
}

// A FileOp is one thing that a guest can do with /objects.
type FileOp uint8

const (
	Stat       FileOp = iota + 1 // what is at Path
	Open                         // the same, with the first window of a file
	Read                         // the window at Offset of the Version that Open gave
	List                         // what is in the directory at Path
	Fetch                        // the answer to Request, in Window
	StatFolder                   // Stat, as if a writable Path had no file
)

// A FileQuestion is about a Path below /objects, which is "" for /objects itself.
type FileQuestion struct {
	_       struct{} `cbor:",toarray"`
	Op      FileOp
	Path    string
	Version uint64
	Offset  int64
	// AtRoot is set if Path is below "/" instead.
	AtRoot  bool
	Request []byte
}

// A FileAnswer says what was found. With Missing or Failed, nothing else is set.
type FileAnswer struct {
	_               struct{} `cbor:",toarray"`
	Missing, Failed bool

	Dir        bool
	Version    uint64
	Size       int64
	ModifiedMs int64
	Window     []byte
	// Entries are the names in a directory. A subdirectory's ends in a slash.
	Entries []string
}
