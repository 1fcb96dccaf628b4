package catalog

import (
	"maps"
	"slices"
	"strings"

	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/object"
)

// A client that has seen a host name taken away must be kept from a box that still serves the site there. So the position at which
// each name was freed is kept, among the settings, which an earlier build passes on in its snapshots.
// That build writes no such rows, so no entry's effect may depend on them.

const (
	freedPrefix = "freed-host/"
	// anyHost is no host name. Its row stands for all those that have been forgotten.
	anyHost = ""
	// maxFreedHosts rows are at most 300 KB. Beyond that the older half go at once, since each forgetting changes ETags at every host name that is no site's.
	maxFreedHosts = 1024
)

// freedHosts has the position at which each host name was last taken from a bucket.
type freedHosts map[string]object.Version

func readFreedHosts(v *tables.View) freedHosts {
	freed := freedHosts{}
	v.Ascend(settings, freedPrefix, func(key string, value []byte) bool {
		host, isOurs := strings.CutPrefix(key, freedPrefix)
		if isOurs {
			freed[host] = decode[object.Version](value)
		}
		return isOurs
	})
	return freed
}

// HostFreed is a position since which a host name that is no bucket's has been so, or zero if it never was one's. It takes no lock.
func (c *Catalog) HostFreed(host string) object.Version { return c.mirror().hostFreed(host) }

func (m *mirror) hostFreed(host string) object.Version {
	freed := m.buckets.freed
	since, isKept := freed[host]
	if !isKept && freed[anyHost] != 0 && object.IsHostName(host) {
		return freed[anyHost]
	}
	return since
}

// freeHosts records the host names that the entry at hand takes from a bucket.
func (s *step) freeHosts(before, after []string) {
	for _, host := range before {
		if !slices.Contains(after, host) {
			s.Put(settings, freedPrefix+host, encodeRow(s.Mark.Position))
		}
	}
	freed := readFreedHosts(&s.View)
	if len(freed) <= maxFreedHosts {
		return
	}
	horizon := slices.Sorted(maps.Values(freed))[len(freed)/2]
	for host, since := range freed {
		if since <= horizon {
			s.Delete(settings, freedPrefix+host)
		}
	}
	s.Put(settings, freedPrefix+anyHost, encodeRow(horizon))
}
