package s3_test

import (
	"crypto/md5"
	"fmt"
	"net/url"
	"strings"
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"harborline.example/tidewater/internal/auth/access"
)

func TestAnObjectKeepsItsBytesHeadersAndVersions(t *testing.T) {
	r := newRig(t)
	const key = "a b+c/%41 é?&=#//*~"
	old := r.put(key, "old")
	in := r.putting(key, "0123456789")
	in.ContentType = new("text/plain")
	in.Metadata = map[string]string{"mtime": "1  2"}
	must(r.PutObject(r.ctx, in))

	got := r.reads(r.getting(key), "0123456789")
	if *got.ETag != fmt.Sprintf(`"%x"`, md5.Sum([]byte("0123456789"))) || *got.ContentType != "text/plain" || got.Metadata["mtime"] != "1  2" || got.ContentEncoding != nil {
		t.Errorf("got %+v", got)
	}
	r.reads(&sdk.GetObjectInput{Bucket: r.bucket, Key: new(key), Range: new("bytes=2-4"), IfMatch: got.ETag}, "234")
	r.refused("InvalidRange")(r.GetObject(r.ctx, &sdk.GetObjectInput{Bucket: r.bucket, Key: new(key), Range: new("bytes=10-")}))
	r.refused("NotModified")(r.GetObject(r.ctx, &sdk.GetObjectInput{Bucket: r.bucket, Key: new(key), IfNoneMatch: got.ETag}))

	must(r.CopyObject(r.ctx, &sdk.CopyObjectInput{Bucket: r.bucket, Key: new("copy"), CopySource: new("clips/" + url.QueryEscape(key) + "?versionId=" + *old.VersionId)}))
	r.reads(r.getting("copy"), "old")

	must(r.DeleteObjects(r.ctx, &sdk.DeleteObjectsInput{Bucket: r.bucket, Delete: &types.Delete{Objects: []types.ObjectIdentifier{{Key: new(key)}, {Key: new("copy")}}}}))
	r.refused("NoSuchKey")(r.GetObject(r.ctx, r.getting("copy")))
	earlier := &sdk.GetObjectInput{Bucket: r.bucket, Key: new(key), VersionId: old.VersionId}
	r.reads(earlier, "old")
	must(r.DeleteObject(r.ctx, &sdk.DeleteObjectInput{Bucket: r.bucket, Key: new(key), VersionId: old.VersionId}))
	r.refused("NoSuchVersion")(r.GetObject(r.ctx, earlier))
}

func TestEveryChecksumIsChecked(t *testing.T) {
	r := newRig(t)
	for _, algorithm := range []types.ChecksumAlgorithm{"CRC32", "CRC32C", "CRC64NVME", "SHA1", "SHA256"} {
		in := r.putting("good", strings.Repeat("x", 200_000))
		in.ChecksumAlgorithm = algorithm
		must(r.PutObject(r.ctx, in))
	}
	in := r.putting("bad", "x")
	in.ChecksumCRC32 = new("AAAAAA==")
	r.refused("BadDigest")(r.PutObject(r.ctx, in))
	in = r.putting("bad", "")
	in.ContentMD5 = new("AAAAAAAAAAAAAAAAAAAAAA==")
	r.refused("BadDigest")(r.PutObject(r.ctx, in))
	r.refused("NoSuchKey")(r.GetObject(r.ctx, r.getting("bad")))
}

func TestOnlyTheRightKeysMayWrite(t *testing.T) {
	r := newRig(t)
	r.put("public", "x")
	caterer := must(access.New(r.box, []byte(secret)).Create(r.ctx, access.Grant{Role: access.Publisher, Buckets: []string{"menus"}}))
	forged := access.Root([]byte("a guess"))
	unknown := access.Keys{AccessKey: "NOBODY", SecretKey: "x", Region: "r"}
	for code, keys := range map[string]access.Keys{"AccessDenied": caterer, "SignatureDoesNotMatch": forged, "InvalidAccessKeyId": unknown} {
		r.refused(code)(r.as(keys).PutObject(r.ctx, r.putting("k", "x")))
		r.refused(code)(r.as(keys).ListObjectsV2(r.ctx, &sdk.ListObjectsV2Input{Bucket: r.bucket}))
	}
	if buckets := must(r.as(caterer).ListBuckets(r.ctx, nil)).Buckets; len(buckets) != 0 {
		t.Errorf("the caterer sees %d buckets", len(buckets))
	}
	base := r.server.URL + "/clips"
	if got := [3]int{r.plainly("PUT", base+"/k", "x"), r.plainly("GET", base, ""), r.plainly("GET", base+"/public", "")}; got != [3]int{403, 403, 200} {
		t.Errorf("an unsigned publish, listing and read gave %v", got)
	}
	r.refused("NoSuchKey")(r.GetObject(r.ctx, r.getting("k")))

	presigner := sdk.NewPresignClient(r.Client)
	r.plainly("PUT", must(presigner.PresignPutObject(r.ctx, &sdk.PutObjectInput{Bucket: r.bucket, Key: new("k")})).URL, "by a guest")
	r.reads(r.getting("k"), "by a guest")
	if status := r.plainly("GET", must(presigner.PresignGetObject(r.ctx, r.getting("k"))).URL, ""); status != 200 {
		t.Errorf("a presigned read gave %d", status)
	}
}

