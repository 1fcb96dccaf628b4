package web_test

import (
	"compress/zlib"
	"strings"
	"testing"
)

func TestOnlyAPublishersEncodingOfNothingIsSaidToBeEmpty(t *testing.T) {
	const (
		gzipStart = "\x1f\x8b\x08\x00\x00\x00\x00\x00\x00\x03"
		gzipEmpty = gzipStart + "\x03\x00\x00\x00\x00\x00\x00\x00\x00\x00"
		gzipOfA   = gzipStart + "\x4b\x04\x00\x43\xbe\xb7\xe8\x01\x00\x00\x00"
		zstdEmpty = "\x28\xb5\x2f\xfd\x24\x00\x01\x00\x00\x99\xe9\xd8\x51"
		zstdOfA   = "\x28\xb5\x2f\xfd\x00\x58\x09\x00\x00a"
	)
	var zeros strings.Builder
	packer := zlib.NewWriter(&zeros)
	packer.Write(make([]byte, 65521)) // which have the checksum of nothing
	packer.Close()
	r := newSite(t)
	for _, c := range []struct{ encoding, body, want string }{
		{encoding: "gzip", body: gzipEmpty, want: "0"},
		{encoding: "gzip", body: gzipOfA},
		{encoding: "gzip", body: gzipOfA + gzipEmpty},
		{encoding: "br", body: "\x3b", want: "0"},
		{encoding: "br", body: "\x0b\x00\x80a\x03"},
		{encoding: "deflate", body: "\x78\x9c\x03\x00\x00\x00\x00\x01", want: "0"},
		{encoding: "deflate", body: "\x78\x9c\x4b\x04\x00\x00\x62\x00\x62"},
		{encoding: "deflate", body: "\x03\x00", want: "0"},
		{encoding: "deflate", body: zeros.String()},
		{encoding: "zstd", body: zstdEmpty, want: "0"},
		{encoding: "zstd", body: zstdOfA},
		{encoding: "zstd", body: zstdEmpty + zstdOfA},
	} {
		r.asAdmin("PUT", "/app/alerts", c.body, "Content-Encoding: "+c.encoding).want(201)
		got := r.get("/app/alerts", "Accept-Encoding: "+c.encoding).want(200).Header.Get("Tidewater-Decoded-Length")
		if got != c.want {
			t.Errorf("%q in %s has the length %q", c.body, c.encoding, got)
		}
	}
}
