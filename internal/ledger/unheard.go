package ledger

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/sleep"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// A box whose disk is full can't record the entries that erasure its files, and so would stay full. It asks the leader about them instead.

const (
	askUnheardEvery = 10 * time.Second
	// maxUnheard versions go in one question, which costs the leader some milliseconds.
	maxUnheard = 4096
)

type erasedQuestion struct {
	Here     Place            `cbor:"1,keyasint"`
	Versions []object.Version `cbor:"2,keyasint"`
}

// hearOfErasures runs until ctx ends.
func (l *Ledger) hearOfErasures(ctx context.Context) {
	told := map[object.Version]bool{}
	for sleep.Tick(ctx, askUnheardEvery) {
		if !l.isOutOfRoom() {
			clear(told)
		}
		for after := object.Version(0); l.isOutOfRoom() && sleep.For(ctx, ordinaryGap); {
			held := l.heldAfter(after)
			if len(held) == 0 {
				break
			}
			after = held[len(held)-1]
			for _, v := range l.askErased(ctx, slices.DeleteFunc(held, func(v object.Version) bool { return told[v] })) {
				told[v] = l.replica.AnnounceErasure(v)
			}
		}
	}
}

func (l *Ledger) isOutOfRoom() bool {
	err := l.Unfit()
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// heldAfter lists up to maxUnheard of the versions that name this box.
func (l *Ledger) heldAfter(after object.Version) (held []object.Version) {
	const atOnce = 512
	for some := l.Scan(after, atOnce); len(some) > 0 && len(held)+atOnce <= maxUnheard; some = l.Scan(some[len(some)-1].Version, atOnce) {
		for _, r := range some {
			if slices.Contains(r.Holders, l.config.Self.Box) {
				held = append(held, r.Version)
			}
		}
	}
	return held
}

// askErased gives none unless the leader answers.
func (l *Ledger) askErased(ctx context.Context, versions []object.Version) []object.Version {
	ctx, cancel := context.WithTimeout(ctx, askUnheardEvery)
	defer cancel()
	q := erasedQuestion{Here: l.Here(), Versions: versions}
	for _, voter := range l.Voters() { // any may have come to lead
		if l.config.Net.Link(voter).Suspect {
			continue
		}
		if erased, err := wire.Ask[[]object.Version](ctx, l.config.Net, voter, peer.KindLedgerErased, peer.Bulk, q); err == nil {
			return erased
		}
	}
	return nil
}

func (d *desk) answerErased(_ context.Context, from roster.Member, q erasedQuestion) ([]object.Version, error) {
	refusal := object.Refuse(object.NotNow, "%s does not lead the ledger of %s, or has had too many requests from it", d.config.Self.Box, from.Box)
	if _, leading := d.voter.Role(); !leading || q.Here.Position > d.view.Position() || len(q.Versions) > maxUnheard || !d.allowances.spend(from.Box, time.Now()) {
		return nil, refusal
	}
	erased := slices.DeleteFunc(q.Versions, func(v object.Version) bool {
		_, isKept := d.view.Lookup(v)
		return isKept || v > q.Here.Position
	})
	if d.catalog.Relate(q.Here) != catalog.Ours || !d.replica.IsAgreed() { // last, since a catalogue that has been closed finds nothing
		return nil, refusal
	}
	return erased, nil
}
