package origin

import (
	"bytes"
	"io"
	"regexp"
	"time"
)

// listingHeadBytes hold an XML document's declaration and first element.
const listingHeadBytes = 512

// storeDocument matches the start of an object store's listing, or of another of S3's own documents.
var storeDocument = regexp.MustCompile(`<(ListBucketResult|ListVersionsResult|EnumerationResults)\b|xmlns="http://(doc\.)?s3\.amazonaws\.com/`)

// mayBeListing reports whether a body is an object store's account of its bucket, or breaks off before that can be told.
// A listing names files that no page links to. Unless it is one, the body can still be read whole.
func (r *response) mayBeListing() bool {
	r.conn.SetReadDeadline(time.Now().Add(stepTime))
	head, err := io.ReadAll(io.LimitReader(r.Body, listingHeadBytes))
	r.Body = io.NopCloser(io.MultiReader(bytes.NewReader(head), r.Body))
	return err != nil || storeDocument.Match(head)
}
