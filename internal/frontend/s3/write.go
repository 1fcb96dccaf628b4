package s3

import (
	"cmp"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/api/caller"
	"harborline.example/tidewater/internal/frontend/s3/fault"
	"harborline.example/tidewater/internal/frontend/s3/payload"
	"harborline.example/tidewater/internal/httpd/intake"
	"harborline.example/tidewater/internal/httpd/reply"
	"harborline.example/tidewater/internal/object"
)

// barrierKey is a setting that never has a value. Clearing it is a write that changes nothing.
const barrierKey = "barrier"

func (c *call) putObject() error {
	if c.r.Header.Get(headerCopySource) != "" {
		return c.copyObject()
	}
	body, err := c.body(intake.Upload{Bucket: c.bucket})
	if err != nil {
		return err
	}
	upload := api.Upload{Size: body.Size}
	upload.Tags, err = c.headerTags()
	if err != nil {
		return err
	}
	upload.ContentType, upload.Meta, err = c.meta()
	if err != nil {
		return err
	}
	rec, err := c.publishBody(upload, body)
	if err != nil {
		return err
	}
	if body.Checksum.Algorithm != "" {
		c.w.Header().Set(body.Checksum.Header(), body.Checksum.Value)
	}
	c.w.Header().Set("Etag", etag(rec.MD5, rec.Parts))
	return nil
}

// meta is the request's own headers, less the encoding that was only for the way here.
func (c *call) meta() (contentType string, meta map[string]string, err error) {
	h := maps.Clone(c.r.Header)
	encodings := strings.FieldsFunc(strings.Join(h.Values("Content-Encoding"), ","), func(r rune) bool { return r == ',' || r == ' ' })
	h["Content-Encoding"] = slices.DeleteFunc(encodings, func(e string) bool { return e == "aws-chunked" })
	if len(h["Content-Encoding"]) == 0 {
		h.Del("Content-Encoding")
	}
	if own, wasWrapped := unwrapCacheControl(h.Get("Cache-Control")); wasWrapped && own == "" {
		h.Del("Cache-Control")
	} else if wasWrapped {
		h.Set("Cache-Control", own)
	}
	contentType, meta, err = reply.Meta(h)
	if expires := h.Get("Expires"); expires != "" && err == nil {
		date, err := http.ParseTime(expires)
		if err != nil {
			return "", nil, fault.Bad("InvalidArgument", "Expires is not a date")
		}
		if meta == nil {
			meta = map[string]string{}
		}
		meta["expires"] = date.Format(http.TimeFormat)
	}
	return contentType, meta, err
}

// publishBody is publish for a checked body, whose failure keeps its S3 code whatever the publisher makes of it.
func (c *call) publishBody(upload api.Upload, body *payload.Body) (object.Record, error) {
	upload.Body = body
	upload.Waited = c.pass.Waited()
	rec, err := c.publish(upload)
	if err != nil && body.Err() != nil {
		err = body.Err()
	}
	return rec, err
}

// publish makes a version of the request's name, under the request's conditions as well as the upload's own OneOf.
func (c *call) publish(upload api.Upload) (rec object.Record, err error) {
	if upload.Size > object.MaxVersionBytes {
		return rec, reply.TooLarge()
	}
	upload.Name = c.name
	upload.Permit = c.permit
	upload.BeganUnixMs = cmp.Or(upload.BeganUnixMs, c.unixMsAt(c.began))
	own := upload.Condition.OneOf
	upload.Condition, err = c.condition(c.name, c.r.Header.Get("If-Match"))
	if err != nil {
		return rec, err
	}
	if upload.Condition.OneOf == nil {
		upload.Condition.OneOf = own
	} else if own != nil && !slices.Equal(own, upload.Condition.OneOf) {
		return rec, errPrecondition()
	}
	switch c.r.Header.Get("If-None-Match") {
	case "":
	case "*":
		upload.Condition.Absent = true
	default:
		return rec, fault.NotImplemented("If-None-Match on a write, other than *")
	}
	upload.Condition.Sender = c.turn
	if upload.Joined == nil {
		upload.Body = c.turn.Watch(upload.Body)
	}
	upload.Patience = c.turn.Patience()
	began := time.Now()
	rec, err = c.Publisher.Publish(c.ctx, upload)
	c.Tally.Write(err, time.Since(began))
	if err == nil {
		c.tellVersion(rec.Version)
	}
	return rec, err
}

func (c *call) isConditional() bool {
	return c.r.Header.Get("If-Match") != "" || c.r.Header.Get("If-None-Match") != ""
}

// condition turns If-Match, which names bytes, into a condition on the version, which the ledger can test.
func (c *call) condition(name object.Name, ifMatch string) (object.Condition, error) {
	if ifMatch == "" || ifMatch == "*" {
		return object.Condition{Present: ifMatch != ""}, nil
	}
	// The ETag may be of a version that was acknowledged at another box a moment ago.
	if err := c.catchUp(); err != nil {
		return object.Condition{}, err
	}
	switch rec, err := c.newestOrOrigins(name); {
	case err != nil:
		return object.Condition{}, err
	case rec.Version == 0 || rec.Deleted:
		return object.Condition{}, object.Refuse(object.NotFound, "there is no %s for If-Match to match", name)
	case !listsETag(ifMatch, etag(rec.MD5, rec.Parts)):
		return object.Condition{}, errPrecondition()
	default:
		return object.Condition{OneOf: []object.Version{rec.Version}}, nil
	}
}

// newestOrOrigins gives a name's newest record, or zero. If that is the origin's to say, it is fetched as for a read.
func (c *call) newestOrOrigins(name object.Name) (object.Record, error) {
	rec, known := c.Catalog.Newest(name)
	isPublishers := known && rec.Origin == nil
	if isPublishers || c.Catalog.Bucket(name.Bucket()).Origin == "" {
		return rec, nil
	}
	answer, err := c.Reader.Open(c.ctx, api.Query{Name: name, Peek: true, ForCondition: true, Proof: api.Proof{Grant: &c.grant}})
	if err != nil && object.AsRefusal(err).Reason == object.NotFound {
		return object.Record{}, nil
	}
	return answer.Record, err
}

// catchUp returns once this box has every record that was acknowledged before the call.
func (c *call) catchUp() error { return c.Settings.Set(caller.Itself(c.ctx), barrierKey, nil) }
