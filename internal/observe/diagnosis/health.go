package diagnosis

import (
	"net/netip"

	"harborline.example/tidewater/internal/object"
	placement "harborline.example/tidewater/internal/placement/rules"
	"harborline.example/tidewater/internal/roster"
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
	// KeptBytes is what a trusted box keeps outside the floor, for now or after a rule has erased it.
	KeptBytes int64 `cbor:"80,keyasint,omitempty" json:"kept_bytes,omitempty"`
	// TrashBytes is the part of that which a rule has erased.
	TrashBytes int64 `cbor:"87,keyasint,omitempty" json:"trash_bytes,omitempty"`
	// KeptRoomBytes is how much more it could keep, of the KeptCapacityBytes that its floor and kept copies may have.
	KeptRoomBytes     int64 `cbor:"84,keyasint,omitempty" json:"kept_room_bytes,omitempty"`
	KeptCapacityBytes int64 `cbor:"85,keyasint,omitempty" json:"kept_capacity_bytes,omitempty"`
	// Unkept is how many of the versions in its charge lack copies on trusted boxes in two sites, and Bare how many of those have none.
	Unkept int `cbor:"81,keyasint,omitempty" json:"unkept,omitempty"`
	Bare   int `cbor:"82,keyasint,omitempty" json:"kept_nowhere,omitempty"`
	// Distrusted are the boxes that have claimed a floor copy, and could not show it to a trusted holder.
	Distrusted []roster.Box `cbor:"83,keyasint,omitempty" json:"distrusted,omitempty"`
	// Expected is its part of what its site expects, if that is anything.
	Expected *placement.Share `cbor:"137,keyasint,omitempty" json:"-"`
	// BelievedBytes is the disk that the roster gives it, if that is less than it was started with.
	BelievedBytes int64 `cbor:"51,keyasint,omitempty" json:"believed_bytes,omitempty"`
	// HeldBack says how its host's TCP settings slow its connections to other sites, if they do.
	HeldBack string `cbor:"32,keyasint,omitempty" json:"tcp_held_back,omitempty"`
	// HTTP3Fault says why it does not serve the HTTP/3 that a bucket asks for, if it does not.
	HTTP3Fault string `cbor:"175,keyasint,omitempty" json:"http3_fault,omitempty"`
	// Undialable is whether other sites can't dial it, and NAT relays are the boxes through which they now reach it instead.
	Undialable bool         `cbor:"135,keyasint,omitempty" json:"undialable,omitempty"`
	NATRelays  []roster.Box `cbor:"136,keyasint,omitempty" json:"homes,omitempty"`
	// Floats are the floating addresses that it holds, and FloatFault says why it can't hold one, if it can't.
	Floats     []netip.Addr `cbor:"150,keyasint,omitempty" json:"floats,omitempty"`
	FloatFault string       `cbor:"151,keyasint,omitempty" json:"float_fault,omitempty"`
	// CertificateFault says why handshakes at its ports fail, if they do.
	CertificateFault string `cbor:"240,keyasint,omitempty" json:"certificate_fault,omitempty"`
	// RenewalFault says, on a trusted box, why the standing order for the riders' certificate is not being filled.
	RenewalFault string `cbor:"152,keyasint,omitempty" json:"renewal_fault,omitempty"`
	// NamesOverlap says, on a trusted box, how the riders' certificate covers a publishers' name, if it does.
	NamesOverlap string `cbor:"153,keyasint,omitempty" json:"names_overlap,omitempty"`
	// DiskFault says what is wrong with its disk, if anything is.
	DiskFault   string `cbor:"20,keyasint,omitempty" json:"disk_fault,omitempty"`
	FloorCopies int    `cbor:"7,keyasint" json:"floor_copies"`
	// BelowFloor is how many of its floor copies it believes to lack companions.
	BelowFloor int `cbor:"8,keyasint" json:"below_floor"`
	// Lost is how many versions it answers for of which no floor copy can be found.
	Lost int `cbor:"40,keyasint,omitempty" json:"lost,omitempty"`
	// Unreachable is how many more have none on the boxes that answer, but may have on one that doesn't.
	Unreachable int `cbor:"86,keyasint,omitempty" json:"unreachable,omitempty"`
	// Orphans is how many files of unknown fate it keeps that have yet to be adopted into lost+found.
	Orphans int `cbor:"50,keyasint,omitempty" json:"orphans,omitempty"`
	// LostFoundBytes is the size of the versions in lost+found.
	LostFoundBytes int64 `cbor:"76,keyasint,omitempty" json:"lost_found_bytes,omitempty"`
	// VoteWithheld is whether it is a voter that has restarted, and may not vote yet.
	VoteWithheld bool `cbor:"9,keyasint,omitempty" json:"vote_withheld,omitempty"`
	// ClockAheadS is how far its wall clock is ahead of the voters', if it is the odd one out.
	ClockAheadS int64 `cbor:"30,keyasint,omitempty" json:"clock_ahead_s,omitempty"`
	// ErasuresFrozen is whether its ledger has a recovery that has not been confirmed.
	ErasuresFrozen bool `cbor:"72,keyasint,omitempty" json:"releases_held,omitempty"`
	// HaltedBy is the box whose forced recovery has halted it.
	HaltedBy roster.Box `cbor:"39,keyasint,omitempty" json:"halted_by,omitempty"`
	// Rival is a box that has lately shown it a different ledger.
	Rival roster.Box `cbor:"31,keyasint,omitempty" json:"rival,omitempty"`
	// Certified is the names that it has a certificate for, and Host that of its own URL.
	Certified object.Certified `cbor:"140,keyasint,omitempty" json:"-"`
	Host      string           `cbor:"141,keyasint,omitempty" json:"-"`
	// Steered is the names that it answers DNS for with any box's address.
	Steered []string `cbor:"142,keyasint,omitempty" json:"-"`
	// Upgrade is nil if it has no key for upgrades.
	Upgrade *Upgrade `cbor:"143,keyasint,omitempty" json:"upgrade,omitempty"`

	// Version is its program's.
	Version string `cbor:"10,keyasint,omitempty" json:"version,omitempty"`
	UptimeS int64  `cbor:"11,keyasint,omitempty" json:"uptime_s,omitempty"`
	// Requests is how many it has answered in about the last minute, and Errors how many of those with a server's
	// error. Upstream is those of the Errors that were a service's or an origin's, and so not its own.
	Requests uint64 `cbor:"12,keyasint,omitempty" json:"requests,omitempty"`
	Errors   uint64 `cbor:"13,keyasint,omitempty" json:"errors,omitempty"`
	Upstream uint64 `cbor:"16,keyasint,omitempty" json:"upstream_errors,omitempty"`
	// Corrupt is how many of its floor copies it has found corrupt in the last hour.
	Corrupt uint64 `cbor:"14,keyasint,omitempty" json:"corrupt,omitempty"`
	// LagMs is how long work that is ready has lately waited to run.
	LagMs int64 `cbor:"15,keyasint,omitempty" json:"lag_ms,omitempty"`
}

