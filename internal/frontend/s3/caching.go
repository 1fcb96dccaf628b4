package s3

import (
	"encoding/base64"
	"strings"

	"harborline.example/tidewater/internal/auth/private"
	"harborline.example/tidewater/internal/object"
)

// A private answer must keep out of caches, whatever its publisher said. But a tool that changes one of an object's headers writes
// back all the rest as it read them. So a publisher is shown its own Cache-Control inside the box's, and a write takes it out again.
const wrappedCacheControl = private.CacheControl + ", tidewater-was="

// privateCacheControl is the header for an answer from a private bucket.
func (c *call) privateCacheControl(rec *object.Record) string {
	if !c.isPublishersRead() {
		return private.CacheControl
	}
	return wrappedCacheControl + `"` + base64.RawURLEncoding.EncodeToString([]byte(rec.Meta[object.MetaCacheControl])) + `"`
}

// unwrapCacheControl gives the publisher's own value, if the header is one that privateCacheControl made.
func unwrapCacheControl(header string) (own string, wasWrapped bool) {
	encoded, found := strings.CutPrefix(header, wrappedCacheControl)
	decoded, err := base64.RawURLEncoding.DecodeString(strings.Trim(encoded, `"`))
	return string(decoded), found && err == nil && isHeaderValue(string(decoded))
}
