// Package s3 is the door for S3 tools: path-style, with Signature V4, and versioning always on.
package s3

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/api/access"
	"harborline.example/tidewater/internal/api/reply"
	"harborline.example/tidewater/internal/frontend/s3/fault"
	"harborline.example/tidewater/internal/frontend/s3/parts"
	"harborline.example/tidewater/internal/frontend/s3/sigv4"
	"harborline.example/tidewater/internal/frontend/tally"
	"harborline.example/tidewater/internal/object"
)

// Config is what the door stands in front of.
type Config struct {
	Reader    api.Reader
	Publisher api.Publisher
	Catalog   api.Catalog
	// Settings holds the buckets that were made or deleted by name.
	Settings access.Settings
	Keyring  *access.Keyring
	Parts    *parts.Shelf
	Tally    *tally.Tally
}

// A Door serves the S3 interface.
type Door struct{ cfg Config }

// New makes a Door.
func New(cfg Config) *Door { return &Door{cfg} }

// A call is one request on its way through the door.
type call struct {
	Config
	w     http.ResponseWriter
	r     *http.Request
	ctx   context.Context
	query url.Values

	bucket string      // empty at the root
	name   object.Name // empty at the root or a bucket

	// Set once the signature has been checked.
	grant       access.Grant
	payloadHash string
	chain       *sigv4.Chain
}

type level uint8

const (
	atRoot level = iota
	atBucket
	atObject
)

// An operation is chosen by its level, its method, and a query parameter if it has one.
type operation struct {
	level     level
	method    string
	parameter string
	serve     func(*call) error
	// options are the other parameters that it understands.
	options string
	// public operations need no signature, as at the HTTP door.
	public bool
}

const readOptions = "versionId response-cache-control response-content-disposition response-content-encoding response-content-language response-content-type response-expires"

// operations is all of S3 that the door has. The first match is taken.
var operations = [...]operation{
	{atRoot, "GET", "", (*call).listBuckets, "prefix max-buckets continuation-token bucket-region", false},

	{atBucket, "GET", "location", (*call).bucketLocation, "", false},
	{atBucket, "GET", "versioning", (*call).bucketVersioning, "", false},
	{atBucket, "GET", "versions", (*call).listVersions, "prefix delimiter encoding-type max-keys key-marker version-id-marker", false},
	{atBucket, "GET", "uploads", (*call).listUploads, "prefix encoding-type max-uploads key-marker upload-id-marker", false},
	{atBucket, "GET", "", (*call).listObjects, "prefix delimiter encoding-type max-keys marker list-type start-after continuation-token fetch-owner", false},
	{atBucket, "HEAD", "", (*call).needBucket, "", false},
	{atBucket, "PUT", "versioning", (*call).enableVersioning, "", false},
	{atBucket, "PUT", "", (*call).createBucket, "", false},
	{atBucket, "POST", "delete", (*call).deleteObjects, "", false},
	{atBucket, "DELETE", "", (*call).deleteBucket, "", false},

	{atObject, "GET", "uploadId", (*call).listParts, "max-parts part-number-marker", false},
	{atObject, "GET", "tagging", (*call).noTags, "versionId", false},
	{atObject, "GET", "", (*call).getObject, readOptions, true},
	{atObject, "HEAD", "", (*call).getObject, readOptions, true},
	{atObject, "PUT", "uploadId", (*call).putPart, "partNumber", false},
	{atObject, "PUT", "", (*call).putObject, "", false},
	{atObject, "POST", "uploads", (*call).beginUpload, "", false},
	{atObject, "POST", "uploadId", (*call).completeUpload, "", false},
	{atObject, "DELETE", "uploadId", (*call).abortUpload, "", false},
	{atObject, "DELETE", "", (*call).deleteObject, "versionId", false},
}

func (d *Door) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.Header.Get("Origin") != "" {
		reply.AllowAnyOrigin(w.Header())
	}
	if r.Method == http.MethodOptions {
		reply.Preflight(w, r, "GET, HEAD, PUT, POST, DELETE, OPTIONS")
		return
	}
	c := &call{Config: d.cfg, w: w, r: r, ctx: r.Context()}
	if err := c.serve(); err != nil {
		c.refuse(err)
		reply.Linger(w, r)
	}
}

func (c *call) serve() (err error) {
	if c.query, err = url.ParseQuery(c.r.URL.RawQuery); err != nil {
		return fault.Bad("InvalidURI", "the query is malformed: %v", err)
	}
	at, err := c.parsePath()
	if err != nil {
		return err
	}
	op, err := c.choose(at)
	if err != nil {
		return err
	}
	if err := c.authenticate(op.public); err != nil {
		return err
	}
	if !op.public && at != atRoot {
		if err := c.grant.MayPublish(c.bucket); err != nil {
			return err
		}
	}
	return op.serve(c)
}

func (c *call) parsePath() (at level, err error) {
	path := strings.TrimPrefix(c.r.URL.Path, "/")
	if path == "" {
		return atRoot, nil
	}
	bucket, key, _ := strings.Cut(path, "/")
	if err := object.CheckBucket(bucket); err != nil {
		return 0, fault.Bad("InvalidBucketName", "%v (and requests must be path-style)", err)
	}
	if c.bucket = bucket; key == "" {
		return atBucket, nil
	}
	c.name, err = object.ParseName(path)
	return atObject, err
}

// choose refuses any parameter that it doesn't know. To overlook one would be
// to take PUT ?acl for a publish, or DELETE ?tagging for a deletion.
func (c *call) choose(at level) (operation, error) {
	i := slices.IndexFunc(operations[:], func(op operation) bool {
		return op.level == at && op.method == c.r.Method && (op.parameter == "" || c.query.Has(op.parameter))
	})
	if i < 0 {
		return operation{}, fault.NotImplemented("this " + c.r.Method + " request")
	}
	op := operations[i]
	for parameter := range c.query {
		signing := parameter == "x-id" || strings.HasPrefix(parameter, "X-Amz-") || parameter == "x-amz-checksum-mode"
		if parameter == "AWSAccessKeyId" || parameter == "Signature" || parameter == "Expires" {
			signing = true // sigv4 has better advice for these
		}
		if !signing && parameter != op.parameter && !slices.Contains(strings.Fields(op.options), parameter) {
			return op, fault.NotImplemented("?" + parameter + " here")
		}
	}
	// These ask for protection. It would be a lie to accept them.
	for header := range c.r.Header {
		if strings.HasPrefix(header, "X-Amz-Server-Side-Encryption") || strings.HasPrefix(header, "X-Amz-Object-Lock") || header == "X-Amz-Write-Offset-Bytes" {
			return op, fault.NotImplemented("the header " + header)
		}
	}
	return op, nil
}

func (c *call) authenticate(public bool) error {
	claim, err := sigv4.Parse(c.r, c.query)
	if err != nil || claim == nil && public {
		return err
	}
	if claim == nil {
		return fault.Denied("AccessDenied", "this request must be signed; make keys with: tidewater token create")
	}
	if !public {
		c.Catalog.Fresh(c.ctx) // after a start or a pause, hear of revoked keys first
	}
	secretKey, grant, err := c.Keyring.SecretKey(claim.AccessKey)
	if err != nil {
		if public && object.AsRefusal(err).Reason == object.Forbidden {
			return nil // an ordinary box can check no signature, and a read needs none
		}
		return err
	}
	if c.chain, err = claim.Verify(c.r, c.query, secretKey, time.Now()); err == nil {
		c.grant, c.payloadHash = grant, claim.PayloadHash
	}
	return err
}
