package payload_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"harborline.example/tidewater/internal/frontend/s3/payload"
	"harborline.example/tidewater/internal/frontend/s3/sigv4"
)

// An example is one of the two that Amazon publishes for uploads in signed chunks.
type example struct {
	headers                  map[string]string
	signedHeaders, signature string
	chunks                   [3]string
	trailer                  string
}

func examples() []example {
	return []example{{
		headers:       map[string]string{"X-Amz-Content-Sha256": "STREAMING-AWS4-HMAC-SHA256-PAYLOAD", "Content-Length": "66824"},
		signedHeaders: "content-encoding;content-length;host;x-amz-content-sha256;x-amz-date;x-amz-decoded-content-length;x-amz-storage-class",
		signature:     "4f232c4386841ef735655705268965c44a0e4690baa4adea153f7db9fa80a0a9",
		chunks:        [3]string{"ad80c730a21e5b8d04586a2213dd63b9a0e99e0e2307b0ade35a65485a288648", "0055627c9e194cb4542bae2aa5492e3c1575bbb81b612b7d234b86a503ef5497", "b6c6ea8a5354eaf15b3cb7646744f4275b71ea724fed81ceb9323e279d449df9"},
		trailer:       "",
	}, {
		headers:       map[string]string{"X-Amz-Content-Sha256": "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER", "X-Amz-Trailer": "x-amz-checksum-crc32c"},
		signedHeaders: "content-encoding;host;x-amz-content-sha256;x-amz-date;x-amz-decoded-content-length;x-amz-storage-class;x-amz-trailer",
		signature:     "106e2a8a18243abcf37539882f36619c00e2dfc72633413f02d3b74544bfeb8e",
		chunks:        [3]string{"b474d8862b1487a5145d686f57f013e54db672cee1c953b3010fb58501ef5aa2", "1c1344b170168f8e65b41376b44b20fe354e373826ccbbe2c1d40a8cae51e5c7", "2ca2aba2005185cf7159c6277faf83795951dd77a3a99e6e65d5c9f85863f992"},
		trailer:       "x-amz-checksum-crc32c:sOO8/Q==\r\nx-amz-trailer-signature:d81f82fc3505edab99d459891051a732e8730629a2e4a59689829ca17fe2e435\r\n",
	}}
}

func (e example) body() string {
	return "10000;chunk-signature=" + e.chunks[0] + "\r\n" + strings.Repeat("a", 65536) + "\r\n" +
		"400;chunk-signature=" + e.chunks[1] + "\r\n" + strings.Repeat("a", 1024) + "\r\n" +
		"0;chunk-signature=" + e.chunks[2] + "\r\n" + e.trailer + "\r\n"
}

func (e example) read(t *testing.T, raw io.Reader) (string, error) {
	r := httptest.NewRequest("PUT", "http://s3.amazonaws.com/examplebucket/chunkObject.txt", nil)
	r.Header = http.Header{
		"Authorization": {"AWS4-HMAC-SHA256 Credential=EXAMPLE/20130524/us-east-1/s3/aws4_request,SignedHeaders=" + e.signedHeaders + ",Signature=" + e.signature},
		"X-Amz-Date":    {"20130524T000000Z"}, "X-Amz-Storage-Class": {"REDUCED_REDUNDANCY"},
		"Content-Encoding": {"aws-chunked"}, "X-Amz-Decoded-Content-Length": {"66560"},
	}
	for name, value := range e.headers {
		r.Header.Set(name, value)
	}
	claim, err := sigv4.Parse(r, nil)
	if err != nil {
		t.Fatal(err)
	}
	chain, err := claim.Verify(r, nil, "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY", time.Date(2013, 5, 24, 0, 0, 0, 0, time.UTC))
	if err != nil {
		t.Fatal(err)
	}
	body, err := payload.Open(r.Header, raw, -1, claim.PayloadHash, chain)
	if err != nil {
		t.Fatal(err)
	}
	got, err := io.ReadAll(body)
	return string(got), err
}

func TestAmazonsExamplesOfSignedChunks(t *testing.T) {
	for i, e := range examples() {
		raw := e.body()
		if got, err := e.read(t, iotest.OneByteReader(strings.NewReader(raw))); err != nil || got != strings.Repeat("a", 66560) {
			t.Errorf("example %d: %d bytes, %v", i, len(got), err)
		}
		spoiled := map[string]string{
			"a changed byte":        strings.Replace(raw, "aaaa", "aaab", 1),
			"no last chunk":         raw[:strings.LastIndex(raw, "0;chunk")],
			"a cut-off chunk":       raw[:30_000],
			"a wrong last sign":     strings.Replace(raw, e.chunks[2], e.chunks[1], 1),
			"an undeclared trailer": raw[:len(raw)-2] + "x-amz-meta-late:1\r\n\r\n",
		}
		if e.trailer != "" {
			spoiled["no trailer"] = strings.Replace(raw, e.trailer, "", 1)
			spoiled["a wrong trailer sign"] = strings.Replace(raw, "d81f82fc", "00000000", 1)
		}
		for how, raw := range spoiled {
			if _, err := e.read(t, strings.NewReader(raw)); err == nil {
				t.Errorf("example %d was accepted with %s", i, how)
			}
		}
	}
}

// FuzzChunks checks that, however a body is framed, only the bytes with the declared checksum get through.
func FuzzChunks(f *testing.F) {
	f.Add("2\r\nhe\r\n3\r\nllo\r\n0\r\n\r\n")
	f.Add("5\r\nhello\r\n0\r\nx-amz-checksum-md5:AAAA\r\n\r\n")
	f.Fuzz(func(t *testing.T, raw string) {
		h := http.Header{"X-Amz-Checksum-Md5": {"XUFAKrxLKna5cZ2REBfFkg=="}}
		body, err := payload.Open(h, strings.NewReader(raw), -1, "STREAMING-UNSIGNED-PAYLOAD-TRAILER", nil)
		if err != nil {
			t.Fatal(err)
		}
		if got, err := io.ReadAll(body); err == nil && string(got) != "hello" {
			t.Fatalf("accepted %q", got)
		}
	})
}
