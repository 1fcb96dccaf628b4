package server

import (
	"sync/atomic"
	"syscall"
	"time"

	"harborline.example/tidewater/internal/httpd/exchange"
	"harborline.example/tidewater/internal/sys/lap"
)

const (
	// At least leastBatch connections are begun in each round. A round for each one would put
	// the queue behind every other goroutine, and its wait would then near a rider's patience in a flood.
	leastBatch   = 16
	largestBatch = 1024
	// A batch may take one part in roomParts of the port's free memory. A handshake holds its memory for several rounds.
	roomParts = 16

	// A port is full if a round takes slowRound, and is crowded: it had crowding answers for each newcomer.
	slowRound = 50 * time.Millisecond
	crowding  = 8
	// It stays full until fullTime passes without a crowded round, however quick: all who were dropped are about to try again.
	fullTime = time.Second
	// refusingTime spans the gaps between a box's gusts of refusals.
	refusingTime = 5 * time.Second
	// The kernel's queue for a full port has fullBacklog places. Otherwise it has as many as the system allows.
	fullBacklog  = 16 * leastBatch
	usualBacklog = 1<<16 - 1
	// Batches stay small while a port that is outrun keeps the riders who are connected waiting for crowdedWait.
	crowdedWait = 250 * time.Millisecond
	// outrunLine newcomers may wait at a port that is outrun, which is a few batches.
	outrunLine = 8 * leastBatch
)

// rounds paces a port's newcomers. In one round, every connection that has something to say is heard once.
//
// A port that is full has little CPU to spare even for refusing: that costs as much as a small answer. So it goes on serving
// the riders that it has, refuses newcomers at a bounded rate, and leaves the kernel to drop the rest of a flood, which is free.
type rounds struct {
	*Server
	lap        lap.Lap
	isFull     atomic.Bool
	relent     *time.Timer
	lateWrites lateWrites
	// takeUp and isOverloaded are the port's TakeUpNewcomers and IsOverloaded.
	takeUp       func() time.Duration
	isOverloaded func() bool
	// refusedAt is the end of the last round in which most answers were refusals.
	refusedAt time.Time
	// isOutrun is set while the port is full of more newcomers than it can even refuse.
	isOutrun atomic.Bool
	// Newcomers were lost from firstLostAt, when the line had firstLostLine, to lastLostAt, with no long gap.
	firstLostAt, lastLostAt time.Time
	firstLostLine           int
}

func newRounds(s *Server, port *exchange.Port) (*rounds, error) {
	own, err := lap.New()
	if err != nil {
		return nil, err
	}
	r := &rounds{Server: s, lap: own, takeUp: port.TakeUpNewcomers, isOverloaded: port.IsOverloaded}
	r.relent = time.AfterFunc(fullTime, func() {
		r.isOutrun.Store(false)
		r.setFull(false)
	})
	return r, nil
}

func (r *rounds) close() {
	r.relent.Stop()
	r.lap.Close()
}

// await lets one round go by after some newcomers, and says how many may be begun next.
func (r *rounds) await(newcomers int) (batch int) {
	began := time.Now()
	servedBefore, refusedBefore := r.limiter.Answers()
	r.lap.Pass()
	isCrowded := r.takeUp() > crowdedWait && r.isOutrun.Load()
	served, refused := r.limiter.Answers()
	served -= servedBefore
	refused -= refusedBefore
	if refused > served {
		r.refusedAt = time.Now()
	}
	batch, isFull := judge(round{
		isSlow:     time.Since(began) >= r.slowRound,
		wasFull:    r.isFull.Load(),
		isRefusing: began.Sub(r.refusedAt) < refusingTime,
		newcomers:  newcomers,
		answers:    int(served + refused),
		roomFor:    int(r.limiter.FreeBytes()) / r.newcomerBytes(),
	})
	if isFull {
		r.stayFull()
	}
	if isCrowded {
		return leastBatch
	}
	return batch
}

// noteLost takes word that a newcomer gave up in line, or was over lineTime late, and how many are still there. Those of one
// burst may be, and the rest then get in. But if it came after the first was lost, at a box that is refusing reads too, and the
// line is no shorter, the flood is a lasting one. Closing those who are lost would then take a third of the box's time.
func (r *rounds) noteLost(accepted time.Time, line int) {
	now := time.Now()
	if now.Sub(r.lastLostAt) >= fullTime {
		r.firstLostAt = now
		r.firstLostLine = line
	}
	r.lastLostAt = now
	if accepted.After(r.firstLostAt) && line >= r.firstLostLine && r.isOverloaded() {
		r.isOutrun.Store(true)
		r.stayFull()
	}
}

func (r *rounds) stayFull() {
	r.setFull(true)
	r.relent.Reset(fullTime)
}

// hasNoRoom reports whether a line of so many newcomers must take no more. A port that was outrun
// stays so for as long as its short line keeps filling.
func (r *rounds) hasNoRoom(line int) bool {
	if line >= outrunLine && r.isOutrun.Load() {
		r.stayFull()
		return true
	}
	return line >= fullLine && r.isFull.Load()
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
	isSlow, wasFull, isRefusing bool
	newcomers, answers          int
	// roomFor is how many newcomers the port's free memory would hold.
	roomFor int
}

// judge lets in one newcomer for each answer to an older connection. With a fixed number, a crowd that keeps asking would
// shut the others out, who would give up and come again.
func judge(r round) (batch int, isFull bool) {
	switch {
	case r.isRefusing: // so its reads are costly, and the gate for those is seeing to the flood. A newcomer may have a cheap one
	case r.answers >= crowding*r.newcomers && (r.isSlow || r.wasFull):
		return leastBatch, true
	case r.isSlow:
		return leastBatch, false
	}
	return max(min(r.answers-r.newcomers, largestBatch, r.roomFor/roomParts), leastBatch), false
}
