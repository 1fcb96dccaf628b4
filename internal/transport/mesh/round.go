package mesh

import (
	"context"
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/budget"
	"harborline.example/tidewater/internal/transport/liveness"
	"harborline.example/tidewater/internal/transport/peer"
)

const (
	// controlsPerRound has one to spare, so that two slow boxes don't excuse each other.
	controlsPerRound = liveness.Witnesses + 1
	// probeTimeout is the longest that a probe is waited for. A connection that is silent is closed
	// sooner.
	probeTimeout = (deadTicks + 4) * tick
	// controlsWait is how long the controls have, once the subject has answered. They may be
	// farther away.
	controlsWait = time.Second
	// firstWindowBytes is what TCP sends in its first round trip after a pause. It then doubles
	// that in each.
	firstWindowBytes = 14_000
)

// A round is one probe of a box that is on trial, and one of each control at the same moment.
type round struct {
	subject  *connection
	path     liveness.Path
	controls []*connection
	bytes    int
	// mayRun is whether this box may judge now, and isOfOutlier whether there is a verdict already.
	mayRun, isOfOutlier bool
}

// cost counts each probe and its answer.
func (r round) cost() budget.Cost { return budget.Cost{Messages: float64(2 * (1 + len(r.controls)))} }

// nextRound prepares a round, unless the trial can't go on. first is the path to the box when its
// trial began: in a site of two, a bad cable would in time pass for the distance.
func (m *Mesh) nextRound(l *link, first liveness.Path) (round, bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if l.current == nil || m.outvoted {
		return round{}, false
	}
	r := round{subject: l.current, path: first, bytes: l.probeBytes}
	r.controls = m.controlsLocked(l.current)
	r.isOfOutlier = l.alive.Trial.Outlier()
	r.mayRun = m.mayJudgeLocked() || r.isOfOutlier && !m.isLate() // which may clear it
	return r, true
}

// controlsLocked picks fit boxes to compare one with. Site-mates are compared with each other, as
// far as there are enough. While there is one, too few others make up the number to condemn without
// it: beside idle sites, every box of a busy site is slow.
func (m *Mesh) controlsLocked(subject *connection) []*connection {
	var best, rest []*connection
	for _, l := range m.links {
		c := l.current
		switch {
		case c == nil || c == subject || !c.fit():
		case m.isSpared(l.box): // a probe may carry as many bytes as a straggler was late with
		case !c.isFar():
			best = append(best, c)
		default:
			rest = append(rest, c)
		}
	}
	for _, list := range [][]*connection{best, rest} {
		rand.Shuffle(len(list), func(i, j int) { list[i], list[j] = list[j], list[i] })
	}
	if len(best) > 0 {
		rest = rest[:min(len(rest), liveness.Witnesses-1)]
	}
	controls := slices.Concat(best, rest)
	return controls[:min(len(controls), controlsPerRound)]
}

// run finds whether the subject is late where enough controls are not. It fails if the subject's
// connection does.
func (r round) run(ctx context.Context) (liveness.Probe, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	delays := make(chan time.Duration, len(r.controls))
	for _, c := range r.controls {
		go func() { delays <- r.probeControl(ctx, c) }()
	}
	probe, err := r.subject.probeService(ctx, r.path, r.bytes)
	limit := r.path.ControlLimit(probe.Delay)
	if err != nil || limit <= 0 {
		return probe, err
	}
	defer time.AfterFunc(controlsWait, cancel).Stop()
	witnesses := 0
	var slowest time.Duration
	for range r.controls {
		delay := <-delays
		if delay <= limit {
			witnesses++
			slowest = max(slowest, delay)
		}
		if witnesses == liveness.Witnesses {
			probe.Late = true
			probe.Busy = r.path.IsBusy(slowest, probe.Delay)
			break
		}
	}
	return probe, nil
}

func (r round) probeControl(ctx context.Context, c *connection) time.Duration {
	bytes := r.bytes
	if c.isFar() {
		bytes = 0 // a site-mate's trial is not worth the uplink's time
	}
	path := c.path()
	probe, err := c.probeService(ctx, path, bytes)
	if err != nil {
		return probeTimeout
	}
	delay := liveness.ControlDelay(probe.Delay, c.link.alive.Peak(time.Now()))
	// The uplink's jitter and losses say nothing of this end. Where a site-mate is a control too, that one shows this end's delay.
	if path.Far && slices.ContainsFunc(r.controls, func(c *connection) bool { return !c.isFar() }) {
		return max(0, delay-path.Tolerance())
	}
	return delay
}

// probeService measures the other box's service time once, with a ping of so many bytes, and adds
// that to its record.
func (c *connection) probeService(ctx context.Context, path liveness.Path, bytes int) (liveness.Probe, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	ping := peer.Message{Kind: peer.KindPing, Body: make([]byte, max(1, bytes))}
	began := time.Now()
	reply, err := c.Call(ctx, ping)
	if err != nil && err != context.DeadlineExceeded {
		return liveness.Probe{}, err
	}
	trips := bits.Len(uint(bytes/firstWindowBytes + 1))
	delay := max(0, time.Since(began)-time.Duration(trips)*path.RTT)
	micros, _ := binary.Uvarint(reply.Body) // zero, if the box doesn't say
	disk := time.Duration(min(micros, uint64(probeTimeout.Microseconds()))) * time.Microsecond
	c.link.alive.Answered(delay)
	c.link.alive.ReportedDisk(disk)
	return liveness.Probe{Bytes: bytes, Delay: delay + disk, Disk: disk}, nil
}

// answerPing answers a ping that has a body with the delay at this box's disk, in microseconds.
func (m *Mesh) answerPing(_ context.Context, _ roster.Member, ping peer.Message) ([]byte, error) {
	if len(ping.Body) == 0 {
		return nil, nil
	}
	return binary.AppendUvarint(nil, uint64(m.cfg.Liveness.Disk.Delay().Microseconds())), nil
}
