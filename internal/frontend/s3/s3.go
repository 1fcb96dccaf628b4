// Package s3 is the frontend for S3 tools: path-style, with Signature V4, and versioning always on.
package s3

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/api/writes"
	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/frontend/resolve"
	"harborline.example/tidewater/internal/frontend/s3/fault"
	"harborline.example/tidewater/internal/frontend/s3/parts"
	"harborline.example/tidewater/internal/frontend/s3/sigv4"
	"harborline.example/tidewater/internal/httpd/intake"
	"harborline.example/tidewater/internal/httpd/reply"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/observe/tally"
)

// Config is what the frontend stands in front of.
type Config struct {
	Reader    api.Reader
	Publisher api.Publisher
	Catalog   api.Catalog
	// Settings holds the buckets that were made or deleted by name.
	Settings access.Settings
	Buckets  Buckets
	Keyring  *access.Keyring
	Parts    *parts.Store
	Tally    *tally.Tally
	// TrustedHolders may be nil.
	TrustedHolders api.TrustedHolders
	// Uploads admits every write. It may be nil.
	Uploads *intake.Door
	// Writes is shared by the box's ports, since a client may use both. If it is nil, the frontend has one of its own.
	Writes *writes.Queue
}

// A Frontend serves the S3 interface.
type Frontend struct {
	cfg Config
	// repeating has a token for each version that a deletion is publishing again.
	repeating   chan struct{}
	staleStarts *staleStarts
}

// New makes a Frontend.
func New(cfg Config) *Frontend {
	cfg.Writes = cmp.Or(cfg.Writes, writes.New(cfg.Catalog))
	return &Frontend{cfg: cfg, repeating: make(chan struct{}, maxRepeating), staleStarts: newStaleStarts()}
}

// A call is one request on its way through the frontend.
type call struct {
	Config
	w     http.ResponseWriter
	r     *http.Request
	ctx   context.Context
	query url.Values
	began time.Time
	// id is for the client to quote.
	id string
	// turn is set for a request that may change its object.
	turn *writes.Turn
	// These are the Frontend's.
	repeating   chan struct{}
	staleStarts *staleStarts

	bucket string      // empty at the root
	name   object.Name // empty at the root or a bucket

	// signedInHeader marks a tool that has a key of its own, unlike a reader with a presigned URL. accessKey is the one that
	// the request claims. Both are set even at an ordinary box, which can't check them.
	signedInHeader bool
	accessKey      string

	// Set once the signature has been checked.
	grant       access.Grant
	payloadHash string
	chain       *sigv4.Chain
	// pass is set once the request has been admitted.
	pass *intake.Pass
	// unlistable is why the listing that is being made can't be sent.
	unlistable error
	// resolved is what the request is of. excerpt is what Catalog is a view of, or nil.
	resolved resolve.Result
	excerpt  *object.Excerpt
}

func (fe *Frontend) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	c := &call{Config: fe.cfg, w: w, r: r, ctx: r.Context(), began: time.Now(), id: fmt.Sprintf("%016X", rand.Uint64())}
	c.repeating = fe.repeating
	c.staleStarts = fe.staleStarts
	w.Header().Set("X-Amz-Request-Id", c.id)
	w.Header().Set("Date", c.Catalog.Now().UTC().Format(http.TimeFormat)) // Amazon's SDKs sign by it
	w.Header().Set("Cache-Control", "no-store")                           // an object's answer has its own
	if err := c.serveByOneView(); err != nil {
		c.refuse(err)
		reply.Linger(w, r, err)
	}
}

// BucketOf is the bucket that a request names, for the port's counts.
func (*Frontend) BucketOf(r *http.Request) string { return bucketOf(r) }

func bucketOf(r *http.Request) string {
	return object.Name(strings.TrimPrefix(r.URL.Path, "/")).Bucket()
}