func TestConditionalWrites(t *testing.T) {
	r := newRig(t)
	write := func(body string, ifMatch, ifNoneMatch *string) (*sdk.PutObjectOutput, error) {
		in := r.putting("k", body)
		in.IfMatch = ifMatch
		in.IfNoneMatch = ifNoneMatch
		return r.PutObject(r.ctx, in)
	}
	one := must(write("one", nil, new("*")))
	r.refused("PreconditionFailed")(write("x", nil, new("*")))
	must(write("two", one.ETag, nil))
	r.refused("PreconditionFailed")(write("x", one.ETag, nil))
	r.refused("PreconditionFailed")(r.DeleteObject(r.ctx, &sdk.DeleteObjectInput{Bucket: r.bucket, Key: new("k"), IfMatch: one.ETag}))
	r.reads(r.getting("k"), "two")
}

func TestWhatIsNotImplementedChangesNothing(t *testing.T) {
	r := newRig(t)
	r.put("k", "kept")
	r.refused("NotImplemented")(r.PutObjectAcl(r.ctx, &sdk.PutObjectAclInput{Bucket: r.bucket, Key: new("k"), ACL: "public-read-write"}))
	r.refused("NotImplemented")(r.PutObjectAcl(r.ctx, &sdk.PutObjectAclInput{Bucket: r.bucket, Key: new("k"), ACL: "private", AccessControlPolicy: &types.AccessControlPolicy{}}))
	r.refused("NotImplemented")(r.RestoreObject(r.ctx, &sdk.RestoreObjectInput{Bucket: r.bucket, Key: new("k")}))
	r.refused("NotImplemented")(r.GetBucketPolicy(r.ctx, &sdk.GetBucketPolicyInput{Bucket: r.bucket}))
	in := r.putting("k", "x")
	in.ServerSideEncryption = "AES256"
	r.refused("NotImplemented")(r.PutObject(r.ctx, in))
	r.reads(r.getting("k"), "kept")
}

func TestAMultipartUploadIsOneVersion(t *testing.T) {
	r := newRig(t)
	r.put("source", "..copied..")
	key := new("joined")
	id := must(r.CreateMultipartUpload(r.ctx, &sdk.CreateMultipartUploadInput{Bucket: r.bucket, Key: key, ChecksumAlgorithm: "CRC32", ChecksumType: "FULL_OBJECT"})).UploadId
	send := func(number int32, body string) types.CompletedPart {
		out := must(r.UploadPart(r.ctx, &sdk.UploadPartInput{Bucket: r.bucket, Key: key, UploadId: id, PartNumber: &number, Body: strings.NewReader(body)}))
		return types.CompletedPart{PartNumber: &number, ETag: out.ETag, ChecksumCRC32: out.ChecksumCRC32}
	}
	complete := func(crc string, parts ...types.CompletedPart) (*sdk.CompleteMultipartUploadOutput, error) {
		return r.CompleteMultipartUpload(r.ctx, &sdk.CompleteMultipartUploadInput{Bucket: r.bucket, Key: key, UploadId: id, ChecksumCRC32: &crc, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts}})
	}
	replaced := send(1, "replaced")
	first := send(1, "sent, ")
	send(2, "left out")
	copied := must(r.UploadPartCopy(r.ctx, &sdk.UploadPartCopyInput{Bucket: r.bucket, Key: key, UploadId: id, PartNumber: new(int32(7)), CopySource: new("clips/source"), CopySourceRange: new("bytes=2-7")}))
	last := types.CompletedPart{PartNumber: new(int32(7)), ETag: copied.CopyPartResult.ETag}
	listed := must(r.ListParts(r.ctx, &sdk.ListPartsInput{Bucket: r.bucket, Key: key, UploadId: id, PartNumberMarker: new("1"), MaxParts: new(int32(1))}))
	if uploads := must(r.ListMultipartUploads(r.ctx, &sdk.ListMultipartUploadsInput{Bucket: r.bucket})).Uploads; len(uploads) != 1 || *listed.Parts[0].PartNumber != 2 || !*listed.IsTruncated {
		t.Errorf("listed %d uploads, and the parts %+v", len(uploads), listed)
	}

	crc := *r.put("for its checksum", "sent, copied").ChecksumCRC32
	r.refused("InvalidPart")(complete(crc, replaced, last))
	r.refused("InvalidPartOrder")(complete(crc, last, first))
	r.refused("BadDigest")(complete("AAAAAA==", first, last))
	r.refused("NoSuchKey")(r.GetObject(r.ctx, r.getting(*key)))
	must(complete(crc, first, last))

	one := md5.Sum([]byte("sent, "))
	two := md5.Sum([]byte("copied"))
	if got := r.reads(r.getting(*key), "sent, copied"); *got.ETag != fmt.Sprintf(`"%x-2"`, md5.Sum(append(one[:], two[:]...))) {
		t.Errorf("the ETag is %s", *got.ETag)
	}
	r.refused("NoSuchUpload")(r.AbortMultipartUpload(r.ctx, &sdk.AbortMultipartUploadInput{Bucket: r.bucket, Key: key, UploadId: id}))
	if left := r.budget.Usage().Floor; left != 0 {
		t.Errorf("%d bytes of the budget leaked", left)
	}
}
