package s3_test

import (
	"strings"
	"testing"
	"time"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

func TestWhatIsNotUnderstoodIsRefused(t *testing.T) {
	r := newRig(t)
	key := new("goal")
	r.put(*key, "0123456789")
	with := func(header string) func(*sdk.Options) {
		name, value, _ := strings.Cut(header, ": ")
		return sdk.WithAPIOptions(smithyhttp.AddHeaderValue(name, value))
	}
	const past = "Mon, 01 Jan 2001 00:00:00 GMT"
	for _, header := range []string{"X-Amz-If-Match-Size: 3", "X-Amz-If-Match-Last-Modified-Time: " + past, "If-Unmodified-Since: " + past, "If-None-Match: *", "X-Amz-Expected-Bucket-Owner: 123"} {
		r.refused("NotImplemented")(r.DeleteObject(r.ctx, &sdk.DeleteObjectInput{Bucket: r.bucket, Key: key}, with(header)))
	}
	r.refused("InvalidArgument")(r.DeleteObject(r.ctx, &sdk.DeleteObjectInput{Bucket: r.bucket, Key: key, VersionId: new("")}))
	for _, o := range []types.ObjectIdentifier{{Key: key, Size: new(int64(3))}, {Key: key, LastModifiedTime: new(time.Unix(1, 0))}} {
		r.refused("NotImplemented")(r.DeleteObjects(r.ctx, &sdk.DeleteObjectsInput{Bucket: r.bucket, Delete: &types.Delete{Objects: []types.ObjectIdentifier{o}}}))
	}
	for _, header := range []string{"If-Unmodified-Since: " + past, "Content-Range: bytes 0-0/10", "X-Amz-Website-Redirect-Location: /a", "X-Amz-Storage-Class: GLACIER", "X-Amz-Grant-Read: id=1", "X-Amz-Metadata-Directive: MERGE"} {
		r.refused("NotImplemented")(r.PutObject(r.ctx, r.putting(*key, "x"), with(header)))
	}
	r.reads(r.getting(*key), "0123456789")

	upload := must(r.CreateMultipartUpload(r.ctx, &sdk.CreateMultipartUploadInput{Bucket: r.bucket, Key: new("copy")}))
	part := sdk.UploadPartCopyInput{Bucket: r.bucket, Key: new("copy"), UploadId: upload.UploadId, PartNumber: new(int32(1)), CopySource: new("clips/goal")}
	r.refused("InvalidArgument")(r.UploadPartCopy(r.ctx, &part, with("X-Amz-Copy-Source-If-Unmodified-Since: yesterday")))
	for _, span := range []string{"bytes=5-10", "bytes=5-", "bytes=-3", "bytes=0-1,3-4", "0-4"} {
		part.CopySourceRange = &span
		r.refused("InvalidArgument")(r.UploadPartCopy(r.ctx, &part))
	}
	part.CopySourceRange = new("bytes=5-9")
	copied := must(r.UploadPartCopy(r.ctx, &part))
	r.refused("InvalidRequest")(r.CompleteMultipartUpload(r.ctx, &sdk.CompleteMultipartUploadInput{
		Bucket: r.bucket, Key: new("copy"), UploadId: upload.UploadId, MpuObjectSize: new(int64(6)),
		MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: part.PartNumber, ETag: copied.CopyPartResult.ETag}}},
	}))
}

func TestAnAnswersHeadersAreHonouredOrRefused(t *testing.T) {
	r := newRig(t)
	in := r.putting("goal", "x")
	out := r.getting("goal")
	in.Expires = new(time.Unix(0, 0))
	out.ResponseContentType = new("text/html")
	must(r.PutObject(r.ctx, in))
	if got := r.reads(out, "x"); *got.ContentType != "text/html" || *got.ExpiresString != "Thu, 01 Jan 1970 00:00:00 GMT" {
		t.Errorf("the type is %s, and it expires at %s", *got.ContentType, *got.ExpiresString)
	}
	if status := r.plainly("GET", r.server.URL+"/clips/goal?response-content-type=text/html", ""); status != 400 {
		t.Errorf("with no signature, got %d", status)
	}
}

func TestWhatWouldChangeNothingAtAmazonIsAccepted(t *testing.T) {
	r := newRigWithoutBucket(t)
	key := new("goal")
	accepted := func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Error(err)
		}
	}
	must(r.CreateBucket(r.ctx, &sdk.CreateBucketInput{Bucket: r.bucket}))
	accepted(r.CreateBucket(r.ctx, &sdk.CreateBucketInput{Bucket: r.bucket, ACL: "private", ObjectOwnership: "BucketOwnerEnforced"}))
	r.put(*key, "bytes")
	for _, acl := range []types.ObjectCannedACL{"private", "bucket-owner-read", "bucket-owner-full-control"} {
		in := r.putting(*key, "bytes")
		in.ACL = acl
		in.BucketKeyEnabled = new(false)
		accepted(r.PutObject(r.ctx, in))
		accepted(r.CreateMultipartUpload(r.ctx, &sdk.CreateMultipartUploadInput{Bucket: r.bucket, Key: key, ACL: acl}))
		accepted(r.CopyObject(r.ctx, &sdk.CopyObjectInput{Bucket: r.bucket, Key: new("copy"), CopySource: new("clips/goal"), ACL: acl, ExpectedSourceBucketOwner: new("tidewater")}))
		accepted(r.PutObjectAcl(r.ctx, &sdk.PutObjectAclInput{Bucket: r.bucket, Key: key, ACL: acl}))
	}
	r.refused("NoSuchKey")(r.PutObjectAcl(r.ctx, &sdk.PutObjectAclInput{Bucket: r.bucket, Key: new("none"), ACL: "private"}))
	r.reads(r.getting(*key), "bytes")
	if status := r.plainly("GET", r.server.URL+"/clips/goal", ""); status != 200 {
		t.Errorf("the ACL private hid an object of a public bucket: %d", status)
	}

	accepted(r.ListObjectsV2(r.ctx, &sdk.ListObjectsV2Input{Bucket: r.bucket, OptionalObjectAttributes: []types.OptionalObjectAttributes{"RestoreStatus"}}))
	accepted(r.ListMultipartUploads(r.ctx, &sdk.ListMultipartUploadsInput{Bucket: r.bucket, Delimiter: new("")}))
	accepted(r.DeleteObject(r.ctx, &sdk.DeleteObjectInput{Bucket: r.bucket, Key: new("copy"), BypassGovernanceRetention: new(true)}))
	accepted(r.DeleteObjects(r.ctx, &sdk.DeleteObjectsInput{
		Bucket:                    r.bucket,
		BypassGovernanceRetention: new(true),
		Delete:                    &types.Delete{Objects: []types.ObjectIdentifier{{Key: key}}},
	}))
	r.refused("NoSuchKey")(r.GetObject(r.ctx, r.getting(*key)))
}

func TestAReadIgnoresOnlyParametersThatMeanNothingToS3(t *testing.T) {
	r := newRig(t)
	r.put("goal", "x")
	for query, want := range map[string]int{
		"v=3": 200, "1699999999": 200, "utm_source=a&utm_source=b": 200,
		"acl": 501, "partNumber=2": 501, "version=1": 501, "versionid=1": 501, "response-location=/": 501,
	} {
		if status := r.plainly("GET", r.server.URL+"/clips/goal?"+query, ""); status != want {
			t.Errorf("?%s gets %d", query, status)
		}
	}
}
