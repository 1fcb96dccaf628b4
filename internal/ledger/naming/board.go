package naming

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/transport/peer"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

const (
	// An announcement lasts for announcementTicks of the ledger's ticks, and its box renews it halfway. With no leader
	// there are no ticks, so it lasts as long as a cut does, and what a cut has announced does not spread when it heals.
	announcementTicks = 4
	// maxAnnounced bounds one box's announcement, at under 150 KB.
	maxAnnounced = 16_384
	// announceGap is the least time between two of one box's announcements that any other box takes.
	announceGap = time.Second
	// serialBitsPerTick leaves each tick more serials than a box could use in it.
	serialBitsPerTick = 32
)

// An announcement lists all of one box's floor copies that readers may need, and that the ledger does not name. It replaces the last.
type announcement struct {
	Box roster.Box `cbor:"1,keyasint"`
	// Tick is the ledger's, and Serial counts the box's announcements. A later one has the higher Serial.
	Tick      uint64           `cbor:"2,keyasint"`
	Serial    uint64           `cbor:"3,keyasint"`
	Versions  []object.Version `cbor:"4,keyasint,omitempty"`
	Signature []byte           `cbor:"5,keyasint"`

	taken time.Time // when this box put it on its board
}

func (a *announcement) statement() []byte {
	return wire.Encode([]any{"announcement", a.Box, a.Tick, a.Serial, append([]object.Version{}, a.Versions...)})
}

// fingerprint is an announcement's part of a board's digest. A box chooses its own serial, so with
// a hash that can be undone it could make the digest that of an empty board, or of any other.
func (a *announcement) fingerprint() uint64 {
	sum := sha256.Sum256(binary.BigEndian.AppendUint64([]byte(a.Box), a.Serial))
	return binary.BigEndian.Uint64(sum[:])
}

func (a *announcement) hasExpired(tick uint64) bool { return tick > a.Tick+announcementTicks }

// BoardConfig is what a Board needs.
type BoardConfig struct {
	Net     peer.Network
	Catalog Catalog
	Signer  Signer
}

// A Board has the latest announcement of every box in reach that has made one. Nearly always it is empty.
type Board struct {
	cfg  BoardConfig
	self roster.Box
	wake chan struct{}
	// digest stands for all the announcements, and is zero if there are none. It changes only under mu.
	digest atomic.Uint64

	mu        sync.RWMutex
	byBox     map[roster.Box]*announcement
	byVersion map[object.Version][]roster.Box
	// own is what this box wanted to have announced at ownTick, and serial the highest that it is known to have used.
	ownTick  uint64
	own      []object.Version
	serial   uint64
	contacts map[roster.Box]*contact
}

// NewBoard makes a Board, and registers its handlers.
func NewBoard(cfg BoardConfig) *Board {
	b := &Board{
		cfg:       cfg,
		self:      cfg.Net.Self().Box,
		wake:      make(chan struct{}, 1),
		byBox:     map[roster.Box]*announcement{},
		byVersion: map[object.Version][]roster.Box{},
		contacts:  map[roster.Box]*contact{},
	}
	wire.Handle(cfg.Net, peer.KindAnnouncements, b.answerPull)
	wire.Handle(cfg.Net, peer.KindAnnounced, b.hearOfChange)
	return b
}

// Announce replaces the list of this box's unrecorded floor copies. A list that is not repeated expires.
func (b *Board) Announce(versions []object.Version) {
	versions = slices.Sorted(slices.Values(versions))
	b.mu.Lock()
	defer b.mu.Unlock()
	b.own = versions[max(0, len(versions)-maxAnnounced):]
	b.ownTick = b.cfg.Catalog.Summary().Tick
	nudge(b.wake)
}

// Announced lists the boxes that say that they have an unrecorded floor copy of a version. Nobody vouches for them.
func (b *Board) Announced(v object.Version) []roster.Box {
	if b.digest.Load() == 0 {
		return nil
	}
	b.mu.RLock()
	defer b.mu.RUnlock()
	return slices.Clone(b.byVersion[v])
}

