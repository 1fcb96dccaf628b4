package catalog

import (
	"cmp"
	"slices"
	"strings"
	"unicode/utf8"

	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/object"
)

// From Format6, each order that takes effect for a token leaves a row in the same step, so none can be missing or made up.
// A row has facts and no words, since every build must write the same one.

const (
	// auditRows is how many orders each trail keeps. With maxAuditRowBytes, that is at most 20 MB on every box, and usually 2.
	auditRows        = 10_000
	maxAuditRowBytes = 1000
	// The trails are apart, so that no other token can push an admin's orders out.
	// A trail's own row has its count, and its orders follow by their numbers.
	adminsTrail = "a"
	othersTrail = "o"
)

// VouchPrefix and a box's name are a setting that never has a value. Clearing it puts an operator's vouch for that box in the trail.
const VouchPrefix = "vouch/"

// An Order is what the audit trail has of one request.
type Order struct {
	Position object.Version `cbor:"1,keyasint"`
	UnixMs   int64          `cbor:"2,keyasint"`
	// Token is the ID of the one that it rested on.
	Token string `cbor:"3,keyasint"`
	// Request has only the fields that say what was ordered. IsCut says that the longest were left out.
	Request Command `cbor:"4,keyasint"`
	IsCut   bool    `cbor:"5,keyasint,omitempty"`
	// IsRevocation is set for a token's, in place of its Value.
	IsRevocation bool `cbor:"6,keyasint,omitempty"`
}

// isAudited leaves out writes of objects and of their tags, which come by the thousand.
func (c *Command) isAudited(f Format) bool {
	if len(c.Tokens) == 0 || c.Op == OpSet && strings.HasPrefix(c.Key, object.TagsPrefix) {
		return false
	}
	if c.Op == OpAbortStaging {
		return f >= Format7
	}
	return gates[c.Op].guard == ByWaiting || slices.Contains([]Op{OpRevoke, OpUninvite, OpFormat, OpPurge}, c.Op)
}

// audit follows a request that has taken effect. The one that begins Format6 is the first.
func (s *step) audit(c *Command) {
	if max(s.Format, c.Format) < Format6 || !c.isAudited(s.Format) {
		return
	}
	trail := othersTrail
	if role := grantOf(&s.View, c.Tokens[0]).Role; role == access.Admin || role == "" {
		trail = adminsTrail
	}
	count, _ := get[uint64](&s.View, audits, trail)
	s.Put(audits, trail, encodeRow(count+1))
	kept := *c
	if s.Format >= Format7 {
		kept.Bucket.AllowFetch = hostsOf(c.Bucket.AllowFetch)
	}
	s.Put(audits, trail+numberKey(count), encodeOrder(&kept, s.Mark.Position, c.dateAt(s.Time)))
	if count >= auditRows {
		s.Delete(audits, trail+numberKey(count-auditRows))
	}
}

// encodeOrder keeps no secret, sealed or hashed.
func encodeOrder(c *Command, position object.Version, unixMs int64) []byte {
	request := Command{Op: c.Op, Key: c.Key, Member: c.Member, Bucket: c.Bucket, Format: c.Format}
	o := Order{Position: position, UnixMs: unixMs, Token: c.Tokens[0], Request: request}
	switch {
	case c.Op == OpSet && strings.HasPrefix(c.Key, object.TokenPrefix):
		o.IsRevocation = access.IsRevocation(c.Value)
	case c.Op == OpSet && !utf8.Valid(c.Value):
		o.IsCut = true
	case c.Op == OpSet || c.Op == OpPurge:
		o.Request.Value = c.Value
	case c.Op == OpAbortStaging:
		o.Request.Record.Slot = c.Record.Slot
	case c.Bucket.Secret != nil:
		o.Request.Bucket.Secret = &object.Secret{Name: c.Bucket.Secret.Name}
		o.IsCut = len(c.Bucket.Secret.Sealed) > 0
	}
	row := encodeRow(o)
	if len(row) <= maxAuditRowBytes {
		return row
	}
	o.Request = Command{Op: c.Op, Key: c.Key[:min(len(c.Key), maxAuditRowBytes/2)]}
	o.IsCut = true
	return encodeRow(o)
}

// Orders lists those that are kept from a date on, oldest first.
func (c *Catalog) Orders(sinceUnixMs int64) (orders []Order) {
	c.store.View(func(v *tables.View) {
		v.Ascend(audits, "", func(key string, row []byte) bool {
			if key == adminsTrail || key == othersTrail {
				return true
			}
			o := decode[Order](row)
			if o.UnixMs >= sinceUnixMs {
				orders = append(orders, o)
			}
			return true
		})
	})
	slices.SortFunc(orders, func(a, b Order) int { return cmp.Compare(a.Position, b.Position) })
	return orders
}
