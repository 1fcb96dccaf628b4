package s3_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/frontend/s3"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/knownbug"
)

// A cutReader has only the version before a name's newest in reach, while its cut lasts.
type cutReader struct {
	api.Reader
	catalog api.Catalog
	isCut   atomic.Bool
}

func (c *cutReader) Open(ctx context.Context, q api.Query) (api.Answer, error) {
	newest, _ := c.catalog.Newest(q.Name)
	if !c.isCut.Load() {
		return c.Reader.Open(ctx, q)
	}
	if q.MinPosition >= newest.Version {
		return api.Answer{}, object.Refuse(object.NotNow, "no copy is in reach")
	}
	q.Version = newest.Previous
	answer, err := c.Reader.Open(ctx, q)
	answer.Stale = true
	return answer, err
}

// A download asks for "tiles" with no key.
type download struct {
	rig
	*cutReader
	oldTag, newTag string
}

func newDownload(t *testing.T) download {
	d := download{cutReader: new(cutReader)}
	d.rig = newRig(t, func(cfg *s3.Config) {
		d.cutReader.Reader = cfg.Reader
		d.catalog = cfg.Catalog
		cfg.Reader = d.cutReader
	})
	d.oldTag = *d.put("tiles", "aaaa").ETag
	d.newTag = *d.put("tiles", "bbbb").ETag
	return d
}

// gets checks an answer's status, and its ETag if one is given. headers are names and values in turn.
func (d download) gets(status int, tag, method string, headers ...string) {
	d.t.Helper()
	request := must(http.NewRequestWithContext(d.ctx, method, d.server.URL+"/clips/tiles", nil))
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	answer := must(d.server.Client().Do(request))
	answer.Body.Close()
	if got := fmt.Sprint(answer.StatusCode, answer.Header.Get("ETag")); got != fmt.Sprint(status, tag) {
		d.t.Errorf("%s with %q got %s, want %d %s", method, headers, got, status, tag)
	}
}

func TestInACutOnlyABareLaterRangeGetsNoOlderVersion(t *testing.T) {
	d := newDownload(t)
	d.gets(206, d.newTag, "GET", "Range", "bytes=0-1")
	d.isCut.Store(true)
	for _, span := range []string{"bytes=2-3", "bytes=2-", "bytes=-1"} {
		d.gets(503, "", "GET", "Range", span)
	}
	d.gets(503, "", "GET", "Range", "bytes=2-3", "If-Match", d.newTag)

	d.gets(200, d.oldTag, "HEAD")
	d.gets(206, d.oldTag, "GET", "Range", "bytes=0-1")
	d.gets(206, d.oldTag, "GET", "Range", "bytes=2-3", "If-Match", d.oldTag)
	d.gets(206, d.oldTag, "GET", "Range", "bytes=2-3", "If-Range", d.oldTag)
}

func TestADownloadThatBeganWithAStandInGetsNoBareRangeOfTheNewestAfterTheHeal(t *testing.T) {
	d := newDownload(t)
	d.isCut.Store(true)
	d.gets(206, d.oldTag, "GET", "Range", "bytes=0-1")
	d.isCut.Store(false)
	d.gets(412, "", "GET", "Range", "bytes=2-2")
	d.gets(412, "", "GET", "Range", "bytes=3-3")
	d.gets(206, d.newTag, "GET", "Range", "bytes=2-3", "User-Agent", "another player")

	d.gets(200, d.newTag, "HEAD")
	d.gets(206, d.newTag, "GET", "Range", "bytes=2-3")

	d.isCut.Store(true)
	d.gets(200, d.oldTag, "GET") // as one that is to be resumed begins
	d.isCut.Store(false)
	d.gets(412, "", "GET", "Range", "bytes=2-")
	d.gets(200, d.newTag, "GET")
	d.gets(206, d.newTag, "GET", "Range", "bytes=2-")
}

func TestAStaleStartBehindAProxyRefusesNoOtherClientAndNoOtherEndsIt(t *testing.T) {
	const client = "X-Forwarded-For"
	d := newDownload(t)
	d.isCut.Store(true)
	d.gets(200, d.oldTag, "GET", client, "192.0.2.1, 10.0.0.1")
	d.isCut.Store(false)
	d.gets(206, d.newTag, "GET", "Range", "bytes=2-", client, "192.0.2.2, 10.0.0.1")
	d.gets(200, d.newTag, "GET", client, "192.0.2.2, 10.0.0.1")
	d.gets(412, "", "GET", "Range", "bytes=2-", client, "192.0.2.1, 10.0.0.2")
}

func TestKnownIssueAStaleStartRefusesNoOtherClientThatLooksTheSame(t *testing.T) {
	d := newDownload(t)
	d.isCut.Store(true)
	d.gets(200, d.oldTag, "GET")
	d.isCut.Store(false)
	request := must(http.NewRequestWithContext(d.ctx, "GET", d.server.URL+"/clips/tiles", nil))
	request.Header.Set("Range", "bytes=2-")
	request.Close = true
	another := &http.Client{Transport: d.server.Client().Transport.(*http.Transport).Clone()}
	answer := must(another.Do(request))
	answer.Body.Close()
	var symptom error
	if answer.StatusCode == http.StatusPreconditionFailed {
		symptom = errors.New("another client's range got 412")
	}
	knownbug.Expect(t, "stale-start-refuses-a-client-that-looks-the-same", symptom)
}

func TestADownloadToolWithNoKeyGetsNoBareLaterRangeOfAnOverwrittenName(t *testing.T) {
	d := newDownload(t)
	d.gets(412, "", "GET", "Range", "bytes=2-3", "User-Agent", "aws-cli/2.9.19 Python/3.11.2")
	d.gets(206, d.newTag, "GET", "Range", "bytes=2-3", "User-Agent", "aws-cli/2.9.19 Python/3.11.2", "If-Match", d.newTag)
}
