package catalog

import (
	"slices"
	"strings"

	"harborline.example/tidewater/internal/ledger/chain"
)

// A URL that services may fetch can have a key in its path, which must not outlive the setting. So from Format7 the audit trail keeps no such path.

// hiddenPath stands for a URL's path in the audit trail.
const hiddenPath = "/..."

// hostsOf leaves the paths out of some URLs.
func hostsOf(urls *[]string) *[]string {
	if urls == nil {
		return nil
	}
	hosts := slices.Clone(*urls)
	for i, url := range hosts {
		scheme, rest, _ := strings.Cut(url, "://")
		if host, path, _ := strings.Cut(rest, "/"); path != "" {
			hosts[i] = scheme + "://" + host + hiddenPath
		}
	}
	return &hosts
}

func hasPaths(urls *[]string) bool { return urls != nil && !slices.Equal(*urls, *hostsOf(urls)) }

// hideAuditedPaths comes as Format7 begins. It returns the whole trail.
func (s *step) hideAuditedPaths() (trail []Order) {
	for _, row := range firstRows(&s.View, audits, "", "", anyCount) {
		if row.key == adminsTrail || row.key == othersTrail {
			continue
		}
		o := decode[Order](row.value)
		trail = append(trail, o)
		if hasPaths(o.Request.Bucket.AllowFetch) {
			o.Request.Bucket.AllowFetch = hostsOf(o.Request.Bucket.AllowFetch)
			s.Put(audits, row.key, encodeRow(o))
		}
	}
	return trail
}

// BucketWithAuditedPath names a bucket of which the audit trail has a URL's path, or gives "".
func (c *Catalog) BucketWithAuditedPath() string {
	if c.Summary().Format >= Format7 {
		return ""
	}
	for _, o := range c.Orders(0) {
		if hasPaths(o.Request.Bucket.AllowFetch) {
			return o.Request.Key
		}
	}
	return ""
}

// BucketGivenSecretsBy names a bucket to which any of some entries gives a secret or a URL's path, or gives "".
func BucketGivenSecretsBy(entries []chain.Entry) string {
	for _, e := range entries {
		c := commandOf(e.Command)
		if hasPaths(c.Bucket.AllowFetch) || c.Bucket.Secret != nil && len(c.Bucket.Secret.Sealed) > 0 {
			return c.Key
		}
	}
	return ""
}
