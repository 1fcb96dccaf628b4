package run

import (
	"math"
	"os"
	"sync"
	"time"

	"harborline.example/tidewater/internal/devnet/links"
	"harborline.example/tidewater/lab/bench/history"
	"harborline.example/tidewater/lab/bench/player"
	"harborline.example/tidewater/lab/bench/usage"
)

const (
	sampleEvery = time.Second
	sayEvery    = 5 * time.Second
	// phasesAhead of the monitor can be entered before the player has to wait for it.
	phasesAhead = 256
)

// A monitor samples the links and the processes, each second and at each change of phase.
type monitor struct {
	*session
	system, lab *usage.Meter
	phases      chan string

	// These are as of the last sample.
	at      time.Duration
	counts  links.Counts
	machine usage.Machine
}

func newMonitor(s *session) *monitor {
	return &monitor{session: s, phases: make(chan string, phasesAhead), system: usage.NewMeter(s.system.PIDs),
		lab: usage.NewMeter(func() []int { return append(s.system.Links().PIDs(), os.Getpid()) })}
}

func (m *monitor) enterPhase(name string) { m.phases <- name }

// start samples from the given moment until stop is called.
func (m *monitor) start(at time.Time, p *player.Player) (stop func()) {
	var running sync.WaitGroup
	running.Go(func() {
		// Processes are read a little early, so as not to compete with the first events.
		time.Sleep(time.Until(at) - headStart/2)
		m.sample("")
		time.Sleep(time.Until(at))
		m.at, m.counts = 0, m.session.system.Links().Counts()
		lateness := m.session.system.Links().Lateness()
		m.follow(p)
		m.timeline.RelayLateP99Ms = history.Ms(m.session.system.Links().Lateness().Since(lateness).P99)
	})
	return func() { close(m.phases); running.Wait() }
}

func (m *monitor) follow(p *player.Player) {
	ticker := time.NewTicker(sampleEvery)
	defer ticker.Stop()
	phase, said := m.workload.FirstPhase(), time.Duration(0)
	for {
		next, more := phase, true
		select {
		case next, more = <-m.phases:
			if more && next == phase {
				continue
			}
		case <-ticker.C:
		}
		m.timeline.Samples = append(m.timeline.Samples, m.sample(phase))
		if phase = next; !more {
			return
		} else if m.at-said >= sayEvery {
			said = m.at.Truncate(sayEvery)
			fired, ended := p.Fired.Load(), p.Ended.Load()
			m.say("%4.0f s  %s: %d requests, %d under way, %d failed", m.at.Seconds(), phase, fired, max(0, fired-ended), p.Failed.Load())
		}
	}
}

func (m *monitor) sample(phase string) history.Sample {
	now, counts, machine := m.clock(), m.session.system.Links().Counts(), usage.ReadMachine()
	carried, family, held := counts.Since(m.counts), usage.All(), m.auditor.Total()
	used := m.system.Take(family)
	sample := history.Sample{FromMs: history.Ms(m.at), ToMs: history.Ms(now), Phase: phase,
		IntersiteBytes: carried.Intersite, In: carried.In, Out: carried.Out,
		CPUSeconds: used.CPU.Seconds(), PeakRSSMB: math.Round(float64(used.PeakRSSBytes)/1e5) / 10,
		AnonMB:        math.Round(float64(used.AnonBytes)/1e5) / 10,
		LabCPUSeconds: m.lab.Take(nil).CPU.Seconds(), MachineBusy: math.Round(machine.BusySince(m.machine)*1000) / 1000,
		FloorCopies: held.FloorFiles, FloorBytes: held.FloorBytes, OtherFiles: held.OtherFiles, OtherBytes: held.OtherBytes}
	m.at, m.counts, m.machine = now, counts, machine
	return sample
}
