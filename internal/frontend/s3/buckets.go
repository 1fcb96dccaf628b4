package s3

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/api/caller"
	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/frontend/s3/fault"
	"harborline.example/tidewater/internal/httpd/reply"
	"harborline.example/tidewater/internal/object"
)

// A bucket is only the first part of its objects' names, and the first publish by HTTP makes it, as does
// giving it a setting. S3 also has empty buckets, and deleted ones whose history we keep: a mark in the ledger tells of those.
const (
	bucketPrefix  = "bucket/"
	bucketDeleted = "deleted" // any other value is when it was made
)

// One owner has every bucket and object.
const ownerID = "tidewater"

type owner struct{ ID string }

func (c *call) bucketExists(bucket string) bool {
	mark, marked := c.Settings.Setting(bucketPrefix + bucket)
	if !marked {
		return len(c.Catalog.List(bucket+"/", "", 1)) > 0 || !reflect.ValueOf(c.Catalog.Bucket(bucket)).IsZero()
	}
	return string(mark) != bucketDeleted || c.hasObjects(bucket)
}

func (c *call) hasObjects(bucket string) bool {
	for range c.walk(bucket, "", "", "", false) {
		return true
	}
	return false
}

func (c *call) needBucket(needs need) error {
	if needs == currentBucket {
		if err := c.needCurrent(); err != nil {
			return err
		}
	}
	if needs < existingBucket || c.bucketExists(c.bucket) {
		return nil
	}
	// It may have been made at another box a moment ago.
	if needs == existingBucket {
		if err := c.catchUp(); err != nil || c.bucketExists(c.bucket) {
			return err
		}
	}
	return errNoBucket(c.bucket)
}

func (c *call) needCurrent() error {
	if _, err := api.Confirm(c.ctx, c.Catalog); err != nil {
		return err
	}
	if api.IsListingInDoubt(c.Catalog, c.bucket) {
		c.w.Header().Set(reply.HeaderStale, "1")
	}
	return c.Keyring.Recheck(c.grant) // the box may have caught up since it took the key
}

func (c *call) headBucket() error {
	c.w.Header().Set("X-Amz-Bucket-Region", access.Region)
	return nil
}

func errNoBucket(bucket string) error {
	return fault.New(http.StatusNotFound, "NoSuchBucket", "there is no bucket %q; make it first, as with: aws s3 mb", bucket)
}

// createBucket succeeds for a bucket that exists, as S3's first region does.
func (c *call) createBucket() error {
	var order struct {
		LocationConstraint string
		Unknown            unknown `xml:",any"`
	}
	if c.r.ContentLength != 0 {
		if err := c.receive(&order); err != nil {
			return err
		}
	}
	if err := refuseUnknown(order.Unknown); err != nil {
		return err
	}
	if region := order.LocationConstraint; region != "" && region != access.Region {
		return fault.Bad("InvalidLocationConstraint", "a bucket can't be kept to %q; set the region to %s", region, access.Region)
	}
	c.w.Header().Set("Location", "/"+c.bucket)
	// A bucket that is only its objects gets the mark too, or it would vanish when they had expired.
	// One that has it gets it again, since another box may have taken it away.
	made := stamp(c.Catalog.Now())
	if mark, marked := c.Settings.Setting(bucketPrefix + c.bucket); marked && string(mark) != bucketDeleted {
		made = string(mark)
	}
	return c.set(bucketPrefix+c.bucket, made)
}

func (c *call) deleteBucket() error {
	if err := c.needBucket(currentBucket); err != nil {
		return err
	}
	if err := c.needEmpty(); err != nil {
		return errBucketNotEmpty()
	}
	was := c.Catalog.Bucket(c.bucket)
	tags, _ := c.Settings.Setting(bucketTagsPrefix + c.bucket)
	whileEmpty := *c
	whileEmpty.ctx = caller.BasedOn(c.ctx, object.Basis{Bucket: c.bucket}, c.needEmpty)
	if err := whileEmpty.dismantle(); !errors.Is(err, errGainedObject) {
		return c.noContent(err)
	}
	// An object came between two of the steps, so the bucket stays, as it was.
	if err := c.configure(settableByS3(was)); err != nil {
		return err
	}
	return cmp.Or(c.set(bucketTagsPrefix+c.bucket, string(tags)), errBucketNotEmpty())
}

