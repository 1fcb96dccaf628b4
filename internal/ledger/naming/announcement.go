package naming

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

const (
	// An announcement lasts for announcementTicks of the ledger's ticks, and its box renews it halfway.
	// With no leader there are no ticks, so it lasts as long as a cut does.
	announcementTicks = 4
	// maxAnnounced bounds one box's announcement, at under 150 KB. A full disk has some dozens of copysets.
	maxAnnounced = 16_384
)

// An announcement lists the copysets of which a box has floor copies that the ledger does not name. It replaces any of lower rank.
type announcement struct {
	Box roster.Box `cbor:"1,keyasint"`
	// Tick is the ledger's, and Serial is one more than that of the announcement that this one replaced.
	Tick      uint64             `cbor:"2,keyasint"`
	Serial    uint64             `cbor:"3,keyasint"`
	Copysets  []object.CopysetID `cbor:"112,keyasint,omitempty"`
	Signature []byte             `cbor:"5,keyasint"`
}

func (a *announcement) statement() []byte {
	fields := []any{"announcement", a.Box, a.Tick, a.Serial, []any{}} // the empty list stands for field 4, which is retired
	if len(a.Copysets) > 0 {
		fields = append(fields, a.Copysets)
	}
	return wire.Encode(fields)
}

func (a *announcement) size() int { return len(a.Copysets) }

func (a *announcement) hasExpired(tick uint64) bool { return tick > a.Tick+announcementTicks }

// A rank puts all of one box's announcements in one order, so that boards which keep the highest come to agree.
type rank struct {
	_ struct{} `cbor:",toarray"`
	// Tick comes first, so that no announcement expires before one that it has replaced.
	Tick   uint64
	Serial uint64
	// Fingerprint tells apart two with one serial, which a box makes if it restarts and has yet to hear what it said before.
	// It is also the announcement's part of a digest. With a hash that can be undone, a box could cancel the others' parts.
	Fingerprint uint64
}

func (a *announcement) rank() rank {
	sum := sha256.Sum256(a.statement())
	return rank{Tick: a.Tick, Serial: a.Serial, Fingerprint: binary.BigEndian.Uint64(sum[:])}
}

func (r rank) above(other rank) bool {
	return cmp.Or(cmp.Compare(r.Tick, other.Tick), cmp.Compare(r.Serial, other.Serial), cmp.Compare(r.Fingerprint, other.Fingerprint)) > 0
}

// A posting is an announcement on this box's board.
type posting struct {
	*announcement
	rank rank
	// key is the one that the roster gave its box when it was put up.
	key [16]byte
	// up is when that was, and down when it was taken down.
	up   time.Time
	down time.Time
}
