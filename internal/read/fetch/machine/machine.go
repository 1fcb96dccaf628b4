// Package machine is fetching as a state machine: events go in, and effects come out. It touches no network, disk or clock.
//
// Each chunk that anyone here is waiting for has one job, however many are waiting. A job asks the best source, and
// another when that one declines or is late. It ends with verified bytes, or when no source is left and a search has
// found none. The machine never concludes anything from silence itself.
package machine

import (
	"math"
	"slices"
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
	// Sources lists site-mates in the order in which to ask them, and the boxes in other sites that may have a chunk.
	Sources(rec object.Record, chunk int) []Source
	// TrustedHolders lists the boxes that are likeliest to have a kept copy, best first.
	TrustedHolders(object.Record) []Source
	Contact(roster.Box) Contact
	// Arriving is when bytes last came of a message that a box has not finished, or zero.
	Arriving(roster.Box) time.Duration
	// Starved reports whether this box has lately had so little time to listen that a late answer may be its own doing.
	Starved() bool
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
	Asks     []Ask
	Results  []Result
	Arrivals []Arrival
	Searches []Search
	// Probes are boxes that are late, and should be probed.
	Probes []roster.Box
	// Report, if set, and Bookings are for the site-mates.
	Report   *Report
	Bookings []Booking
	// Wake is when Tick is next due, or zero.
	Wake time.Duration
}

// Stats counts what a Machine has done.
type Stats struct {
	RemoteChunks, RemoteBytes int64 // fetched from other sites
	MateChunks                int64 // fetched from site-mates
	Hedges                    int64 // second requests made because the first was late
	BadChunks                 int64 // answers that failed verification
	Failures                  int64 // chunks that could not be found
}

// A Machine fetches for one box. It is not safe for concurrent use. Times are measured from any fixed moment.
type Machine struct {
	Stats    Stats
	view     View
	versions map[object.Version]*version
	// ready has the jobs that need a source, and held those that wait for room on the uplink, in order.
	ready, held []*job
	uplink      uplink
	site        siteBudget
	flow        flow
	ration      ration
	// senders has when each box last sent bytes that it was asked for. A site-mate's count only if they are right.
	senders map[roster.Box]time.Duration
	// ignoredBy has when each box was first given up on or overtaken, that was running and has answered nothing since.
	ignoredBy  map[roster.Box]time.Duration
	hedges     float64       // what has been spent of the budget
	nextTrial  time.Duration // when a stalled request may next be hedged with no budget and no evidence
	ownDelay   time.Duration // what the box's own lateness adds to each answer
	restsUntil time.Duration // no Tick is asked for before then
	// backlog is the longest that a box has lately taken over the start of a read that it did send, and backlogAt is when that came.
	backlog, backlogAt time.Duration
	out                Effects
}

// A version is the jobs that share a record.
type version struct {
	rec    object.Record
	hashes object.ChunkHashes // nil until they are known
	jobs   []*job             // in order of chunk
	// searching is when the search that is under way began, or zero.
	searching time.Duration
	// progressed is when any of its bytes were last verified.
	progressed time.Duration
}

type job struct {
	*version
	chunk, near int
	priority    Priority
	overtakes   bool
	direct      bool
	waiters     []waiter
	attempts    []attempt
	// pointed are sources that other boxes, or a search, have named.
	pointed []Source
	// turn orders it among those that are held. queued is set while it is there or ready, and stranded while it waits for a search.
	turn                    time.Duration
	queued, stranded, ended bool
	// rationedFrom is the site of the source that it had when it last began to wait for its ration.
	rationedFrom roster.Site
	// found is set once a search has given it a source, and misled once that has failed it too.
	found, misled bool
	// early is bytes that came before the ChunkHashes.
	early *Chunk
}

type waiter struct {
	who any
	// since is when it first asked, and renewed when it last did.
	since, renewed time.Duration
	optional       bool
}

// New makes a Machine with nothing to do.
func New(view View) *Machine {
	return &Machine{
		view:      view,
		versions:  map[object.Version]*version{},
		uplink:    newUplink(),
		senders:   map[roster.Box]time.Duration{},
		ignoredBy: map[roster.Box]time.Duration{},
	}
}

func (v *version) find(chunk int) (int, bool) {
	return slices.BinarySearchFunc(v.jobs, chunk, func(j *job, chunk int) int { return j.chunk - chunk })
}

func (m *Machine) job(v object.Version, chunk int) *job {
	if ver := m.versions[v]; ver != nil {
		if at, ok := ver.find(chunk); ok {
			return ver.jobs[at]
		}
	}
	return nil
}

// Fetching reports whether a chunk has been asked for.
func (m *Machine) Fetching(v object.Version, chunk int) bool {
	j := m.job(v, chunk)
	return j != nil && len(j.attempts) > 0
}

