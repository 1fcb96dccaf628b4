package mux

import (
	"slices"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/socket"
	"harborline.example/tidewater/internal/transport/peer"
)

// What lies in a socket can't be overtaken or moved, and waits behind each of that socket's lost packets. So over a long
// path a lane is given only what its congestion window lets out at once, and a little to follow. The rest stays in the
// queue, for whichever lane has room first.

const (
	// urgentLanesOneIn of the lanes, the first ones, are kept clear of bulk.
	urgentLanesOneIn = 4
	// looksPerTrip is how often the windows are read while frames wait. The kernel doesn't say when one opens.
	looksPerTrip = 8
	// Bulk keeps to as few lanes as have bulkWindowBytes between them, since more would overflow the link's queue. It takes
	// more only if loss is what limits it: the windows are under a chunk, and the round trip has not grown by a quarter.
	bulkWindowBytes = 256 << 10
	// Each paced lane is first given what it sends in one of finestPartsPerTrip of a round trip, then twice that, and so on.
	finestPartsPerTrip = 16
	// leastPieceBytes is the smallest piece worth a system call of its own.
	leastPieceBytes = 4 << 10
	// laneWorthBytes is the least backlog that is worth more lanes, which is about what one's handshake sends.
	// Otherwise each ping that met a lost packet would bring four handshakes, and they more losses.
	laneWorthBytes = 2 << 10
)

// A backlog is how much may wait in the kernel beyond a lane's congestion window, in half windows.
type backlog int

const (
	withinWindow  backlog = 0
	bulkBacklog   backlog = 1
	urgentBacklog backlog = 2
)

// maxUnsent is how many bytes may wait on a paced lane before it is given no more:
// what it sends between two looks, twice over, and as much again for each half window.
func maxUnsent(w socket.Window, allowed backlog) int {
	return (1 + int(allowed)) * 2 * w.Paced / looksPerTrip
}

// room is how many bytes a lane may be given.
func room(w socket.Window, allowed backlog) int {
	inLossRecovery := allowed == withinWindow && w.Repairing
	pacerBehind := w.Paced > 0 && w.Unsent > maxUnsent(w, allowed)
	if w.Stalled || inLossRecovery || pacerBehind {
		return 0
	}
	n := w.Bytes + int(allowed)*w.Bytes/2 - w.InFlight
	if w.Paced > 0 {
		n = min(n, max(w.Paced, pieceBytes+FrameOverheadBytes))
	}
	return n - w.Unsent
}

// A share is what one lane is to write.
type share struct {
	*lane
	window socket.Window
	pieces []piece
	bytes  int
}

// look reads the lane's window, unless it has been read.
func (s *share) look() {
	if s.window.Bytes == 0 {
		s.window = s.wire.tcp.Window()
		s.lossy = s.window.Lossy
	}
}

// sharesFor gives each lane an empty share, in the memory of the last ones.
func (b *batch) sharesFor(lanes []*lane) []share {
	b.shares = slices.Grow(b.shares[:0], len(lanes))[:len(lanes)]
	for i, l := range lanes {
		b.shares[i].lane = l
	}
	return b.shares
}

// forget empties shares, so that a pooled batch keeps no lane or body alive.
func forget(shares []share) {
	for i, s := range shares {
		clear(s.pieces)
		shares[i] = share{pieces: s.pieces[:0]}
	}
}

// spread deals the queue out among the lanes, and writes each one's share. It returns the path's round trip.
func (c *Conn) spread(b *batch, lanes []*lane) (time.Duration, error) {
	shares := b.sharesFor(lanes)
	defer forget(shares)
	narrow := false
	shares[0].look()
	c.mu.Lock()
	c.openPushWindowLocked(shares)
	if shares[0].window.Paced > 0 && !shares[0].lossy {
		c.dealByRateLocked(shares)
	}
	for class := range peer.Class(classes) {
		if c.dealLocked(shares, class, withinWindow) {
			narrow = narrow || class != peer.Background && c.queue.lists[class].bytes >= laneWorthBytes
		}
		if class != peer.Urgent {
			c.dealLocked(shares, class, bulkBacklog)
		} else if c.dealLocked(shares, class, urgentBacklog) {
			break
		}
	}
	c.mu.Unlock()
	lossy := slices.ContainsFunc(shares, func(s share) bool { return s.lossy })
	now := time.Now()
	rtt := shares[0].window.MinRTT
	for i := range shares {
		var err error
		if s := &shares[i]; len(s.pieces) > 0 {
			err = c.writeShare(b, s, lossy, now)
		} else if !s.watched.IsZero() && now.Sub(s.watched) >= rtt/2 {
			err = c.watch(b, s, now)
		}
		if err != nil {
			return 0, err
		}
	}
	if narrow {
		c.owner.Narrow(lossy)
	}
	return rtt, nil
}