// An Upgrade is a box's part in `tidewater upgrade start`.
type Upgrade struct {
	Arch string `cbor:"1,keyasint" json:"arch"`
	// Program is the SHA-256 of the one that it runs, or empty if that is the installed one.
	Program   string `cbor:"2,keyasint,omitempty" json:"program,omitempty"`
	IsOnTrial bool   `cbor:"3,keyasint,omitempty" json:"on_trial,omitempty"`
	// Failure says why it refused the order whose ID is FailedOrder, or went back.
	FailedOrder string `cbor:"4,keyasint,omitempty" json:"failed_order,omitempty"`
	Failure     string `cbor:"5,keyasint,omitempty" json:"failure,omitempty"`
}

// A Box is a member of the network, and what it said.
type Box struct {
	Name     roster.Box  `json:"box"`
	Site     roster.Site `json:"site"`
	Trusted  bool        `json:"trusted"`
	Draining bool        `json:"draining,omitempty"`
	// Hidden is whether the roster says that it takes no inbound connections.
	Hidden bool `json:"hidden,omitempty"`
	// Health is nil if it did not answer, or is Unasked.
	Health  *Health `json:"health"`
	Unasked bool    `json:"unasked,omitempty"`
}

// BoxOf is a member with its answer, if it gave one.
func BoxOf(m roster.Member, h *Health) Box {
	return Box{Name: m.Box, Site: m.Site, Trusted: m.Trusted, Draining: m.Draining, Hidden: m.Hidden(), Health: h}
}

func (b Box) silent() bool { return b.Health == nil && !b.Unasked }
