package machine

import (
	"errors"
	"math"
	"slices"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/buffer"
)

// A Chunk is bytes that another box has sent, which are not yet to be trusted.
type Chunk struct {
	From    roster.Box
	Version object.Version
	Chunk   int
	Data    []byte
	// Ref is lent until the effects of this event have been carried out.
	Ref buffer.Ref
	// Hash is object.Sum of Data. The caller works it out, so as not to hold the machine up.
	Hash object.Hash
	// Fetched is set by a lead that had to bring them into the site.
	Fetched bool
}

// A Refusal is why a source sent no bytes.
type Refusal uint8

const (
	Absent  Refusal = iota // it lacks them, and names the floor holders if it knows them
	Crowded                // it names those to whom it has just sent them
	Lost                   // as a lead, it knows of no source
)

// ErrNoSource ends an optional wait, or a Relay's, when this box has no source left. A site-mate then searches for itself, so
// that nobody takes another's word for it that there is no copy in reach.
var ErrNoSource = errors.New("no source is left")

// A Relay is a waiter that is another box.
type Relay struct {
	To       roster.Box
	Priority Priority
}

func (j *job) attemptAt(box roster.Box) *attempt {
	for i := len(j.attempts) - 1; i >= 0; i-- {
		if j.attempts[i].Box == box {
			return &j.attempts[i]
		}
	}
	return nil
}

// Arrived takes bytes. Of any that were not asked of their sender, or come too late, it notes only that the sender is not mute.
func (m *Machine) Arrived(c Chunk, now time.Duration) {
	delete(m.ignoredBy, c.From)
	j := m.job(c.Version, c.Chunk)
	if j == nil || j.attemptAt(c.From) == nil {
		return
	}
	a := j.attemptAt(c.From)
	if !a.Mate && j.chunk != ChunkHashes { // those are so short that they slip through a full link
		m.senders[a.Box] = now
		m.flow.arrived(a, now)
		m.ration.noteChunk(a, j.bytes(), now)
	}
	if a.open {
		if a.usesUplink() {
			m.uplink.arrived(a.flight, now-a.sent-a.Setup, now)
		}
		m.close(j, a)
		asker := chooser{Machine: m, now: now}
		asker.noteOvertaken(j, a)
	}
	if j.chunk != ChunkHashes && j.hashes == nil && m.job(c.Version, ChunkHashes) != nil {
		c.Ref = c.Ref.Hold() // this is rare enough never to be erased
		j.early = new(c)
		return
	}
	if (j.hashes != nil || j.chunk == ChunkHashes) && j.valid(c) {
		m.noteBacklog(j, c.From, now)
		if a.Mate {
			m.senders[a.Box] = now // wrong bytes would show no more than that it runs: they need not have crossed the uplink
		}
		if j.chunk != ChunkHashes {
			j.progressed = now
		}
	}
	m.verify(j, c)
}

// Fed takes a chunk that a standing order has brought from a box. It ends the chunk's job, whoever has been asked for it.
// If it crossed the uplink, it also shows that the link is moving, so that the chunks behind it are not asked for twice.
func (m *Machine) Fed(from Source, v object.Version, chunk int, data []byte, hashes object.ChunkHashes, now time.Duration) {
	delete(m.ignoredBy, from.Box)
	m.senders[from.Box] = now
	if !from.Mate {
		m.flow.last = now
	}
	if j := m.job(v, ChunkHashes); j != nil && j.valid(Chunk{Data: hashes}) {
		m.finish(j, Chunk{Data: hashes}, false)
	}
	if j := m.job(v, chunk); j != nil && j.hashes != nil && j.valid(Chunk{Data: data, Hash: object.Sum(data)}) {
		m.finish(j, Chunk{Data: data, Fetched: true}, false)
	}
}

// Unfed takes word that no more of a version is coming by order.
func (m *Machine) Unfed(v object.Version) {
	if m.versions[v] == nil {
		return
	}
	for _, j := range m.versions[v].jobs {
		for i := range j.attempts {
			if a := &j.attempts[i]; a.open && a.Role == Feeder && !a.Mate {
				m.close(j, a)
				m.queue(j)
			}
		}
	}
}

