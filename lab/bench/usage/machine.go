package usage

import (
	"bytes"
	"math"
	"os"
	"time"
)

// MostStolen of a machine's time may go to others. Those that have lost a quarter have all saturated.
const MostStolen = 0.1

// A Machine is one reading of how all the cores have been used, and of how long tasks have waited.
type Machine struct {
	at time.Time
	// These are ticks, summed over the cores.
	user, kernel, network, stolen, total, idle int64
	// coreWait and diskWait are how long at least one task has waited for each.
	coreWait, diskWait time.Duration
}

// The fields of the first line of /proc/stat.
const (
	fieldUser = iota + 1
	fieldNice
	fieldSystem
	fieldIdle
	fieldIOWait
	fieldIRQ
	fieldSoftIRQ
	fieldStolen
)

// ReadMachine reads the Machine now. What the kernel doesn't count is zero.
func ReadMachine() Machine {
	text, _ := os.ReadFile("/proc/stat")
	cores, _ := os.ReadFile("/proc/pressure/cpu")
	disks, _ := os.ReadFile("/proc/pressure/io")
	return parseMachine(time.Now(), text, cores, disks)
}

func parseMachine(at time.Time, stat, cores, disks []byte) Machine {
	line, _, _ := bytes.Cut(stat, []byte("\n"))
	var ticks [fieldStolen + 1]int64
	m := Machine{at: at, coreWait: stalled(cores), diskWait: stalled(disks)}
	for i, field := range bytes.Fields(line) {
		if i >= fieldUser && i <= fieldStolen {
			ticks[i] = number(field)
			m.total += ticks[i]
		}
	}
	m.user = ticks[fieldUser] + ticks[fieldNice]
	m.kernel = ticks[fieldSystem]
	m.network = ticks[fieldIRQ] + ticks[fieldSoftIRQ]
	m.stolen = ticks[fieldStolen]
	m.idle = ticks[fieldIdle] + ticks[fieldIOWait]
	return m
}

// stalled reads the total, in microseconds, that ends the first line of a file in /proc/pressure.
func stalled(pressure []byte) time.Duration {
	line, _, _ := bytes.Cut(pressure, []byte("\n"))
	_, total, _ := bytes.Cut(line, []byte("total="))
	return time.Duration(number(total)) * time.Microsecond
}

// BusySince is the share of the cores' time since an earlier reading that was not idle.
func (m Machine) BusySince(earlier Machine) float64 {
	total := m.total - earlier.total
	return float64(total-m.idle+earlier.idle) / float64(max(1, total))
}

// StolenSince is the share in which a virtual machine's cores had work, and their host ran something else.
func (m Machine) StolenSince(earlier Machine) float64 {
	return float64(m.stolen-earlier.stolen) / float64(max(1, m.total-earlier.total))
}

// A Split says where a machine's time went.
type Split struct {
	// User, Kernel, Network, Stolen and Idle are shares of all the cores' time, and add up to one.
	// Network is the kernel's interrupts, in which it moves packets. Kernel is its system calls.
	User    float64 `json:"user"`
	Kernel  float64 `json:"kernel"`
	Network float64 `json:"network"`
	Stolen  float64 `json:"stolen"`
	Idle    float64 `json:"idle"`
	// CoreWait and DiskWait are the shares of the time in which some task was waiting for a core, or for a disk.
	CoreWait float64 `json:"core_wait"`
	DiskWait float64 `json:"disk_wait"`
}

// SplitSince divides the time since an earlier reading.
func (m Machine) SplitSince(earlier Machine) Split {
	share := func(part, whole int64) float64 { return math.Round(1000*float64(part)/float64(max(1, whole))) / 1000 }
	ticks := m.total - earlier.total
	elapsed := int64(m.at.Sub(earlier.at))
	return Split{
		User:     share(m.user-earlier.user, ticks),
		Kernel:   share(m.kernel-earlier.kernel, ticks),
		Network:  share(m.network-earlier.network, ticks),
		Stolen:   share(m.stolen-earlier.stolen, ticks),
		Idle:     share(m.idle-earlier.idle, ticks),
		CoreWait: share(int64(m.coreWait-earlier.coreWait), elapsed),
		DiskWait: share(int64(m.diskWait-earlier.diskWait), elapsed),
	}
}
