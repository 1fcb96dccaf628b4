package mesh

import (
	"sync/atomic"

	"harborline.example/tidewater/internal/transport/peer"
)

// Stats describes the mesh, for operators.
type Stats struct {
	// Warm, Suspect and Slow count boxes.
	Warm, Suspect, Slow int
	// FoundSlow is whether most of its site-mates find this box slow, or it stands aside for want of CPU.
	FoundSlow bool
	// CutOff is whether most other sites have been found silent.
	CutOff bool
	// Lanes counts the extra connections that this box has opened, to send more at once.
	Lanes int
	// HeldBack says how the host's TCP settings slow this box's distant connections. It is empty if they don't.
	HeldBack string
	// Panics counts the handlers that have panicked. Any at all is a bug.
	Panics int64
	// Handshakes counts connections opened by either end, and Relayed the calls that were made without one.
	Handshakes, Relayed int64
	// Dials counts this box's attempts to connect.
	Dials int64
	// Wards counts the hidden boxes whose NAT relay this is, and Splices the connections that it carries for others, which have moved SplicedBytes.
	Wards, Splices int
	SplicedBytes   int64
	// Sent has a row for each kind of message that this box has sent or answered.
	Sent []Sent
}

// Sent counts the requests, notices and answers of one kind, to this box's own site or to others.
type Sent struct {
	Kind     peer.Kind
	Remote   bool
	Messages int64
	// Bytes counts bodies, as they are queued. Framing and TLS add about 30 to each message.
	Bytes int64
}

type traffic struct {
	panics, dials, handshakes, relayed atomic.Int64
	splicedBytes                       atomic.Int64
	site, remote                       [256]struct{ messages, bytes atomic.Int64 }
}

func (t *traffic) count(kind peer.Kind, remote bool, bytes int) {
	row := &t.site[kind]
	if remote {
		row = &t.remote[kind]
	}
	row.messages.Add(1)
	row.bytes.Add(int64(bytes))
}

// Stats describes the mesh now.
func (m *Mesh) Stats() Stats {
	stats := Stats{Panics: m.traffic.panics.Load(), Handshakes: m.traffic.handshakes.Load(), Relayed: m.traffic.relayed.Load()}
	stats.Dials = m.traffic.dials.Load()
	for kind := range m.traffic.site {
		site := &m.traffic.site[kind]
		remote := &m.traffic.remote[kind]
		if n := site.messages.Load(); n > 0 {
			stats.Sent = append(stats.Sent, Sent{Kind: peer.Kind(kind), Remote: false, Messages: n, Bytes: site.bytes.Load()})
		}
		if n := remote.messages.Load(); n > 0 {
			stats.Sent = append(stats.Sent, Sent{Kind: peer.Kind(kind), Remote: true, Messages: n, Bytes: remote.bytes.Load()})
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	stats.Wards = m.hosting.wards
	stats.Splices = m.hosting.splices
	stats.SplicedBytes = m.traffic.splicedBytes.Load()
	stats.Warm = m.open
	stats.FoundSlow = m.outvoted || m.overstrained
	stats.Lanes = m.lanesOut
	stats.HeldBack = heldBack(m.tcp)
	stats.CutOff = m.sites.CutOff()
	for _, l := range m.links {
		if l.alive.Suspect() {
			stats.Suspect++
		}
		if l.alive.Slow() || l.current != nil && l.current.slow() {
			stats.Slow++
		}
	}
	return stats
}
