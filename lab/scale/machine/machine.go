// Package machine is a simulated box's CPU. Work is charged to it at fixed prices, and each of the box's goroutines
// waits its turn behind that work whenever it wakes. So a busy box's timers and answers are late, as a real one's are.
package machine

import (
	"sync/atomic"
	"time"
)

// Step is the grain of simulated time. It must agree with the runtime's patch.
const Step = time.Millisecond

// The prices. They are round figures, of the order that real boxes have shown: journal/simulating-at-size.md compares them.
const (
	wakeCost = 20 * time.Microsecond
	// DialCost makes or accepts a socket, and closes it.
	DialCost = 100 * time.Microsecond
	// KeyExchangeCost is one end's part of a handshake, but for checking the other's certificate.
	KeyExchangeCost = 350 * time.Microsecond
	signatureCost   = 100 * time.Microsecond
	// PacketCost is one write to a socket, or its arrival.
	PacketCost = 30 * time.Microsecond
	// ByteCost copies, encrypts and hashes one byte.
	ByteCost = 2 * time.Nanosecond
	// RequestCost reads a client's request, which is all that a refusal takes. AnswerCost serves it, but for the bytes.
	// Both are over twice what a busy real box takes: TestRefusingDoesNotKeepABoxFromTheLedger logs a refusal's price.
	RequestCost = 75 * time.Microsecond
	AnswerCost  = 75 * time.Microsecond
	// RecordCost applies one record to the catalogue, and flushes it. BenchmarkTwoBusyMinutes measures that.
	RecordCost = 80 * time.Microsecond
	// FileCost opens or makes a file.
	FileCost = 50 * time.Microsecond
)

// A Machine is one box's CPU, and the counts of what it has put on the network.
type Machine struct {
	cpu cpu

	Dials      atomic.Int64 // begun, whatever came of them
	Handshakes atomic.Int64 // completed, as either end
	Packets    atomic.Int64 // writes to a socket
	Bytes      atomic.Int64
}

// New makes a Machine with so many cores, or such a share of one.
func New(cores float64) *Machine {
	m := new(Machine)
	m.cpu.Cores = cores
	m.cpu.WakeNs = int64(wakeCost)
	m.cpu.Meter = m
	return m
}

// Simulate runs f in simulated time. Goroutines never end tidily there, so f should end the process.
func Simulate(f func()) {
	onVerify(func() {
		c := currentCPU()
		if c != nil {
			c.Spend(int64(signatureCost))
		}
	})
	runInBubble(f)
}

// SetCores changes the machine's speed, for the work that is queued too.
func (m *Machine) SetCores(cores float64) { m.cpu.SetCores(cores) }

// Enter moves the calling goroutine, and those that it starts, onto the machine until it calls leave.
func (m *Machine) Enter() (leave func()) {
	was := currentCPU()
	enter(&m.cpu)
	return func() { enter(was) }
}

// Spend queues work, and returns when it is done.
func (m *Machine) Spend(work time.Duration) { m.cpu.Spend(int64(work)) }

// Charge queues work without waiting for it.
func (m *Machine) Charge(work time.Duration) { m.cpu.Charge(int64(work)) }

// Spent is the work that has been charged, and the real time for which the box's code has run. The
// second is noisy, but it sees computing that has no price here, such as sorting a roster.
func (m *Machine) Spent() (charged, host time.Duration) {
	chargedNs, hostNs := m.cpu.Spent()
	return time.Duration(chargedNs), time.Duration(hostNs)
}
