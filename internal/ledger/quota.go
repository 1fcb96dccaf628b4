package ledger

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidewater/internal/api/caller"
	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/ledger/voting"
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
	// maxShrinkEntries bounds what one write may add to the log at once, to make way. Those that find the bucket within its quota do nothing.
	maxShrinkEntries = 16
)

// Usage returns how many bytes count toward a bucket's quota, and that quota, which is zero if it has none.
func (view *View) Usage(bucket string) (usedBytes, quotaBytes int64) {
	return view.catalog.Usage(bucket).Bytes, view.Bucket(bucket).Quota(view.defaultQuota())
}

// quotaToVariants is how much larger a bucket's quota is than the room for its compressed variants.
// Both variants of ordinary text come to under half of it.
const quotaToVariants = 2

// RoomForVariants is how many more bytes of compressed variants a bucket may keep, beside its quota.
func (view *View) RoomForVariants(bucket string) int64 {
	_, quota := view.Usage(bucket)
	if quota == 0 {
		return math.MaxInt64
	}
	return quota/quotaToVariants - view.catalog.Usage(bucket).VariantBytes
}

// A rosterQuota is the default quota for one roster.
type rosterQuota struct {
	roster *roster.Roster
	bytes  int64
}

// defaultQuota is that of a bucket with an origin. It is worked out once for each roster.
func (view *View) defaultQuota() int64 {
	members := view.Roster()
	known := view.rosterQuota.Load()
	if known == nil || known.roster != members {
		known = &rosterQuota{roster: members, bytes: defaultQuotaOf(members.Members())}
		view.rosterQuota.Store(known)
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
func (view *View) defaultQuotaFor(c catalog.Command) int64 {
	hasOrigin := view.Bucket(c.Record.Name.Bucket()).Origin != ""
	if c.Op == catalog.OpConfigure || c.Op == catalog.OpDeploy || c.Op == catalog.OpRelease || c.Op == catalog.OpAmend || addsRecord(c) && hasOrigin {
		return view.defaultQuota()
	}
	return 0
}

func addsRecord(c catalog.Command) bool { return c.Op == catalog.OpPublish || c.Op == catalog.OpStage }

// proposeFetch is the leader's. Only it sees every fetch that is on its way into the log, so it has the last word on the room
// that is left. Fetches are too many to be vetted in turn: each counts those before it as if they had been taken.
func (d *desk) proposeFetch(ctx context.Context, c catalog.Command) (voting.Receipt, error) {
	bucket := c.Record.Name.Bucket()
	if d.view.Bucket(bucket).Origin == "" { // it was taken away during the fetch, so nothing would ever correct this answer
		return d.voter.Propose(ctx, c.Vetoed(object.NotNow))
	}
	earlier := d.fetches.enter(bucket, c.Record.FileBytes())
	defer d.fetches.leave(bucket, c.Record.FileBytes())
	c.DefaultQuota = d.view.defaultQuotaForFetch(bucket, earlier)
	return d.voter.Propose(ctx, c)
}

// pendingFetches has the bytes, by bucket, that the leader has proposed and its catalogue may not yet count. The zero value is ready.
type pendingFetches struct {
	mu    sync.Mutex
	bytes map[string]int64
}

// enter adds a fetch, and returns what was pending before it.
func (p *pendingFetches) enter(bucket string, bytes int64) (earlier map[string]int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.bytes == nil {
		p.bytes = map[string]int64{}
	}
	earlier = maps.Clone(p.bytes)
	p.bytes[bucket] += bytes
	return earlier
}

func (p *pendingFetches) leave(bucket string, bytes int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.bytes[bucket] -= bytes
	if p.bytes[bucket] == 0 {
		delete(p.bytes, bucket)
	}
}

// defaultQuotaForFetch is the default quota, or less once all the buckets that have it have fetched their fill, so that this
// one makes way sooner. An entry evicts only from its own bucket, so a latecomer has a little room of its own on top.
func (view *View) defaultQuotaForFetch(bucket string, pendingBytes map[string]int64) int64 {
	quota := view.defaultQuota()
	room := fetchedQuotas * quota
	sharers := int64(1)
	var coming int64
	for name, b := range view.Buckets() {
		if name != bucket && b.Origin != "" && b.QuotaBytes == 0 {
			pulled := view.catalog.Usage(name).PulledBytes
			room -= pulled
			coming += max(0, min(pendingBytes[name], quota-pulled)) // beyond its quota, a fetch only replaces others
			sharers++
		}
	}
	own := view.catalog.Usage(bucket)
	room -= min(coming, max(0, room-own.PulledBytes)) // and so it does once the room that is free has gone
	published := own.Bytes - own.PulledBytes
	return min(quota, published+max(room, quota/sharers))
}

// RoomForFetched is how many bytes from its origin a bucket may now keep, before the oldest of them make way.
func (view *View) RoomForFetched(bucket string) int64 {
	quota := view.Bucket(bucket).Quota(view.defaultQuotaForFetch(bucket, nil))
	own := view.catalog.Usage(bucket)
	return cmp.Or(quota, math.MaxInt64) - (own.Bytes - own.PulledBytes)
}

// RoomForQueries is the part of RoomForFetched that answers to queries may have, before the oldest of them make way.
func (view *View) RoomForQueries(bucket string) int64 {
	room := view.RoomForFetched(bucket)
	own := view.catalog.Usage(bucket)
	return room - (own.PulledBytes - own.Queries.Bytes)
}

// MayPullVariants reports whether a fetched version may have variants. sizes has its own, and theirs.
func (view *View) MayPullVariants(name object.Name, sizes ...int64) bool {
	quota := view.Bucket(name.Bucket()).Quota(view.defaultQuotaForFetch(name.Bucket(), nil))
	return view.catalog.MayPullVariants(name, cmp.Or(quota, math.MaxInt64), sizes...)
}

// shrinkToQuota finishes making way in a bucket. One entry evicts only so much, and it may stop at a variant whose version is
// further on, having freed nothing. So each round has twice as many. It leaves what is fetched meanwhile to those who fetch it.
func (w *Writer) shrinkToQuota(ctx context.Context, bucket string) error {
	ctx = caller.Itself(ctx)
	began := w.view.Position()
	for entries := 1; ; entries = min(2*entries, maxShrinkEntries) {
		before := w.catalog.Usage(bucket)
		used, quota := w.view.Usage(bucket)
		if w.view.Bucket(bucket).Origin == "" || quota == 0 || used <= quota || max(before.Evicted, before.Queries.Evicted) >= began {
			return nil
		}
		var round errgroup.Group
		for range entries {
			round.Go(func() error { return w.submit(ctx, catalog.Command{Op: catalog.OpConfigure, Key: bucket}) })
		}
		err := round.Wait()
		after := w.catalog.Usage(bucket)
		if err != nil || after.Evicted == before.Evicted && after.Queries.Evicted == before.Queries.Evicted {
			return err
		}
	}
}

// errOverQuota is the refusal of a version that would take its bucket past its quota.
func errOverQuota(r object.Record) error {
	bucket := r.Name.Bucket()
	return object.Refuse(object.NoRoom, "%s has %d bytes, which would take its bucket past its quota; erase some versions, "+
		"or see and raise it with: tidewater bucket %s [--quota SIZE]", r.Name, r.Size, bucket)
}
