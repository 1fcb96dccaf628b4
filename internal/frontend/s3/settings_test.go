package s3_test

import (
	"context"
	"errors"
	"fmt"
	nethttp "net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws/transport/http"
	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/object"
)

func TestAMistypedBucketIsNotMade(t *testing.T) {
	r := newRig(t)
	typo := new("clisp")
	key := new("goal")
	r.put(*key, "x")
	refused := r.refused("NoSuchBucket")
	refused(r.CopyObject(r.ctx, &sdk.CopyObjectInput{Bucket: typo, Key: key, CopySource: new("clips/goal")}))
	refused(r.CreateMultipartUpload(r.ctx, &sdk.CreateMultipartUploadInput{Bucket: typo, Key: key}))
	refused(r.DeleteObject(r.ctx, &sdk.DeleteObjectInput{Bucket: typo, Key: key}))
	refused(r.DeleteBucketCors(r.ctx, &sdk.DeleteBucketCorsInput{Bucket: typo}))
	refused(r.ListMultipartUploads(r.ctx, &sdk.ListMultipartUploadsInput{Bucket: typo}))
	_, err := r.PutObject(r.ctx, &sdk.PutObjectInput{Bucket: typo, Key: key, Body: strings.NewReader("x")})
	refused(nil, err)
	if len(must(r.ListBuckets(r.ctx, nil)).Buckets) != 1 {
		t.Error("a bucket was made")
	}
	if answer, ok := errors.AsType[*http.ResponseError](err); !ok || answer.RequestID == "" {
		t.Errorf("no request ID: %v", err)
	}
	r.refused("InvalidLocationConstraint")(r.CreateBucket(r.ctx, &sdk.CreateBucketInput{
		Bucket: typo, CreateBucketConfiguration: &types.CreateBucketConfiguration{LocationConstraint: "eu-west-1"},
	}))

	// An administrator's setting makes one.
	r.box.Configure(r.ctx, *typo, object.BucketChange{Private: new(true)})
	must(r.PutObject(r.ctx, &sdk.PutObjectInput{Bucket: typo, Key: key, Body: strings.NewReader("x")}))
}

func TestARepeatedCompletionPublishesNothing(t *testing.T) {
	r := newRig(t)
	key := new("goal")
	complete := func() *sdk.CompleteMultipartUploadInput {
		upload := must(r.CreateMultipartUpload(r.ctx, &sdk.CreateMultipartUploadInput{Bucket: r.bucket, Key: key}))
		part := must(r.UploadPart(r.ctx, &sdk.UploadPartInput{Bucket: r.bucket, Key: key, UploadId: upload.UploadId, PartNumber: new(int32(1)), Body: strings.NewReader("old")}))
		return &sdk.CompleteMultipartUploadInput{
			Bucket: r.bucket, Key: key, UploadId: upload.UploadId, IfNoneMatch: new("*"),
			MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: new(int32(1)), ETag: part.ETag}}},
		}
	}
	order := complete()
	aborted := complete()
	first := must(r.CompleteMultipartUpload(r.ctx, order))
	r.put(*key, "new")
	if again := must(r.CompleteMultipartUpload(r.ctx, order)); *again.VersionId != *first.VersionId || *again.ETag != *first.ETag {
		t.Errorf("version %s, and then %s", *first.VersionId, *again.VersionId)
	}
	r.reads(r.getting(*key), "new")

	// Neither another upload of the same bytes, nor other parts of the same upload, is taken for it.
	must(r.AbortMultipartUpload(r.ctx, &sdk.AbortMultipartUploadInput{Bucket: r.bucket, Key: key, UploadId: aborted.UploadId}))
	r.refused("NoSuchUpload")(r.CompleteMultipartUpload(r.ctx, aborted))
	order.MultipartUpload.Parts[0].ETag = first.ETag
	r.refused("NoSuchUpload")(r.CompleteMultipartUpload(r.ctx, order))
}

func TestTagsBelongToAVersion(t *testing.T) {
	r := newRig(t)
	key := new("goal")
	has := func(key string, version *string, want string) {
		t.Helper()
		var got []string
		for _, tag := range must(r.GetObjectTagging(r.ctx, &sdk.GetObjectTaggingInput{Bucket: r.bucket, Key: &key, VersionId: version})).TagSet {
			got = append(got, *tag.Key+":"+*tag.Value)
		}
		if strings.Join(got, ",") != want {
			t.Errorf("%s has the tags %q, want %q", key, got, want)
		}
	}
	retag := func(tags ...types.Tag) (*sdk.PutObjectTaggingOutput, error) {
		return r.PutObjectTagging(r.ctx, &sdk.PutObjectTaggingInput{Bucket: r.bucket, Key: key, Tagging: &types.Tagging{TagSet: tags}})
	}
	in := r.putting(*key, "x")
	in.Tagging = new("team=north+end&half=1")
	first := must(r.PutObject(r.ctx, in)).VersionId
	has(*key, nil, "half:1,team:north end")
	if retagged := must(retag(types.Tag{Key: new("é&"), Value: new("")})); *retagged.VersionId != *first || *r.reads(r.getting(*key), "x").TagCount != 1 {
		t.Error("tagging made a version, or a read doesn't count the tags")
	}
	must(r.CopyObject(r.ctx, &sdk.CopyObjectInput{Bucket: r.bucket, Key: new("copy"), CopySource: new("clips/goal")}))
	has("copy", nil, "é&:")
	must(r.DeleteObjectTagging(r.ctx, &sdk.DeleteObjectTaggingInput{Bucket: r.bucket, Key: new("copy")}))
	has("copy", nil, "")
	r.put(*key, "y")
	has(*key, nil, "")
	has(*key, first, "é&:")

	var many []types.Tag
	for i := range 11 {
		many = append(many, types.Tag{Key: new(fmt.Sprint(i)), Value: key})
	}
	r.refused("InvalidTag")(retag(many...))
	r.refused("InvalidTag")(retag(many[0], many[0]))
}

