package custodytest

import (
	"context"
	"maps"
	"slices"
	"time"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// lieInterval is more often than honest boxes compare notes.
const lieInterval = 3 * time.Second

// fields is a message, by the repairer's own field numbers.
type fields = map[int]any

// Lie starts a stolen box in place of one that has crashed, until ctx ends. It has no copies and takes none. It announces and vouches for all
// the records, calls their holders silent, resigns and moves what is not its own, and asks every box to stand in and to copy.
func (n *Network) Lie(ctx context.Context, name roster.Box, records []object.Record) {
	n.Vouch(name)
	net := n.Box(name).Net
	var copysets []object.CopysetID
	silent := map[roster.Box]object.CopysetID{}
	resigned := map[object.CopysetID]object.Version{}
	n.Log.mu.Lock()
	for _, rec := range records {
		copysets = append(copysets, rec.Copyset)
		resigned[rec.Copyset] = n.Log.catalogLocked().copysets[rec.Copyset].ChangedAt
		for _, box := range rec.Holders {
			silent[box] = rec.Copyset
		}
	}
	n.Log.announced[name] = copysets
	n.Log.mu.Unlock()
	n.running.Go(func() {
		for round := 0; sleep.For(ctx, lieInterval); round++ {
			rec := records[round%len(records)]
			for _, to := range n.Names(name) {
				send := func(kind peer.Kind, body any) { net.Send(to, peer.Message{Kind: kind, Body: wire.Encode(body)}) }
				send(peer.KindCustodyReport, fields{1: silent, 3: resigned})
				send(peer.KindStandIn, fields{2: copysets})
				send(peer.KindMove, fields{1: rec.Version, 2: name})
				n.Order(name, to, rec)
			}
		}
	})
}

// Vouch starts a stolen box in place of one that has crashed. It has no copies, vouches for any, and does nothing else.
func (n *Network) Vouch(name roster.Box) { n.Pretend(name, custody.Holds) }

// Waver is Vouch for a box that says that every copy has rotted, however lately it said that it had made it.
func (n *Network) Waver(name roster.Box) { n.Pretend(name, custody.Rotten) }

// Pretend is Vouch for a box that says the same of every copy.
func (n *Network) Pretend(name roster.Box, state custody.CopyState) {
	n.Steal(name, Thief{Says: state, Verifies: true})
}

// Order sends a request for a floor copy that is needed for certain, and doesn't wait for the answer.
func (n *Network) Order(from, to roster.Box, rec object.Record) {
	request := fields{1: rec.Version, 2: rec.Holders}
	n.Box(from).Net.Send(to, peer.Message{Kind: peer.KindAdopt, Body: wire.Encode(request)})
}

// A Thief is how a stolen box answers, by the repairer's own field numbers.
type Thief struct {
	// Says is its state for every copy, and Verifies whether it claims to have re-read them.
	Says     custody.CopyState
	Verifies bool
	// Lacks is how many copies it says, for ever, that it has yet to fetch.
	Lacks map[object.CopysetID]int
	// HasBefore is the first version that it admits to lacking.
	HasBefore object.Version
	// It takes so long over each question, and over each copy that it says that it has made.
	Question, Copy time.Duration
}

// Steal starts a thief in place of a box. It has no copies.
func (n *Network) Steal(name roster.Box, thief Thief) {
	n.Crash(name)
	net := n.Add(n.Box(name).Net.Self())
	n.Box(name).Net = net
	wire.Handle(net, peer.KindAdopt, func(ctx context.Context, _ roster.Member, _ fields) (fields, error) {
		sleep.For(ctx, thief.Copy)
		return fields{}, nil
	})
	wire.Handle(net, peer.KindAsk, func(ctx context.Context, _ roster.Member, asked fields) (fields, error) {
		sleep.For(ctx, thief.Question)
		return fields{1: asked[1], 2: thief.Says, 4: thief.Verifies}, nil
	})
	wire.Handle(net, peer.KindVouch, func(ctx context.Context, _ roster.Member, asked vouchRequest) ([]object.Version, error) {
		sleep.For(ctx, thief.Question)
		if !thief.Says.Vouches() || !thief.Verifies {
			return nil, nil
		}
		return slices.Collect(maps.Keys(asked.Uploads)), nil
	})
	wire.Handle(net, peer.KindInventory, func(ctx context.Context, _ roster.Member, versions []object.Version) (fields, error) {
		sleep.For(ctx, thief.Question)
		if thief.Says.Has() {
			return fields{}, nil
		}
		return fields{1: slices.DeleteFunc(versions, func(v object.Version) bool { return v < thief.HasBefore })}, nil
	})
	wire.Handle(net, peer.KindCustodyProbe, func(_ context.Context, _ roster.Member, asked fields) (fields, error) {
		return fields{1: asked[1], 3: thief.Lacks, 4: net.Self().DiskBytes}, nil
	})
}

type vouchRequest struct {
	Uploads map[object.Version]object.UploadID `cbor:"2,keyasint"`
}

// AskToMove has a box, which may be stolen, ask the leader to name another in its place.
func (n *Network) AskToMove(rec object.Record, from, to roster.Box) error {
	net := n.Box(from).Net
	request := peer.Message{Kind: peer.KindMove, Body: wire.Encode(fields{1: rec.Version, 2: to})}
	var err error
	for _, steward := range n.Stewards() {
		_, err = net.Call(net.Context(), steward, request)
		if err == nil {
			break
		}
	}
	return err
}
