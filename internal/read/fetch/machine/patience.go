package machine

import "time"

const (
	// maxAttempts ends a job. It is enough to be referred to the bottom of a tree of 500 sites.
	maxAttempts = 32
	// misledPatience is as long as a read is ever held for a client who has not asked to wait.
	misledPatience = 10 * time.Second
	// stalledPatience is how long a transfer that has been misled may go with no bytes, before it
	// is broken off. It outlasts the longest queue on an uplink.
	stalledPatience = 2 * misledPatience
	// slack is how late an answer may be, beyond twice what it should take, before anything is done
	// about it.
	slack = 10 * time.Millisecond
	// lostAfter is how long a box that is running gets before it is given up on. The request or the
	// answer may have gone down with a connection.
	lostAfter = 5 * time.Second
	// renewAfter is how often a lead is told that a chunk is still wanted, so that it doesn't take
	// the asker to have given up.
	renewAfter = time.Second
	// stalledAfter is how long another site's box may send nothing of a request before it is
	// replaced, whatever the budget for hedges.
	stalledAfter = 1200 * time.Millisecond
	// ignoredFor is how long a box that has let a request go unanswered is asked last, unless it
	// answers meanwhile. It may have a disk that hangs, and no probe would show that.
	ignoredFor = time.Minute
	// leadWait is how long a lead may take over its own source, which it hedges by itself. No
	// source is expected to take longer.
	leadWait = 500 * time.Millisecond
	// A lead whose service time is over longestMateService is not waited for like that, since the
	// delay is its own.
	longestMateService = 40 * time.Millisecond
	// Each chunk that comes pays for hedgeShare of a hedge or a retry. When everything is late
	// because the box or its uplink is overloaded, asking twice would keep it late. hedgeBurst
	// covers the reads that one bad moment holds up.
	hedgeShare = 0.04
	hedgeBurst = 24
	// Every late job asks for Ticks. So that thousands share a few, and don't keep a box too
	// busy to end them, the next waits restPerLateJob for each that is long overdue.
	restPerLateJob = 100 * time.Microsecond
	// A box that has waited over slack for its processor allows each answer lagTurns such waits, up to
	// renewAfter. The answer has as many on its way through the site, whose other boxes are often as late.
	lagTurns = 4
	// switchCost must be saved by taking a read's next chunk from another box, since that is
	// another request.
	switchCost = 2 * time.Millisecond
	// referrerCost puts a box that has pointed elsewhere behind those that it pointed to.
	referrerCost = 200 * time.Millisecond
	// After maxStartDetours requests for a start, such a box comes first instead.
	maxStartDetours = 6
)

// patience is how long a request of this priority may be overtaken by more urgent ones. It is
// bounded, so none starves. What is wanted soon waits no longer than the rest of a read,
// since a range that comes late is a miss.
func (p Priority) patience() time.Duration {
	return [...]time.Duration{0, 100 * time.Millisecond, 100 * time.Millisecond, time.Second, 5 * time.Second}[p]
}
