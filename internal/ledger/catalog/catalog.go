// Package catalog is the state that the ledger's entries lead to: every unreleased record, the
// roster, the settings and the voters. The same entries give the same catalogue on every box.
package catalog

import (
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"harborline.example/tidewater/internal/ledger/chain"
	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

const (
	records      tables.Table = 'R' // version → Record
	names        tables.Table = 'n' // name, zero byte, inverted version → present, or a link's Record; so a name's newest comes first
	results      tables.Table = 'q' // Until, RequestID → Result
	boxes        tables.Table = 'b' // box → enrolment
	settings     tables.Table = 's' // key → value
	summary      tables.Table = 'h' // "" → Summary, only at a checkpoint; the mirror has the present one
	horizons     tables.Table = 'f' // bucket → the highest of its deletions that has been forgotten
	buckets      tables.Table = 'k' // bucket → object.Bucket
	staged       tables.Table = 'g' // as names → how many records refer to that staged version
	due          tables.Table = 'd' // the ledger's time, a key of names or staged → present, until then
	releases     tables.Table = 'l' // bucket → history; bucket, zero byte, release → the formerRules that it ended
	usages       tables.Table = 'u' // bucket → Usage
	pulled       tables.Table = 'p' // bucket, zero byte, version → present, for each record that came from the origin
	withheld     tables.Table = 'w' // as names → present, for a publisher's deletion of an origin's object
	historySpans tables.Table = 't' // its last position → History span, for each but the present one
	joinTokens   tables.Table = 'j' // a join token's ID → tokenUse
	audits       tables.Table = 'A' // a trail → its count; a trail, a number → Order
	adoptions    tables.Table = 'a' // upload → the version that it became in object.LostFound
	verdicts     tables.Table = 'v' // as results, for expired requests that an election may have interrupted

	present = "\x01"
)

// A Summary is the small part of the catalogue, as of one position.
type Summary struct {
	Mark chain.Mark `cbor:"1,keyasint"`
	// Tick moves only by entries, so all boxes agree on which requests have expired.
	Tick     uint64   `cbor:"2,keyasint"`
	VoterSet VoterSet `cbor:"3,keyasint"`
	// Records counts the unreleased records, and Bytes adds up their sizes.
	Records int64 `cbor:"4,keyasint"`
	Bytes   int64 `cbor:"5,keyasint"`
	// Time is how much has elapsed in all, and the latest date. Dated says that the voters agreed on it under
	// the present leader, the last time that they were asked. Otherwise it may be from before a long outage.
	Time  Time `cbor:"6,keyasint,omitzero"`
	Dated bool `cbor:"7,keyasint,omitempty"`
	// Origin is random, and tells this ledger from any other.
	Origin uint64 `cbor:"8,keyasint,omitempty"`
	// Forks are the other branches that have been proved, oldest first. The slice is never modified.
	Forks []Fork `cbor:"68,keyasint,omitempty"`
	// Format says which rules the next entry has.
	Format Format `cbor:"60,keyasint,omitempty"`
	// HistorySpan is the present one. Gaps has one for each forced recovery, and is never modified.
	HistorySpan HistorySpan `cbor:"20,keyasint,omitzero"`
	Gaps        []Gap       `cbor:"21,keyasint,omitempty"`
	// RecoveredUnixMs is a date by which the last recovery had been made, or zero. An earlier build kept none, so only Vet goes by it.
	RecoveredUnixMs int64 `cbor:"23,keyasint,omitempty"`
	// HistorySpanTick is the tick at which the present history span began, if that was in Format4. Verdicts counts that table's rows.
	HistorySpanTick uint64 `cbor:"76,keyasint,omitempty"`
	Verdicts        int    `cbor:"77,keyasint,omitempty"`
	// Upgraded says that the network ran before Format4, and so may have files with no intent.
	Upgraded bool `cbor:"78,keyasint,omitempty"`
	// WriteOffs is zero before Format6.
	WriteOffs WriteOffCounts `cbor:"79,keyasint,omitzero"`
	// Ungrouped, unless zero, is the version from which records of before Format4 have yet to be put in copysets.
	Ungrouped object.Version `cbor:"158,keyasint,omitempty"`
	// Stewards are the trusted boxes that work for the network in the voters' place. There are none
	// until a leader has appointed some. The slice is never modified.
	Stewards []roster.Box `cbor:"65,keyasint,omitempty"`
	// Switches are the releases that are not yet settled, at most one for a bucket. The slice is never modified.
	Switches []Switch `cbor:"80,keyasint,omitempty"`
	// Attested is the latest attestation, if there has been any. It is never modified.
	Attested *Attestation `cbor:"190,keyasint,omitempty"`
}

// An enrolment outlasts its box's membership, so that a box that was sent away can't announce itself back in.
type enrolment struct {
	Member  roster.Member `cbor:"1,keyasint"`
	Removed bool          `cbor:"2,keyasint,omitempty"`
	Revoked bool          `cbor:"3,keyasint,omitempty"`
	// Token is the ID of the join token that it last came by.
	Token string `cbor:"4,keyasint,omitempty"`
	// ClaimedBytes is the disk that it says that it has, and AllowedBytes the most that is believed.
	ClaimedBytes int64 `cbor:"5,keyasint,omitempty"`
	AllowedBytes int64 `cbor:"6,keyasint,omitempty"`
}

type membership struct {
	roster *roster.Roster
	gone   map[roster.Box]enrolment
}

// with is the membership after some changes. Reading it all again
// would cost a large network's every box milliseconds for each one that joins.
func (m *membership) with(changes []enrolment) *membership {
	gone := maps.Clone(m.gone)
	latest := map[roster.Box]enrolment{}
	for _, e := range changes {
		latest[e.Member.Box] = e
	}
	var in []roster.Member
	for box, e := range latest {
		delete(gone, box)
		if e.Removed {
			gone[box] = e
		} else {
			in = append(in, e.Member)
		}
	}
	return &membership{m.roster.Replace(slices.Collect(maps.Keys(latest)), in), gone}
}

// A Catalog may be read from anywhere, but changed by one goroutine at a time.
type Catalog struct {
	path   string
	store  *tables.Store
	cutter cutter // guarded by the store's lock

	// caching is held by a change throughout, and by a reader only while it puts a record in a cache.
	caching  sync.RWMutex
	newest   *newestCache
	versions versionCache
	folders  folderIndexes
	// past mirrors the history spans that have ended, and is read again when it is first needed after another has.
	past atomic.Pointer[pastHistorySpans]

	// hasUntoldErasure is set from before an edit with an erasure is visible until Apply has told of it.
	hasUntoldErasure atomic.Bool
	tracksChanges    atomic.Bool
	isClosed         atomic.Bool

	// Each command and change is a kilobyte, so Apply uses the same room again.
	commands []Command
	changes  []Change
}

// Open opens or creates the catalogue in a file.
func Open(path string) (*Catalog, error) {
	store, err := tables.Open(path)
	if err != nil {
		return nil, err
	}
	c := &Catalog{path: path, store: store, newest: newNewestCache()}
	c.reload()
	if CheckpointOf(store.Saved()[0]).Mark != c.Summary().Mark { // it has just been migrated
		c.cutNow()
	}
	return c, nil
}

func readMembers(v *tables.View) *membership {
	var members []roster.Member
	gone := map[roster.Box]enrolment{}
	v.Ascend(boxes, "", func(_ string, value []byte) bool {
		if e := decode[enrolment](value); e.Removed {
			gone[e.Member.Box] = e
		} else {
			members = append(members, e.Member)
		}
		return true
	})
	return &membership{roster: roster.New(members).WithVenues(readVenues(v)), gone: gone}
}

// Close closes the file without flushing. From then on the catalogue is at position
// zero, so that what can no longer be read is not mistaken for erased.
func (c *Catalog) Close() error {
	c.isClosed.Store(true)
	c.mirrorSummary(Summary{})
	defer c.versions.clear()
	return c.store.Close()
}

func get[T any](v *tables.View, t tables.Table, key string) (row T, ok bool) {
	value := v.Get(t, key)
	if value == nil {
		return row, false
	}
	return decode[T](value), true
}

// numberKeyBytes is the length of a numberKey.
const numberKeyBytes = 8

// numberKey spells a number so that keys sort as their numbers do.
func numberKey[N ~uint64](n N) string {
	return string(binary.BigEndian.AppendUint64(make([]byte, 0, numberKeyBytes), uint64(n)))
}

func nameKey(name object.Name, v object.Version) string { return string(name) + "\x00" + numberKey(^v) }

func splitNameKey(key string) (object.Name, object.Version) {
	at := len(key) - numberKeyBytes
	return object.Name(key[:at-1]), ^object.Version(binary.BigEndian.Uint64([]byte(key[at:])))
}

func resultKey(until uint64, id RequestID) string { return numberKey(until) + string(id[:]) }
