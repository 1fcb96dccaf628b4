package catalog

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

// An Op is a kind of Command. The numbers are in the log: never reuse one.
type Op uint8

// What boxes ask for. Each takes effect at most once, however often it is proposed.
const (
	OpPublish   Op = iota + 1 // Record, if Condition holds; a deletion is a publish too
	OpErase                   // Record's Name and Version
	OpSet                     // Key to Value; no Value deletes it
	OpEnrol                   // Member, even one that was removed, on the terms of Admission
	OpAnnounce                // Member says where it is and what disk it has
	OpDrain                   // Member's Box and Draining
	OpRemove                  // Member's Box
	OpRevoke                  // Member's Box, at Record's PublishedUnixMs
	OpForget                  // Record's Name and Version, if that is a deletion and all that is left of the name
	OpConfigure               // the bucket named by Key takes Bucket
	OpStage                   // Record is saved, but does not become its name's newest
	OpDeploy                  // Files and Rules become the release of the bucket named by Key, unless Value is that of its present one
	OpRollback                // the same, with those of the release before; only earlier builds ask for it
	OpPurge                   // what the bucket named by Key has pulled under the prefix in Value is due for a refresh
	OpAllow                   // Member's Box is believed to have up to its DiskBytes
	OpUninvite                // the join token whose ID is Key admits nobody more
	OpFormat                  // Format begins
)

// OpChangeCustody is a trusted box's request that Custody take effect.
const OpChangeCustody Op = 25

// What only the voters put in the log.
const (
	OpFound  Op = iota + 32 // an epoch opens, with Seat as its only voter
	OpSeat                  // Seat is added, or promoted
	OpUnseat                // Seat is removed
	OpLead                  // Seat has been elected; ID is random, so that no two history spans are alike
	OpTick                  // a tick passes, and Time's ElapsedMs with it; its UnixMs, unless zero, is the date
	OpDate                  // Time's UnixMs is the date
	OpName                  // Namings change versions' holders, before Format4
)

// OpAdopt is the leader's too: Record becomes a version in object.LostFound, unless Until has passed.
const OpAdopt Op = 45

// isRequest reports whether boxes ask for this kind of command, and not the voters themselves.
func (op Op) isRequest() bool { return op >= OpPublish && op < OpFound || op == OpTransact }

func (op Op) changesRoster() bool {
	switch op {
	case OpEnrol, OpAnnounce, OpDrain, OpRemove, OpRevoke, OpAllow:
		return true
	}
	return false
}

// MaxTicksAhead is how far a request's Until may lie beyond the present tick. It is a day, where the longest upload has minutes.
const MaxTicksAhead = 8640

// A RequestID tells a repeat of a request from a new one. A publish's is its UploadID.
type RequestID [16]byte

// NewRequestID makes one that has never been used.
func NewRequestID() (id RequestID) {
	rand.Read(id[:])
	return id
}