func errBucketNotEmpty() error {
	return fault.New(http.StatusConflict, "BucketNotEmpty", "delete the bucket's objects first")
}

var errGainedObject = object.Refuse(object.Conflict, "the bucket has an object")

func (c *call) needEmpty() error {
	if c.hasObjects(c.bucket) {
		return errGainedObject
	}
	return nil
}

// settableByS3 is the change that gives a bucket those of another's settings that go with its deletion. Privacy stays, for the sake of the old versions.
func settableByS3(b object.Bucket) object.BucketChange {
	return object.BucketChange{ExpireAfterMs: &b.ExpireAfterMs, Index: &b.Index, Fallback: &b.Fallback, CORS: new(append([]object.CORSRule{}, b.CORS...))}
}

// dismantle takes the mark last, so that a bucket which is made again has no expiry left over.
func (c *call) dismantle() error {
	if err := c.configure(settableByS3(object.Bucket{})); err != nil {
		return err
	}
	if err := c.set(bucketTagsPrefix+c.bucket, ""); err != nil {
		return err
	}
	return c.set(bucketPrefix+c.bucket, bucketDeleted)
}

// whileBucketLasts gives a context whose writes are refused once the bucket has been deleted.
func (c *call) whileBucketLasts() context.Context {
	key := bucketPrefix + c.bucket
	return caller.BasedOn(c.ctx, object.Basis{Setting: key}, func() error {
		if mark, _ := c.Settings.Setting(key); string(mark) == bucketDeleted && !c.hasObjects(c.bucket) {
			return object.Refuse(object.NotNow, "bucket %s was deleted during the write, so that had no effect", c.bucket)
		}
		return nil
	})
}

// creationDates gives when each bucket was made, as nearly as is known. It may include deleted ones.
func (c *call) creationDates() map[string]string {
	made := map[string]string{}
	for bucket := range c.Buckets.Buckets() {
		made[bucket] = stamp(time.Unix(0, 0)) // settings have no date
	}
	after := ""
	for {
		next := c.Catalog.List("", after, 1)
		if len(next) == 0 {
			break
		}
		bucket := next[0].Name.Bucket()
		made[bucket] = stamp(published(&next[0]))
		after = pastAll(bucket + "/")
	}
	for key, mark := range c.Settings.Settings(bucketPrefix) {
		if string(mark) != bucketDeleted {
			made[strings.TrimPrefix(key, bucketPrefix)] = string(mark)
		}
	}
	return made
}

func (c *call) listBuckets() error {
	if err := c.needCurrent(); err != nil {
		return err
	}
	made := c.creationDates()
	delete(made, object.LostFound) // AWS's clients reject its name, so a script that goes over all buckets would stop there
	type bucket struct{ Name, CreationDate string }
	var result struct {
		Owner                     owner
		Buckets                   struct{ Bucket []bucket }
		Prefix, ContinuationToken string `xml:",omitempty"`
	}
	limit, err := c.number("max-buckets", len(made)+1)
	if err != nil || limit == 0 {
		return fault.Bad("InvalidArgument", "max-buckets must be a positive integer")
	}
	result.Owner = owner{ownerID}
	result.Prefix = c.query.Get("prefix")
	for _, name := range slices.Sorted(maps.Keys(made)) {
		asked := name >= c.query.Get("continuation-token") && strings.HasPrefix(name, result.Prefix)
		if !asked || c.grant.MayPublish(name) != nil || !c.bucketExists(name) {
			continue
		}
		if len(result.Buckets.Bucket) == limit {
			result.ContinuationToken = name
			break
		}
		result.Buckets.Bucket = append(result.Buckets.Bucket, bucket{Name: name, CreationDate: made[name]})
	}
	return c.send("ListAllMyBucketsResult", result)
}

func (c *call) bucketLocation() error {
	return c.send("LocationConstraint", access.Region)
}

func (c *call) bucketVersioning() error {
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
	return nil
}
