package socket

import "time"

// A Window is what TCP's congestion control lets one connection send just now.
type Window struct {
	// Bytes may be in flight at once, allowing for the restart that follows an idle spell.
	Bytes int
	// InFlight and Unsent have been written already.
	InFlight, Unsent int
	// Paced is how many bytes the kernel lets out in a round trip, or zero if it sends a window all at once.
	Paced int
	// RTT is the smoothed round trip, and MinRTT the least of late.
	RTT, MinRTT time.Duration
	// Repairing is set while a lost packet holds up whatever follows it, and Stalled once that has timed out.
	Repairing, Stalled bool
	// Lossy is whether the connection has had to send more than one packet in a thousand again, or got as many out of order.
	Lossy bool
}

// Settings are the host's choices for TCP that decide how fast a distant box is heard.
type Settings struct {
	// Congestion is the algorithm that the connection has. It is empty if the system won't say.
	Congestion string
	// RestartsAfterIdle is whether a pause of a fraction of a second takes the connection back to slow start.
	RestartsAfterIdle bool
}

// BBR is the congestion control that a box asks for. It takes neither loss nor a pause for congestion.
const BBR = "bbr"