// writeShare follows a write on a lossy path with a pad, a packet of one byte. TCP notices a loss when a later
// packet arrives. If there is none it waits for a timeout, of 200 ms or more.
func (c *Conn) writeShare(b *batch, s *share, lossy bool, now time.Time) error {
	if lossy {
		s.watched = now
		s.fresh = true
	}
	// Small frames that join a backlog must share packets, or they would soon fill a window that is counted in those.
	pad := lossy && (s.window.Unsent == 0 || s.bytes >= leastPieceBytes)
	s.wire.tcp.KeepWritesApart(pad)
	err := c.write(b, s.lane, s.pieces...)
	s.wire.tcp.KeepWritesApart(false)
	if pad && err == nil {
		err = c.pad(b, s.lane)
	}
	return err
}

// watch pads a lane again: once, since a full queue drops a write's last packets and its pad together, and
// then for as long as a loss is being repaired, since the packet that is sent again may be lost too.
func (c *Conn) watch(b *batch, s *share, now time.Time) error {
	s.look()
	s.watched = now
	switch {
	case s.window.Unsent > 0:
	case s.window.Repairing || s.fresh && s.window.InFlight > 0:
		s.fresh = false
		return c.pad(b, s.lane)
	case s.window.InFlight == 0:
		s.watched = time.Time{}
	}
	return nil
}

func (c *Conn) pad(b *batch, l *lane) error {
	return c.write(b, l, piece{header: header{typ: typePad}})
}

// dealLocked gives a class's frames to the first lanes that have room. It reports whether more lanes would have helped.
func (c *Conn) dealLocked(shares []share, class peer.Class, allowed backlog) bool {
	kept := min((len(shares)+urgentLanesOneIn-1)/urgentLanesOneIn, len(shares)-1)
	windows := 0
	for i := 0; i < len(shares) && c.sendableLocked(class); i++ {
		s := &shares[i]
		// A paced lane learns its speed from what it carries, so there the rest of a read does follow its start.
		if class != peer.Urgent && i < kept && (s.window.Paced == 0 || s.bytes < leastPieceBytes || allowed != withinWindow) {
			continue
		}
		s.look()
		c.fillLocked(s, class, room(s.window, allowed))
		// A paced lane's window doesn't count. It sends no bursts, and may be wide and yet held up, by a loss or by the receiver.
		if class != peer.Urgent && i >= kept && s.window.Paced == 0 {
			starved := s.window.Bytes < object.ChunkBytes && s.window.RTT < shares[0].window.MinRTT*5/4
			windows += s.window.Bytes
			if windows >= bulkWindowBytes && !starved {
				return len(shares) == 1 && c.sendableLocked(class) // a second would keep bulk out of urgent frames' way
			}
		}
	}
	return c.sendableLocked(class)
}

// dealByRateLocked shares urgent frames among paced lanes in proportion to their rates. A lane that has only carried bursts
// is paced at about one burst in a round trip, however fast the link, so one lane alone would take that long over a read's start.
func (c *Conn) dealByRateLocked(shares []share) {
	for parts := finestPartsPerTrip; parts > 1; parts /= 2 {
		for i := 0; i < len(shares) && c.sendableLocked(peer.Urgent); i++ {
			s := &shares[i]
			s.look()
			c.fillLocked(s, peer.Urgent, min(room(s.window, withinWindow), s.window.Paced/parts-s.window.Unsent))
		}
	}
}

// fillLocked adds a class's frames to a share, until it has so many bytes in all.
func (c *Conn) fillLocked(s *share, class peer.Class, bytes int) {
	for c.sendableLocked(class) {
		left := bytes - s.bytes - FrameOverheadBytes
		if left < min(leastPieceBytes, len(c.queue.lists[class].head.body)) {
			return
		}
		p := c.takeLocked(class, left)
		s.pieces = append(s.pieces, p)
		s.bytes = s.bytes + len(p.bytes) + FrameOverheadBytes
		s.used = c.moved
		c.pushed.given += len(p.bytes)
		c.pushed.room -= len(p.bytes)
	}
}

// sendableLocked keeps a goodbye off the lanes: the first connection is closed once it has been heard.
func (c *Conn) sendableLocked(class peer.Class) bool {
	return c.queue.lists[class].head != nil && c.goodbyeType == 0 && c.mayPushLocked(class)
}
