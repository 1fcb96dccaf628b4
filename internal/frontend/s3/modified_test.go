package s3_test

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/frontend/s3"
	"harborline.example/tidewater/internal/object"
)

// statusByDate publishes versions whose uploads began in some seconds, releases all but the last if it is told to, and reads the name with a condition.
func statusByDate(t *testing.T, began []int64, release bool, header string, since int64) int {
	r := newRig(t)
	const start = 1_000_000
	for _, second := range began {
		earlier, _ := r.box.Newest("clips/fares")
		must(r.box.Publish(r.ctx, api.Upload{Name: "clips/fares", Body: strings.NewReader("x"), BeganUnixMs: (start + second) * 1000}))
		if release && earlier.Version != 0 {
			must(r.box.Erase(r.ctx, "clips/fares", earlier.Version))
		}
	}
	date := time.Unix(start+since, 0)
	if since == afterTheCommits {
		date = time.Now().Add(time.Second)
	}
	request := must(http.NewRequestWithContext(r.ctx, http.MethodGet, r.server.URL+"/clips/fares", nil))
	request.Header.Set(header, date.UTC().Format(http.TimeFormat))
	answer := must(r.server.Client().Do(request))
	answer.Body.Close()
	return answer.StatusCode
}

const afterTheCommits = -1

func TestAnEarlierVersionsDateDoesNotPassForTheNewestsEvenOnceItIsErased(t *testing.T) {
	for scenario, c := range map[string]struct {
		began     []int64
		date      int64
		unchanged bool
	}{
		"there never was another":                 {began: []int64{2}, date: 2, unchanged: true},
		"in order, and the client has the newest": {began: []int64{1, 2}, date: 2, unchanged: true},
		"in order, and the client has the first":  {began: []int64{1, 2}, date: 1},
		"two in one second":                       {began: []int64{2, 2}, date: 2},
		"two commits came late":                   {began: []int64{5, 1, 2}, date: 5},
		"the date of a version between":           {began: []int64{2, 5, 2}, date: 2},
		"the client looked during the upload":     {began: []int64{5, 2}, date: 6},
		"the client looked afterwards":            {began: []int64{5, 2}, date: afterTheCommits, unchanged: true},
		"it came long after some that raced":      {began: []int64{5, 1, 500}, date: 500, unchanged: true},
	} {
		want := map[string]int{"If-Modified-Since": http.StatusOK, "If-Unmodified-Since": http.StatusPreconditionFailed}
		if c.unchanged {
			want = map[string]int{"If-Modified-Since": http.StatusNotModified, "If-Unmodified-Since": http.StatusOK}
		}
		for header, status := range want {
			for _, release := range []bool{false, true} {
				if got := statusByDate(t, c.began, release, header, c.date); got != status {
					t.Errorf("%s, by %s, erased %t: got %d, want %d", scenario, header, release, got, status)
				}
			}
		}
	}
}

func TestAKeysVersionsAndDeletionsAreListedWithRisingDates(t *testing.T) {
	r := newRig(t)
	for range 3 {
		r.put("fares", "x")
		must(r.DeleteObject(r.ctx, &sdk.DeleteObjectInput{Bucket: r.bucket, Key: new("fares")}))
	}
	listed := must(r.ListObjectVersions(r.ctx, &sdk.ListObjectVersionsInput{Bucket: r.bucket}))
	var newestFirst []time.Time
	for i := range 3 {
		newestFirst = append(newestFirst, *listed.DeleteMarkers[i].LastModified, *listed.Versions[i].LastModified)
	}
	for i, date := range newestFirst[1:] {
		if !date.Before(newestFirst[i]) {
			t.Fatalf("from the newest, the dates are %v", newestFirst)
		}
	}
}

// A slowToCommit is a box at which every publish takes ten minutes.
type slowToCommit struct{ *apitest.Box }

func (s slowToCommit) Now() time.Time { return s.Box.Now().Add(-10 * time.Minute) }

