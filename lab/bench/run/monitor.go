package run

import (
	"context"
	"fmt"
	"math"
	"os"
	"sync"
	"syscall"
	"time"

	"harborline.example/tidewater/internal/devnet/links"
	"harborline.example/tidewater/lab/bench/figures"
	"harborline.example/tidewater/lab/bench/history"
	"harborline.example/tidewater/lab/bench/player"
	"harborline.example/tidewater/lab/bench/system"
	"harborline.example/tidewater/lab/bench/usage"
)

const (
	sampleEvery = time.Second
	sayEvery    = 5 * time.Second
	// leastRoomBytes is about where boxes that share a file system begin to give up room that the workload gave them.
	leastRoomBytes = 500e6
	// phasesAhead of the monitor can be entered before the player has to wait for it.
	phasesAhead = 256
)

// A monitor samples the links and the processes, each second and at each change of phase.
type monitor struct {
	*session
	boxes, player, relay *usage.Meter
	// accountant is nil unless this is one machine of several.
	accountant *accountant
	phases     chan string

	// These are as of the last sample.
	at       time.Duration
	counts   links.Counts
	lateness links.Lateness
	machine  usage.Machine
	// outOfRoom is set once the file system has been reported full.
	outOfRoom bool
}

func newMonitor(s *session) *monitor {
	m := &monitor{
		session: s,
		phases:  make(chan string, phasesAhead),
		boxes:   usage.NewMeter(s.system.PIDs),
		player:  usage.NewMeter(func() []int { return []int{os.Getpid()} }),
		relay:   usage.NewMeter(s.system.Links().PIDs),
	}
	inspected, ok := s.system.(system.Inspected)
	if ok && s.spans() {
		m.accountant = newAccountant(s, inspected)
	}
	return m
}

func (m *monitor) enterPhase(name string) { m.phases <- name }

// start samples from the given moment until stop is called. before has the boxes' metrics from just before that moment.
func (m *monitor) start(ctx context.Context, at time.Time, p *player.Player, before metrics) (stop func()) {
	var running sync.WaitGroup
	running.Go(func() {
		// Processes are read a little early, so as not to compete with the first events.
		time.Sleep(time.Until(at) - headStart/2)
		m.sample("")
		time.Sleep(time.Until(at))
		m.at = 0
		m.counts = m.system.Links().Counts()
		m.lateness = m.system.Links().Lateness()
		latenessBefore := m.lateness
		if m.accountant != nil {
			running.Go(func() { m.accountant.write(ctx, before) })
			defer close(m.accountant.steps)
		}
		m.follow(p)
		m.timeline.RelayLateP99Ms = history.Ms(m.lateness.Since(latenessBefore).P99)
	})
	return func() {
		close(m.phases)
		running.Wait()
	}
}

func (m *monitor) follow(p *player.Player) {
	ticker := time.NewTicker(sampleEvery)
	defer ticker.Stop()
	phase := m.workload.FirstPhase()
	for more := true; more; {
		next := phase
		select {
		case next, more = <-m.phases:
			if more && next == phase {
				continue
			}
		case <-ticker.C:
		}
		was := m.at
		m.timeline.Samples = append(m.timeline.Samples, m.sample(phase))
		m.tellChair(p, m.timeline.Samples[len(m.timeline.Samples)-1])
		phase = next
		m.watchRoom()
		if m.accountant != nil && (!more || m.at/figures.StepLength > was/figures.StepLength) {
			m.accountant.closeStep()
			m.checkpoint()
		}
		if more && m.at/sayEvery > was/sayEvery {
			fired := p.Fired.Load()
			m.say("%4.0f s  %s: %d requests, %d under way, %d failed", m.at.Seconds(), phase, fired, max(0, fired-p.Ended.Load()), p.Failed.Load())
		}
	}
}

// sample measures what has been used since the last. With no phase, it only begins the next.
func (m *monitor) sample(phase string) history.Sample {
	now := m.clock()
	counts := m.system.Links().Counts()
	lateness := m.system.Links().Lateness()
	machine := usage.ReadMachine()
	carried := counts.Since(m.counts)
	held := m.auditor.Total()
	used := m.boxes.Take(m.family())
	relayCPU := m.relay.Take(nil).CPU
	sample := history.Sample{
		FromMs:          history.Ms(m.at),
		ToMs:            history.Ms(now),
		Phase:           phase,
		IntersiteBytes:  carried.Intersite,
		In:              carried.In,
		Out:             carried.Out,
		CPUSeconds:      used.CPU.Seconds(),
		PeakRSSMB:       math.Round(float64(used.PeakRSSBytes)/1e5) / 10,
		AnonMB:          math.Round(float64(used.AnonBytes)/1e5) / 10,
		LabCPUSeconds:   (m.player.Take(nil).CPU + relayCPU).Seconds(),
		LinksCPUSeconds: relayCPU.Seconds(),
		RelayLateP99Ms:  history.Ms(lateness.Since(m.lateness).P99),
		MachineBusy:     math.Round(machine.BusySince(m.machine)*1000) / 1000,
		MachineStolen:   math.Round(machine.StolenSince(m.machine)*1000) / 1000,
		Split:           machine.SplitSince(m.machine),
		FloorCopies:     held.FloorFiles,
		FloorBytes:      held.FloorBytes,
		OtherFiles:      held.OtherFiles,
		OtherBytes:      held.OtherBytes,
	}
	if m.accountant != nil && phase != "" {
		m.accountant.charge(m.at, now, used, carried.Dials)
	}
	m.at = now
	m.counts = counts
	m.lateness = lateness
	m.machine = machine
	return sample
}

// watchRoom reports a file system that is too small for the boxes' disks.
func (m *monitor) watchRoom() {
	var fs syscall.Statfs_t
	err := syscall.Statfs(m.scratch, &fs)
	if err != nil || m.outOfRoom || fs.Bavail*uint64(fs.Bsize) >= leastRoomBytes {
		return
	}
	m.outOfRoom = true
	m.timeline.Strains = append(m.timeline.Strains, fmt.Sprintf("the file system under %s was nearly full at %.0f s",
		m.timeline.Boxes[0], m.at.Seconds()))
}

// family is nil where each box is known to be one process, which saves reading all the machine's others.
func (m *monitor) family() usage.Family {
	if m.accountant != nil {
		return nil
	}
	return usage.All()
}
