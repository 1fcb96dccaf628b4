package overview

import (
	"cmp"
	"context"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
)

// maxCopies keeps one box's answer within a message, however many versions a name has.
const maxCopies = 1000

// The kinds of copy.
const (
	Floor  = "floor"
	Demand = "demand"
	// Running is a compiled service. Only a Report lists those.
	Running = "running"
)

// A Copy is one box's copy of one version.
type Copy struct {
	Version object.Version `cbor:"1,keyasint" json:"version"`
	Kind    string         `cbor:"2,keyasint" json:"kind"`
	// Bytes is less than the version's size for a partial demand copy.
	Bytes int64 `cbor:"3,keyasint" json:"bytes"`
	// Reason says why the copy is on this box.
	Reason string `cbor:"4,keyasint,omitempty" json:"reason,omitempty"`
}

// A Holding is a copy and its box.
type Holding struct {
	Box  roster.Box  `json:"box"`
	Site roster.Site `json:"site"`
	Copy
}

// Locations is where a name's copies are: newest version first, and floor before demand.
type Locations struct {
	Name   object.Name `json:"name"`
	Copies []Holding   `json:"copies"`
	Coverage
}

// Where asks for a name's copies, in one site if site is set.
func (o *Overview) Where(ctx context.Context, name object.Name, site roster.Site) (Locations, error) {
	members, err := o.choose(site, o.cfg.Holders(ctx, name))
	if err != nil {
		return Locations{}, err
	}
	answers, coverage, err := askDirectly[[]Copy](ctx, o, members, peer.KindCopies, []byte(name))
	where := Locations{Name: name, Copies: []Holding{}, Coverage: coverage}
	for i, copies := range answers {
		if copies != nil {
			for _, c := range *copies {
				where.Copies = append(where.Copies, Holding{Box: members[i].Box, Site: members[i].Site, Copy: c})
			}
		}
	}
	slices.SortFunc(where.Copies, func(a, b Holding) int {
		return cmp.Or(cmp.Compare(b.Version, a.Version), cmp.Compare(b.Kind, a.Kind), cmp.Compare(a.Box, b.Box))
	})
	return where, err
}

func (o *Overview) answerCopies(_ context.Context, _ roster.Member, m peer.Message) ([]byte, error) {
	name, err := object.ParseName(string(m.Body))
	if err != nil {
		return nil, err
	}
	copies := o.cfg.Copies(name)
	return cbor.Marshal(copies[:min(len(copies), maxCopies)])
}
