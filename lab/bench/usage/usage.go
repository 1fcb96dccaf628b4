// Package usage measures processes, and the machine, from /proc.
package usage

import (
	"bytes"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"
)

// tick is the unit of the times in /proc, which Linux fixes for user programs.
const tick = 10 * time.Millisecond

// A Meter follows a changing set of processes and all their descendants. It is safe for concurrent use.
type Meter struct {
	roots func() []int

	mu sync.Mutex
	// known has each process's CPU time when it was last read.
	known  map[identity]time.Duration
	readAt time.Time
	since  Reading
}

// An identity tells a process from a later one that is given the same number.
type identity struct {
	pid   int
	began string
}

// A Reading is the CPU time of all the processes, and the peak resident memory of the largest.
type Reading struct {
	CPU          time.Duration
	PeakRSSBytes int64
	// AnonBytes is the most that one had, when read, of memory that the kernel can't take back.
	AnonBytes int64
	// Processes divides CPU and AnonBytes by process ID.
	Processes map[int]Process
}

// A Process is one process's part of a Reading.
type Process struct {
	CPU       time.Duration
	AnonBytes int64
}

// NewMeter starts measuring. roots lists the processes at any moment.
func NewMeter(roots func() []int) *Meter {
	m := &Meter{roots: roots, known: map[identity]time.Duration{}}
	m.Take(nil)
	return m
}

// Take returns what has been used since the last call. family is from All, or nil to leave descendants out.
func (m *Meter) Take(family Family) Reading {
	pids := slices.Clone(m.roots())
	for i := 0; i < len(pids); i++ {
		for _, child := range family[pids[i]] {
			if !slices.Contains(pids, child) {
				pids = append(pids, child)
			}
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.readLocked(pids)
	reading := m.since
	m.since = Reading{}
	return reading
}

// Save reads the known processes now, because one is about to be killed and take its figures with it.
func (m *Meter) Save() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if time.Since(m.readAt) < 5*tick { // a whole site is being killed, and once will do
		return
	}
	var pids []int
	for id := range m.known {
		pids = append(pids, id.pid)
	}
	m.readLocked(pids)
}

func (m *Meter) readLocked(pids []int) {
	known := make(map[identity]time.Duration, len(pids))
	if m.since.Processes == nil {
		m.since.Processes = map[int]Process{}
	}
	for _, pid := range pids {
		fields := statFields(pid)
		if fields == nil {
			continue
		}
		id := identity{pid, string(fields[statBegan])}
		cpu := time.Duration(number(fields[statUser])+number(fields[statSystem])) * tick
		known[id] = cpu
		m.since.CPU += cpu - m.known[id]
		peak, anon := takeMemory(pid)
		was := m.since.Processes[pid]
		m.since.Processes[pid] = Process{CPU: was.CPU + cpu - m.known[id], AnonBytes: max(was.AnonBytes, anon)}
		m.since.PeakRSSBytes = max(m.since.PeakRSSBytes, peak)
		m.since.AnonBytes = max(m.since.AnonBytes, anon)
	}
	m.known = known
	m.readAt = time.Now()
}

// Places in /proc/PID/stat, counted from the field after the program's name.
const (
	statParent = 1
	statUser   = 11
	statSystem = 12
	statBegan  = 19
)

func path(pid int, file string) string { return "/proc/" + strconv.Itoa(pid) + "/" + file }

func statFields(pid int) [][]byte {
	text, _ := os.ReadFile(path(pid, "stat"))
	if fields := bytes.Fields(text[bytes.LastIndexByte(text, ')')+1:]); len(fields) > statBegan {
		return fields
	}
	return nil
}

// takeMemory reads a process's peak resident memory and its anonymous memory, and has the kernel start a new peak.
func takeMemory(pid int) (peak, anon int64) {
	text, _ := os.ReadFile(path(pid, "status"))
	field := func(name string) int64 {
		_, rest, _ := bytes.Cut(text, []byte(name))
		kb, _, _ := bytes.Cut(rest, []byte("kB"))
		return number(bytes.TrimSpace(kb)) << 10
	}
	os.WriteFile(path(pid, "clear_refs"), []byte("5"), 0) // if refused, the peak is since the process began
	return field("VmHWM:"), field("RssAnon:")
}

func number(text []byte) int64 {
	n, _ := strconv.ParseInt(string(text), 10, 64)
	return n
}

// A Family has each process's children.
type Family map[int][]int

// All finds the Family of every process on the machine.
func All() Family {
	family := Family{}
	entries, _ := os.ReadDir("/proc")
	for _, entry := range entries {
		if pid, err := strconv.Atoi(entry.Name()); err == nil {
			if fields := statFields(pid); fields != nil {
				parent := int(number(fields[statParent]))
				family[parent] = append(family[parent], pid)
			}
		}
	}
	return family
}