// Digest is equal on two boxes that have the same announcements.
func (b *Board) Digest() uint64 { return b.digest.Load() }

// renewOwn signs a new announcement if the board's is not what this box has to say, or will soon expire.
func (b *Board) renewOwn() {
	b.mu.Lock()
	defer b.mu.Unlock()
	// The list is dated by when it was wanted. Dated now, it would be new again just as a cut heals, and spread everywhere.
	a := &announcement{Box: b.self, Tick: b.ownTick, Versions: b.own}
	last := b.byBox[b.self]
	if last == nil && len(a.Versions) == 0 {
		return
	}
	if last != nil {
		if len(a.Versions) == 0 {
			a.Tick = last.Tick // a withdrawal need go no farther, and last no longer, than what it withdraws
		}
		current := slices.Equal(last.Versions, a.Versions) && a.Tick < last.Tick+announcementTicks/2
		if current || time.Since(last.taken) < 2*announceGap {
			return
		}
	}
	if a.hasExpired(b.cfg.Catalog.Summary().Tick) {
		return
	}
	// A box that has restarted has forgotten its count. Starting from the tick puts it past any that has expired,
	// and it will hear of one that hasn't.
	b.serial = max(b.serial+1, a.Tick<<serialBitsPerTick)
	a.Serial = b.serial
	a.Signature = b.cfg.Signer.SignAsBox(a.statement())
	b.putLocked(a)
}

// take puts up another's announcement if it is genuine and new. It reports false if it should be fetched again:
// it came too soon after the last, or this box, which may be catching up, doesn't yet know the box that made it.
func (b *Board) take(a *announcement) (settled bool) {
	member, enrolled := b.cfg.Catalog.Roster().Lookup(a.Box)
	if !enrolled {
		return false
	}
	if len(a.Versions) > maxAnnounced || a.hasExpired(b.cfg.Catalog.Summary().Tick) {
		return true
	}
	b.mu.RLock()
	last := b.byBox[a.Box]
	b.mu.RUnlock()
	if last != nil && last.Serial >= a.Serial {
		return true
	}
	if last != nil && time.Since(last.taken) < announceGap {
		return false
	}
	if !b.cfg.Signer.VerifyBox(member, a.statement(), a.Signature) {
		return true
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if a.Box == b.self { // from before a restart
		b.serial = max(b.serial, a.Serial)
	}
	b.putLocked(a)
	return true
}

func (b *Board) putLocked(a *announcement) {
	b.removeLocked(a.Box)
	a.taken = time.Now()
	b.byBox[a.Box] = a
	for _, v := range a.Versions {
		if !slices.Contains(b.byVersion[v], a.Box) {
			b.byVersion[v] = append(b.byVersion[v], a.Box)
		}
	}
	b.digest.Store(b.digest.Load() ^ a.fingerprint())
}

func (b *Board) removeLocked(box roster.Box) {
	a := b.byBox[box]
	if a == nil {
		return
	}
	delete(b.byBox, box)
	for _, v := range a.Versions {
		b.byVersion[v] = slices.DeleteFunc(b.byVersion[v], func(other roster.Box) bool { return other == box })
		if len(b.byVersion[v]) == 0 {
			delete(b.byVersion, v)
		}
	}
	b.digest.Store(b.digest.Load() ^ a.fingerprint())
}

// expire takes down the announcements that are too old, or whose boxes have left the roster.
func (b *Board) expire() {
	tick := b.cfg.Catalog.Summary().Tick
	members := b.cfg.Catalog.Roster()
	b.mu.Lock()
	defer b.mu.Unlock()
	for box, a := range b.byBox {
		_, enrolled := members.Lookup(box)
		if !enrolled || a.hasExpired(tick) {
			b.removeLocked(box)
		}
	}
}
