package run

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/lab/bench/span"
	"harborline.example/tidewater/lab/bench/system"
)

// The machines of one run have no barrier but the clock. These times count back from the common start.
const (
	// preloadedBy is when every machine's share must be published, so that every box can hear of it.
	preloadedBy = 10 * time.Second
	// meetingSlack is for the start time to reach every machine.
	meetingSlack = 3 * time.Second
	// restingBy is when the disks are audited and flushed, and the caps go on.
	restingBy = 8 * time.Second
	// flushedBy leaves time to put the caps on, and to open the clients' connections.
	flushedBy = 5 * time.Second
)

// spans reports whether this is one of several machines.
func (s *session) spans() bool { return s.Plan != "" }

// A thread plays about 4,000 reads a second, which is five times what boxesPerThread boxes get at the target's rate.
const (
	fewestThreads  = 4 // two of which the audit may have
	boxesPerThread = 8
)

// limitThreads keeps the player from waking an idle core for every read, on a machine that is one of several.
func (s *session) limitThreads() (restore func()) {
	if !s.spans() {
		return func() {}
	}
	threads := runtime.GOMAXPROCS(0)
	runtime.GOMAXPROCS(min(threads, max(fewestThreads, len(s.timeline.Boxes)/boxesPerThread)))
	return func() { runtime.GOMAXPROCS(threads) }
}

// localBoxes are those that run on this machine.
func (s *session) localBoxes() (local []system.Box) {
	for _, box := range s.system.Boxes() {
		if !box.Remote {
			local = append(local, box)
		}
	}
	return local
}

// runningBoxes are the local ones that the workload has not left killed or paused.
func (s *session) runningBoxes() []system.Box {
	return slices.DeleteFunc(s.localBoxes(), func(box system.Box) bool { return !s.state.Running(box.Name) })
}

// awaitOthers stands in for knowing that the other machines have finished their preloads. Any that has not gives up.
func (s *session) awaitOthers(ctx context.Context) error {
	if err := s.learnStart(ctx); err != nil {
		return err
	} else if err := s.inTime(preloadedBy); err != nil {
		return err
	}
	s.say("ready with %.0f s to spare", (time.Until(s.StartAt) - preloadedBy).Seconds())
	sleep.For(ctx, time.Until(s.StartAt)-restingBy)
	return ctx.Err()
}

// awaitOthersStart holds the preload back until every machine's boxes are ready. A slow machine's
// would otherwise have to join while the ledger grows faster than they can follow it.
func (s *session) awaitOthersStart(ctx context.Context) error {
	if s.Meet == "" {
		return nil
	}
	s.say("waiting for the other machines to start")
	_, err := span.Meet(ctx, s.Meet, s.share, 0)
	s.finished("waiting for the slowest start")
	return err
}

func (s *session) learnStart(ctx context.Context) (err error) {
	if s.Meet == "" {
		return s.awaitStartFile(ctx)
	}
	// The disk is flushed first, since the time that the meeting leaves for that may not be enough.
	err = flush(s.scratch)
	if err != nil {
		return err
	}
	s.say("waiting for the other machines at %s", s.Meet)
	s.StartAt, err = span.Meet(ctx, s.Meet, s.share, preloadedBy+meetingSlack)
	return err
}

// awaitOthersReads keeps this machine's boxes up while another may still be reading from them.
// Otherwise one slow read at the end would find the network gone, and the system would be blamed.
func (s *session) awaitOthersReads(ctx context.Context, lastDue time.Duration) {
	if s.Meet == "" {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, lastDue+s.MeetWithin-s.clock())
	defer cancel()
	_, err := span.Meet(ctx, s.Meet, s.share, 0)
	if err != nil {
		s.say("not every machine finished in time: %v", err)
	}
}

// awaitStartFile lets whoever runs the machines choose the start once all are ready, and not guess it beforehand.
func (s *session) awaitStartFile(ctx context.Context) error {
	if s.StartFile == "" {
		return nil
	}
	s.say("waiting for a start time in %s", s.StartFile)
	for ; ctx.Err() == nil; sleep.For(ctx, auditPoll) {
		text, _ := os.ReadFile(s.StartFile) // it is missing or empty until then
		if seconds, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64); err == nil {
			s.StartAt = time.Unix(seconds, 0)
			return nil
		}
	}
	return ctx.Err()
}

// flushInTime flushes the disk, but doesn't let that make one machine of several miss the start:
// it waits for whatever anyone else has written there too.
func (s *session) flushInTime() error {
	if !s.spans() {
		return flush(s.scratch)
	}
	flushed := make(chan error, 1)
	go func() { flushed <- flush(s.scratch) }()
	select {
	case err := <-flushed:
		return err
	case <-time.After(time.Until(s.StartAt) - flushedBy):
		s.say("the disk is still being flushed, which may slow the start of the run")
		return nil
	}
}

func (s *session) inTime(margin time.Duration) error {
	if late := margin - time.Until(s.StartAt); late > 0 {
		return fmt.Errorf("this machine was ready %.1f s too late for --start-at", late.Seconds())
	}
	return nil
}
