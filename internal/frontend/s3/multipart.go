package s3

import (
	"cmp"
	"io"
	"net/http"
	"strings"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/frontend/s3/fault"
	"harborline.example/tidewater/internal/frontend/s3/parts"
	"harborline.example/tidewater/internal/frontend/s3/payload"
	"harborline.example/tidewater/internal/httpd/intake"
)

func (c *call) beginUpload() (err error) {
	algorithm := c.r.Header.Get("X-Amz-Checksum-Algorithm")
	plan := parts.Plan{Token: c.grant.ID, Name: c.name, FullChecksum: c.r.Header.Get("X-Amz-Checksum-Type") == "FULL_OBJECT" || algorithm == "CRC64NVME"}
	plan.Since = c.Catalog.Position()
	plan.ContentType, plan.Meta, err = c.meta()
	if err != nil {
		return err
	}
	plan.Tags, err = c.headerTags()
	if err != nil {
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
	}{Bucket: c.bucket, Key: c.name.Key(), UploadID: id})
}

func (c *call) putPart() error {
	number, err := c.number("partNumber", 0)
	if err != nil || number < 1 || number > parts.MaxNumber {
		return fault.Bad("InvalidArgument", "partNumber must be from 1 to %d", parts.MaxNumber)
	}
	if err := c.confirmKeyFor(c.query.Get("uploadId")); err != nil {
		return err
	}
	kept := intake.Upload{Bucket: c.bucket, PartsBytes: c.Parts.BytesBeside(c.bucket, c.query.Get("uploadId"), number)}
	put := func(size int64, body io.Reader, checksum *payload.Checksum, source parts.Source) (parts.Part, error) {
		return c.Parts.Put(c.ctx, c.name, c.query.Get("uploadId"), parts.Part{Number: number, Size: size, Source: source}, body, checksum)
	}
	if c.r.Header.Get(headerCopySource) != "" {
		from, err := c.openSource(kept)
		if err != nil {
			return err
		}
		defer from.Close()
		part, err := put(from.Span.Length, from, &payload.Checksum{}, from.ofPart())
		if err != nil {
			return err
		}
		return c.send("CopyPartResult", copyResult{etag(part.MD5, 0), stamp(part.At)})
	}
	body, err := c.body(kept)
	if err != nil {
		return err
	}
	if body.Size < 0 {
		return fault.New(http.StatusLengthRequired, "MissingContentLength", "a part must say how long it is")
	}
	part, err := put(body.Size, body, &body.Checksum, parts.Source{})
	if err != nil {
		return cmp.Or(body.Err(), err) // which keeps its S3 code, whatever the publisher makes of it
	}
	if part.Checksum.Algorithm != "" {
		c.w.Header().Set(part.Checksum.Header(), part.Checksum.Value)
	}
	c.w.Header().Set("Etag", etag(part.MD5, 0))
	return nil
}

// abortUpload asks the ledger even about an upload that only this box has, since a box that is cut off may not know that the key was revoked.
func (c *call) abortUpload() error {
	id := c.query.Get("uploadId")
	err := c.Parts.Finish(c.name, id, func(plan *parts.Plan, _ map[int]parts.Part) error {
		if err := c.dispelDoubt(plan); err != nil {
			return err
		}
		_, err := c.Parts.GiveUpStaging(c.ctx, c.name, id)
		return err
	})
	if err == nil || fault.Of(err).Status != http.StatusNotFound {
		return c.noContent(err)
	}
	if wasOpen, refusal := c.Parts.GiveUpStaging(c.ctx, c.name, id); wasOpen || refusal != nil {
		return c.noContent(refusal)
	}
	return err
}

// confirmKeyFor makes sure of a key that would replace the parts of another's upload, which no entry in the ledger tests.
func (c *call) confirmKeyFor(id string) error {
	if began := c.Parts.TokenOf(id); began == "" || began == c.grant.ID {
		return nil
	}
	if _, err := api.Confirm(c.ctx, c.Catalog); err != nil {
		return err
	}
	return c.Keyring.Recheck(c.grant)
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
	result.MaxParts, err = c.pageSize("max-parts")
	if err != nil {
		return err
	}
	result.PartNumberMarker, err = c.number("part-number-marker", 0)
	if err != nil {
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
		result.Part = append(result.Part, listedPart{
			PartNumber:   part.Number,
			ETag:         etag(part.MD5, 0),
			LastModified: stamp(part.At),
			Size:         part.Size,
		})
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
		Delimiter, EncodingType                  string `xml:",omitempty"`
		MaxUploads                               int
		IsTruncated                              bool
		Upload                                   []listedUpload
		CommonPrefixes                           []struct{ Prefix string }
	}{Bucket: c.bucket, EncodingType: c.query.Get("encoding-type")}
	result.MaxUploads, err = c.pageSize("max-uploads")
	if err != nil {
		return err
	}
	afterKey := c.query.Get("key-marker")
	afterID := c.query.Get("upload-id-marker")
	prefix := c.query.Get("prefix")
	delimiter := c.query.Get("delimiter")
	result.Prefix = c.echo(prefix)
	result.Delimiter = c.echo(delimiter)
	result.KeyMarker = c.echo(afterKey)
	result.UploadIDMarker = afterID
	for _, plan := range c.Parts.Plans() {
		if plan.Name.Bucket() != c.bucket || !strings.HasPrefix(plan.Name.Key(), prefix) {
			continue
		}
		key, isFolder := folderOf(plan.Name.Key(), prefix, delimiter)
		laterOfSameKey := !isFolder && key == afterKey && afterID != "" && plan.ID > afterID
		if key <= afterKey && !laterOfSameKey {
			continue
		}
		if len(result.Upload)+len(result.CommonPrefixes) == result.MaxUploads {
			result.IsTruncated = result.MaxUploads > 0
			break
		}
		result.NextKeyMarker = c.encode(key)
		if isFolder {
			result.CommonPrefixes = append(result.CommonPrefixes, struct{ Prefix string }{c.encode(key)})
			result.NextUploadIDMarker = ""
			afterKey = key
			continue
		}
		result.Upload = append(result.Upload, listedUpload{Key: c.encode(key), Initiated: stamp(plan.Began), UploadID: plan.ID})
		result.NextUploadIDMarker = plan.ID
	}
	return c.send("ListMultipartUploadsResult", result)
}
