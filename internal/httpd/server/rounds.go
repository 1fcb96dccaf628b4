package server

import (
	"fmt"
	"os"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// At least leastBatch connections are begun in each round. A round for each one would put
	// the queue behind every other goroutine, and its wait would then near a rider's patience in a flood.
	leastBatch   = 16
	largestBatch = 1024
	// A batch may take one part in roomParts of the port's free memory. A handshake holds its memory for several rounds.
	roomParts = 16

	// A port is full if a round takes slowRound, and is crowded: its older connections had crowding answers for each newcomer.
	slowRound = 50 * time.Millisecond
	crowding  = 8
	// It stays full until fullTime passes without a crowded round, however quick: all who were dropped are about to try again.
	fullTime = time.Second
	// The kernel's queue for a full port has fullBacklog places. Otherwise it has as many as the system allows.
	fullBacklog  = 4 * leastBatch
	usualBacklog = 1<<16 - 1
)

// rounds paces a port's newcomers. In one round, every connection that has something to say is heard once.
//
// A port that is full has no CPU to spare even for refusing: that costs as much as a small answer. So it goes on serving
// the riders that it has, and leaves the kernel to drop the rest of a flood, which is free.
type rounds struct {
	*Server
	// A byte from pipeIn to pipeOut waits in the runtime's poller behind every socket that was ready before it.
	pipeIn, pipeOut *os.File
	isFull          atomic.Bool
	relent          *time.Timer
}

func newRounds(s *Server) (*rounds, error) {
	out, in, err := os.Pipe()
	if err != nil {
		return nil, fmt.Errorf("make a pipe to time the port's rounds: %w", err)
	}
	r := &rounds{Server: s, pipeIn: in, pipeOut: out}
	r.relent = time.AfterFunc(fullTime, func() { r.setFull(false) })
	return r, nil
}

func (r *rounds) close() {
	r.relent.Stop()
	r.pipeIn.Close()
	r.pipeOut.Close()
}

// await lets one round go by after some newcomers, and says how many may be begun next.
func (r *rounds) await(newcomers int) (batch int) {
	began := time.Now()
	repeats, refusals := r.limiter.Counts()
	r.passByte()
	nowRepeats, nowRefusals := r.limiter.Counts()
	batch, isFull := judge(round{
		newcomers: newcomers,
		wasFull:   r.isFull.Load(),
		isSlow:    time.Since(began) >= r.slowRound,
		repeats:   int(nowRepeats - repeats),
		refusals:  int(nowRefusals - refusals),
		roomFor:   int(r.limiter.FreeBytes()) / r.newcomerBytes(),
	})
	if isFull {
		r.setFull(true)
		r.relent.Reset(fullTime)
	}
	return batch
}

func (r *rounds) passByte() {
	var token [1]byte
	isSent := false
	raw, _ := r.pipeOut.SyscallConn() // fails only for a nil file
	_ = raw.Read(func(fd uintptr) (isDone bool) {
		if !isSent {
			isSent = true
			_, err := r.pipeIn.Write(token[:])
			return err != nil
		}
		_, _ = syscall.Read(int(fd), token[:]) // it is there
		return true
	})
}

func (r *rounds) setFull(isFull bool) {
	if r.isFull.Swap(isFull) == isFull {
		return
	}
	backlog := usualBacklog
	if isFull {
		backlog = fullBacklog
	}
	raw, err := r.listener.SyscallConn()
	if err == nil {
		_ = raw.Control(func(fd uintptr) { _ = syscall.Listen(int(fd), backlog) }) // the port works with any backlog
	}
}

// A round is what happened in one.
type round struct {
	wasFull   bool
	newcomers int
	isSlow    bool
	// repeats are the requests of connections that had already had an answer. refusals are the answers that said "not now".
	repeats, refusals int
	// roomFor is how many newcomers the port's free memory would hold.
	roomFor int
}

// judge lets in one newcomer for each request of the older connections. With a fixed number, a crowd that keeps asking would
// shut the others out, who would give up and come again. Refusals don't make a port full: those who get them have no claim on it.
func judge(r round) (batch int, isFull bool) {
	served := r.repeats - r.refusals
	switch {
	case served <= r.refusals:
	case served >= crowding*r.newcomers && (r.isSlow || r.wasFull):
		return leastBatch, true
	case r.isSlow:
		return leastBatch, false
	}
	return max(min(r.repeats, largestBatch, r.roomFor/roomParts), leastBatch), false
}
