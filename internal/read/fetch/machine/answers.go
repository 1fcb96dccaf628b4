package machine

import (
	"errors"
	"slices"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/buffer"
)

// A Chunk is bytes that another box has sent, which are not yet to be trusted.
type Chunk struct {
	From  roster.Box
	Chunk int
	Data  []byte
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
	Absent    Refusal = iota // it lacks them, and names the floor holders if it knows them
	Crowded                  // it names those to whom it has just sent them
	Lost                     // as a lead, it knows of no source
	CalledOff                // it was asked not to send them
)

// ErrNoSource ends an optional wait, or a Relay's, when this box has no source left. A site-mate then searches for itself, so
// that nobody takes another's word for it that there is no copy in reach.
var ErrNoSource = errors.New("no source is left")

// A Relay is a waiter that is another box.
type Relay struct {
	To       roster.Box
	Priority Priority
}

// attemptAt finds the latest request to a box, and its place among the job's. It is nil if there is none.
func (j *job) attemptAt(box roster.Box) (*attempt, int) {
	for i := len(j.attempts) - 1; i >= 0; i-- {
		if j.attempts[i].Box == box {
			return &j.attempts[i], i
		}
	}
	return nil, 0
}

// Arrived takes bytes. Of any that were not asked of their sender, or come too late, it notes only that the sender is not mute.
func (s *Step) Arrived(c Chunk) {
	sender := s.noteAnswer(c.From)
	j := s.transfer.job(c.Chunk)
	if j == nil {
		return
	}
	a, _ := j.attemptAt(c.From)
	if a == nil {
		return
	}
	if !a.Mate && j.chunk != ChunkHashes { // those are so short that they slip through a full link
		sender.sentAt.set(s.now)
		s.flow.arrived(a, s.now)
		s.ration.noteChunk(a, j.bytes(), s.now)
	}
	if a.open {
		if a.usesUplink() {
			s.uplink.arrived(&a.debt.flight, s.now-a.sent-a.Setup, s.now)
		}
		s.close(a)
		s.noteOvertaken(j, a)
	}
	if j.chunk != ChunkHashes && j.hashes == nil && j.job(ChunkHashes) != nil {
		c.Ref = c.Ref.Hold() // this is rare enough never to be erased
		j.early = new(c)
		return
	}
	if j.valid(c) {
		s.noteBacklog(j, c.From)
		if a.Mate {
			sender.sentAt.set(s.now) // wrong bytes would show no more than that it runs: they need not have crossed the uplink
		}
		if j.chunk != ChunkHashes {
			j.progressed = s.now
		}
	}
	s.verify(j, c)
}

// Fed takes a chunk that a standing order has brought. It ends the chunk's job, whoever has been asked for it.
// If it crossed the uplink, it also shows that the link is moving, so that the chunks behind it are not asked for twice.
func (s *Step) Fed(from Source, c Chunk, hashes object.ChunkHashes) {
	s.noteAnswer(from.Box).sentAt.set(s.now)
	if !from.Mate {
		s.lockMachine()
		s.flow.last = s.now
	}
	if j := s.transfer.job(ChunkHashes); j != nil && j.valid(Chunk{Data: hashes}) {
		s.finish(j, Chunk{Data: hashes}, false)
	}
	if j := s.transfer.job(c.Chunk); j != nil && j.valid(c) {
		s.finish(j, Chunk{Data: c.Data, Fetched: true}, false)
	}
}

// Unfed takes word that no more of the version is coming by order.
func (s *Step) Unfed() {
	for _, j := range s.transfer.jobs {
		for i := range j.attempts {
			if a := &j.attempts[i]; a.open && a.Role == Feeder && !a.Mate {
				s.close(a)
				s.queue(j)
			}
		}
	}
}

// noteBacklog goes by the first request to the sender, since one that waits in a long queue is given up and made again.
// Only the right bytes count, or a liar could buy a read more time with each wrong answer.
func (s *Step) noteBacklog(j *job, from roster.Box) {
	first := slices.IndexFunc(j.attempts, func(a attempt) bool { return a.Box == from })
	took := s.now - j.attempts[first].sent
	if j.priority == Start && (took >= s.backlog.get()/2 || s.now-s.backlogAt.get() >= lostAfter) {
		s.backlog.set(took)
		s.backlogAt.set(s.now)
	}
	if !j.attempts[first].Mate && j.chunk != ChunkHashes {
		s.flow.took = took
		s.flow.tookAt = s.now
	}
}

// valid reports whether c is known to be what was published: the ChunkHashes must match the record, and any other chunk its hash among them.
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
func (s *Step) verify(j *job, c Chunk) {
	from, _ := j.attemptAt(c.From)
	j.early = nil
	if j.chunk != ChunkHashes && j.hashes == nil {
		s.fail(j, errBusy, never) // its waiters have been told why the ChunkHashes didn't come
		return
	}
	if !j.valid(c) {
		s.counts.badChunks.Add(1)
		s.queue(j)
		return
	}
	if from.Mate {
		s.counts.mateChunks.Add(1)
	} else {
		s.counts.remoteChunks.Add(1)
		s.counts.remoteBytes.Add(int64(len(c.Data)))
	}
	s.finish(j, c, !from.Mate)
}

// finish is the only way to a Result with bytes. They must be valid.
func (s *Step) finish(j *job, c Chunk, crossedUplink bool) {
	s.hedges.add(-hedgeShare)
	for _, w := range j.waiters {
		s.out.Results = append(s.out.Results, Result{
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
	s.out.Arrivals = append(s.out.Arrivals, Arrival{
		Record:      j.rec,
		Chunk:       j.chunk,
		Data:        c.Data,
		Ref:         c.Ref,
		ChunkHashes: j.hashes,
		Uplink:      crossedUplink,
	})
	s.end(j)
}

// Refused takes a source's word that it won't send a chunk, and the sources that it named in its place.
// It reports whether the source had been asked.
func (s *Step) Refused(from roster.Box, chunk int, why Refusal, instead []Source) (wasAsked bool) {
	s.noteAnswer(from)
	j := s.transfer.job(chunk)
	if j == nil {
		return false
	}
	a, at := j.attemptAt(from)
	if a == nil || !a.open {
		return false
	}
	if why == CalledOff && j.callOffs > 0 {
		s.takeBack(j, at)
		return true
	}
	s.close(a)
	a.refused = true
	if a.debt != nil {
		s.owed.uncount(a.debt)
	}
	j.point(instead)
	again := a.Source
	switch why {
	case Crowded:
		a.isTurnedBack = len(instead) == 0
		if a.isTurnedBack {
			s.refund(a) // it has added nothing to any load
		}
		if !a.isTurnedBack || !j.isGuess() { // no guess is pressed on a box that is short of CPU
			again.Role = NoReferral
			j.pointed = append(j.pointed, again)
		}
	case Lost:
		j.direct = true // other leads share its uplink
	}
	s.hedgeAgain(j, a)
	s.queue(j)
	return true
}

// hedgeAgain follows a hedge's refusal. The requests before it are as late as they were.
func (s *Step) hedgeAgain(j *job, refused *attempt) {
	for i := range j.attempts {
		if a := &j.attempts[i]; a.open && a.sent < refused.sent {
			a.due = refused.sent
			s.dueAt(j.Transfer, a.due)
		}
	}
}
