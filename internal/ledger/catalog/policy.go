package catalog

import (
	"encoding/json"
	"math"
	"time"

	"harborline.example/tidewater/internal/object"
)

const (
	// MaxStep is the most that one tick adds to the time elapsed, and so the most by which a record's stamp is early.
	MaxStep = 15 * time.Second

	dayMs = 24 * 60 * 60 * 1000
	// forgetAfterMs is how long a deletion is kept at least, if its bucket has no shorter expiry. Until then a box can say 404 for the name while it is cut off.
	// The versions that a rule kept by count stay as long, so that a deletion can be undone.
	forgetAfterMs = dayMs
	// maxKeepDays is as good as for ever, and keeps sums of times from overflowing.
	maxKeepDays = 1e9
)

// RetentionPrefix and a bucket's name are the setting that holds its Retention, as JSON.
const RetentionPrefix = "retention/"

// A Retention says which of a bucket's old versions to keep. A version stays while either part
// keeps it, and a name's newest always stays. A bucket with no rule, or a zero one, keeps everything.
type Retention struct {
	// KeepVersions keeps the newest so many of each name, until a day after a publisher deletes it. Deletions don't count
	// towards it. Erasing the newest version leaves a deletion too, but gives up no other version.
	KeepVersions int `json:"keep_versions,omitempty"`
	// KeepDays keeps a version for so long after it was superseded or deleted.
	KeepDays float64 `json:"keep_days,omitempty"`
}

// A policy is all the settings that decide what a bucket keeps. A zero is none.
type policy struct {
	_            struct{} `cbor:",toarray"`
	ExpiryMs     int64
	KeepVersions int
	KeepMs       int64
	HasOrigin    bool
}

func (p policy) hasRule() bool { return p.KeepVersions > 0 || p.KeepMs > 0 }

// policyOf reads a bucket's policy. A rule that can't be read keeps everything.
func (s *step) policyOf(bucket string) policy {
	b := s.buckets.byName.get(bucket)
	p := policy{ExpiryMs: b.ExpireAfterMs, HasOrigin: b.Origin != ""}
	var rule Retention
	if value := s.Get(settings, RetentionPrefix+bucket); value != nil && json.Unmarshal(value, &rule) == nil {
		p.KeepVersions = max(0, rule.KeepVersions)
		p.KeepMs = int64(math.Ceil(min(max(0, rule.KeepDays), maxKeepDays) * dayMs))
	}
	return p
}

// lastPublishMs is when a record's name was last published, as of that record. A deletion is no publish.
func lastPublishMs(r *object.Record) int64 { return r.ElapsedMs - r.IdleMs }

// dueMs is the ledger's time at which a period has surely passed since a record's stamp.
func dueMs(stampMs, periodMs int64) int64 { return stampMs + MaxStep.Milliseconds() + periodMs }
