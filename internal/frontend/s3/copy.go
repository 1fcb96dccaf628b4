package s3

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/api/caller"
	"harborline.example/tidewater/internal/frontend/s3/fault"
	"harborline.example/tidewater/internal/frontend/s3/parts"
	"harborline.example/tidewater/internal/httpd/intake"
	"harborline.example/tidewater/internal/httpd/reply"
	"harborline.example/tidewater/internal/object"
)

const headerCopySource = "X-Amz-Copy-Source"

type copyResult struct{ ETag, LastModified string }

// copyObject publishes the source's bytes afresh, so the copy has a floor of its own.
func (c *call) copyObject() error {
	from, err := c.openSource(intake.Upload{Bucket: c.bucket})
	if err != nil {
		return err
	}
	defer from.Close()
	upload := api.CopyOf(&from.Record, from)
	upload.ContentType = from.Record.Type()       // which the new key might not imply
	upload.BeganUnixMs = from.Record.DateUnixMs() // which is its date until the ledger has format 5
	upload.Copied = &object.Source{}
	if from.ofNewest {
		upload.Copied = &object.Source{Name: from.Record.Name, Version: from.Record.Version}
	}
	replaceTags := c.r.Header.Get("X-Amz-Tagging-Directive") == "REPLACE"
	replaceMeta := c.r.Header.Get("X-Amz-Metadata-Directive") == "REPLACE"
	ontoItself := from.Record.Name == c.name && from.ofNewest
	if ontoItself && !replaceMeta && !replaceTags {
		return fault.Bad("InvalidRequest", "this would copy an object onto itself, and change nothing")
	}
	if replaceMeta {
		upload.ContentType, upload.Meta, err = c.meta()
		if err != nil {
			return err
		}
	}
	if replaceTags {
		upload.Tags, err = c.headerTags()
	} else {
		upload.Tags, err = c.sourceTags(&from.Record)
	}
	if err != nil {
		return err
	}
	if ontoItself {
		upload.Condition.OneOf = []object.Version{from.Record.Version} // or it would undo a write that came meanwhile
	}
	if ontoItself && !replaceTags {
		c.ctx = caller.BasedOn(c.ctx, object.Basis{Setting: from.Record.TagsKey()}, func() error {
			if c.tagsOf(&from.Record) != upload.Tags {
				return object.Refuse(object.NotNow, "%s was tagged while it was being copied onto itself, so the copy had no effect; try again", c.name)
			}
			return nil
		})
	}
	rec, err := c.publish(upload)
	if err != nil && ontoItself && object.AsRefusal(err).Reason == object.ConditionFailed && !c.isConditional() {
		return object.Refuse(object.NotNow, "%s was written while it was being copied onto itself, so the copy had no effect; try again", c.name)
	}
	if err != nil {
		return err
	}
	return c.send("CopyObjectResult", copyResult{etag(rec.MD5, rec.Parts), stamp(modified(&rec))})
}

// sourceTags gives the tags of a copy's source, unless it has some that the key may not see.
func (c *call) sourceTags(rec *object.Record) (string, error) {
	tags := c.tagsOf(rec)
	if tags != "" && c.grant.MayPublish(rec.Name.Bucket()) != nil {
		return "", fault.Denied("AccessDenied", "the source's tags are for its own publishers; send x-amz-tagging-directive: REPLACE")
	}
	return tags, nil
}

