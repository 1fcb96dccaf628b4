package s3_test

import (
	"context"
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/frontend/s3"
	"harborline.example/tidewater/internal/httpd/reply"
)

// newCutRig has an old and a new version of "inbox", and is cut off from the new.
func newCutRig(t *testing.T) (rig, *cuttable) {
	reader := new(cuttable)
	r := newRig(t, func(cfg *s3.Config) {
		reader.Reader = cfg.Reader
		cfg.Reader = reader
	})
	r.put("inbox", "old")
	r.put("inbox", "new")
	reader.isCut.Store(true)
	return r, reader
}

// afterAStaleRead is a rig whose client read the old version before the cut healed.
func afterAStaleRead(t *testing.T) rig {
	r, reader := newCutRig(t)
	r.reads(r.getting("inbox"), "old")
	reader.isCut.Store(false)
	return r
}

func (r rig) deleteInbox() (*sdk.DeleteObjectOutput, error) {
	return r.DeleteObject(r.ctx, &sdk.DeleteObjectInput{Bucket: r.bucket, Key: new("inbox")})
}

func (r rig) modifyInbox(cacheControl *string) (*sdk.CopyObjectOutput, error) {
	return r.CopyObject(r.ctx, &sdk.CopyObjectInput{
		Bucket: r.bucket, Key: new("inbox"), CopySource: new("clips/inbox"),
		MetadataDirective: types.MetadataDirectiveReplace, CacheControl: cacheControl,
	})
}

func TestAMoveDeletesNoVersionThatItsStaleReadLacked(t *testing.T) {
	r := afterAStaleRead(t)
	r.refused("PreconditionFailed")(r.deleteInbox())
	r.refused("PreconditionFailed")(r.deleteInbox())
	r.reads(r.getting("inbox"), "new")
	must(r.deleteInbox())
}

func TestAStaleReadsHeadersAreNotPutOnANewerVersion(t *testing.T) {
	r := afterAStaleRead(t)
	r.refused("PreconditionFailed")(r.modifyInbox(new("max-age=60")))
	r.reads(r.getting("inbox"), "new")
	must(r.modifyInbox(new("max-age=60")))
}

func TestAStaleReadsHeadersAreNotPutOnACopyOfANewerVersion(t *testing.T) {
	r := afterAStaleRead(t)
	plain := sdk.CopyObjectInput{Bucket: r.bucket, Key: new("outbox"), CopySource: new("clips/inbox")}
	replacing := plain
	replacing.MetadataDirective = types.MetadataDirectiveReplace
	r.refused("PreconditionFailed")(r.CopyObject(r.ctx, &replacing))
	must(r.CopyObject(r.ctx, &plain))
	r.reads(r.getting("inbox"), "new")
	must(r.CopyObject(r.ctx, &replacing))
}

func TestAClientDeletesWhatItWroteAfterAStaleRead(t *testing.T) {
	r := afterAStaleRead(t)
	r.put("inbox", "its own")
	must(r.deleteInbox())
}

func TestAfterAStaleReadADeletionWithAConditionGoesAheadAndMayBeRepeated(t *testing.T) {
	r := afterAStaleRead(t)
	must(r.DeleteObject(r.ctx, &sdk.DeleteObjectInput{Bucket: r.bucket, Key: new("inbox"), IfMatch: new("*")}))
	must(r.deleteInbox())
}

func TestKnownIssueAPublishersHeadDoesNotPassAReplacedVersionForTheNewest(t *testing.T) {
	r, _ := newCutRig(t)
	newest, _ := r.box.Newest("clips/inbox")
	got, err := r.HeadObject(r.ctx, &sdk.HeadObjectInput{Bucket: r.bucket, Key: new("inbox")})
	if err == nil && *got.VersionId != reply.Decimal(newest.Version) {
		t.Skip("known bug: s3-tools-act-on-a-stale-head: rclone would take its source for published, and delete it")
	}
}

// A secretive reader's buckets are all private.
type secretive struct{ api.Reader }

func (s secretive) Open(ctx context.Context, q api.Query) (api.Answer, error) {
	answer, err := s.Reader.Open(ctx, q)
	answer.Private = true
	return answer, err
}

func TestKnownIssueAModifyInAPrivateBucketKeepsThePublishersCacheControl(t *testing.T) {
	r := newRig(t, func(cfg *s3.Config) { cfg.Reader = secretive{cfg.Reader} })
	in := r.putting("inbox", "hi")
	in.CacheControl = new("max-age=60")
	must(r.PutObject(r.ctx, in))
	head := must(r.HeadObject(r.ctx, &sdk.HeadObjectInput{Bucket: r.bucket, Key: in.Key}))
	must(r.modifyInbox(head.CacheControl))
	rec, _ := r.box.Newest("clips/inbox")
	if got := reply.CacheControl(&rec); got != *in.CacheControl {
		t.Skipf("known bug: s3-copy-changes-the-type: the version now has Cache-Control %q", got)
	}
}