func TestALifecycleThatSaysMoreThanAnExpiryIsRefused(t *testing.T) {
	r := newRig(t)
	put := func(rules ...types.LifecycleRule) (*sdk.PutBucketLifecycleConfigurationOutput, error) {
		return r.PutBucketLifecycleConfiguration(r.ctx, &sdk.PutBucketLifecycleConfigurationInput{Bucket: r.bucket, LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: rules}})
	}
	days := new(int32(2))
	plain := types.LifecycleRule{Status: "Enabled", Filter: &types.LifecycleRuleFilter{}, Expiration: &types.LifecycleExpiration{Days: days}}
	r.refused("NotImplemented")(put(plain, plain))
	for _, spoil := range []func(*types.LifecycleRule){
		func(r *types.LifecycleRule) { r.Status = "Disabled" },
		func(r *types.LifecycleRule) { r.Filter = &types.LifecycleRuleFilter{Prefix: new("logs/")} },
		func(r *types.LifecycleRule) {
			r.Filter = &types.LifecycleRuleFilter{ObjectSizeGreaterThan: new(int64(1))}
		},
		func(r *types.LifecycleRule) { r.Expiration = &types.LifecycleExpiration{Date: new(time.Unix(0, 0))} },
		func(r *types.LifecycleRule) {
			r.NoncurrentVersionExpiration = &types.NoncurrentVersionExpiration{NoncurrentDays: days}
		},
		func(r *types.LifecycleRule) { r.Transitions = []types.Transition{{Days: days}} },
	} {
		rule := plain
		spoil(&rule)
		r.refused("NotImplemented")(put(rule))
	}
	r.refused("NoSuchLifecycleConfiguration")(r.GetBucketLifecycleConfiguration(r.ctx, &sdk.GetBucketLifecycleConfigurationInput{Bucket: r.bucket}))
	must(put(plain))
	if r.box.Bucket(*r.bucket).ExpireAfter() != 48*time.Hour {
		t.Errorf("the settings are %+v", r.box.Bucket(*r.bucket))
	}

	// A bucket that is made again under the same name doesn't inherit the rule.
	must(r.DeleteBucket(r.ctx, &sdk.DeleteBucketInput{Bucket: r.bucket}))
	must(r.CreateBucket(r.ctx, &sdk.CreateBucketInput{Bucket: r.bucket}))
	if b := r.box.Bucket(*r.bucket); !reflect.DeepEqual(b, object.Bucket{}) {
		t.Errorf("the settings are %+v", b)
	}
}

func TestASettingIsNotChangedForAClientThatHasGivenUp(t *testing.T) {
	r := newRig(t)
	door := r.server.Config.Handler
	gone, giveUp := context.WithCancel(t.Context())
	giveUp()
	leaver := r
	leaver.server = httptest.NewTLSServer(nethttp.HandlerFunc(func(w nethttp.ResponseWriter, req *nethttp.Request) {
		door.ServeHTTP(w, req.WithContext(gone))
	}))
	defer leaver.server.Close()
	leaver = leaver.as(access.Root([]byte(secret)))

	leaver.refused("ServiceUnavailable")(leaver.DeleteBucketLifecycle(r.ctx, &sdk.DeleteBucketLifecycleInput{Bucket: r.bucket}))
	leaver.refused("ServiceUnavailable")(leaver.DeleteBucketTagging(r.ctx, &sdk.DeleteBucketTaggingInput{Bucket: r.bucket}))
	leaver.refused("ServiceUnavailable")(leaver.DeleteBucket(r.ctx, &sdk.DeleteBucketInput{Bucket: r.bucket}))
	leaver.put("whole", "an object is published all the same")
}

func TestAPublicObjectInABrowsersCacheIsOpenToAnyPageUnlessTheBucketHasRules(t *testing.T) {
	r := newRig(t)
	r.put("k.png", "a picture")
	allowed := func() string {
		answer := must(r.server.Client().Get(r.server.URL + "/clips/k.png"))
		answer.Body.Close()
		return answer.Header.Get("Access-Control-Allow-Origin")
	}
	if got := allowed(); got != "*" {
		t.Errorf("with no rules, %q is allowed", got)
	}
	rule := types.CORSRule{AllowedOrigins: []string{"https://a.example"}, AllowedMethods: []string{"GET"}}
	must(r.PutBucketCors(r.ctx, &sdk.PutBucketCorsInput{Bucket: r.bucket, CORSConfiguration: &types.CORSConfiguration{CORSRules: []types.CORSRule{rule}}}))
	if got := allowed(); got != "" {
		t.Errorf("with a rule, %q is allowed", got)
	}
}