// noteBacklog goes by the first request to the sender, since one that waits in a long queue is given up and made again.
// Only the right bytes count, or a liar could buy a read more time with each wrong answer.
func (m *Machine) noteBacklog(j *job, from roster.Box, now time.Duration) {
	first := slices.IndexFunc(j.attempts, func(a attempt) bool { return a.Box == from })
	took := now - j.attempts[first].sent
	if j.priority == Start && (took >= m.backlog/2 || now-m.backlogAt >= lostAfter) {
		m.backlog = took
		m.backlogAt = now
	}
	if !j.attempts[first].Mate && j.chunk != ChunkHashes {
		m.flow.took = took
		m.flow.tookAt = now
	}
}

// valid reports whether c is what was published: the ChunkHashes must match the record, and any other chunk its hash among them.
func (j *job) valid(c Chunk) bool {
	if len(c.Data) != j.bytes() {
		return false
	}
	if j.chunk == ChunkHashes {
		return j.rec.Matches(c.Data)
	}
	return j.hashes.Is(j.chunk, c.Hash)
}

// verify ends a job if a source's bytes are valid, and otherwise has another asked.
func (m *Machine) verify(j *job, c Chunk) {
	from := j.attemptAt(c.From)
	j.early = nil
	if j.chunk != ChunkHashes && j.hashes == nil {
		m.fail(j, errBusy, math.MaxInt64) // its waiters have been told why the ChunkHashes didn't come
		return
	}
	if !j.valid(c) {
		m.Stats.BadChunks++
		m.queue(j)
		return
	}
	if from.Mate {
		m.Stats.MateChunks++
	} else {
		m.Stats.RemoteChunks++
		m.Stats.RemoteBytes += int64(len(c.Data))
	}
	m.finish(j, c, !from.Mate)
}

// finish is the only way to a Result with bytes. They must be valid.
func (m *Machine) finish(j *job, c Chunk, crossedUplink bool) {
	m.hedges = max(0, m.hedges-hedgeShare)
	for _, w := range j.waiters {
		m.out.Results = append(m.out.Results, Result{
			Waiter:  w.who,
			Version: j.rec.Version,
			Chunk:   j.chunk,
			Data:    c.Data,
			Ref:     c.Ref,
			Remote:  c.Fetched || crossedUplink,
		})
	}
	if j.chunk == ChunkHashes {
		j.hashes = c.Data
	}
	m.out.Arrivals = append(m.out.Arrivals, Arrival{
		Record:      j.rec,
		Chunk:       j.chunk,
		Data:        c.Data,
		Ref:         c.Ref,
		ChunkHashes: j.hashes,
		Uplink:      crossedUplink,
	})
	m.end(j)
}

// Refused takes a source's word that it won't send a chunk, and the sources that it named in its place.
// It reports whether the source had been asked, and gives the record if so.
func (m *Machine) Refused(from roster.Box, v object.Version, chunk int, why Refusal, instead []Source) (object.Record, bool) {
	delete(m.ignoredBy, from)
	j := m.job(v, chunk)
	if j == nil {
		return object.Record{}, false
	}
	a := j.attemptAt(from)
	if a == nil || !a.open {
		return object.Record{}, false
	}
	m.close(j, a)
	a.refused = true
	j.point(instead)
	again := a.Source
	switch why {
	case Crowded:
		a.isTurnedBack = len(instead) == 0
		if a.isTurnedBack {
			m.refund(a) // it has added nothing to any load
		}
		if !a.isTurnedBack || !j.isGuess() { // no guess is pressed on a box that is short of CPU
			again.Role = NoReferral
			j.pointed = append(j.pointed, again)
		}
	case Lost:
		j.direct = true // other leads share its uplink
	}
	m.hedgeAgain(j, a)
	m.queue(j)
	return j.rec, true
}

