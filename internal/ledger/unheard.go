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

// A box whose disk is full can't record the entries that erase its files, and so would stay full. It asks the leader about them instead.

const (
	askUnheardEvery = 10 * time.Second
	// maxUnheard versions go in one question, which costs the leader some milliseconds.
	maxUnheard = 4096
)

type erasedQuestion struct {
	Here     Place            `cbor:"1,keyasint"`
	Versions []object.Version `cbor:"2,keyasint"`
	// Uploads, if there are any, are those of Versions. The answer then goes on with writtenOffMark,
	// and those of the erased versions that the ledger has written off.
	Uploads []object.UploadID `cbor:"3,keyasint,omitempty"`
}

const writtenOffMark object.Version = 0

// hearOfErasures runs until ctx ends.
func (l *Ledger) hearOfErasures(ctx context.Context) {
	told := map[object.Version]bool{}
	for sleep.Tick(ctx, askUnheardEvery) {
		if !l.IsOutOfRoom() {
			clear(told)
		}
		for after := object.Version(0); l.IsOutOfRoom() && sleep.For(ctx, ordinaryGap); {
			held := l.heldAfter(after)
			if len(held) == 0 {
				break
			}
			after = held[len(held)-1].Version
			erased, writtenOff := l.askErased(ctx, slices.DeleteFunc(held, func(r object.Record) bool { return told[r.Version] }))
			for _, v := range erased {
				told[v] = l.replica.AnnounceErasure(v, slices.Contains(writtenOff, v))
			}
		}
	}
}

// IsOutOfRoom reports whether the box can record no entry, since its disk is full.
func (l *Ledger) IsOutOfRoom() bool {
	err := l.Unfit()
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// heldAfter lists up to maxUnheard of the versions that this box may have: those that name it or, since
// a trusted box keeps copies of any, all.
func (l *Ledger) heldAfter(after object.Version) (held []object.Record) {
	const atOnce = 512
	for some := l.Scan(after, atOnce); len(some) > 0 && len(held)+atOnce <= maxUnheard; some = l.Scan(some[len(some)-1].Version, atOnce) {
		for _, r := range some {
			if l.config.Self.Trusted && r.HasFile() || slices.Contains(r.Holders, l.config.Self.Box) {
				held = append(held, r)
			}
		}
	}
	return held
}

// askErased gives none unless the leader answers.
func (l *Ledger) askErased(ctx context.Context, records []object.Record) (erased, writtenOff []object.Version) {
	ctx, cancel := context.WithTimeout(ctx, askUnheardEvery)
	defer cancel()
	q := erasedQuestion{Here: l.Here()}
	for _, r := range records {
		q.Versions = append(q.Versions, r.Version)
		q.Uploads = append(q.Uploads, r.Upload)
	}
	for _, voter := range l.Voters() { // any may have come to lead
		if l.config.Net.Link(voter).Suspect {
			continue
		}
		answer, err := wire.Ask[[]object.Version](ctx, l.config.Net, voter, peer.KindLedgerErased, peer.Bulk, q)
		if mark := slices.Index(answer, writtenOffMark); err == nil && mark >= 0 {
			return answer[:mark], answer[mark+1:]
		} else if err == nil {
			return answer, nil
		}
	}
	return nil, nil
}

func (d *desk) answerErased(_ context.Context, from roster.Member, q erasedQuestion) ([]object.Version, error) {
	refusal := object.Refuse(object.NotNow, "%s does not lead the ledger of %s, or has had too many requests from it", d.config.Self.Box, from.Box)
	if _, leading := d.voter.Role(); !leading || q.Here.Position > d.view.Position() || len(q.Versions) > maxUnheard || !d.allowances.spend(from.Box, time.Now()) {
		return nil, refusal
	}
	var erased, writtenOff []object.Version
	for i, v := range q.Versions {
		if _, isKept := d.view.Lookup(v); isKept || v > q.Here.Position || v == writtenOffMark {
			continue
		}
		erased = append(erased, v)
		if i < len(q.Uploads) && d.view.EndingOf(q.Uploads[i], 0) == WrittenOff {
			writtenOff = append(writtenOff, v)
		}
	}
	if len(q.Uploads) > 0 {
		erased = slices.Concat(erased, []object.Version{writtenOffMark}, writtenOff)
	}
	if d.catalog.Relate(q.Here) != catalog.Ours || !d.replica.IsAgreed() { // last, since a catalogue that has been closed finds nothing
		return nil, refusal
	}
	return erased, nil
}
