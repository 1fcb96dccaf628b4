package sigv4

import (
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"harborline.example/tidewater/internal/frontend/s3/fault"
)

// presigned is the example that Amazon publishes, good for a day.
const presigned = "X-Amz-Algorithm=AWS4-HMAC-SHA256&X-Amz-Credential=AKIAIOSFODNN7EXAMPLE%2F20130524%2Fus-east-1%2Fs3%2Faws4_request" +
	"&X-Amz-Date=20130524T000000Z&X-Amz-Expires=86400&X-Amz-SignedHeaders=host" +
	"&X-Amz-Signature=aeeed9bbccd4d02ee5c0109b86d86835f995330da4c265957d157751f604d404"

func check(r *http.Request, secretKey string, after time.Duration) error {
	claim, err := Parse(r, r.URL.Query())
	if claim != nil {
		_, err = claim.Verify(r, r.URL.Query(), secretKey, time.Date(2013, 5, 24, 0, 0, 0, 0, time.UTC).Add(after))
	} else if err == nil {
		err = fault.Denied("Unsigned", "")
	}
	return err
}

func TestAPresignedURLAllowsOneRequestForAWhile(t *testing.T) {
	for _, c := range []struct {
		change func(*http.Request)
		after  time.Duration
		want   string
	}{
		{change: func(*http.Request) {}, after: 23 * time.Hour, want: ""},
		{change: func(*http.Request) {}, after: 25 * time.Hour, want: "AccessDenied"},
		{change: func(*http.Request) {}, after: -time.Hour, want: "RequestTimeTooSkewed"},
		{change: func(r *http.Request) { r.Method = "DELETE" }, after: 0, want: "SignatureDoesNotMatch"},
		{change: func(r *http.Request) { r.Host = "elsewhere" }, after: 0, want: "SignatureDoesNotMatch"},
		{change: func(r *http.Request) { r.URL.Path = "/other.txt" }, after: 0, want: "SignatureDoesNotMatch"},
		{change: func(r *http.Request) { r.URL.RawQuery += "&versionId=1" }, after: 0, want: "SignatureDoesNotMatch"},
		{change: func(r *http.Request) { r.Header.Set("X-Amz-Copy-Source", "a/b") }, after: 0, want: "AccessDenied"},
	} {
		r := httptest.NewRequest("GET", "http://examplebucket.s3.amazonaws.com/test.txt?"+presigned, nil)
		c.change(r)
		got := ""
		if err := check(r, "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY", c.after); err != nil {
			got = fault.Of(err).Code
		}
		if got != c.want {
			t.Errorf("%s %s %v after %v: got %q, want %q", r.Method, r.URL.Path, r.Header, c.after, got, c.want)
		}
	}
}

func TestAHeaderThatIsSignedOverAndOverIsRefusedBeforeAnythingIsBuiltOfIt(t *testing.T) {
	for _, repeats := range []string{";bulk;bulk", ";bulk;Bulk", strings.Repeat(";bulk", 8000)} {
		query, _ := url.ParseQuery(presigned)
		query.Set("X-Amz-SignedHeaders", "host"+repeats)
		if _, err := Parse(httptest.NewRequest("GET", "/b/k", nil), query); err == nil {
			t.Errorf("SignedHeaders may have %.20s", repeats)
		}
	}
}

func FuzzNothingVerifiesWithoutTheKey(f *testing.F) {
	f.Add(presigned, "", "")
	f.Add("", "AWS4-HMAC-SHA256 Credential=A/20130524/r/s3/aws4_request, SignedHeaders=host;x-amz-date, Signature=00", "20130524T000000Z")
	f.Fuzz(func(t *testing.T, query, authorization, date string) {
		r := &http.Request{Method: "GET", URL: &url.URL{Path: "/b/k", RawQuery: query}, Header: http.Header{"Authorization": {authorization}, "X-Amz-Date": {date}}}
		if check(r, "a key that the fuzzer lacks", 0) == nil {
			t.Fatal("verified")
		}
	})
}
