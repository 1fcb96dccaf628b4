package s3

import (
	"maps"
	"net/http"
	"slices"
	"strings"

	"harborline.example/tidewater/internal/api/access"
	"harborline.example/tidewater/internal/frontend/s3/fault"
)

// A bucket is only the first part of its objects' names, and the first publish makes it.
// S3 also has empty buckets, and deleted ones whose history we keep: a setting marks those.
const (
	bucketPrefix  = "bucket/"
	bucketDeleted = "deleted" // any other value is when it was made
)

func (c *call) bucketExists(bucket string) bool {
	mark, marked := c.Settings.Setting(bucketPrefix + bucket)
	if !marked {
		return len(c.Catalog.List(bucket+"/", "", 1)) > 0
	}
	return string(mark) != bucketDeleted || c.hasObjects(bucket)
}

func (c *call) hasObjects(bucket string) bool {
	for range c.walk(bucket, "", "", "", false) {
		return true
	}
	return false
}

func (c *call) needBucket() error {
	if c.Catalog.CaughtUp(c.ctx) != nil || !c.Catalog.Fresh(c.ctx) {
		// A sync acts on what a listing lacks, and S3 has no way to mark one stale.
		return fault.New(http.StatusServiceUnavailable, "ServiceUnavailable", "this box can't tell whether its catalogue is current; try again, or try another box")
	}
	if !c.bucketExists(c.bucket) {
		return errNoBucket(c.bucket)
	}
	return nil
}

func errNoBucket(bucket string) error {
	return fault.New(http.StatusNotFound, "NoSuchBucket", "there is no bucket %q; make it first, as with: aws s3 mb", bucket)
}

// createBucket succeeds for a bucket that exists, as S3's first region does.
func (c *call) createBucket() error {
	c.w.Header().Set("Location", "/"+c.bucket)
	if c.bucketExists(c.bucket) {
		return nil
	}
	return c.Settings.Set(c.ctx, bucketPrefix+c.bucket, []byte(stamp(c.Catalog.Now())))
}

func (c *call) deleteBucket() error {
	if err := c.catchUp(); err != nil {
		return err
	}
	if err := c.needBucket(); err != nil {
		return err
	}
	if c.hasObjects(c.bucket) {
		return fault.New(http.StatusConflict, "BucketNotEmpty", "delete the bucket's objects first")
	}
	if err := c.Settings.Set(c.ctx, bucketPrefix+c.bucket, []byte(bucketDeleted)); err != nil {
		return err
	}
	c.w.WriteHeader(http.StatusNoContent)
	return nil
}

func (c *call) listBuckets() error {
	made := map[string]string{}
	for after := ""; ; {
		next := c.Catalog.List("", after, 1)
		if len(next) == 0 {
			break
		}
		bucket := next[0].Name.Bucket()
		made[bucket], after = stamp(published(&next[0])), pastAll(bucket+"/")
	}
	for key, mark := range c.Settings.Settings(bucketPrefix) {
		if string(mark) != bucketDeleted {
			made[strings.TrimPrefix(key, bucketPrefix)] = string(mark)
		}
	}
	type bucket struct{ Name, CreationDate string }
	var result struct {
		Owner             struct{ ID string }
		Buckets           struct{ Bucket []bucket }
		ContinuationToken string `xml:",omitempty"`
	}
	limit, err := c.number("max-buckets", len(made))
	if err != nil {
		return err
	}
	result.Owner.ID = "tidewater"
	for _, name := range slices.Sorted(maps.Keys(made)) {
		if name < c.query.Get("continuation-token") || !strings.HasPrefix(name, c.query.Get("prefix")) || c.grant.MayPublish(name) != nil || !c.bucketExists(name) {
			continue
		}
		if len(result.Buckets.Bucket) == limit {
			result.ContinuationToken = name
			break
		}
		result.Buckets.Bucket = append(result.Buckets.Bucket, bucket{name, made[name]})
	}
	return c.send("ListAllMyBucketsResult", result)
}

func (c *call) bucketLocation() error {
	if err := c.needBucket(); err != nil {
		return err
	}
	return c.send("LocationConstraint", access.Region)
}

func (c *call) bucketVersioning() error {
	if err := c.needBucket(); err != nil {
		return err
	}
	return c.send("VersioningConfiguration", struct{ Status string }{"Enabled"})
}

func (c *call) enableVersioning() error {
	var order struct{ Status, MfaDelete string }
	if err := c.receive(&order); err != nil {
		return err
	}
	if order.MfaDelete == "Enabled" {
		return fault.NotImplemented("MFA delete")
	}
	if order.Status != "Enabled" {
		return fault.NotImplemented("turning versioning off; see: tidewater retain")
	}
	return c.needBucket()
}
