package apitest

import (
	"context"
	"maps"
	"slices"

	"harborline.example/tidewater/internal/object"
)

// Configure changes a bucket's settings, as the ledger does.
func (b *Box) Configure(_ context.Context, bucket string, change object.BucketChange) error {
	if err := change.Check(bucket); err != nil {
		return err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.position++
	changed := b.buckets[bucket].WithAt(change, b.position)
	for _, host := range b.buckets[bucket].Hosts {
		if !slices.Contains(changed.Hosts, host) {
			b.freed[host] = b.position
		}
	}
	b.buckets[bucket] = changed
	return nil
}

// Buckets gives every bucket that has settings.
func (b *Box) Buckets() map[string]object.Bucket {
	b.mu.Lock()
	defer b.mu.Unlock()
	return maps.Clone(b.buckets)
}

// Bucket implements api.Catalog.
func (b *Box) Bucket(name string) object.Bucket {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.buckets[name]
}

// BucketAt implements api.Catalog.
func (b *Box) BucketAt(host string) (string, bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for name, bucket := range b.buckets {
		if slices.Contains(bucket.Hosts, host) {
			return name, true
		}
	}
	return "", false
}

// HostFreed implements api.Catalog.
func (b *Box) HostFreed(host string) object.Version {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.freed[host]
}

// SetRules is a release that changes only a bucket's rules.
func (b *Box) SetRules(bucket string, rules object.SiteRules) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.position++
	rules.Since = b.position
	settings := b.buckets[bucket]
	settings.Rules = &rules
	settings.Release = b.position
	b.buckets[bucket] = settings
}

// RulesSince implements api.Catalog.
func (b *Box) RulesSince(bucket string) object.Version {
	rules := b.Bucket(bucket).Rules
	if rules == nil {
		return 0
	}
	return rules.Since
}

// IsInRelease implements api.Catalog. No file here is a release's.
func (*Box) IsInRelease(object.Name, object.Version) bool { return false }

// HeadersOf implements api.Catalog. It knows only the present rules.
func (b *Box) HeadersOf(bucket string, release object.Version) (string, bool) {
	rules := b.Bucket(bucket).Rules
	if rules == nil {
		return "", true
	}
	return rules.Headers, release >= rules.Since
}
