package ledger_test

import (
	"fmt"
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
)

func TestWhatManyBucketsFetchLeavesRoomOnTheFloor(t *testing.T) {
	const (
		floorBytes = 30 << 20
		tenthBytes = floorBytes / 10
		clipBytes  = tenthBytes / 16
	)
	simulate(t, shape{sites: 3, boxes: 1, diskBytes: floorBytes}, func(n *network) {
		l := n.at("s1-0")
		commit := func(name string, size int64, from *object.Origin) {
			r := draft(object.Name(name))
			r.Size = size
			r.Origin = from
			if _, err := l.Commit(n.Context(), r, object.Condition{}, l.Ticket(time.Minute)); err != nil {
				n.Fatal(err)
			}
		}
		var totalBytes int64
		for i := range 12 {
			bucket := fmt.Sprint("old", i)
			if err := l.Configure(n.Context(), bucket, object.BucketChange{Origin: new("http://origin.test")}); err != nil {
				n.Fatal(err)
			}
			for key := range 18 {
				commit(fmt.Sprint(bucket, "/", key), clipBytes, &object.Origin{LifetimeMs: 1000})
			}
			used, _ := l.Usage(bucket)
			if i < 5 && used != tenthBytes {
				n.Errorf("%s has %d bytes, though there is room for its tenth", bucket, used)
			}
			totalBytes += used
		}
		if totalBytes > floorBytes*2/3 {
			n.Errorf("they have %d of the floor's %d bytes", totalBytes, floorBytes)
		}
		commit("old11/ours", tenthBytes-clipBytes, nil)
		commit("old11/more", clipBytes, &object.Origin{LifetimeMs: 1000})
	})
}

// The fetches come in a burst, so all of their variants are in the log before any of their versions.
func TestABucketIsWithinItsQuotaAfterEachFetchThoughVariantsGoOnlyWithTheirVersions(t *testing.T) {
	const (
		burst        = 20
		variantBytes = 30_000
		pageBytes    = 100_000
		quotaBytes   = burst * (pageBytes + 2*variantBytes)
	)
	simulate(t, shape{sites: 3, boxes: 1}, func(n *network) {
		l := n.at("s1-0")
		if err := l.Configure(n.Context(), "old", object.BucketChange{Origin: new("http://origin.test"), QuotaBytes: new(int64(quotaBytes))}); err != nil {
			n.Fatal(err)
		}
		fetch := func(r object.Record, size int64) object.Version {
			r.Size = size
			r.Origin = &object.Origin{}
			rec, err := l.Commit(n.Context(), r, object.Condition{}, l.Ticket(time.Minute))
			if err != nil {
				n.Fatal(err)
			}
			return rec.Version
		}
		stageVariant := func(name object.Name) object.Version {
			r := draft(name)
			r.Upload = r.Upload.AsEncoded()
			r.Staged = true
			return fetch(r, variantBytes)
		}
		var pages []object.Record
		for i := range burst {
			page := draft(object.Name(fmt.Sprint("old/page-", i)))
			page.Encoded = object.Encoded{Brotli: stageVariant(page.Name), Gzip: stageVariant(page.Name)}
			pages = append(pages, page)
		}
		for _, page := range pages {
			fetch(page, pageBytes)
		}
		if used, _ := l.Usage("old"); used != quotaBytes {
			n.Fatalf("the pages and their variants count for %d bytes, not %d", used, quotaBytes)
		}

		fetch(draft("old/icon"), 1)
		if used, _ := l.Usage("old"); used > quotaBytes {
			n.Errorf("the bucket has %d bytes, over its quota of %d", used, quotaBytes)
		}
		for i, page := range pages {
			_, kept := l.Newest(page.Name)
			_, variantKept := l.Lookup(page.Encoded.Gzip)
			if kept != (i > 0) || variantKept != kept {
				n.Errorf("%s is kept: %t, and its variant: %t", page.Name, kept, variantKept)
			}
		}
	})
}
