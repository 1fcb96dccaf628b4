package ledger

import (
	"context"
	"math"
	"slices"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
)

const (
	// floorCopies is how often the floor keeps each byte.
	floorCopies = 3
	// defaultQuotasPerFloor makes the default quota a tenth of the floor's room.
	defaultQuotasPerFloor = 10
	// fetchedQuotas is how many default quotas, or half of the floor's room, readers may fill from all origins together.
	fetchedQuotas = defaultQuotasPerFloor / 2
)

// Usage returns how many bytes count toward a bucket's quota, and that quota, which is zero if it has none.
func (l *Ledger) Usage(bucket string) (usedBytes, quotaBytes int64) {
	return l.catalog.Usage(bucket).Bytes, l.Bucket(bucket).Quota(l.defaultQuota())
}

// quotaToVariants is how much larger a bucket's quota is than the room for its compressed variants.
// Both variants of ordinary text come to under half of it.
const quotaToVariants = 2

// RoomForVariants is how many more bytes of compressed variants a bucket may keep, beside its quota.
func (l *Ledger) RoomForVariants(bucket string) int64 {
	_, quota := l.Usage(bucket)
	if quota == 0 {
		return math.MaxInt64
	}
	return quota/quotaToVariants - l.catalog.Usage(bucket).VariantBytes
}

// A rosterQuota is the default quota for one roster.
type rosterQuota struct {
	roster *roster.Roster
	bytes  int64
}

// defaultQuota is that of a bucket with an origin. It is worked out once for each roster.
func (l *Ledger) defaultQuota() int64 {
	members := l.Roster()
	known := l.rosterQuota.Load()
	if known == nil || known.roster != members {
		known = &rosterQuota{roster: members, bytes: defaultQuotaOf(members.Members())}
		l.rosterQuota.Store(known)
	}
	return known.bytes
}

// defaultQuotaOf is a tenth of what some boxes' floor can hold. A stolen box may claim any disk, so none
// counts for more than the median disk or the largest trusted one, whichever is larger.
func defaultQuotaOf(members []roster.Member) int64 {
	var disks []int64
	var credible int64
	for _, m := range members {
		if m.Draining || m.DiskBytes <= 0 {
			continue
		}
		disks = append(disks, m.DiskBytes)
		if m.Trusted {
			credible = max(credible, m.DiskBytes)
		}
	}
	if len(disks) == 0 {
		return 0
	}
	slices.Sort(disks)
	credible = max(credible, disks[(len(disks)-1)/2])
	var total int64
	for _, disk := range disks {
		total += min(disk, credible)
	}
	return total / floorCopies / defaultQuotasPerFloor
}

// defaultQuotaFor is a command's DefaultQuota. It is left out where it can't matter, since every box stores the entry.
func (l *Ledger) defaultQuotaFor(c catalog.Command) int64 {
	adds := c.Op == catalog.OpPublish || c.Op == catalog.OpStage
	hasOrigin := l.Bucket(c.Record.Name.Bucket()).Origin != ""
	if adds && c.Record.Origin != nil {
		return l.defaultQuotaForFetch(c.Record.Name.Bucket())
	}
	if c.Op == catalog.OpConfigure || c.Op == catalog.OpDeploy || adds && hasOrigin {
		return l.defaultQuota()
	}
	return 0
}

// defaultQuotaForFetch is the default quota, or less once all the buckets that have it have fetched their fill, so that this
// one makes way sooner. An entry evicts only from its own bucket, so a latecomer has a little room of its own on top.
func (l *Ledger) defaultQuotaForFetch(bucket string) int64 {
	quota := l.defaultQuota()
	room := fetchedQuotas * quota
	sharers := int64(1)
	for name, b := range l.Buckets() {
		if name != bucket && b.Origin != "" && b.QuotaBytes == 0 {
			room -= l.catalog.Usage(name).PulledBytes
			sharers++
		}
	}
	own := l.catalog.Usage(bucket)
	published := own.Bytes - own.PulledBytes
	return min(quota, published+max(room, quota/sharers))
}

// shrinkToQuota finishes what a lowered quota began, since one entry evicts only so much. It stops when an entry frees nothing.
func (l *Ledger) shrinkToQuota(ctx context.Context, bucket string) error {
	for before := int64(math.MaxInt64); ; {
		used, quota := l.Usage(bucket)
		if quota == 0 || used <= quota || used >= before {
			return nil
		}
		before = used
		err := l.submit(ctx, catalog.Command{Op: catalog.OpConfigure, Key: bucket})
		if err != nil {
			return err
		}
	}
}

// errOverQuota is the refusal of a version that would take its bucket past its quota.
func errOverQuota(r object.Record) error {
	bucket := r.Name.Bucket()
	return object.Refuse(object.NoRoom, "%s has %d bytes, which would take its bucket past its quota; release some versions, "+
		"or see and raise it with: tidewater bucket %s [--quota SIZE]", r.Name, r.Size, bucket)
}
