package s3

import (
	"net/http"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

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
	ifMatch := c.r.Header.Get("If-Match")
	isPinned := ifMatch != "" && ifMatch != "*" || c.r.Header.Get("If-Range") != "" || c.namesVersion()
	if isPinned || !c.signedInHeader {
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
