package s3

import (
	"net/http"
	"slices"
	"strings"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/httpd/byterange"
	"harborline.example/tidewater/internal/object"
)

// downloadTools are in the User-Agent of programs that fetch one file by many ranges.
var downloadTools = []string{"aws-cli/", "aws-sdk-", "Boto", "rclone/", "MinIO"}

// boundDownload says which versions will do for one request of a download, in which stock tools ask for the size and then for ranges.
func (c *call) boundDownload(q *api.Query) {
	h := c.r.Header
	revalidates := h.Get("If-None-Match") != "" || h.Get("If-Modified-Since") != "" // and so has a whole version already
	switch {
	case !c.isPinned() && c.asksForLaterRange():
		q.MinPosition = c.Catalog.Position() // so nothing stands in, since the other ranges may be of the newest
	case q.Version == 0 && !c.pinsNewest():
		q.OnePartOfMany = !revalidates && (q.Peek || h.Get("Range") != "")
	}
}

// pinsNewest reports whether a read names the ETag of its name's newest version.
func (c *call) pinsNewest() bool {
	if !c.isPinned() || c.namesVersion() {
		return false
	}
	newest, _ := c.Catalog.Newest(c.name)
	tag := etag(newest.MD5, newest.Parts)
	return listsETag(c.r.Header.Get("If-Match"), tag) || c.r.Header.Get("If-Range") == tag
}

// isPinned reports whether a read says which version it wants a part of.
func (c *call) isPinned() bool {
	ifMatch := c.r.Header.Get("If-Match")
	return ifMatch != "" && ifMatch != "*" || c.r.Header.Get("If-Range") != "" || c.namesVersion()
}

// asksForLaterRange reports whether a read is for a range that, in some version, is not the first.
func (c *call) asksForLaterRange() bool {
	span, outcome := byterange.Select(c.r.Header.Get("Range"), object.MaxVersionBytes)
	return outcome == byterange.Partial && span.Offset > 0
}

// refuseUnpinnedRange ends a download in parts that a publish may have overtaken. Some tools send nothing that ties a part to the
// version which they began, so such a request is also a new reader's. No memory or clock at the box could tell the two apart.
func (c *call) refuseUnpinnedRange(answer *api.Answer) error {
	served := &answer.Record
	if !c.isUnpinnedLaterRange(served) || c.Catalog.Bucket(c.bucket).UnpinnedRanges {
		return nil
	}
	if !c.mayHaveHadOthers(served) && !answer.Stale && !c.isPublishersRead() {
		// The first part may have come from a box that is ahead of this one. A box that is cut off must go on serving, and says so.
		_, err := api.Confirm(c.ctx, c.Catalog)
		answer.Stale = err != nil
	}
	if !c.mayHaveHadOthers(served) {
		return nil
	}
	return object.Refuse(object.ConditionFailed, "%s has had other bytes, or may have, so this range could join two versions. Send If-Match or versionId, as newer tools do; "+
		"or download it in one request, as aws s3api get-object does; or accept the risk with: tidewater bucket %s --pinned-ranges=false", c.name, c.bucket)
}

// isUnpinnedLaterRange reports whether a tool asks for a part other than the first, and doesn't say of which version.
func (c *call) isUnpinnedLaterRange(served *object.Record) bool {
	isTool := c.signedInHeader || slices.ContainsFunc(downloadTools, func(tool string) bool { return strings.Contains(c.r.UserAgent(), tool) })
	if c.isPinned() || !isTool {
		return false
	}
	status, span := c.decide("", served)
	return status == http.StatusPartialContent && span.Offset > 0
}

func (c *call) namesVersion() bool {
	version, _ := parseVersionID(c.query.Get("versionId"))
	return version != 0
}

// mayHaveHadOthers reports whether a name may have had other bytes than those served. It counts
// a forgotten version only if the range could be of it.
func (c *call) mayHaveHadOthers(served *object.Record) bool {
	_, span := c.decide("", served)
	if c.Catalog.ForgottenSize(c.name) > span.Offset {
		return true
	}
	rec, isKept := c.Catalog.Newest(c.name)
	if !isKept || rec.Version < served.Version {
		rec = *served
	}
	for range maxVersionsSearched {
		if !rec.Deleted && (rec.Root != served.Root || rec.Size != served.Size) {
			return true
		}
		if rec.Previous == 0 {
			return false
		}
		rec, isKept = c.Catalog.At(c.name, rec.Previous)
		if !isKept {
			return true
		}
	}
	return true
}
