package world

import (
	"maps"
	"time"

	"harborline.example/tidewater/internal/transport/mesh"
	"harborline.example/tidewater/internal/transport/peer"
)

// Work is what a box has done: in all, or in each second.
type Work struct {
	// CPUMs is what was charged, and HostMs the real time that the box's code took in the simulation.
	CPUMs, HostMs float64
	// Messages are requests, answers and notices, relayed ones included. Packets are writes to a socket, so they include pings.
	Messages, Packets float64
	Dials, Handshakes float64
	KB                float64
}

func (w *Work) fields() [7]*float64 {
	return [...]*float64{&w.CPUMs, &w.HostMs, &w.Messages, &w.Packets, &w.Dials, &w.Handshakes, &w.KB}
}

// combine applies f to each figure of w and the same figure of other.
func (w Work) combine(other Work, f func(a, b float64) float64) Work {
	for i, field := range w.fields() {
		*field = f(*field, *other.fields()[i])
	}
	return w
}

// Sent is the messages of one kind.
type Sent struct{ Messages, KB float64 }

type sentByKind map[peer.Kind]Sent

func sentBy(m *mesh.Mesh) sentByKind {
	sent := sentByKind{}
	for _, row := range m.Stats().Sent {
		sent.add(row.Kind, Sent{Messages: float64(row.Messages), KB: float64(row.Bytes) / 1000}, 1)
	}
	return sent
}

func (s sentByKind) add(kind peer.Kind, more Sent, times float64) {
	s[kind] = Sent{Messages: s[kind].Messages + times*more.Messages, KB: s[kind].KB + times*more.KB}
}

// plus is s and so many times other.
func (s sentByKind) plus(other sentByKind, times float64) sentByKind {
	sum := sentByKind{}
	maps.Copy(sum, s)
	for kind, sent := range other {
		sum.add(kind, sent, times)
	}
	return sum
}

// A reading is a box's counters at one moment.
type reading struct {
	Work
	sent sentByKind
}

func (b *box) readCounters() reading {
	sent := b.sentBefore
	r := b.run.Load()
	if r != nil {
		sent = sent.plus(sentBy(r.mesh), 1)
	}
	charged, host := b.machine.Spent()
	work := Work{
		CPUMs:      float64(charged) / float64(time.Millisecond),
		HostMs:     float64(host) / float64(time.Millisecond),
		Packets:    float64(b.machine.Packets.Load()),
		Dials:      float64(b.machine.Dials.Load()),
		Handshakes: float64(b.machine.Handshakes.Load()),
		KB:         float64(b.machine.Bytes.Load()) / 1000,
	}
	for _, s := range sent {
		work.Messages += s.Messages
	}
	return reading{Work: work, sent: sent}
}

// A Group is the work of some boxes, in each second of some time.
type Group struct {
	Name  string
	Boxes int
	Mean  Work
	// Most has the highest of each figure, and Busiest is the box with the most CPU.
	Most    Work
	Busiest string
	// Kinds is the mean of each kind of message, and BusiestKinds the busiest box's.
	Kinds, BusiestKinds sentByKind
}

// groupOf is the work that some boxes did between two sets of readings.
func groupOf(name string, boxes []*box, before, after map[*box]reading, span time.Duration) Group {
	g := Group{Name: name, Boxes: len(boxes), Kinds: sentByKind{}}
	seconds := span.Seconds()
	count := float64(len(boxes))
	for _, b := range boxes {
		rate := after[b].combine(before[b].Work, func(to, from float64) float64 { return (to - from) / seconds })
		sent := after[b].sent.plus(before[b].sent, -1)
		if rate.CPUMs > g.Most.CPUMs {
			g.Busiest = string(b.Box)
			g.BusiestKinds = sentByKind{}.plus(sent, 1/seconds)
		}
		g.Mean = g.Mean.combine(rate, func(mean, one float64) float64 { return mean + one/count })
		g.Most = g.Most.combine(rate, func(most, one float64) float64 { return max(most, one) })
		for kind, s := range sent {
			g.Kinds.add(kind, s, 1/seconds/count)
		}
	}
	return g
}
