package machine

import (
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/buffer"
)

// ChunkHashes, in place of a chunk's number, stands for the version's object.ChunkHashes. They travel beside the first chunks
// that are asked for, so a first read still takes one round trip.
const ChunkHashes = -1

// A Priority orders what waits for the uplink.
type Priority uint8

const (
	Start      Priority = iota // a reader is waiting to begin, so only a choked uplink holds it back
	Rest                       // the rest of a read
	Soon                       // a start that is about to be read
	Deep                       // far into a long read, which gives way to short ones
	Background                 // nobody is waiting
)

// A Want is chunks that someone is waiting for.
type Want struct {
	// Waiter comes back in each Result. It must be comparable.
	Waiter   any
	Record   object.Record
	Chunk    int
	Priority Priority
	// Direct is set when this box must go outside the site itself, and not through a site-mate: it is the lead, or has a purpose of its own.
	Direct bool
	// Overtakes is set if it goes ahead of all that is less urgent, however long that has waited.
	Overtakes bool
	// Optional is set if it is not worth a search, as a prefetch is not.
	Optional bool
	// Near is, for ChunkHashes, a chunk whose sources have them.
	Near int
	// From are sources that the waiter has been told of.
	From []Source
}

// A Role is what a source is asked to do.
type Role uint8

const (
	Holder     Role = iota // send it if you have it, unless you have just sent it to others who could
	NoReferral             // send it if you have it
	Referred               // send it as soon as it reaches you
	Lead                   // fetch it for the site if you lack it
	// Feeder is a box that is sending it already, by a standing order. One in another site is sent no request. A site-mate is
	// asked as a Lead is, so that it knows that a reader is waiting, and watches its own source.
	Feeder
)

// A Source is a box that may have a chunk.
type Source struct {
	Box  roster.Box
	Site roster.Site
	Role Role
	// Mate is whether it is in this site.
	Mate bool
	// Answered is set if it has just said that it has the chunk, where others may be out of reach and not yet suspects.
	Answered bool
	// IsKept is set if it is a trusted holder that stands in for a late floor.
	IsKept bool
	// RTT is the round trip, and Setup any time that it would take to connect.
	RTT, Setup time.Duration
}

// fetchesForUs reports whether a source is a site-mate that gets a chunk from elsewhere, and hedges that by itself.
func (s Source) fetchesForUs() bool { return s.Role == Lead || s.Role == Feeder && s.Mate }

// usesUplink reports whether asking a source adds to what crosses the uplink.
func (s Source) usesUplink() bool { return !s.Mate && s.Role != Feeder }

// A Contact is what the transport knows of a box.
type Contact struct {
	// Heard is when the box last sent anything, or zero.
	Heard time.Duration
	// Suspect is whether it is late with a probe or has failed, and MayAnswer whether a way to it is open and no search has given it up.
	Suspect, MayAnswer bool
	// Slow is whether to ask it last, and Service how long it takes to answer, beyond the round trip.
	Slow    bool
	Service time.Duration
}

// A View is what the machine may look up.
type View interface {
	// Near appends the sources of a chunk that add nothing to the uplink's load, in the order in which to ask them.
	Near(to []Source, rec *object.Record, chunk int) []Source
	// Far appends the boxes in other sites that may have it.
	Far(to []Source, rec *object.Record, chunk int) []Source
	// TrustedHolders lists the boxes that are likeliest to have a kept copy, best first.
	TrustedHolders(object.Record) []Source
	Contact(roster.Box) Contact
	// Arriving is when bytes last came of a message that a box has not finished, or zero.
	Arriving(roster.Box) time.Duration
	// Starved reports whether this box has lately had so little time to listen that a late answer may be its own doing.
	Starved() bool
	// Lag is how long work has lately waited to run at this box.
	Lag() time.Duration
	// SpeedLimit is the most bytes a second that an operator lets the uplink carry, or zero.
	SpeedLimit() float64
	// BoxesInSite is how many share the uplink, this one included.
	BoxesInSite() int
}

// An Ask is a request to send.
type Ask struct {
	To      Source
	Version object.Version
	// Chunk may be ChunkHashes, and Near is then a chunk whose sources have them.
	Chunk, Near int
	Priority    Priority
}

// A Result ends a Want: with verified bytes and their source, or with an error.
type Result struct {
	Waiter  any
	Version object.Version
	Chunk   int
	Data    []byte
	Ref     buffer.Ref // lent: whoever keeps Data must hold it
	// Remote is whether the bytes had to cross the uplink.
	Remote bool
	Err    error
}

// An Arrival is verified bytes, which may be worth keeping.
type Arrival struct {
	Record      object.Record
	Chunk       int
	Data        []byte
	Ref         buffer.Ref // lent, as a Result's is
	ChunkHashes object.ChunkHashes
	// Uplink is whether this box itself brought them into the site.
	Uplink bool
}

// A Search is a chunk with no source left. Its outcome must be given to Found.
type Search struct {
	Record object.Record
	Chunk  int
	// Pointed are the boxes that others have named for it.
	Pointed []roster.Box
	// Failed are those that should have sent it, and did not.
	Failed []roster.Box
	began  time.Duration
}

// Effects are what the caller must do after an event.
type Effects struct {
	Asks []Ask
	// CallOffs are earlier Asks whose chunks nobody awaits any more.
	CallOffs []Ask
	Results  []Result
	Arrivals []Arrival
	Searches []Search
	// Probes are boxes that are late, and should be probed.
	Probes []roster.Box
	// Report, if set, and Bookings are for the site-mates.
	Report   *Report
	Bookings []Booking
	// Ended are the versions whose last job has ended.
	Ended []object.Version
	// Wake is when Tick is next due, or zero for never. It is set only if the Step has the Machine's lock.
	Wake time.Duration
}

// Stats counts what a box has fetched.
type Stats struct {
	RemoteChunks, RemoteBytes int64 // fetched from other sites
	MateChunks                int64 // fetched from site-mates
	Hedges                    int64 // second requests made because the first was late
	BadChunks                 int64 // answers that failed verification
	Failures                  int64 // chunks that could not be found
}
