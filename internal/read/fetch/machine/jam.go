package machine

import "time"

// Behind a router that buffers for many seconds, TCP backs off, connections are taken for dead, and dials fail. So nothing at all may come
// for a while, as in a cut. What tells the two apart is what went before: bytes that kept coming, and took that long.

const (
	// flowGap is the longest pause in a queue that is moving. So the one late answer that follows a cut or a pause shows no jam.
	flowGap = 2 * time.Second
	// A jam is over once clearingChunks in a row have been prompt. One may only be the late answer to an earlier request for it.
	clearingChunks = 3
)

// A jam is what a box remembers of such a queue.
type jam struct {
	// Bytes came from began to last.
	began, last time.Duration
	// until is when silence stops being put down to it.
	until       time.Duration
	promptInRow int
}

func (j *jam) lasts(now time.Duration) bool { return now < j.until }

// noteBytes takes the time at which the site last got any, and whether chunks were then taking long enough for a jam.
// One is remembered for as long again as it has lasted.
func (j *jam) noteBytes(at time.Duration, isLong bool) {
	if at <= j.last {
		return
	}
	if j.last == 0 || at-j.last > flowGap && !j.lasts(at) {
		j.began = at
	}
	j.last = at
	if length := at - j.began; isLong && length >= lostAfter {
		j.until = at + min(length, longestQueue)
	}
}

func (j *jam) noteChunk(isPrompt bool) {
	j.promptInRow++
	if !isPrompt {
		j.promptInRow = 0
	}
	if j.promptInRow == clearingChunks {
		*j = jam{}
	}
}

func (f *flow) watchJam(now time.Duration) {
	f.jam.noteBytes(max(f.last, f.toldAt), f.known(now).isJam())
}
