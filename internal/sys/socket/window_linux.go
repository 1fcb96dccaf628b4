package socket

import (
	"bytes"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const (
	initialWindowPackets = 10 // RFC 6928
	// A connection is lossy if more than one packet in lossyOneIn is sent again, or arrives out of order.
	lossyOneIn = 1000
	// maxPacedBytes stands in for the rate of a connection that isn't paced yet, which the kernel gives as infinite.
	maxPacedBytes     = 1 << 30
	microsecondsPerMs = 1000
	// Values of tcpi_ca_state.
	stateRecovery = 3
	stateLoss     = 4
)

// AskForBBR asks for the best congestion control, and reports what the connection is left with.
func (c *calls) AskForBBR() Settings {
	_ = c.raw.Control(func(fd uintptr) {
		_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, BBR) // a refusal shows below
		c.settings.Congestion, _ = unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	})
	if c.settings.Congestion != BBR {
		restart, _ := os.ReadFile("/proc/sys/net/ipv4/tcp_slow_start_after_idle")
		c.settings.RestartsAfterIdle = !bytes.HasPrefix(restart, []byte("0"))
	}
	return c.settings
}

// SuitRadioLink asks for BBR, which does not take a radio's random losses for congestion. A client whose handshake was
// quicker than any radio's, such as a proxy, is spared the timers by which BBR paces.
func (c *calls) SuitRadioLink() {
	const leastRadioTrip = 500 * time.Microsecond
	trip := c.RoundTrip()
	if trip > 0 && trip < leastRadioTrip {
		return
	}
	_ = c.raw.Control(func(fd uintptr) {
		_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, BBR) // the connection works without it
	})
}

// KeepWritesApart says whether the writes from now on end their packets, so that the kernel adds no later one to them.
func (c *calls) KeepWritesApart(apart bool) { c.apart.Store(apart) }

// LimitUnsent makes a write wait while the kernel holds so many bytes that it has not yet sent.
func (c *calls) LimitUnsent(bytes int) { c.set(unix.TCP_NOTSENT_LOWAT, bytes) }

// BreakAfter has the connection fail when what was written goes unacknowledged for so long.
func (c *calls) BreakAfter(d time.Duration) { c.set(unix.TCP_USER_TIMEOUT, int(d.Milliseconds())) }

// set ignores a refusal: without these options, as in some sandboxes, a connection is still correct.
func (c *calls) set(option, value int) {
	_ = c.raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, option, value) })
}

// Window is zero if the kernel won't say. Call AskForBBR first.
func (c *calls) Window() Window {
	info := c.tcpInfo()
	packets := int(info.Snd_cwnd)
	mss := int(info.Snd_mss)
	if c.settings.RestartsAfterIdle && info.Unacked == 0 {
		// The kernel halves the window for each timeout that has passed, but not until the next write.
		timeouts := uint64(info.Last_data_sent) * microsecondsPerMs / uint64(max(info.Rto, 1))
		packets = max(packets>>timeouts, min(packets, initialWindowPackets))
	}
	resendsMany := uint64(info.Total_retrans)*lossyOneIn > uint64(info.Data_segs_out)
	getsManyOutOfOrder := uint64(info.Rcv_ooopack)*lossyOneIn > uint64(info.Data_segs_in)
	w := Window{
		Bytes:     packets * mss,
		InFlight:  int(info.Unacked) * mss,
		Unsent:    int(info.Notsent_bytes),
		RTT:       time.Duration(info.Rtt) * time.Microsecond,
		MinRTT:    time.Duration(min(info.Min_rtt, info.Rtt)) * time.Microsecond,
		Repairing: info.Sacked > 0 || info.Ca_state >= stateRecovery && info.Unacked > 0,
		Stalled:   info.Ca_state == stateLoss && info.Retransmits > 0,
		Lossy:     resendsMany || getsManyOutOfOrder,
	}
	w.InFlight -= min(w.InFlight, max(0, int(info.Sacked+info.Lost)-int(info.Retrans))*mss)
	if info.Snd_wnd > 0 { // older kernels don't say
		w.Bytes = min(w.Bytes, int(info.Snd_wnd))
	}
	if c.settings.Congestion == BBR {
		w.Paced = max(mss, int(min(float64(info.Pacing_rate)*w.RTT.Seconds(), maxPacedBytes)))
	}
	return w
}