// Want adds a waiter. hashes are the version's, or nil if the box lacks them, and then the waiter must want them too.
func (m *Machine) Want(w Want, hashes object.ChunkHashes, now time.Duration) {
	m.failOtherHistory(w.Record)
	if w.Priority == Start && w.Chunk != ChunkHashes {
		m.site.startsUntil = now + startMemory
	}
	v := m.versions[w.Record.Version]
	if v == nil {
		v = &version{rec: w.Record}
		m.versions[w.Record.Version] = v
	}
	if v.hashes == nil {
		v.hashes = hashes
	}
	if w.Chunk == ChunkHashes && v.hashes != nil {
		m.out.Results = append(m.out.Results, Result{Waiter: w.Waiter, Version: v.rec.Version, Chunk: ChunkHashes, Data: v.hashes})
		m.tidy(v)
		return
	}
	at, ok := v.find(w.Chunk)
	if !ok {
		j := &job{version: v, chunk: w.Chunk, near: max(w.Chunk, w.Near), priority: w.Priority, overtakes: w.Overtakes, direct: w.Direct}
		v.jobs = slices.Insert(v.jobs, at, j)
	}
	j := v.jobs[at]
	j.point(w.From)
	if known := slices.IndexFunc(j.waiters, func(other waiter) bool { return other.who == w.Waiter }); known >= 0 {
		j.waiters[known].renewed = now
	} else {
		j.waiters = append(j.waiters, waiter{who: w.Waiter, since: now, renewed: now, optional: w.Optional})
	}
	if hurried := w.Priority < j.priority; hurried || w.Direct && !j.direct {
		// A lead is told of the hurry by being asked again. And a box that is asked to lead waits
		// for no other lead, so two that each take the other for it can't deadlock.
		j.priority = min(j.priority, w.Priority)
		j.direct = j.direct || w.Direct
		j.attempts = slices.DeleteFunc(j.attempts, func(a attempt) bool { return a.open && a.Role == Lead })
		for i := range j.attempts {
			a := &j.attempts[i]
			a.due = min(a.due, now+2*a.RTT+slack+j.priority.patience())
			m.wakeAt(max(a.due, now))
		}
		m.unqueue(j)
	}
	if !j.asking() {
		m.queue(j)
	}
}

// failOtherHistory ends the jobs for other bytes under a record's number, which the box wanted while it followed another history.
func (m *Machine) failOtherHistory(rec object.Record) {
	v := m.versions[rec.Version]
	if v == nil || v.rec.Root == rec.Root {
		return
	}
	for len(v.jobs) > 0 {
		m.fail(v.jobs[len(v.jobs)-1], errOtherHistory, math.MaxInt64)
	}
}

var errOtherHistory = object.Refuse(object.NotNow, "the box has gone over to another history")

// Leave takes a waiter off a chunk. What has been asked for is still taken when it comes.
func (m *Machine) Leave(who any, v object.Version, chunk int) {
	if j := m.job(v, chunk); j != nil {
		j.waiters = slices.DeleteFunc(j.waiters, func(w waiter) bool { return w.who == who })
		if len(j.waiters) == 0 && !j.asking() {
			m.end(j)
		}
	}
}

// Flush makes the requests that the events since the last Flush call for. Its result is good until the next event.
func (m *Machine) Flush(now time.Duration) Effects {
	m.launch(now)
	out := m.out
	m.out = Effects{
		Asks:     out.Asks[:0],
		Results:  out.Results[:0],
		Arrivals: out.Arrivals[:0],
		Searches: out.Searches[:0],
		Probes:   out.Probes[:0],
		Bookings: out.Bookings[:0],
		Wake:     out.Wake,
	}
	if len(m.versions) == 0 {
		m.out.Wake = 0
		out.Wake = 0
		m.flow.blind = 0
	}
	return out
}

// end removes a job.
func (m *Machine) end(j *job) {
	for i := range j.attempts {
		m.close(j, &j.attempts[i])
	}
	m.unqueue(j)
	at, _ := j.find(j.chunk)
	j.ended = true
	j.jobs = slices.Delete(j.jobs, at, at+1)
	m.tidy(j.version)
	if j.chunk != ChunkHashes {
		return
	}
	for _, other := range slices.Clone(j.jobs) {
		if other.early != nil {
			m.verify(other, *other.early)
		}
	}
}

func (m *Machine) tidy(v *version) {
	if len(v.jobs) == 0 {
		delete(m.versions, v.rec.Version)
	}
}

// fail gives err to the waiters that began no later than by. The others stay: a search that began before they came
// doesn't show that the chunk is still out of reach.
func (m *Machine) fail(j *job, err error, by time.Duration) {
	j.waiters = slices.DeleteFunc(j.waiters, func(w waiter) bool {
		if w.since <= by {
			m.out.Results = append(m.out.Results, Result{Waiter: w.who, Version: j.rec.Version, Chunk: j.chunk, Err: err})
		}
		return w.since <= by
	})
	if len(j.waiters) == 0 {
		m.Stats.Failures++
		m.end(j)
	}
}

func (j *job) bytes() int { return Bytes(j.rec, j.chunk) }

// Bytes is the length of a chunk, or of the ChunkHashes.
func Bytes(rec object.Record, chunk int) int {
	if chunk == ChunkHashes {
		return rec.Chunks() * object.HashBytes
	}
	return int(rec.ChunkSpan(chunk).Length)
}
