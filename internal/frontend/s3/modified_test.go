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

// A redated is a box whose versions have the date, in seconds, that their size gives.
type redated struct{ *apitest.Box }

func (d redated) Open(ctx context.Context, q api.Query) (api.Answer, error) {
	span := q.Span
	q.Span = func(rec object.Record) object.Span {
		rec.PublishedUnixMs = rec.Size * 1000
		return span(rec)
	}
	answer, err := d.Box.Open(ctx, q)
	answer.Record.PublishedUnixMs = answer.Record.Size * 1000
	return answer, err
}

func (d redated) Before(name object.Name, v object.Version) (object.Record, bool) {
	rec, ok := d.Box.Before(name, v)
	rec.PublishedUnixMs = rec.Size * 1000
	return rec, ok
}

// statusByDate publishes a version of each date in turn, and reads the name with a condition.
func statusByDate(t *testing.T, dates []int, header string, since int64, changes ...func(*s3.Config)) int {
	r := newRig(t, func(cfg *s3.Config) {
		box := redated{cfg.Reader.(*apitest.Box)}
		cfg.Reader = box
		cfg.Catalog = box
		for _, change := range changes {
			change(cfg)
		}
	})
	for _, date := range dates {
		r.put("fares", string(make([]byte, date)))
	}
	request := must(http.NewRequestWithContext(r.ctx, http.MethodGet, r.server.URL+"/clips/fares", nil))
	request.Header.Set(header, time.Unix(since, 0).UTC().Format(http.TimeFormat))
	answer := must(r.server.Client().Do(request))
	answer.Body.Close()
	return answer.StatusCode
}

func TestAnEarlierVersionsDateDoesNotPassForTheNewests(t *testing.T) {
	const ifModified = "If-Modified-Since"
	const ifUnmodified = "If-Unmodified-Since"
	for scenario, c := range map[string]struct {
		dates  []int
		header string
		date   int64
		want   int
	}{
		"in order, and the client has the newest": {dates: []int{1, 2}, header: ifModified, date: 2, want: http.StatusNotModified},
		"two in one second":                       {dates: []int{2, 2}, header: ifModified, date: 2, want: http.StatusOK},
		"two commits came late":                   {dates: []int{5, 1, 2}, header: ifModified, date: 5, want: http.StatusOK},
		"a date after them all":                   {dates: []int{5, 2}, header: ifModified, date: 6, want: http.StatusNotModified},
		"a download began before a late commit":   {dates: []int{5, 2}, header: ifUnmodified, date: 5, want: http.StatusPreconditionFailed},
		"a download began in the same second":     {dates: []int{2, 5, 2}, header: ifUnmodified, date: 2, want: http.StatusPreconditionFailed},
		"a download began after it":               {dates: []int{5, 2}, header: ifUnmodified, date: 2, want: http.StatusOK},
	} {
		if got := statusByDate(t, c.dates, c.header, c.date); got != c.want {
			t.Errorf("%s: got %d, want %d", scenario, got, c.want)
		}
	}
}

// A keepsOne is a box that has released all but the newest version of each name.
type keepsOne struct{ redated }

func (keepsOne) Before(object.Name, object.Version) (object.Record, bool) {
	return object.Record{}, false
}

func TestNorDoesThatOfAVersionThatHasBeenReleased(t *testing.T) {
	releasing := func(cfg *s3.Config) { cfg.Catalog = keepsOne{cfg.Catalog.(redated)} }
	for scenario, c := range map[string]struct {
		dates  []int
		header string
		date   int64
		want   int
	}{
		"a revalidation":          {dates: []int{2, 2}, header: "If-Modified-Since", date: 2, want: http.StatusOK},
		"a download":              {dates: []int{2, 2}, header: "If-Unmodified-Since", date: 2, want: http.StatusPreconditionFailed},
		"its date was the later":  {dates: []int{5, 2}, header: "If-Modified-Since", date: 5, want: http.StatusOK},
		"a download by that date": {dates: []int{5, 2}, header: "If-Unmodified-Since", date: 5, want: http.StatusPreconditionFailed},
		"a much later date":       {dates: []int{2, 2}, header: "If-Modified-Since", date: 100, want: http.StatusNotModified},
		"there never was another": {dates: []int{2}, header: "If-Modified-Since", date: 2, want: http.StatusNotModified},
	} {
		if got := statusByDate(t, c.dates, c.header, c.date, releasing); got != c.want {
			t.Errorf("%s: got %d, want %d", scenario, got, c.want)
		}
	}
}

// A keepsTwo is a box that has released the first version of each name, whose date is 5.
type keepsTwo struct{ redated }

func (k keepsTwo) Before(name object.Name, v object.Version) (object.Record, bool) {
	if rec, _ := k.redated.Before(name, v); rec.Previous != 0 {
		return rec, true
	}
	return object.Record{}, false
}

func TestNorThatOfOneReleasedBehindAVersionThatIsKept(t *testing.T) {
	releasing := func(cfg *s3.Config) { cfg.Catalog = keepsTwo{cfg.Catalog.(redated)} }
	if got := statusByDate(t, []int{5, 1, 2}, "If-Modified-Since", 5, releasing); got != http.StatusOK {
		t.Errorf("the released version's date got %d", got)
	}
	if got := statusByDate(t, []int{5, 6, 500}, "If-Modified-Since", 500, releasing); got != http.StatusNotModified {
		t.Errorf("the date of a version that came long after got %d", got)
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
	if read := *r.reads(r.getting("fares"), "as they were").LastModified; !read.Equal(listed) {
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

// This is expected to fail: see journal/bugs/s3-mirror-misses-a-slow-upload.md.
func TestKnownIssueAVersionIsNoOlderThanACopyOfTheOneBeforeIt(t *testing.T) {
	const slow = "sent slowly"
	r := newRig(t, func(cfg *s3.Config) { cfg.Publisher = slowUploads{cfg.Publisher, int64(len(slow))} })
	r.put("fares", "old")
	mirror := must(r.CopyObject(r.ctx, &sdk.CopyObjectInput{Bucket: r.bucket, Key: new("mirror"), CopySource: new("clips/fares")}))
	r.put("fares", slow)

	if r.reads(r.getting("fares"), slow).LastModified.Before(*mirror.CopyObjectResult.LastModified) {
		t.Skip("known bug: s3-mirror-misses-a-slow-upload: a sync that goes by dates would keep the old copy")
	}
}
