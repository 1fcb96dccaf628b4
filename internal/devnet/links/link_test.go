package links

import (
	"testing"
	"time"
)

// A model plays senders against the links' arithmetic, on a made-up clock.
type model struct {
	plan       plan
	links      []link
	eventQueue eventQueue
	now        instant
	trips      map[*packet]*trip
}

type trip struct {
	path    *path
	bytes   int
	left    func(instant)
	arrived func(instant)
}

// newModel has sites a, b (100 Mbit/s) and c, d (1 Gbit/s) of two 1 Gbit/s boxes.
// d is 80 ms from the rest, which are 10 ms from each other.
func newModel(t *testing.T) *model {
	topology := Topology{RTT: func(a, b string) time.Duration {
		switch {
		case a == b:
			return 2 * time.Millisecond
		case a == "d" || b == "d":
			return 80 * time.Millisecond
		}
		return 10 * time.Millisecond
	}, Endpoints: []Endpoint{{Name: "origin", Site: "a", Mbit: 400}}}
	for i, name := range []string{"a", "b", "c", "d"} {
		topology.Sites = append(topology.Sites, Site{Name: name, Boxes: []string{name + "0", name + "1"},
			UplinkMbit: []float64{100, 100, 1000, 1000}[i], BoxMbit: 1000})
	}
	p, err := topology.plan()
	if err != nil {
		t.Fatal(err)
	}
	m := &model{plan: p, trips: map[*packet]*trip{}}
	for _, spec := range p.Links {
		m.links = append(m.links, link{spec, new(clocks)})
	}
	return m
}

func (m *model) path(from, to string) *path {
	index := map[string]int{}
	for i, h := range m.plan.Hosts {
		index[h.Name] = i
	}
	p := m.plan.path(m.links, index[from], index[to])
	return &p
}

func (m *model) send(leave instant, tr trip) {
	p := &packet{flight: tr.path.depart(leave)}
	m.trips[p] = &tr
	m.eventQueue.push(leave, p)
}

// flood sends without end, and returns the count of bytes that have arrived.
func (m *model) flood(from, to string) *int {
	received := new(int)
	route := m.path(from, to)
	var next func(instant)
	next = func(now instant) {
		m.send(route.admit(now, route.packetBytes), trip{
			path:    route,
			bytes:   route.packetBytes,
			left:    next,
			arrived: func(instant) { *received += route.packetBytes },
		})
	}
	next(m.now)
	return received
}

// ping sends one short packet, and returns how long it took.
func (m *model) ping(at instant, from, to string, bytes int) (took time.Duration) {
	m.run(at)
	m.send(at, trip{path: m.path(from, to), bytes: bytes, left: func(instant) {}, arrived: func(now instant) { took = now - at }})
	m.run(at + time.Second)
	return took
}

func (m *model) run(until instant) {
	for len(m.eventQueue) > 0 && m.eventQueue[0].at <= until {
		now := m.eventQueue[0].at
		p := m.eventQueue.pop()
		tr := m.trips[p]
		switch {
		case p.stage == waiting:
			p.stage = flying
			tr.left(now)
		case tr.path.landed(p.flight):
			tr.arrived(now)
			delete(m.trips, p)
			continue
		default:
			p.flight = tr.path.cross(p.flight, tr.bytes)
		}
		m.eventQueue.push(tr.path.due(p.flight), p)
	}
	m.now = until
}

// rates gives each flood's Mbit/s, once the queues have filled.
func (m *model) rates(floods ...*int) []float64 {
	m.run(time.Second)
	for _, received := range floods {
		*received = 0
	}
	m.run(3 * time.Second)
	var mbit []float64
	for _, received := range floods {
		mbit = append(mbit, float64(*received)*8/2e6)
	}
	return mbit
}

func near(t *testing.T, what string, got, want, within float64) {
	t.Helper()
	if got < want-within || got > want+within {
		t.Errorf("%s = %.2f, want %.2f ± %.2f", what, got, want, within)
	}
}

func ms(d time.Duration) float64 { return float64(d) / float64(time.Millisecond) }

func TestAPacketPaysForItsBytesOnceHoweverManyLinksItCrosses(t *testing.T) {
	// 12,500 bytes take 1 ms at 100 Mbit/s, and a to b crosses two such links and two faster.
	near(t, "ms from a to b", ms(newModel(t).ping(0, "a0", "b0", 12500)), 5+1, 0.15)
}

func TestNearAndFarSendersShareAnUplinkEqually(t *testing.T) {
	m := newModel(t)
	for _, mbit := range m.rates(m.flood("c0", "a0"), m.flood("c1", "a1"), m.flood("d0", "a0"), m.flood("b0", "a1")) {
		near(t, "a sender's Mbit/s", mbit, 25, 0.5)
	}
}

func TestEachDirectionAndEachBoxHasItsOwnCap(t *testing.T) {
	m := newModel(t)
	got := m.rates(m.flood("a0", "b0"), m.flood("b0", "a0"), m.flood("c0", "c1"), m.flood("origin", "d0"))
	for i, want := range []float64{100, 100, 1000, 400} {
		near(t, "Mbit/s", got[i], want, want/100)
	}
}

func TestWaitingForASlowLinkLeavesNoHoleInAFastOne(t *testing.T) {
	m := newModel(t)
	got := m.rates(m.flood("c0", "a0"), m.flood("c0", "b0"), m.flood("c0", "d0"))
	for i, want := range []float64{100, 100, 800} {
		near(t, "Mbit/s", got[i], want, want/20)
	}
}

func TestAFullLinkDelaysEverythingOnItByItsDepthAndNothingElse(t *testing.T) {
	m := newModel(t)
	for range 50 {
		m.flood("d0", "a0") // fast and far: megabytes could be under way before the queue shows
	}
	near(t, "ms into the full site", ms(m.ping(time.Second, "b0", "a1", 100)), 5+ms(uplinkDepth), 2)
	near(t, "ms out of it", ms(m.ping(2*time.Second, "a1", "b0", 100)), 5, 0.1)
	near(t, "ms inside it", ms(m.ping(3*time.Second, "a1", "a0", 100)), 1, 0.2)
}

func TestAFullLinkKeepsItsDepthWhenFarSendersJoinANearOne(t *testing.T) {
	m := newModel(t)
	m.flood("c0", "a0")
	m.run(time.Second)
	for range 9 {
		m.flood("d0", "a0")
	}
	near(t, "ms into the full site", ms(m.ping(3*time.Second, "b0", "a1", 100)), 5+ms(uplinkDepth), 2)
}
