package machine

import (
	"time"

	"harborline.example/tidewater/internal/roster"
)

// A burst of starts is asked for at once, and what has been sent can't be called off. So it can queue on a thin uplink for
// many seconds, with every probe's and question's answer behind it. Whatever is then asked of a second box only lengthens the queue.
// What tells that from a cut is that the link keeps bringing what was asked for, and brings none of it promptly.
// One box's connections can take all of the link, so a box that sees this tells its site-mates.

const (
	// A chunk is prompt if it takes no more than promptTrips, which a connection that has been idle needs for it, and promptSlack.
	promptTrips = 4
	promptSlack = 100 * time.Millisecond
	// longestQueue is the most that anything is left waiting in one. It is as long as any read waits.
	longestQueue = 30 * time.Second
	// lookGap is the least time between two looks at the messages that are arriving. A look goes
	// through every box that owes bytes, so the next waits restPerBox more for each.
	lookGap    = slack / 2
	restPerBox = 10 * time.Microsecond
	// reportGap is how old a queue must be for the site to be told of it, and how often that is repeated. A question is given four times as long.
	reportGap = 250 * time.Millisecond
	// A queue takes up to blindTime to show. Until then only maxBlind chunks, one read's start, are asked of a second box, to see if that is prompt.
	blindTime = 2 * reportGap
	maxBlind  = 4
)

// A Report tells site-mates that the uplink has a queue, and that it is moving.
type Report struct {
	// Took is how long the latest chunk spent in it, or zero.
	Took time.Duration
	// Proven is set if one box that sends slowly, and never the right bytes, can't be all that there is to it.
	Proven bool
}

// isJam reports whether chunks take longer than lostAfter, or have yet to come whole. Dials then fail, and a connection may rest for any time.
func (r Report) isJam() bool { return r.Proven && (r.Took == 0 || r.Took >= lostAfter) }

// A flow is what has lately come over the uplink, of all that this site has asked for.
type flow struct {
	// last is when any bytes came, and sharedAt when two boxes were last seen sending at once.
	last, sharedAt time.Duration
	// took is how long the latest verified chunk took, and tookAt is when it came.
	took, tookAt time.Duration
	// promptAt is when a chunk last came promptly, and promptDue the latest that any such was due on an idle link.
	promptAt, promptDue time.Duration
	// blind counts the chunks that have been asked of a second box since then.
	blind int
	// toldAt is when a site-mate last made a Report. told is the one that is gone by, which came at toldTookAt.
	told               Report
	toldAt, toldTookAt time.Duration
	// lookedAt is when unfinished messages were last looked at, and reportedAt when this box last made a Report.
	lookedAt, reportedAt time.Duration
	jam                  jam
}

func (a *attempt) isPrompt(arrived time.Duration) bool {
	return arrived-a.sent <= a.Setup+promptTrips*a.RTT+promptSlack
}

func (f *flow) arrived(a *attempt, now time.Duration) {
	f.last = now
	isPrompt := a.isPrompt(now)
	if isPrompt {
		f.promptAt = now
		f.promptDue = max(f.promptDue, a.sent+a.RTT)
		f.blind = 0
	}
	f.jam.noteChunk(isPrompt)
	f.watchJam(now)
}

// isRecent reports whether something has happened, and still says how the link is.
func isRecent(at, now time.Duration) bool { return at != 0 && now-at < lostAfter }

// lasts reports whether a queue that was seen at some time may still be there. In a long one a box's chunks come far apart.
func lasts(took, at, now time.Duration) bool {
	return at != 0 && now-at < max(lostAfter, min(took, longestQueue))
}

// own is what this box has seen for itself. It passes on no more, or two boxes could keep each other waiting.
func (f *flow) own(now time.Duration) Report {
	if lasts(f.took, f.tookAt, now) {
		return Report{Took: f.took + max(0, f.last-f.tookAt), Proven: true} // what is coming now has waited that much longer
	}
	return Report{Proven: isRecent(f.sharedAt, now)}
}

// known adds what it has been told.
func (f *flow) known(now time.Duration) Report {
	r := f.own(now)
	if lasts(f.told.Took, f.toldTookAt, now) {
		r.Took = max(r.Took, min(f.told.Took, longestQueue))
		r.Proven = r.Proven || f.told.Proven
	}
	return r
}

// Reported takes a site-mate's Report.
func (m *Machine) Reported(r Report, now time.Duration) {
	f := &m.flow
	f.toldAt = now
	// A site-mate that has had no chunk yet knows less than one that has.
	if r.Took > 0 || f.told.Took == 0 || !lasts(f.told.Took, f.toldTookAt, now) {
		f.told = r
		f.toldTookAt = now
	}
	f.watchJam(now)
}

// report has the site told if a request of this box's is in a queue, unless a site-mate has just said as much.
func (s *Step) report() {
	oldest := s.owed.oldest()
	if oldest == nil {
		return
	}
	if due := max(oldest.sent, s.flow.reportedAt) + reportGap; due > s.now {
		s.wakeAt(due)
		return
	}
	s.wakeAt(s.now + reportGap)
	if !s.queuedSince(oldest.sent, oldest.rtt, s.now) || s.now-s.flow.last >= reportGap {
		return
	}
	own := s.flow.own(s.now)
	if s.now-s.flow.toldAt >= reportGap || own.Proven && !s.flow.told.Proven {
		s.flow.reportedAt = s.now
		s.out.Report = new(own)
	}
}