// A Command is the content of an entry.
type Command struct {
	Op Op        `cbor:"1,keyasint"`
	ID RequestID `cbor:"2,keyasint,omitzero"`
	// Until is the last tick in which the request may take effect. Its Result is kept until then.
	Until     uint64              `cbor:"3,keyasint,omitempty"`
	Record    object.Record       `cbor:"4,keyasint,omitzero"`
	Condition object.Condition    `cbor:"5,keyasint,omitzero"`
	Member    roster.Member       `cbor:"6,keyasint,omitzero"`
	Key       string              `cbor:"7,keyasint,omitempty"`
	Value     []byte              `cbor:"8,keyasint,omitempty"`
	Seat      Seat                `cbor:"9,keyasint,omitzero"`
	Time      Time                `cbor:"10,keyasint,omitzero"`
	Bucket    object.BucketChange `cbor:"11,keyasint,omitzero"`
	Files     Files               `cbor:"12,keyasint,omitempty"`
	Rules     object.SiteRules    `cbor:"13,keyasint,omitzero"`
	Namings   []Naming            `cbor:"20,keyasint,omitempty"`
	Admission roster.Admission    `cbor:"40,keyasint,omitzero"`
	// Premise is for the leader to test, and Veto is why it refused the request that this entry stands for. See Vet.
	Premise Premise       `cbor:"21,keyasint,omitzero"`
	Veto    object.Reason `cbor:"22,keyasint,omitempty"`
	// Custody is what an OpChangeCustody records. Keys 25 and 35 were in use before Format4.
	Custody *object.CustodyChange `cbor:"112,keyasint,omitempty"`
	// Transaction is what an OpTransact carries out.
	Transaction *object.Transaction `cbor:"161,keyasint,omitempty"`
	// Fork is what an OpAlarm records.
	Fork Fork `cbor:"68,keyasint,omitzero"`
	// Fence, if set, may turn the request back, with no Result. See passFence.
	Fence *object.Fence `cbor:"84,keyasint,omitempty"`
	// Basis is tested with it.
	Basis object.Basis `cbor:"15,keyasint,omitzero"`
	// Tokens are the IDs of those that the request rests on. See refusalAtGate.
	Tokens []string `cbor:"14,keyasint,omitempty"`
	// UnixMs is the leader's date, from Format6, for a request that has Tokens and no Record to carry that.
	UnixMs int64 `cbor:"70,keyasint,omitempty"`
	// Routes are the host names that it came by, from Format6. The gate tests those too.
	Routes []object.Route `cbor:"16,keyasint,omitempty"`
	// Mark is a client's, from Format7. The gate refuses all but the first request that has it.
	Mark *object.WriteMark `cbor:"230,keyasint,omitempty"`
	// Uploads are those that an OpWriteOff names.
	Uploads []object.UploadID `cbor:"17,keyasint,omitempty"`
	// Staging is what an OpOpenStaging opens.
	Staging *object.Staging `cbor:"18,keyasint,omitempty"`
	// Keys are those that an OpAmend drops, or those that a rollback leaves out. Checked goes with an OpRelease.
	Keys    []string `cbor:"19,keyasint,omitempty"`
	Checked Checked  `cbor:"23,keyasint,omitzero"`
	// DefaultQuota is for a bucket that has an origin and no quota of its own. The proposer works it out from the roster.
	DefaultQuota int64 `cbor:"30,keyasint,omitempty"`
	// TicketUntil is the Until of the ticket that an OpAdopt's upload had.
	TicketUntil uint64 `cbor:"76,keyasint,omitempty"`

	Format Format `cbor:"60,keyasint,omitempty"`
	Seats  []Seat `cbor:"64,keyasint,omitempty"`
	// Stewards are those that an OpAppoint names.
	Stewards []roster.Box `cbor:"65,keyasint,omitempty"`
}

// A Time is what a majority of the voters' clocks vouch for.
type Time struct {
	// ElapsedMs is by their monotonic clocks, and UnixMs by their wall clocks.
	ElapsedMs int64 `cbor:"1,keyasint,omitempty"`
	UnixMs    int64 `cbor:"2,keyasint,omitempty"`
}

// Request is the command's identity. A publish does not spell it out twice. Any other
// command's is hashed, or a holder could choose an upload's, and have the publish taken for a repeat.
func (c Command) Request() RequestID {
	if (c.Op == OpPublish || c.Op == OpStage) && c.Record.Upload != (object.UploadID{}) {
		return RequestID(c.Record.Upload)
	}
	if c.ID == (RequestID{}) {
		return c.ID
	}
	sum := sha256.Sum256(c.ID[:])
	return RequestID(sum[:len(c.ID)])
}

