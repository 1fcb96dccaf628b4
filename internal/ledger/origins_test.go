package ledger_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/roster"
	"harborline.example/tidewater/internal/sys/knownbug"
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

func TestWhatManyBucketsFetchAtOnceLeavesRoomOnTheFloor(t *testing.T) {
	const (
		buckets    = 12
		floorBytes = 30 << 20
		filmBytes  = floorBytes / 10 * 3 / 4
	)
	simulate(t, shape{sites: 3, boxes: 1, diskBytes: floorBytes}, func(n *network) {
		for i := range buckets {
			if err := n.at("s1-0").Configure(n.Context(), fmt.Sprint("old", i), object.BucketChange{Origin: new("http://origin.test")}); err != nil {
				n.Fatal(err)
			}
		}
		time.Sleep(time.Second) // for every box to hear of them
		var fetches sync.WaitGroup
		var keptBytes atomic.Int64
		for i := range buckets {
			fetches.Go(func() {
				l := n.at(roster.Box(fmt.Sprintf("s%d-0", i%3)))
				r := draft(object.Name(fmt.Sprint("old", i, "/film")))
				r.Size = filmBytes
				r.Origin = &object.Origin{LifetimeMs: 1000}
				_, err := l.Commit(n.Context(), r, object.Condition{}, l.Ticket(time.Minute))
				if err == nil {
					keptBytes.Add(filmBytes)
				} else if object.AsRefusal(err).Reason != object.NoRoom {
					n.Errorf("%s: %v", r.Name, err)
				}
			})
		}
		fetches.Wait()
		if kept := keptBytes.Load(); kept > floorBytes/2 || kept < floorBytes/3 {
			n.Errorf("they have %d of the floor's %d bytes, and should have from a third to a half", kept, floorBytes)
		}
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

func TestFetchesThatOnlyReplaceOthersTakeNothingFromAnotherBucket(t *testing.T) {
	crowdAtFullOrigins(t, 2, func(n *network, name object.Name) { n.Errorf("%s made way as soon as it was fetched", name) })
}

// This is expected to fail: see journal/bugs/origin-crowd-evicts-what-it-just-fetched.md.
func TestKnownIssueMoreFetchesAtOnceThanABucketsShareAreAllKeptForTheirReaders(t *testing.T) {
	var symptom error
	crowdAtFullOrigins(t, 8, func(_ *network, name object.Name) { symptom = fmt.Errorf("%s made way at once", name) })
	knownbug.Expect(t, "origin-crowd-evicts-what-it-just-fetched", symptom)
}

// crowdAtFullOrigins has each of twelve buckets fetch some objects at once, when they have filled the room that they share.
func crowdAtFullOrigins(t *testing.T, atOnce int, madeWay func(*network, object.Name)) {
	const (
		buckets    = 12
		each       = 6 // which together fill the room that they share
		floorBytes = 30 << 20
		pageBytes  = floorBytes / 2 / buckets / each
	)
	simulate(t, shape{sites: 3, boxes: 1, diskBytes: floorBytes}, func(n *network) {
		l := n.at("s0-0")
		fetch := func(bucket, key int) {
			r := draft(object.Name(fmt.Sprint("old", bucket, "/", key)))
			r.Size = pageBytes
			r.Origin = &object.Origin{LifetimeMs: 1000}
			if _, err := l.Commit(n.Context(), r, object.Condition{}, l.Ticket(time.Minute)); err != nil {
				n.Errorf("%s: %v", r.Name, err)
			}
		}
		for i := range buckets {
			if err := l.Configure(n.Context(), fmt.Sprint("old", i), object.BucketChange{Origin: new("http://origin.test")}); err != nil {
				n.Fatal(err)
			}
			for key := range each {
				fetch(i, key)
			}
		}
		var fetches sync.WaitGroup
		for i := range atOnce * buckets {
			fetches.Go(func() { fetch(i%buckets, each+i) })
		}
		fetches.Wait()
		for i := range atOnce * buckets {
			name := object.Name(fmt.Sprint("old", i%buckets, "/", each+i))
			if rec, found := l.Newest(name); !found || rec.Deleted {
				madeWay(n, name)
			}
		}
	})
}

func TestAnOriginThatHasBeenTakenAwayChangesNothing(t *testing.T) {
	simulate(t, shape{sites: 3, boxes: 1, diskBytes: 30 << 20}, func(n *network) {
		l := n.at("s0-0")
		setOrigin := func(url string) {
			err := l.Configure(n.Context(), "old", object.BucketChange{Origin: &url})
			if err != nil {
				n.Fatal(err)
			}
		}
		fetch := func(r object.Record) (object.Record, error) {
			r.Origin = &object.Origin{LifetimeMs: 1000}
			return l.Commit(n.Context(), r, object.Condition{}, l.Ticket(time.Minute))
		}
		setOrigin("http://origin.test")
		kept, err := fetch(draft("old/map"))
		if err != nil {
			n.Fatal(err)
		}

		setOrigin("")
		for _, late := range []object.Record{{Name: "old/map", Deleted: true}, draft("old/map")} {
			_, err = fetch(late)
			newest, _ := l.Newest("old/map")
			if err == nil || newest.Version != kept.Version {
				n.Errorf("a late answer (%v) left %+v", err, newest)
			}
		}
	})
}