// look asks, of each box in another site that owes bytes, whether some are coming.
func (m *Machine) look(now time.Duration) {
	if now-m.flow.lookedAt < lookGap+time.Duration(len(m.owed.byBox))*restPerBox {
		return
	}
	m.flow.lookedAt = now
	sending := 0
	for box := range m.owed.byBox {
		last := min(m.view.Arriving(box), now)
		m.flow.last = max(m.flow.last, last)
		sentAt := &m.dealingsWith(box).sentAt
		sentAt.set(max(sentAt.get(), last))
		if last != 0 && now-last < blindTime {
			sending++
		}
	}
	if sending > 1 {
		m.flow.sharedAt = now
	}
	m.flow.watchJam(now)
}

// queuedSince reports whether a request may still be left waiting in the uplink's queue.
func (m *Machine) queuedSince(sent, rtt, now time.Duration) bool {
	return now-sent < longestQueue && m.queueExplains(sent, rtt, now)
}

// queueExplains reports whether the uplink explains why an answer has not come: in the latter half
// of its wait bytes have, and no later request has had a prompt answer. A jam explains any silence.
func (m *Machine) queueExplains(sent, rtt, now time.Duration) bool {
	lately := (sent + now) / 2
	if m.flow.promptAt > lately && m.flow.promptDue > sent+rtt+slack && !m.flow.jam.lasts(now) {
		return false
	}
	m.look(now)
	return max(m.flow.last, m.flow.toldAt) > lately || m.flow.jam.lasts(now)
}

// longestRest is how long one connection may carry nothing while others go on, since a full link drops packets.
func (m *Machine) longestRest(now time.Duration) time.Duration {
	return max(lostAfter, 2*m.flow.known(now).Took)
}

// Queued reports whether the answer to a question, which was put to a box in another site, seems only to be waiting its turn on the uplink.
// That can last, so the caller must bound its wait.
func (m *Machine) Queued(box roster.Box, asked, now time.Duration) bool {
	if !m.queueExplains(asked, 0, now) {
		return false
	}
	lastSign := max(asked, m.dealingsWith(box).sentAt.get(), m.view.Contact(box).Heard)
	return m.flow.jam.lasts(now) || m.flow.known(now).isJam() || now-lastSign < m.longestRest(now)
}

// Backlog is about how long the uplink may keep a read: as long as it did the starts that have lately come, or as it has this one, in a proven queue.
func (m *Machine) Backlog(began, now time.Duration) (backlog time.Duration) {
	if now-m.backlogAt.get() < lostAfter {
		backlog = m.backlog.get()
	}
	if m.queueExplains(began, 0, now) && (m.flow.jam.lasts(now) || m.flow.known(now).Proven) {
		return max(backlog, now-began)
	}
	return backlog
}

// queued reports whether a request seems only to be waiting its turn on the site's uplink, where a second would wait too.
func (s *Step) queued(j *job, a *attempt) bool {
	if !a.Mate {
		return s.queuedSince(a.sent, a.RTT, s.now)
	}
	return a.fetchesForUs() && (s.now-a.sent < leadWait || s.isHeldByLead(j, a) || s.queuedSince(a.sent, 0, s.now))
}

// isHeldByLead reports whether a lead seems to be holding a request back, until the uplink has room: it is sending other chunks.
// No lead holds a start back, so nothing else that it sends can explain why a start has not come.
func (s *Step) isHeldByLead(j *job, a *attempt) bool {
	return j.priority != Start && s.dealingsWith(a.Box).sentAt.get() > (a.sent+s.now)/2 && s.now-a.sent < longestQueue
}

// mayAskAgain reports whether a late request may be put to a second box, as far as a queue that has yet to show is concerned. If so, it counts that.
func (s *Step) mayAskAgain(j *job, late *attempt) bool {
	if late.Mate || j.chunk == ChunkHashes || s.now-late.sent >= blindTime || s.flow.promptDue > late.sent+late.RTT {
		return true
	}
	if s.flow.blind >= maxBlind {
		return false
	}
	s.flow.blind++
	return true
}

// isLost reports whether to give a request up.
func (s *Step) isLost(j *job, a *attempt) bool {
	isQueued := s.queued(j, a) // first, since it may find that the box is sending
	contact := s.view.Contact(a.Box)
	rested := s.now - max(a.sent, s.dealingsWith(a.Box).sentAt.get())
	switch {
	case contact.Suspect && (a.Mate || !contact.MayAnswer):
		return true
	case contact.Suspect && !isQueued:
		return s.mayAskAgain(j, a)
	case !isQueued:
		return s.now-a.sent >= lostAfter
	case a.Mate:
		return len(j.waiters) == 0 && s.now-a.renewed >= lostAfter // by when the lead has dropped it
	case contact.Suspect && s.isOvertaken(a):
		return rested >= min(2*s.flow.took, lostAfter) // the link is full, but fast enough to show that this box has stopped
	}
	return rested >= s.longestRest(s.now)
}

// isOvertaken reports whether a much later request has been answered.
func (s *Step) isOvertaken(a *attempt) bool {
	return s.uplink.lastAnswered > a.sent+a.RTT+stalledAfter/2
}
