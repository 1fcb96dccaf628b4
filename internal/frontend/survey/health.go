package survey

import (
	"context"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// Health is one box's account of itself.
type Health struct {
	// Ready is what its /readyz says, and Fresh whether it has lately caught up.
	Ready    bool           `cbor:"1,keyasint" json:"ready"`
	Fresh    bool           `cbor:"2,keyasint" json:"fresh"`
	Position object.Version `cbor:"3,keyasint" json:"position"`
	// DiskBytes is its budget, of which floor and demand copies take FloorBytes and DemandBytes.
	DiskBytes   int64 `cbor:"4,keyasint" json:"disk_bytes"`
	FloorBytes  int64 `cbor:"5,keyasint" json:"floor_bytes"`
	DemandBytes int64 `cbor:"6,keyasint" json:"demand_bytes"`
	// HeldBack says how its host's TCP settings slow its connections to other sites, if they do.
	HeldBack string `cbor:"32,keyasint,omitempty" json:"tcp_held_back,omitempty"`
	// DiskFault says what is wrong with its disk, if anything is.
	DiskFault   string `cbor:"20,keyasint,omitempty" json:"disk_fault,omitempty"`
	FloorCopies int    `cbor:"7,keyasint" json:"floor_copies"`
	// BelowFloor is how many of its floor copies it believes to lack companions.
	BelowFloor int `cbor:"8,keyasint" json:"below_floor"`
	// VoteWithheld is whether it is a voter that has restarted, and may not vote yet.
	VoteWithheld bool `cbor:"9,keyasint,omitempty" json:"vote_withheld,omitempty"`
	// ClockAheadS is how far its wall clock is ahead of the voters', if it is the odd one out.
	ClockAheadS int64 `cbor:"30,keyasint,omitempty" json:"clock_ahead_s,omitempty"`
	// Rival is a box that has lately shown it a different ledger.
	Rival roster.Box `cbor:"31,keyasint,omitempty" json:"rival,omitempty"`
}

// A BoxHealth is a member and its Health, which is nil if it did not answer.
type BoxHealth struct {
	Box      roster.Box  `json:"box"`
	Site     roster.Site `json:"site"`
	Trusted  bool        `json:"trusted"`
	Draining bool        `json:"draining,omitempty"`
	Health   *Health     `json:"health"`
}

// Health asks the boxes how they are, in one site if site is set.
func (s *Surveyor) Health(ctx context.Context, site roster.Site) ([]BoxHealth, Coverage, error) {
	members, err := s.choose(site, nil)
	if err != nil {
		return nil, Coverage{}, err
	}
	answers, coverage, err := ask[Health](ctx, s, members, peer.Message{Kind: peer.KindHealth, Class: peer.Bulk})
	boxes := make([]BoxHealth, len(answers))
	for i, health := range answers {
		m := members[i]
		boxes[i] = BoxHealth{m.Box, m.Site, m.Trusted, m.Draining, health}
	}
	return boxes, coverage, err
}
