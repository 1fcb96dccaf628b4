package s3_test

import (
	"context"
	"strings"
	"sync"
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/api/caller"
	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/frontend/s3"
	"harborline.example/tidewater/internal/object"
)

// A gated box tests each caller's assumptions, as the ledger does. Just before, it runs what has been left under the change's key.
type gated struct {
	*apitest.Box
	before *sync.Map
}

func (g gated) pass(ctx context.Context, key string) error {
	if rival, has := g.before.LoadAndDelete(key); has {
		rival.(func())()
	}
	who, _ := caller.Of(ctx)
	return who.Verify()
}

func (g gated) Set(ctx context.Context, key string, value []byte) error {
	kind, _, _ := strings.Cut(key, "/")
	if err := g.pass(ctx, kind+"/"); err != nil {
		return err
	}
	return g.Box.Set(ctx, key, value)
}

func (g gated) Publish(ctx context.Context, u api.Upload) (object.Record, error) {
	if err := g.pass(ctx, string(u.Name)); err != nil {
		return object.Record{}, err
	}
	return g.Box.Publish(ctx, u)
}

func newGatedRig(t *testing.T) (_ rig, before *sync.Map) {
	before = new(sync.Map)
	return newRig(t, func(cfg *s3.Config) {
		box := gated{Box: cfg.Publisher.(*apitest.Box), before: before}
		cfg.Publisher = box
		cfg.Settings = box
	}), before
}

func TestATaggingAndACopyOntoItselfLeaveTheNewTagsWhicheverOvertakesTheOther(t *testing.T) {
	for _, isCopyOvertaken := range []bool{true, false} {
		r, before := newGatedRig(t)
		key := new("goal")
		r.put(*key, "bytes")
		tag := func() {
			tags := &types.Tagging{TagSet: []types.Tag{{Key: new("state"), Value: new("withdrawn")}}}
			must(r.PutObjectTagging(r.ctx, &sdk.PutObjectTaggingInput{Bucket: r.bucket, Key: key, Tagging: tags}))
		}
		rewrite := func() {
			r.CopyObject(r.ctx, &sdk.CopyObjectInput{Bucket: r.bucket, Key: key, CopySource: new("clips/goal"), MetadataDirective: "REPLACE"})
		}
		if isCopyOvertaken {
			before.Store("clips/goal", tag)
			rewrite()
		} else {
			before.Store(object.TagsPrefix, rewrite)
			tag()
		}
		if got := must(r.GetObjectTagging(r.ctx, &sdk.GetObjectTaggingInput{Bucket: r.bucket, Key: key})); len(got.TagSet) != 1 {
			t.Errorf("the tags are gone (the copy was overtaken: %v)", isCopyOvertaken)
		}
	}
}

func TestOfAPutAndItsBucketsDeletionOnlyOneSucceeds(t *testing.T) {
	r, before := newGatedRig(t)
	before.Store("clips/goal", func() { must(r.DeleteBucket(r.ctx, &sdk.DeleteBucketInput{Bucket: r.bucket})) })
	r.refused("ServiceUnavailable")(r.PutObject(r.ctx, r.putting("goal", "bytes")))

	r, before = newGatedRig(t)
	must(0, r.box.Configure(r.ctx, "clips", object.BucketChange{Fallback: new("index.html")}))
	before.Store("bucket/", func() { r.put("goal", "bytes") })
	r.refused("BucketNotEmpty")(r.DeleteBucket(r.ctx, &sdk.DeleteBucketInput{Bucket: r.bucket}))
	if r.box.Bucket("clips").Fallback == "" {
		t.Error("the bucket stays, and has lost its settings")
	}
}

func TestAnEmptyConditionInABodyOrACopySourceIsRefused(t *testing.T) {
	r := newRig(t)
	r.put("goal", "bytes")
	for _, which := range []types.ObjectIdentifier{{Key: new("goal"), ETag: new("")}, {Key: new("goal"), VersionId: new("")}} {
		order := &types.Delete{Objects: []types.ObjectIdentifier{which}}
		r.refused("InvalidArgument")(r.DeleteObjects(r.ctx, &sdk.DeleteObjectsInput{Bucket: r.bucket, Delete: order}))
	}
	r.refused("InvalidArgument")(r.CopyObject(r.ctx, &sdk.CopyObjectInput{Bucket: r.bucket, Key: new("copy"), CopySource: new("clips/goal?versionId=")}))
	r.reads(r.getting("goal"), "bytes")
}

// A leaderless box can confirm nothing.
type leaderless struct{ api.Catalog }

func (leaderless) Confirm(context.Context, func() bool) error { return context.DeadlineExceeded }

func TestOnlyABoxThatIsInTouchCallsAKeyForeign(t *testing.T) {
	elsewhere := must(access.New(apitest.New(), []byte(secret)).Create(t.Context(), access.Grant{Role: access.Publisher}))
	r := newRig(t).as(elsewhere)
	r.refused("InvalidAccessKeyId")(r.GetObject(r.ctx, r.getting("goal")))
	r = newRig(t, func(cfg *s3.Config) { cfg.Catalog = leaderless{cfg.Catalog} }).as(elsewhere)
	r.refused("ServiceUnavailable")(r.GetObject(r.ctx, r.getting("goal")))
}
