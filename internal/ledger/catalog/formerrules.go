package catalog

import (
	"cmp"
	"encoding/binary"
	"strings"

	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/object"
)

// A box that is cut off may have to serve a file of an earlier release, and that needs the headers that it was deployed with.
// So a release that changes the rules leaves the old ones in a row of the releases table, keyed by the bucket and its own number.
// An earlier build wrote no such rows, so no entry's effect may depend on them.

// maxFormerRules are kept for a bucket, which is at most 1.5 MB. A file from before so many changes is seldom the only one in reach.
const maxFormerRules = 32

// formerRules held from Since until the release in their key.
type formerRules struct {
	Since   object.Version `cbor:"1,keyasint,omitempty"`
	Headers string         `cbor:"2,keyasint,omitempty"`
	// Key 3 had the redirects.
}

func formerRulesPrefix(bucket string) string { return bucket + "\x00" }

// retireRules keeps the rules that the release at hand replaces.
func (s *step) retireRules(bucket string, old object.SiteRules) {
	prefix := formerRulesPrefix(bucket)
	var ends []object.Version
	s.Ascend(releases, prefix, func(key string, _ []byte) bool {
		end, isOurs := strings.CutPrefix(key, prefix)
		if isOurs {
			ends = append(ends, object.Version(binary.BigEndian.Uint64([]byte(end))))
		}
		return isOurs
	})
	retired := formerRules{Since: old.Since, Headers: old.Headers}
	if retired.Since == 0 && len(ends) > 0 {
		retired.Since = ends[len(ends)-1] // a bucket with no rules has no note of when its last ones went
	}
	if len(ends) >= maxFormerRules {
		s.Delete(releases, prefix+numberKey(ends[0]))
	}
	s.Put(releases, prefix+numberKey(s.Mark.Position), encodeRow(retired))
}

// RulesSince is the release in which a bucket's _headers or _redirects last changed, or zero.
func (c *Catalog) RulesSince(bucket string) (since object.Version) {
	c.store.View(func(v *tables.View) { since = rulesSince(v, bucket, new(mirrorOf(v).bucket(bucket))) })
	return since
}

func rulesSince(v *tables.View, bucket string, settings *object.Bucket) (since object.Version) {
	if settings.Rules != nil && settings.Rules.RuleFiles != (object.RuleFiles{}) {
		return cmp.Or(settings.Rules.Since, settings.Release)
	}
	prefix := formerRulesPrefix(bucket)
	v.Ascend(releases, prefix, func(key string, _ []byte) bool {
		end, isOurs := strings.CutPrefix(key, prefix)
		if isOurs {
			since = object.Version(binary.BigEndian.Uint64([]byte(end)))
		}
		return isOurs
	})
	return since
}

// HeadersOf gives the text of the _headers that one of a bucket's releases had, if that is still known.
func (c *Catalog) HeadersOf(bucket string, release object.Version) (text string, known bool) {
	var rules formerRules
	prefix := formerRulesPrefix(bucket)
	c.store.View(func(v *tables.View) {
		if present := mirrorOf(v).bucket(bucket).Rules; present != nil {
			rules = formerRules{Since: present.Since, Headers: present.Headers}
		}
		v.Ascend(releases, prefix+numberKey(release+1), func(key string, value []byte) bool {
			if strings.HasPrefix(key, prefix) {
				rules = decode[formerRules](value)
			}
			return false
		})
	})
	if release < rules.Since {
		return "", false
	}
	return rules.Headers, true
}
