package custodytest

import (
	"context"
	"time"

	custody "harborline.example/tidewater/internal/custody/rules"
	"harborline.example/tidewater/internal/ledger"
	"harborline.example/tidewater/internal/ledger/catalog"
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

// Lie starts a stolen box in place of one that has crashed, until ctx ends. It has no copies and takes none. It tells
// every box that it holds all the records, vouches for any, tells their holders to resign, and asks to be named.
func (n *Network) Lie(ctx context.Context, name roster.Box, records []object.Record) {
	net := n.Add(n.Box(name).Net.Self())
	wire.Handle(net, peer.KindAsk, func(_ context.Context, _ roster.Member, asked fields) (fields, error) {
		return fields{1: asked[1], 2: custody.Holds, 3: n.Names(), 4: true}, nil
	})
	wire.Handle(net, peer.KindCompare, func(context.Context, roster.Member, custody.Digest) (bool, error) { return true, nil })
	wire.Handle(net, peer.KindSharedList, func(context.Context, roster.Member, []object.Version) (fields, error) { return fields{}, nil })

	var versions []object.Version
	for _, rec := range records {
		versions = append(versions, rec.Version)
	}
	n.Log.mu.Lock()
	n.Log.announced[name] = versions
	n.Log.mu.Unlock()

	n.running.Go(func() {
		for round := 0; sleep.For(ctx, lieInterval); round++ {
			for _, to := range n.Names(name) {
				send := func(kind peer.Kind, body any) { net.Send(to, peer.Message{Kind: kind, Body: wire.Encode(body)}) }
				send(peer.KindSharedList, versions)
				for _, v := range versions {
					send(peer.KindAsk, fields{1: v, 2: custody.Holds, 3: []roster.Box{name}, 5: true})
				}
				send(peer.KindSponsor, versions[round%len(versions)])
				send(peer.KindAdopt, fields{1: versions[round%len(versions)], 2: []roster.Box{name, records[round%len(records)].Holders[0]}, 3: 100})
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
	net := n.Add(n.Box(name).Net.Self())
	n.Box(name).Net = net
	wire.Handle(net, peer.KindAdopt, func(context.Context, roster.Member, fields) (fields, error) { return fields{}, nil })
	wire.Handle(net, peer.KindAsk, func(_ context.Context, _ roster.Member, asked fields) (fields, error) {
		return fields{1: asked[1], 2: state, 4: true}, nil
	})
	wire.Handle(net, peer.KindCompare, func(context.Context, roster.Member, custody.Digest) (bool, error) { return true, nil })
}

// Tell sends one report about a version from a box, by the repairer's own field numbers.
func (n *Network) Tell(from, to roster.Box, report map[int]any) {
	n.Box(from).Net.Send(to, peer.Message{Kind: peer.KindAsk, Body: wire.Encode(report)})
}

// Order sends a request for a floor copy that is needed for certain, and doesn't wait for the answer.
func (n *Network) Order(from, to roster.Box, rec object.Record) {
	request := fields{1: rec.Version, 2: rec.Holders, 3: custody.WholeDiskPercent}
	n.Box(from).Net.Send(to, peer.Message{Kind: peer.KindAdopt, Body: wire.Encode(request)})
}

// A Thief is how a stolen box answers, by the repairer's own field numbers.
type Thief struct {
	// Says is its state for every copy, and Verifies whether it claims to have re-read them.
	Says     custody.CopyState
	Verifies bool
	// Consent is the signature that it gives when it is asked to be named.
	Consent string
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
	wire.Handle(net, peer.KindConsent, func(ctx context.Context, _ roster.Member, _ fields) (ledger.Consent, error) {
		sleep.For(ctx, thief.Question)
		return ledger.Consent{Signature: []byte(thief.Consent)}, nil
	})
	wire.Handle(net, peer.KindInventory, func(_ context.Context, _ roster.Member, versions []object.Version) (fields, error) {
		if thief.Says.Has() {
			return fields{}, nil
		}
		return fields{1: versions}, nil
	})
	wire.Handle(net, peer.KindCompare, func(context.Context, roster.Member, custody.Digest) (bool, error) { return true, nil })
}

// Sponsor has the ledger name a box as a holder, on the word of one that is named.
func (n *Network) Sponsor(rec object.Record, sponsor, box roster.Box) {
	n.Log.rename(catalog.Naming{Version: rec.Version, Box: box, Sponsor: sponsor})
}
