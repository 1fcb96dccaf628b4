package s3

import (
	"encoding/hex"
	"encoding/xml"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"harborline.example/tidewater/internal/frontend/s3/fault"
	"harborline.example/tidewater/internal/frontend/s3/payload"
	"harborline.example/tidewater/internal/httpd/intake"
	"harborline.example/tidewater/internal/httpd/reply"
	"harborline.example/tidewater/internal/object"
)

const (
	namespace = "http://s3.amazonaws.com/doc/2006-03-01/"
	// maxDocumentBytes holds a request to delete 1,000 of the longest keys, or to join 10,000 parts.
	maxDocumentBytes = 2 << 20
	// maxRawBytes allows for the framing of an object sent in the smallest signed chunks.
	maxRawBytes = object.MaxVersionBytes + object.MaxVersionBytes/32
	// maxPage is S3's limit on a listing's page, and on one request's deletions.
	maxPage = 1000
	// beyondXML are the characters that a key may have and XML may not. The encoder would put another in their place, and so name another key.
	beyondXML = "\uFFFE\uFFFF"
)

// send answers with an XML document whose root element is named root.
func (c *call) send(root string, document any) error {
	if c.unlistable != nil {
		return c.unlistable
	}
	// What a GET has gathered may be newer than the key's revocation. A change that was made is always reported.
	if c.r.Method == http.MethodGet {
		err := c.Keyring.Recheck(c.grant)
		if err != nil {
			return err
		}
	}
	// As an attribute, the namespace is spelt on the root alone, as at Amazon. Some tools go by the text, and miss an element that repeats it.
	xmlns := xml.Attr{Name: xml.Name{Local: "xmlns"}, Value: namespace}
	return c.sendStatus(http.StatusOK, xml.StartElement{Name: xml.Name{Local: root}, Attr: []xml.Attr{xmlns}}, document)
}

func (c *call) sendStatus(status int, root xml.StartElement, document any) error {
	var text strings.Builder
	text.WriteString(xml.Header)
	if err := xml.NewEncoder(&text).EncodeElement(document, root); err != nil {
		return err
	}
	c.w.Header().Set("Content-Type", "application/xml")
	c.w.Header().Set("Content-Length", strconv.Itoa(text.Len()))
	c.w.WriteHeader(status)
	io.WriteString(c.w, text.String())
	return nil
}

func (c *call) refuse(err error) {
	f := fault.Of(err)
	if f.Status == http.StatusServiceUnavailable {
		reply.AskToRetry(c.w, object.AsRefusal(err))
	}
	c.sendStatus(f.Status, xml.StartElement{Name: xml.Name{Local: "Error"}}, struct {
		Code, Message, Resource string
		RequestID               string `xml:"RequestId"`
	}{Code: f.Code, Message: f.Message, Resource: c.r.URL.Path, RequestID: c.id})
}

// body opens the request's body, to be checked against its signature and checksums as it is read.
// It returns when that may be read. u says what will become of it.
func (c *call) body(u intake.Upload) (*payload.Body, error) {
	raw := new(struct{ io.Reader }) // there is no pass until the payload's headers have given its length
	body, err := payload.Open(c.r.Header, raw, c.r.ContentLength, c.payloadHash, c.chain)
	if err != nil {
		return nil, err
	}
	if body.Size > object.MaxVersionBytes {
		return nil, reply.TooLarge()
	}
	u.Size = body.Size
	if u.Bucket == "" {
		u.Size = -1 // a short document may have a whole object published
	}
	if err := c.admit(u); err != nil {
		return nil, err
	}
	raw.Reader = c.pass.Body(reply.Upload(c.w, c.r, maxRawBytes))
	body.AtEnd(c.recheck)
	return body, nil
}

// receive reads the request's XML document, all of it, since only the end proves it genuine.
func (c *call) receive(document any) error {
	body, err := c.body(intake.Upload{})
	if err != nil {
		return err
	}
	text, err := io.ReadAll(io.LimitReader(body, maxDocumentBytes+1))
	if err != nil {
		return err
	}
	if len(text) > maxDocumentBytes || xml.Unmarshal(text, document) != nil {
		return fault.Bad("MalformedXML", "the body is not the XML expected, or has over %d bytes", maxDocumentBytes)
	}
	return nil
}

// number reads a query parameter that is not negative.
func (c *call) number(parameter string, otherwise int) (int, error) {
	if !c.query.Has(parameter) {
		return otherwise, nil
	}
	const bits = 31 // so that any int holds it
	n, err := strconv.ParseUint(c.query.Get(parameter), 10, bits)
	if err != nil {
		return 0, fault.Bad("InvalidArgument", "%s must be a whole number", parameter)
	}
	return int(n), nil
}

// pageSize reads a parameter such as max-keys.
func (c *call) pageSize(parameter string) (int, error) {
	n, err := c.number(parameter, maxPage)
	return min(n, maxPage), err
}

// parseVersionID gives zero for an empty ID.
func parseVersionID(id string) (object.Version, error) {
	if id == "" {
		return 0, nil
	}
	v, err := strconv.ParseUint(id, 10, 64)
	if err != nil || v == 0 {
		return 0, fault.Bad("InvalidArgument", "a version ID is a positive integer, not %q", id)
	}
	return object.Version(v), nil
}

// tellVersion names the version that a request made or met, in both S3's way and ours.
func (c *call) tellVersion(v object.Version) {
	c.w.Header().Set("X-Amz-Version-Id", reply.Decimal(v))
	c.w.Header().Set(reply.HeaderVersion, reply.Decimal(v))
}

// etag is what S3 tools expect: the MD5 of the bytes, or of the parts' MD5s with their count.
func etag(md5 [16]byte, parts int) string {
	if parts == 0 {
		return `"` + hex.EncodeToString(md5[:]) + `"`
	}
	return `"` + hex.EncodeToString(md5[:]) + "-" + strconv.Itoa(parts) + `"`
}

// listsETag reports whether a header such as If-Match names an ETag. Tools often leave the quotes off.
func listsETag(header, etag string) bool {
	for item := range strings.SplitSeq(header, ",") {
		item = strings.TrimSpace(item)
		if item == "*" || strings.Trim(item, `"`) == strings.Trim(etag, `"`) {
			return true
		}
	}
	return false
}

// published is the second of a record's commit.
func published(rec *object.Record) time.Time { return time.Unix(rec.PublishedUnixMs/1000, 0).UTC() }

func stamp(t time.Time) string { return t.UTC().Format("2006-01-02T15:04:05.000Z") }
