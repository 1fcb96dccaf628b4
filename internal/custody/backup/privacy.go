package backup

import (
	"context"
	"fmt"

	"harborline.example/tidewater/internal/ledger/catalog"
	"harborline.example/tidewater/internal/object"
)

// checkPrivacy refuses to go on with what is private in a bucket, if one is named, unless the store is known to be private.
func (t *taking) checkPrivacy(ctx context.Context, bucket string) error {
	if bucket == "" {
		return nil
	}
	isPublic, err := t.store.IsPublic(ctx, networkBlob)
	if err != nil {
		return fmt.Errorf("can't tell whether that S3 bucket is public, and the backup would have what is private in bucket %q: %w", bucket, err)
	}
	if isPublic {
		return fmt.Errorf("anybody can read that S3 bucket, and the backup would have what is private in bucket %q; make it private first", bucket)
	}
	return nil
}

// anyPrivateBucket names a bucket that is private by its settings or, like object.LostFound, has a record and is private without any.
func anyPrivateBucket(c *catalog.Catalog) string {
	for r := range recordsAfter(c, 0) {
		bucket := privateBucketOf(c, r)
		if bucket != "" {
			return bucket
		}
	}
	return bucketSetPrivate(c)
}

// privateBucketOf names a record's bucket if any of that is private.
func privateBucketOf(c *catalog.Catalog, r object.Record) string {
	settings := c.Bucket(r.Name.Bucket())
	if !settings.HasPrivate() {
		return ""
	}
	return r.Name.Bucket()
}

// bucketSetPrivate also counts a bucket whose services have secrets, or URLs to fetch from, which may have a key in their paths.
func bucketSetPrivate(c *catalog.Catalog) string {
	for name, settings := range c.Buckets() {
		if settings.HasPrivate() || settings.Powers != nil {
			return name
		}
	}
	return c.BucketWithAuditedPath()
}