// hedgeAgain follows a hedge's refusal. The requests before it are as late as they were.
func (m *Machine) hedgeAgain(j *job, refused *attempt) {
	for i := range j.attempts {
		if a := &j.attempts[i]; a.open && a.sent < refused.sent {
			a.due = refused.sent
			m.wakeAt(a.due)
		}
	}
}

// point adds to the sources that others have named.
func (j *job) point(sources []Source) {
	for _, s := range sources {
		at := slices.IndexFunc(j.pointed, func(known Source) bool { return known.Box == s.Box && known.Role == s.Role })
		if at < 0 {
			j.pointed = append(j.pointed, s)
		} else if s.Answered {
			j.pointed[at].Answered = true
		}
	}
}

// maxPointedInSearch is how many of those a search asks. The first are the waiter's own, and the holders' successors.
const maxPointedInSearch = 8

// strand has a search made for a job that has no source left. One at a time serves all of a version's jobs.
func (m *Machine) strand(j *job, now time.Duration) {
	needed := slices.ContainsFunc(j.waiters, func(w waiter) bool { return !w.optional })
	j.waiters = slices.DeleteFunc(j.waiters, func(w waiter) bool {
		if _, relay := w.who.(Relay); !relay && !w.optional {
			return false
		}
		m.out.Results = append(m.out.Results, Result{Waiter: w.who, Version: j.rec.Version, Chunk: j.chunk, Err: ErrNoSource})
		return true
	})
	j.stranded = true
	j.misled = j.found
	m.wakeAt(j.givesUpAt())
	if !needed {
		m.end(j)
	} else if j.searching == 0 {
		j.searching = now
		s := Search{Record: j.rec, Chunk: j.near, Failed: m.failedBy(j), began: now}
		for _, source := range j.pointed[:min(len(j.pointed), maxPointedInSearch)] {
			s.Pointed = append(s.Pointed, source.Box)
		}
		m.out.Searches = append(m.out.Searches, s)
	}
}

// failedBy lists the boxes that seem to be running and have not sent a job's chunk, though they never said that they lack it, or a search found them.
func (m *Machine) failedBy(j *job) (boxes []roster.Box) {
	for _, a := range j.attempts {
		isExcused := a.Role == Lead || a.Role == Feeder || a.refused && !j.found || m.view.Contact(a.Box).Suspect
		if !isExcused && !slices.Contains(boxes, a.Box) {
			boxes = append(boxes, a.Box)
		}
	}
	return boxes
}

// givesUpAt is when a job's first waiter is refused, or zero for never. Only a read that has been misled has such
// a limit: a box that keeps claiming a copy could otherwise hold it for minutes. A transfer goes on while any of it moves.
func (j *job) givesUpAt() time.Duration {
	switch {
	case !j.misled || j.priority == Background || len(j.waiters) == 0:
		return 0
	case j.priority == Start:
		return j.waiters[0].since + j.patienceIfMisled()
	}
	return max(j.waiters[0].since, j.progressed) + j.patienceIfMisled()
}

func (j *job) patienceIfMisled() time.Duration {
	if j.priority == Start {
		return misledPatience
	}
	return stalledPatience
}

// Found takes the outcome of a Search: boxes that have just said that they have the chunk, or why there are none.
func (m *Machine) Found(s Search, sources []Source, err error, now time.Duration) {
	ver := m.versions[s.Record.Version]
	if ver == nil || ver.searching != s.began {
		return
	}
	ver.searching = 0
	c := chooser{Machine: m, now: now}
	for _, j := range slices.Clone(ver.jobs) {
		if !j.stranded || j.asking() || j.ended { // the end of the ChunkHashes ends the chunks that waited for them
			continue
		}
		m.unqueue(j)
		if len(sources) > 0 {
			j.found = true
			// It has spoken just now, whatever it said or failed to say before.
			c.proceed(j, sources[len(j.attempts)%len(sources)], true)
			continue
		}
		m.fail(j, err, s.began)
		if !j.ended {
			m.queue(j)
		}
	}
}
