package s3

import (
	"io"
	"net/http"
	"strings"

	"harborline.example/tidewater/internal/frontend/s3/fault"
	"harborline.example/tidewater/internal/frontend/s3/parts"
	"harborline.example/tidewater/internal/frontend/s3/payload"
)

func (c *call) beginUpload() (err error) {
	algorithm := c.r.Header.Get("X-Amz-Checksum-Algorithm")
	plan := parts.Plan{Name: c.name, FullChecksum: c.r.Header.Get("X-Amz-Checksum-Type") == "FULL_OBJECT" || algorithm == "CRC64NVME"}
	if plan.ContentType, plan.Meta, err = c.meta(); err != nil {
		return err
	}
	if plan.Tags, err = c.headerTags(); err != nil {
		return err
	}
	id, err := c.Parts.Begin(plan)
	if err != nil {
		return err
	}
	if algorithm != "" {
		c.w.Header().Set("X-Amz-Checksum-Algorithm", algorithm)
	}
	return c.send("InitiateMultipartUploadResult", struct {
		Bucket, Key string
		UploadID    string `xml:"UploadId"`
	}{c.bucket, c.name.Key(), id})
}

func (c *call) putPart() error {
	number, err := c.number("partNumber", 0)
	if err != nil || number < 1 || number > parts.MaxNumber {
		return fault.Bad("InvalidArgument", "partNumber must be from 1 to %d", parts.MaxNumber)
	}
	put := func(size int64, body io.Reader, checksum *payload.Checksum) (parts.Part, error) {
		return c.Parts.Put(c.name, c.query.Get("uploadId"), number, size, body, checksum)
	}
	if c.r.Header.Get(headerCopySource) != "" {
		from, err := c.openSource()
		if err != nil {
			return err
		}
		defer from.close()
		part, err := put(from.Span.Length, from, &payload.Checksum{})
		if err != nil {
			return err
		}
		return c.send("CopyPartResult", copyResult{etag(part.MD5, 0), stamp(part.At)})
	}
	body, err := c.body()
	if err != nil {
		return err
	}
	if body.Size < 0 {
		return fault.New(http.StatusLengthRequired, "MissingContentLength", "a part must say how long it is")
	}
	part, err := put(body.Size, body, &body.Checksum)
	if err != nil {
		return err
	}
	if part.Checksum.Algorithm != "" {
		c.w.Header().Set(part.Checksum.Header(), part.Checksum.Value)
	}
	c.w.Header().Set("Etag", etag(part.MD5, 0))
	return nil
}

func (c *call) abortUpload() error {
	return c.noContent(c.Parts.Abort(c.name, c.query.Get("uploadId")))
}

func (c *call) listParts() error {
	type listedPart struct {
		PartNumber         int
		ETag, LastModified string
		Size               int64
	}
	result := struct {
		Bucket, Key                                      string
		UploadID                                         string `xml:"UploadId"`
		PartNumberMarker, NextPartNumberMarker, MaxParts int
		IsTruncated                                      bool
		Part                                             []listedPart
	}{Bucket: c.bucket, Key: c.name.Key(), UploadID: c.query.Get("uploadId")}
	all, err := c.Parts.Parts(c.name, result.UploadID)
	if err != nil {
		return err
	}
	if result.MaxParts, err = c.pageSize("max-parts"); err != nil {
		return err
	}
	if result.PartNumberMarker, err = c.number("part-number-marker", 0); err != nil {
		return err
	}
	for _, part := range all {
		if part.Number <= result.PartNumberMarker {
			continue
		}
		if len(result.Part) == result.MaxParts {
			result.IsTruncated = result.MaxParts > 0 // or a pager would ask for the same nothing for ever
			break
		}
		result.Part = append(result.Part, listedPart{part.Number, etag(part.MD5, 0), stamp(part.At), part.Size})
		result.NextPartNumberMarker = part.Number
	}
	return c.send("ListPartsResult", result)
}

func (c *call) listUploads() (err error) {
	type listedUpload struct {
		Key, Initiated string
		UploadID       string `xml:"UploadId"`
	}
	result := struct {
		Bucket, Prefix, KeyMarker, NextKeyMarker string
		UploadIDMarker                           string `xml:"UploadIdMarker"`
		NextUploadIDMarker                       string `xml:"NextUploadIdMarker"`
		EncodingType                             string `xml:",omitempty"`
		MaxUploads                               int
		IsTruncated                              bool
		Upload                                   []listedUpload
	}{Bucket: c.bucket, EncodingType: c.query.Get("encoding-type")}
	if result.MaxUploads, err = c.pageSize("max-uploads"); err != nil {
		return err
	}
	afterKey, afterID := c.query.Get("key-marker"), c.query.Get("upload-id-marker")
	result.Prefix, result.KeyMarker, result.UploadIDMarker = c.encode(c.query.Get("prefix")), c.encode(afterKey), afterID
	for _, plan := range c.Parts.Plans() {
		key := plan.Name.Key()
		after := key > afterKey || key == afterKey && afterID != "" && plan.ID > afterID
		if plan.Name.Bucket() != c.bucket || !strings.HasPrefix(key, c.query.Get("prefix")) || !after {
			continue
		}
		if len(result.Upload) == result.MaxUploads {
			result.IsTruncated = result.MaxUploads > 0
			break
		}
		result.Upload = append(result.Upload, listedUpload{c.encode(key), stamp(plan.Began), plan.ID})
		result.NextKeyMarker, result.NextUploadIDMarker = c.encode(key), plan.ID
	}
	return c.send("ListMultipartUploadsResult", result)
}
