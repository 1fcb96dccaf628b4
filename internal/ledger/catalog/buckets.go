package catalog

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"harborline.example/tidewater/internal/ledger/tables"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/transport/peer/wire"
)

// A bucketIndex is the buckets table in memory, since every read consults it. It is replaced, never modified.
type bucketIndex struct {
	byName shardedMap[object.Bucket]
	byHost shardedMap[string]
	freed  freedHosts
	// stamp tells one index from another, and keeps neither in memory.
	stamp *byte
	// listedFiles has the []object.Version of each bucket's release, once that has been asked for. It is unused from Format6.
	listedFiles sync.Map
}

func indexBuckets(v *tables.View) *bucketIndex {
	index := &bucketIndex{freed: readFreedHosts(v), stamp: new(byte)}
	v.Ascend(buckets, "", func(name string, value []byte) bool {
		b := decode[object.Bucket](value)
		index.byName.fill(name, b)
		for _, host := range b.Hosts {
			index.byHost.fill(host, name)
		}
		return true
	})
	return index
}

// Bucket returns a bucket's settings. It takes no lock.
func (c *Catalog) Bucket(name string) object.Bucket { return c.mirror().bucket(name) }

func (m *mirror) bucket(name string) object.Bucket {
	if name == object.LostFound {
		return object.Bucket{Private: true}
	}
	return m.buckets.byName.get(name)
}

// BucketAt finds the bucket that has a host name, which must be in lower case and without a port. It takes no lock.
func (c *Catalog) BucketAt(host string) (name string, ok bool) {
	name, ok = c.mirror().buckets.byHost.find(host)
	return name, ok
}

// A GivenHost is a host name, and the position at which its bucket got it.
type GivenHost struct {
	Host  string         `cbor:"1,keyasint"`
	Since object.Version `cbor:"2,keyasint"`
}

// HostsGivenAfter lists the host names that were given after a position, the earliest first. It ends with the position that makes them enough.
func (c *Catalog) HostsGivenAfter(position object.Version, enough int) (hosts []GivenHost) {
	index := c.mirror().buckets
	for host, name := range index.byHost.all {
		bucket := index.byName.get(name)
		since := bucket.HostSince(host)
		if since > position {
			hosts = append(hosts, GivenHost{Host: host, Since: since})
		}
	}
	slices.SortFunc(hosts, func(a, b GivenHost) int { return cmp.Compare(a.Since, b.Since) })
	for i := enough; i < len(hosts); i++ {
		if hosts[i].Since != hosts[i-1].Since {
			return hosts[:i]
		}
	}
	return hosts
}

// SettingsStamp is equal to an earlier one only if no bucket's settings, release or host names have changed since.
func (c *Catalog) SettingsStamp() any { return c.mirror().buckets.stamp }

// Buckets returns the settings of every bucket that has any.
func (c *Catalog) Buckets() map[string]object.Bucket {
	return maps.Collect(c.mirror().buckets.byName.all)
}

func (s *step) configure(name string, change object.BucketChange) object.Reason {
	if s.Format < Format6 {
		change.HTTP3 = nil
	}
	b := s.buckets.byName.get(name).WithAt(change, s.Mark.Position)
	if b.Powers != nil && len(b.Powers.Secrets) > object.MaxSecrets || len(b.OnceWritable) > object.MaxOnceWritable {
		return object.TooLarge
	}
	for _, host := range b.Hosts {
		owner, taken := s.buckets.byHost.find(host)
		if taken && owner != name {
			return object.ConditionFailed
		}
	}
	if was := s.buckets.byName.get(name); s.Format >= Format5 && was.Origin != "" && (b.Origin == "" || b.IgnoreQuery != was.IgnoreQuery) {
		b.QueriesSince = s.Mark.Position
	}
	s.noteClosed(name, s.buckets.byName.get(name), b)
	s.freeHosts(s.buckets.byName.get(name).Hosts, b.Hosts)
	s.putBucket(name, b)
	if b.QueriesSince == s.Mark.Position {
		s.reviewLeftovers(name, name+"/")
	}
	return 0
}

func (s *step) putBucket(name string, b object.Bucket) {
	index := &bucketIndex{byName: s.buckets.byName, byHost: s.buckets.byHost, freed: s.buckets.freed, stamp: new(byte)}
	if was := index.byName.get(name).Hosts; !slices.Equal(was, b.Hosts) {
		for _, host := range was {
			delete(index.byHost.own(host), host)
		}
		for _, host := range b.Hosts {
			index.byHost.own(host)[host] = name
		}
		index.freed = readFreedHosts(&s.View)
	}
	if row := wire.Encode(b); string(row) == string(wire.Encode(object.Bucket{})) {
		s.Delete(buckets, name)
		delete(index.byName.own(name), name)
	} else {
		s.Put(buckets, name, row)
		index.byName.own(name)[name] = decode[object.Bucket](row) // just as a start would read it
	}
	s.buckets = index
	s.sweepSoon(name)
}