func (c *call) serve() (err error) {
	if err := api.AwaitSettings(c.ctx, c.Catalog); err != nil {
		reply.CORS(c.w.Header().Set, nil, c.r.Header.Get("Origin"), c.r.Method)
		return err
	}
	c.resolved = c.resolve()
	rules := c.resolved.Settings.CORS
	if c.r.Method == http.MethodOptions {
		return reply.Preflight(c.w, c.r, "GET, HEAD, PUT, POST, DELETE, OPTIONS", rules)
	}
	reply.CORS(c.w.Header().Set, rules, c.r.Header.Get("Origin"), c.r.Method)
	c.query, err = url.ParseQuery(c.r.URL.RawQuery)
	if err != nil {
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
	if !op.isRead() && op.changesObject() {
		c.turn = c.Writes.Join(c.r.Context(), c.name)
		defer c.turn.Done()
	}
	if err := c.authenticate(op.public()); err != nil {
		return err
	}
	if !op.isRead() { // a client may send a whole request, and leave
		c.ctx = context.WithoutCancel(api.OnBehalf(c.r.Context(), c.Keyring, c.grant))
	}
	if op.isRead() && c.grant.ID != "" {
		reply.Signed(c.w)
	}
	if err := c.takeHeadersFromQuery(op); err != nil {
		return err
	}
	if err := c.understand(op); err != nil {
		return err
	}
	defer func() { c.pass.Leave() }()
	if !op.public() && at != atRoot {
		if err := c.enter(op); err != nil {
			return err
		}
	}
	if op.isRead() && !op.public() && at != atRoot {
		if err := api.ConfirmHost(c.ctx, c.Catalog, c.r.Host, c.bucket); err != nil {
			return err
		}
	}
	if err := c.needBucket(op.needs); err != nil {
		return err
	}
	if err := c.checkResolved(0); err != nil && op.isRead() { // the box may have caught up for the bucket
		return err
	}
	if err := c.checkACL(); err != nil {
		return err
	}
	if c.turn != nil && op.method != http.MethodDelete {
		c.ctx = c.whileBucketLasts()
	}
	return op.serve(c)
}

// enter refuses a key that may not publish to the bucket, and admits a write that brings no bytes.
// One that does is admitted as it opens them, when their length is known.
func (c *call) enter(op operation) error {
	if err := c.grant.MayPublish(c.bucket); err != nil {
		return err
	}
	offersBytes := c.r.ContentLength != 0 || c.r.Header.Get(headerCopySource) != ""
	if op.isRead() || offersBytes && !op.ignoresBody() {
		return nil
	}
	return c.admit(intake.Upload{})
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
	c.bucket = bucket
	if key == "" {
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
	if err != nil {
		return err
	}
	if claim == nil && public {
		return nil
	}
	if claim == nil {
		return fault.Denied("AccessDenied", "this request must be signed; make keys with: tidewater token create")
	}
	c.signedInHeader = !claim.IsPresigned()
	c.accessKey = claim.AccessKey
	secretKey, grant, err := c.secretKey(claim.AccessKey)
	if err != nil {
		if public && object.AsRefusal(err).Reason == object.Forbidden {
			return nil // an ordinary box can check no signature, and a public read needs none
		}
		return err
	}
	c.chain, err = claim.Verify(c.r, c.query, secretKey, c.Catalog.Now())
	if err == nil && claim.HasExpired(c.Catalog.Latest()) {
		return api.ErrUndated
	}
	if err == nil {
		c.grant = grant
		c.payloadHash = claim.PayloadHash
		return c.Keyring.CheckAhead(c.ctx, grant)
	}
	// If only the date is wrong, the box's own clock may be to blame.
	if _, current := c.Catalog.Date(); !current {
		if _, ifOnTime := claim.Verify(c.r, c.query, secretKey, claim.SignedAt()); ifOnTime == nil {
			return api.ErrUndated
		}
	}
	return err
}

// secretKey makes sure before it calls a key foreign, since no tool tries again after that.
func (c *call) secretKey(accessKey string) (string, access.Grant, error) {
	secretKey, grant, err := c.Keyring.SecretKey(accessKey)
	if err == nil || object.AsRefusal(err).Reason != object.Unauthenticated {
		return secretKey, grant, err
	}
	if err := api.AwaitToken(c.ctx, c.Catalog, c.Keyring, accessKey); err != nil {
		return "", grant, err
	}
	return c.Keyring.SecretKey(accessKey)
}

// bearer is the Authorization header, if it has a token in place of a signature.
func (c *call) bearer() string {
	if header := c.r.Header.Get("Authorization"); strings.HasPrefix(header, "Bearer ") {
		return header
	}
	return ""
}

// admit returns when the request may begin to move bytes. u has only what is known of those.
func (c *call) admit(u intake.Upload) (err error) {
	if c.pass != nil { // its body is empty
		return nil
	}
	u.Token = c.grant.ID
	keyring := c.Keyring
	grant := c.grant
	u.Recheck = func() error { return keyring.Recheck(grant) }
	c.pass, err = c.Uploads.Admit(c.w, c.r, u)
	return err
}

// permit is the last step before a request changes anything.
func (c *call) permit() error {
	if c.turn != nil && c.turn.Patience() > 0 {
		c.pass.Shrink()
	}
	return c.permitIn(c.turn)
}

// permitIn is permit for one of the objects that a request changes. turn may be nil.
func (c *call) permitIn(turn *writes.Turn) error {
	if turn != nil {
		if err := turn.Await(); err != nil {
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