// Check refuses a request that is malformed, or that a box has no right to make.
func (c Command) Check(from roster.Member) error {
	m := c.Member
	leaving := m.Box == from.Box && (c.Op == OpDrain || c.Op == OpRemove)
	switch {
	case gates[c.Op].guard == 0:
		return object.Refuse(object.Malformed, "the ledger takes no request of kind %d", c.Op)
	case c.Op == OpAnnounce && !sameCertificate(m, from):
		return object.Refuse(object.Forbidden, "a box may announce only what its certificate says")
	case !from.Trusted && c.Op != OpAnnounce && !leaving:
		return object.Refuse(object.Forbidden, "%s is not a trusted box; use one that is", from.Box)
	case max(len(c.Key), len(c.Admission.Token), len(m.Box), len(m.Site), len(m.Addr)) > object.MaxKeyBytes:
		return object.Refuse(object.TooLarge, "a name may have at most %d bytes", object.MaxKeyBytes)
	case c.checkOwnBucket() != nil:
		return c.checkOwnBucket()
	case c.Op == OpPublish || c.Op == OpStage || c.Op == OpErase || c.Op == OpForget:
		return cmp.Or(object.CheckStoredName(c.Record.Name), c.Record.Slot.Check())
	case c.Op == OpOpenStaging && c.Staging != nil:
		return cmp.Or(c.Staging.Check(), object.CheckOwnBucket(c.Staging.Name.Bucket()))
	case c.isRelease():
		return cmp.Or(object.CheckBucket(c.Key), object.CheckIdempotencyKey(string(c.Value)))
	case c.Op == OpAmend && len(c.Files)+len(c.Keys) > MaxAmended:
		return object.Refuse(object.TooLarge, "one request may amend at most %d files", MaxAmended)
	case c.Op == OpTransact:
		return object.CheckBucket(c.Key)
	case c.Op == OpPurge:
		return object.CheckPurge(c.Key, string(c.Value))
	case c.Op == OpConfigure:
		return c.Bucket.Check(c.Key)
	case len(c.Uploads) > MaxWriteOffs:
		return object.Refuse(object.TooLarge, "one request may write off at most %d uploads", MaxWriteOffs)
	case c.Op == OpAllow && m.DiskBytes <= 0:
		return object.Refuse(object.Malformed, "a box must be allowed some disk")
	case c.Op == OpFormat && c.Format != NewestFormat:
		return object.Refuse(object.Malformed, "this build can begin only format %d", NewestFormat)
	case c.Op.changesRoster() && m.Box == "":
		return object.Refuse(object.Malformed, "no box was named")
	}
	return nil
}

// sameCertificate reports whether two members agree in all that a box's certificate says.
func sameCertificate(a, b roster.Member) bool {
	return a.Box == b.Box && a.Site == b.Site && a.Trusted == b.Trusted && a.Key == b.Key
}

// A Result is what became of a request.
type Result struct {
	_ struct{} `cbor:",toarray"`
	// Position is where it took effect, or was refused.
	Position object.Version
	// Refused is zero if it took effect.
	Refused object.Reason
	// Previous is the Previous of the record that it made, if it made one. For a deploy or a rollback it is the release.
	Previous object.Version
}

// A Change is something that a box may want to act on.
type Change struct {
	// Record is a new version or deletion or, if Erased, the one that was erased.
	Record object.Record
	// Successor is set in Record's place when bytes that were staged earlier begin to be read, or a release's are deleted.
	Successor object.Record
	// Previous has the bytes that were read until the new ones came.
	Previous object.Record
	Erased   bool
	// ByRule is set with Erased if a bucket's rule or expiry did it, and no publisher.
	ByRule bool
	// IsCauseUnknown is set with ByRule for an erasure that is told of ahead of its entry, and may have been a publisher's.
	IsCauseUnknown bool
	// Parts are the files that were erased with a large version. Each is also told of by itself,
	// afterwards, with IsAmongParts.
	Parts        []object.Record
	IsAmongParts bool
	// Renamed is a version whose holders have changed. Reassigned stands for all the versions of some copysets. Nothing else is set with either.
	Renamed    object.Record
	Reassigned []object.CopysetID
	// Reset means that a snapshot replaced the whole catalogue, so that anything may have changed.
	Reset bool
	// Switched means that a release has changed more names than its entry tells of. The rest are told of as they are settled.
	Switched bool
	// Roster means that the members, or the revoked boxes, changed.
	Roster bool
	// Expectations means that the setting ExpectationsKey changed.
	Expectations bool
}

// ExpectationsKey is the setting that lists the demand that operators have declared. No entry's effect depends on it.
const ExpectationsKey = "expectations"
