package s3

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"harborline.example/tidewater/internal/api/caller"
	"harborline.example/tidewater/internal/frontend/s3/fault"
	"harborline.example/tidewater/internal/object"
)

// S3's lifecycle, CORS and website documents are views of the settings that `tidewater bucket` shows.
// A document that says anything more than those can hold is refused whole.

// Buckets is the part of the ledger that holds the buckets' settings, and knows of their origins.
type Buckets interface {
	Buckets() map[string]object.Bucket
	Configure(ctx context.Context, bucket string, change object.BucketChange) error
	YieldToOrigin(ctx context.Context, name object.Name, v object.Version) (object.Record, error)
}

const (
	day = 24 * time.Hour
	// maxExpiryDays is within what a time.Duration holds.
	maxExpiryDays = 100_000
)

// permitSetting comes before each change of a setting.
// A request of several changes stops where its client leaves, since the rest could undo that client's next.
func (c *call) permitSetting() error {
	if err := c.permit(); err != nil {
		return err
	}
	who, _ := caller.Of(c.ctx)
	return who.VerifyAwaited()
}

func (c *call) configure(change object.BucketChange) error {
	if err := c.permitSetting(); err != nil {
		return err
	}
	return c.Buckets.Configure(caller.Assuming(c.ctx, c.checkACL), c.bucket, change)
}

// noContent ends a request that has succeeded with 204.
func (c *call) noContent(err error) error {
	if err == nil {
		c.w.WriteHeader(http.StatusNoContent)
	}
	return err
}

func errNoSetting(code string) error {
	return fault.New(http.StatusNotFound, code, "the bucket has no such setting")
}

type lifecycle struct {
	Rule    []lifecycleRule
	Unknown unknown `xml:",any"`
}

type lifecycleRule struct {
	ID     string
	Prefix string `xml:",omitempty"`
	Filter struct {
		Prefix  string
		Unknown unknown `xml:",any"`
	}
	Status     string
	Expiration struct {
		Days    int64
		Unknown unknown `xml:",any"`
	}
	Unknown unknown `xml:",any"`
}

func (c *call) getLifecycle() error {
	b := c.Catalog.Bucket(c.bucket)
	if b.ExpireAfterMs == 0 {
		return errNoSetting("NoSuchLifecycleConfiguration")
	}
	// An expiry from the command line need not be whole days, so its name has the exact time.
	rule := lifecycleRule{ID: cmp.Or(b.ExpiryName, "expire-after-"+b.ExpireAfter().String()), Status: "Enabled"}
	rule.Expiration.Days = (b.ExpireAfterMs-1)/day.Milliseconds() + 1
	return c.send("LifecycleConfiguration", lifecycle{Rule: []lifecycleRule{rule}})
}

func (c *call) putLifecycle() error {
	var order lifecycle
	if err := c.receive(&order); err != nil {
		return err
	}
	if len(order.Rule) != 1 {
		return fault.NotImplemented("a lifecycle with other than one rule")
	}
	rule := order.Rule[0]
	if err := refuseUnknown(order.Unknown, rule.Unknown, rule.Filter.Unknown, rule.Expiration.Unknown); err != nil {
		return err
	}
	switch {
	case rule.Prefix != "" || rule.Filter.Prefix != "":
		return fault.NotImplemented("expiry for part of a bucket; give those names a bucket of their own")
	case rule.Status != "Enabled":
		return fault.NotImplemented("a rule that is not Enabled; delete the lifecycle")
	case rule.Expiration.Days < 1 || rule.Expiration.Days > maxExpiryDays:
		return fault.Bad("InvalidArgument", "the rule needs an Expiration with Days from 1 to %d", maxExpiryDays)
	}
	return c.configure(object.BucketChange{ExpireAfterMs: new(rule.Expiration.Days * day.Milliseconds()), ExpiryName: &rule.ID})
}

func (c *call) deleteLifecycle() error {
	return c.noContent(c.configure(object.BucketChange{ExpireAfterMs: new(int64)}))
}

func (c *call) getCORS() error {
	rules := c.Catalog.Bucket(c.bucket).CORS
	if len(rules) == 0 {
		return errNoSetting("NoSuchCORSConfiguration")
	}
	return c.send("CORSConfiguration", struct{ CORSRule []object.CORSRule }{rules})
}

func (c *call) putCORS() error {
	var order struct {
		CORSRule []struct {
			object.CORSRule
			Unknown unknown `xml:",any"`
		}
		Unknown unknown `xml:",any"`
	}
	if err := c.receive(&order); err != nil {
		return err
	}
	var rules []object.CORSRule
	for _, r := range order.CORSRule {
		rules = append(rules, r.CORSRule)
		order.Unknown = append(order.Unknown, r.Unknown...)
	}
	if err := refuseUnknown(order.Unknown); err != nil {
		return err
	}
	if len(rules) == 0 {
		return fault.Bad("MalformedXML", "a CORS configuration needs a rule")
	}
	return c.configure(object.BucketChange{CORS: &rules})
}

func (c *call) deleteCORS() error {
	return c.noContent(c.configure(object.BucketChange{CORS: &[]object.CORSRule{}}))
}

type website struct {
	IndexDocument struct{ Suffix string }
	ErrorDocument *struct{ Key string }
	Unknown       unknown `xml:",any"`
}

func (c *call) getWebsite() error {
	b := c.Catalog.Bucket(c.bucket)
	if b.Index == "" && b.Fallback == "" {
		return errNoSetting("NoSuchWebsiteConfiguration")
	}
	var site website
	site.IndexDocument.Suffix = b.IndexKey()
	if b.Fallback != "" {
		site.ErrorDocument = &struct{ Key string }{b.Fallback}
	}
	return c.send("WebsiteConfiguration", site)
}

// putWebsite leaves the host name to an administrator: it is the whole network's, and not the bucket's to take.
func (c *call) putWebsite() error {
	var order website
	if err := c.receive(&order); err != nil {
		return err
	}
	if err := refuseUnknown(order.Unknown); err != nil {
		return err
	}
	if order.IndexDocument.Suffix == "" {
		return fault.Bad("InvalidArgument", "a website needs an IndexDocument")
	}
	change := object.BucketChange{Index: &order.IndexDocument.Suffix, Fallback: new("")}
	if order.ErrorDocument != nil {
		change.Fallback = &order.ErrorDocument.Key
	}
	return c.configure(change)
}

func (c *call) deleteWebsite() error {
	return c.noContent(c.configure(object.BucketChange{Index: new(""), Fallback: new("")}))
}