func TestAVersionIsDatedFromTheStartOfItsUpload(t *testing.T) {
	r := newRig(t, func(cfg *s3.Config) { cfg.Catalog = slowToCommit{cfg.Reader.(*apitest.Box)} })
	r.put("fares", "as they were")
	changed := time.Now().Add(-time.Minute) // the tool's file, while it was being sent

	listed := *must(r.ListObjectsV2(r.ctx, &sdk.ListObjectsV2Input{Bucket: r.bucket})).Contents[0].LastModified
	if !listed.Before(changed) {
		t.Errorf("it is listed as of %v, so a sync would never send a change of %v", listed, changed)
	}
	if read := *r.reads(r.getting("fares"), "as they were").LastModified; !read.Equal(listed.Truncate(time.Second)) {
		t.Errorf("it is read as of %v, and listed as of %v", read, listed)
	}
	get := r.getting("fares")
	get.IfUnmodifiedSince = &listed
	r.reads(get, "as they were")

	get = r.getting("fares")
	get.IfModifiedSince = &listed
	r.refused("NotModified")(r.GetObject(r.ctx, get))
	get.IfModifiedSince = &changed // a client that looked then did not find it
	r.reads(get, "as they were")
}

// A notesUploads is a publisher that keeps when its last upload began.
type notesUploads struct {
	api.Publisher
	beganUnixMs *atomic.Int64
}

func (n notesUploads) Publish(ctx context.Context, u api.Upload) (object.Record, error) {
	n.beganUnixMs.Store(u.BeganUnixMs)
	return n.Publisher.Publish(ctx, u)
}

func TestAnUploadInPartsBeganBeforeItsFirstPart(t *testing.T) {
	var began atomic.Int64
	r := newRig(t, func(cfg *s3.Config) { cfg.Publisher = notesUploads{cfg.Publisher, &began} })
	key := new("tiles")
	id := must(r.CreateMultipartUpload(r.ctx, &sdk.CreateMultipartUploadInput{Bucket: r.bucket, Key: key})).UploadId
	time.Sleep(100 * time.Millisecond)
	sent := time.Now()
	time.Sleep(100 * time.Millisecond)
	part := must(r.UploadPart(r.ctx, &sdk.UploadPartInput{Bucket: r.bucket, Key: key, UploadId: id, PartNumber: new(int32(1)), Body: strings.NewReader("all")}))
	all := &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: new(int32(1)), ETag: part.ETag}}}
	must(r.CompleteMultipartUpload(r.ctx, &sdk.CompleteMultipartUploadInput{Bucket: r.bucket, Key: key, UploadId: id, MultipartUpload: all}))

	if ms := began.Load(); ms == 0 || ms > sent.UnixMilli() {
		t.Errorf("it began at %d, and its first part was sent after %d", ms, sent.UnixMilli())
	}
}

// A slowUploads is a publisher whose uploads of one size began ten minutes ago.
type slowUploads struct {
	api.Publisher
	size int64
}

func (s slowUploads) Publish(ctx context.Context, u api.Upload) (object.Record, error) {
	if u.Size == s.size {
		u.BeganUnixMs -= (10 * time.Minute).Milliseconds()
	}
	return s.Publisher.Publish(ctx, u)
}

func TestAMirrorThatGoesByDatesSeesAVersionThatWasSentSlowly(t *testing.T) {
	const slow = "sent slowly"
	for way, mirror := range map[string]func(rig){
		"whole": func(r rig) {
			must(r.CopyObject(r.ctx, &sdk.CopyObjectInput{Bucket: r.bucket, Key: new("mirror"), CopySource: new("clips/fares")}))
		},
		"in parts": func(r rig) { must(r.copyInHalves("mirror", "clips/fares", func(int) {})) },
	} {
		r := newRig(t, func(cfg *s3.Config) { cfg.Publisher = slowUploads{cfg.Publisher, int64(len(slow))} })
		r.put("fares", "oooo")
		r.box.Pass(time.Minute)
		mirror(r)
		r.put("fares", slow)

		listed := must(r.ListObjectsV2(r.ctx, &sdk.ListObjectsV2Input{Bucket: r.bucket})).Contents
		if !listed[0].LastModified.After(*listed[1].LastModified) {
			t.Errorf("copied %s: the new version is of %v, and the copy of the old one of %v", way, listed[0].LastModified, listed[1].LastModified)
		}
	}
}
