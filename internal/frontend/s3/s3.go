// Package s3 is the door for S3 tools: path-style, with Signature V4, and versioning always on.
package s3

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/api/access"
	"harborline.example/tidewater/internal/api/private"
	"harborline.example/tidewater/internal/api/reply"
	"harborline.example/tidewater/internal/api/writes"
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
type Door struct {
	cfg    Config
	writes writes.Queue
}

// New makes a Door.
func New(cfg Config) *Door { return &Door{cfg: cfg} }

// A call is one request on its way through the door.
type call struct {
	Config
	w     http.ResponseWriter
	r     *http.Request
	ctx   context.Context
	query url.Values
	// turn is set for a request that may change its object.
	turn *writes.Turn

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
	// options are the other parameters that it understands, and headers the conditions and x-amz- headers.
	options, headers string
	// public operations need no signature, unless the Reader finds that the bucket is private.
	public bool
}

const readOptions = private.Parameter + " versionId response-cache-control response-content-disposition response-content-encoding response-content-language response-content-type response-expires"

// operations is all of S3 that the door has. The first match is taken.
var operations = [...]operation{
	{atRoot, "GET", "", (*call).listBuckets, "prefix max-buckets continuation-token bucket-region=tidewater", "", false},

	{atBucket, "GET", "location", (*call).bucketLocation, "", "", false},
	{atBucket, "GET", "versioning", (*call).bucketVersioning, "", "", false},
	{atBucket, "GET", "versions", (*call).listVersions, "prefix delimiter encoding-type=url max-keys key-marker version-id-marker", "", false},
	{atBucket, "GET", "uploads", (*call).listUploads, "prefix encoding-type=url max-uploads key-marker upload-id-marker", "", false},
	{atBucket, "GET", "", (*call).listObjects, "prefix delimiter encoding-type=url max-keys marker list-type=2,1 start-after continuation-token fetch-owner", "", false},
	{atBucket, "HEAD", "", (*call).needBucket, "", "", false},
	{atBucket, "PUT", "versioning", (*call).enableVersioning, "", "", false},
	{atBucket, "PUT", "", (*call).createBucket, "", bucketHeaders, false},
	{atBucket, "POST", "delete", (*call).deleteObjects, "", "", false},
	{atBucket, "DELETE", "", (*call).deleteBucket, "", "", false},

	{atObject, "GET", "uploadId", (*call).listParts, "max-parts part-number-marker", "", false},
	{atObject, "GET", "tagging", (*call).noTags, "versionId", "", false},
	{atObject, "GET", "", (*call).getObject, readOptions, readHeaders, true},
	{atObject, "HEAD", "", (*call).getObject, readOptions, readHeaders, true},
	{atObject, "PUT", "uploadId", (*call).putPart, "partNumber", sourceHeaders + "X-Amz-Copy-Source-Range", false},
	{atObject, "PUT", "", (*call).putObject, "", objectHeaders + ifHeaders + copyHeaders, false},
	{atObject, "POST", "uploads", (*call).beginUpload, "", objectHeaders + "X-Amz-Metadata-Directive X-Amz-Tagging-Directive", false},
	{atObject, "POST", "uploadId", (*call).completeUpload, "", ifHeaders + "X-Amz-Mp-Object-Size", false},
	{atObject, "DELETE", "uploadId", (*call).abortUpload, "", "", false},
	{atObject, "DELETE", "", (*call).deleteObject, "versionId", "If-Match", false},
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
	if err := c.serve(&d.writes); err != nil {
		c.refuse(err)
		reply.Linger(w, r)
	}
}

func (c *call) serve(queue *writes.Queue) (err error) {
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
	if op.method != http.MethodGet && op.method != http.MethodHead {
		c.ctx = context.WithoutCancel(c.ctx) // a client may send a whole request, and leave
		if at == atObject && (op.parameter == "" || op.method == http.MethodPost) {
			c.turn = queue.Join(c.r.Context(), c.name)
			defer c.turn.Done()
		}
	}
	if err := c.authenticate(op.public); err != nil {
		return err
	}
	if !op.public {
		api.ClientOf(c.ctx).Vouch()
	}
	if err := c.understand(op); err != nil {
		return err
	}
	if !op.public && at != atRoot {
		if err := c.grant.MayPublish(c.bucket); err != nil {
			return err
		}
	}
	if err := c.checkACL(); err != nil {
		return err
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

func (c *call) choose(at level) (operation, error) {
	i := slices.IndexFunc(operations[:], func(op operation) bool {
		return op.level == at && op.method == c.r.Method && (op.parameter == "" || c.query.Has(op.parameter))
	})
	if i < 0 {
		return operation{}, fault.NotImplemented("this " + c.r.Method + " request")
	}
	return operations[i], nil
}

func (c *call) authenticate(public bool) error {
	if public && c.bearer() != "" {
		return nil // the Reader checks it, if the bucket is private
	}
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
			return nil // an ordinary box can check no signature, and a public read needs none
		}
		return err
	}
	if c.chain, err = claim.Verify(c.r, c.query, secretKey, c.Catalog.Now()); err == nil {
		c.grant, c.payloadHash = grant, claim.PayloadHash
	} else if _, current := c.Catalog.Date(); !current {
		if _, ifOnTime := claim.Verify(c.r, c.query, secretKey, claim.SignedAt()); ifOnTime == nil {
			return api.ErrUndated
		}
	}
	return err
}

// bearer is the Authorization header, if it has a token in place of a signature.
func (c *call) bearer() string {
	if header := c.r.Header.Get("Authorization"); strings.HasPrefix(header, "Bearer ") {
		return header
	}
	return ""
}

// permit is the last step before a request changes anything.
func (c *call) permit() error {
	if c.turn != nil {
		if err := c.turn.Await(); err != nil {
			return err
		}
	}
	return c.recheck()
}

// recheck refuses a request whose key has been revoked since it began.
func (c *call) recheck() error {
	c.Catalog.Fresh(c.ctx)
	if err := c.checkACL(); err != nil {
		return err
	}
	return c.Keyring.Recheck(c.grant)
}