// openSource reads what x-amz-copy-source names. Any bucket that the key may read will do.
// It returns when the copy may go ahead. u says what will become of it.
func (c *call) openSource(u intake.Upload) (*source, error) {
	escaped, versionID, namesVersion := strings.Cut(c.r.Header.Get(headerCopySource), "?versionId=")
	if namesVersion && versionID == "" {
		return nil, fault.Bad("InvalidArgument", "the versionId in x-amz-copy-source is empty")
	}
	path, err := url.QueryUnescape(escaped) // as at Amazon, "+" is a space
	if err != nil {
		return nil, fault.Bad("InvalidArgument", "x-amz-copy-source must be a URL-encoded bucket/key")
	}
	for _, header := range [...]string{headerCopySource + "-If-Modified-Since", headerCopySource + "-If-Unmodified-Since"} {
		if _, err := http.ParseTime(c.r.Header.Get(header)); err != nil && c.r.Header.Get(header) != "" {
			return nil, fault.Bad("InvalidArgument", "%s is not a date", header)
		}
	}
	q := api.Query{Span: func(rec object.Record) object.Span {
		_, span := c.decideCopy(&rec)
		return span
	}}
	q.Name, err = object.ParseName(strings.TrimPrefix(path, "/"))
	if err != nil {
		return nil, err
	}
	q.Version, err = parseVersionID(versionID)
	if err != nil {
		return nil, err
	}
	u.Size = c.sizeOfCopy(q)
	if err := c.admit(u); err != nil {
		return nil, err
	}
	answer, err := c.openCurrent(q) // a copy of a stale read would be kept. That goes for an older version's tags too.
	if err != nil {
		return nil, err
	}
	from := &source{Stream: api.Stream{Answer: answer}, ofNewest: q.Version == 0}
	if err := c.refuseLaterSource(&answer.Record); err != nil {
		from.Close()
		return nil, err
	}
	switch status, _ := c.decideCopy(&answer.Record); status {
	case http.StatusPreconditionFailed, http.StatusNotModified:
		return nil, errPrecondition()
	case http.StatusRequestedRangeNotSatisfiable:
		return nil, fault.Bad("InvalidArgument", "x-amz-copy-source-range must be bytes=FIRST-LAST, within the source's %d bytes", answer.Record.Size)
	}
	c.w.Header().Set(headerCopySource+"-Version-Id", reply.Decimal(answer.Record.Version))
	return from, nil
}

// refuseLaterSource refuses a version that may have been written after the copy's client left.
// Nobody asked for a copy of that one, and its publisher may mean it to stay private.
func (c *call) refuseLaterSource(rec *object.Record) error {
	client, _ := caller.Of(c.ctx)
	if rec.Version <= client.FenceAt(c.Catalog.Position()).Position {
		return nil
	}
	return object.Refuse(object.NotNow, "%s was written while this copy was held up, so the copy had no effect; try again", rec.Name)
}

// sizeOfCopy is -1 unless this box knows the source, and the key may read it. It opens nothing, since the copy may have to wait.
func (c *call) sizeOfCopy(q api.Query) int64 {
	rec, known := c.Catalog.Newest(q.Name)
	if q.Version != 0 {
		rec, known = c.Catalog.At(q.Name, q.Version)
	}
	settings := c.Catalog.Bucket(q.Name.Bucket())
	isSecret := settings.IsPrivate(q.Name) && c.grant.MayPublish(q.Name.Bucket()) != nil
	if !known || rec.Deleted || isSecret {
		return -1
	}
	return q.Span(rec).Length
}

// decideCopy is decide for a copy's source. A reader can see that it got less than its range, but a part would be kept. So the range must be exact.
func (c *call) decideCopy(rec *object.Record) (status int, span object.Span) {
	status, span = c.decide(headerCopySource+"-", rec)
	asked := c.r.Header.Get(headerCopySource + "-Range")
	if status < http.StatusMultipleChoices && asked != "" && asked != fmt.Sprintf("bytes=%d-%d", span.Offset, span.End()-1) {
		return http.StatusRequestedRangeNotSatisfiable, object.Span{}
	}
	return status, span
}

// A source is an answer's bytes as an io.Reader.
type source struct {
	api.Stream
	// ofNewest says that the request named no version.
	ofNewest bool
}

// ofPart is what a part that is copied from the source remembers of it.
func (from *source) ofPart() parts.Source {
	rec := &from.Record
	source := parts.Source{DateUnixMs: rec.DateUnixMs(), Root: rec.Root, Size: rec.Size, IsUnvetted: rec.IsUnvetted(), Offset: from.Span.Offset}
	if from.ofNewest {
		source.Name = rec.Name
		source.Version = rec.Version
		source.Previous = rec.Previous
	}
	return source
}
