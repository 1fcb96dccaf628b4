package s3

import (
	"net/http"

	"harborline.example/tidewater/internal/object"
)

// refuseUnpinnedRange ends a download in parts that a publish may have overtaken. Some tools send nothing that ties a part to the
// version which they began, so such a request is also a new reader's. No memory at the box could tell the two apart.
func (c *call) refuseUnpinnedRange(served *object.Record) error {
	ifMatch := c.r.Header.Get("If-Match")
	isPinned := ifMatch != "" && ifMatch != "*" || c.r.Header.Get("If-Range") != "" || c.query.Has("versionId")
	if isPinned || !c.signedInHeader {
		return nil
	}
	status, span := c.decide("", served)
	if status != http.StatusPartialContent || span.Offset == 0 {
		return nil
	}
	newest, _ := c.Catalog.Newest(c.name)
	if newest.Version < served.Version { // which the box was lent
		newest = *served
	}
	switch {
	case newest.Previous != 0 && c.Catalog.Bucket(c.bucket).PinnedRanges:
		return object.Refuse(object.ConditionFailed, "%s has had other versions, and its bucket pins ranges: send If-Match or versionId with this one", c.name)
	case c.Catalog.IsRecent(newest, newest.RangeWindow()):
		return object.Refuse(object.ConditionFailed, "%s has just been replaced, so this range may be meant for another version; begin again in 8 s, or send If-Match", c.name)
	}
	return nil
}
