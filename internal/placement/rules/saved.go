package rules

import (
	"encoding/binary"
	"slices"
	"time"

	"harborline.example/tidewater/internal/object"
)

// savedFormat changes whenever what is saved does. A box that finds another simply learns again.
const savedFormat = 10

// Saved is what a table has learned, in a form that outlasts a restart.
type Saved struct {
	head    savedHead
	entries []savedEntry
}

type savedHead struct {
	Format, Entries uint32
	Clock           tick
	Counted         float64
	Rent            Worth
	Account         Account
	Forecast        forecast
	Hints           hints
	Arrivals        arrivals
	RelayedShare    float64
}

type savedEntry struct {
	Version object.Version
	// Idle is how long it had been idle. The time for which the box was down doesn't count, since no clock can vouch for it.
	Idle                                 time.Duration
	Reads, Starts, News                  float32
	Born, Read, Told, Published          tick
	Lasted                               uint32
	Bytes                                int32
	Index                                uint16
	Kin                                  Kin
	LeadKey                              object.LeadKey
	FloorMs                              uint8
	Opening                              object.ChunkSet
	Lead, FloorInSite, Superseded, Tiled bool
}

// Save copies the table.
func (t *Table) Save(now time.Duration) *Saved {
	s := &Saved{savedHead{
		Format:       savedFormat,
		Entries:      uint32(len(t.entries)),
		Clock:        t.clock,
		Counted:      t.counted,
		Rent:         t.rent,
		Account:      t.account,
		Forecast:     t.forecast,
		Hints:        t.hints,
		Arrivals:     t.arrivals,
		RelayedShare: t.relayedShare,
	}, make([]savedEntry, len(t.entries))}
	for i, e := range t.entries {
		s.entries[i] = savedEntry{
			Version:     e.version,
			Idle:        now - e.active,
			Reads:       e.reads,
			Starts:      e.starts,
			News:        e.news,
			Born:        e.born,
			Read:        e.read,
			Told:        e.told,
			Published:   e.published,
			Lasted:      e.lasted,
			Bytes:       e.bytes,
			Index:       e.index,
			Kin:         e.kin,
			LeadKey:     e.leadKey,
			FloorMs:     e.floorMs,
			Opening:     e.opening,
			Lead:        e.lead,
			FloorInSite: e.floorInSite,
			Superseded:  e.superseded,
			Tiled:       e.tiled,
		}
	}
	return s
}

// Encode gives the bytes for Restore. They end in their own hash.
func (s *Saved) Encode() []byte {
	out, _ := binary.Append(nil, binary.LittleEndian, &s.head) // both have fixed sizes
	out, _ = binary.Append(out, binary.LittleEndian, s.entries)
	sum := object.Sum(out)
	return append(out, sum[:]...)
}

// Restore fills a new table from what was saved, and reports whether it could. The caller must say again what is held.
func (t *Table) Restore(in []byte, now time.Duration) bool {
	var head savedHead
	body := in[:max(0, len(in)-object.HashBytes)]
	n, err := binary.Decode(body, binary.LittleEndian, &head)
	if sum := object.Sum(body); err != nil || head.Format != savedFormat || !slices.Equal(sum[:], in[len(body):]) {
		return false
	}
	entries := make([]savedEntry, head.Entries)
	if _, err := binary.Decode(body[n:], binary.LittleEndian, entries); err != nil {
		return false
	}
	t.clock = head.Clock
	t.reviewed = head.Clock
	t.counted = head.Counted
	if head.Rent >= 0 { // NaN would last for ever
		t.rent = head.Rent
	}
	t.account = head.Account
	t.forecast = head.Forecast
	t.hints = head.Hints
	t.arrivals = head.Arrivals
	t.relayedShare = head.RelayedShare
	for i, s := range entries {
		e := entry{version: s.Version, active: now - s.Idle, reads: s.Reads, starts: s.Starts, news: s.News, born: s.Born, read: s.Read, told: s.Told,
			published: s.Published, lasted: s.Lasted, bytes: s.Bytes, index: s.Index, kin: s.Kin, leadKey: s.LeadKey, floorMs: s.FloorMs,
			opening: s.Opening, lead: s.Lead, floorInSite: s.FloorInSite, superseded: s.Superseded, tiled: s.Tiled}
		t.entries = append(t.entries, e)
		t.families.count(&e, 1)
		t.places[e.piece().Key()] = int32(i)
	}
	t.settle()
	return true
}
