package s3_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"

	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/api/caller"
	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/frontend/s3"
	"harborline.example/tidewater/internal/object"
)

// A queued box has something happen while each order waits for its turn.
type queued struct {
	*apitest.Box
	meanwhile func(key string)
}

func (q queued) Set(ctx context.Context, key string, value []byte) error {
	q.meanwhile(key)
	who, _ := caller.Of(ctx)
	if err := who.VerifyAwaited(); err != nil {
		return err
	}
	return q.Box.Set(ctx, key, value)
}

func (q queued) Configure(ctx context.Context, bucket string, change object.BucketChange) error {
	q.meanwhile(bucket)
	who, _ := caller.Of(ctx)
	if err := who.VerifyAwaited(); err != nil {
		return err
	}
	return q.Box.Configure(ctx, bucket, change)
}

// queueing is another port of the rig's box. Its client seems to have left once client has ended.
func (r rig) queueing(client context.Context, meanwhile func(key string)) rig {
	box := queued{Box: r.box, meanwhile: meanwhile}
	door := s3.New(s3.Config{Catalog: box, Settings: box, Buckets: box, Keyring: access.New(r.box, []byte(secret))})
	r.server = httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		door.ServeHTTP(w, req.WithContext(client))
	}))
	r.t.Cleanup(r.server.Close)
	return r.as(access.Root([]byte(secret)))
}

func TestAKeyThatIsRevokedWhileItsOrderWaitsChangesNothing(t *testing.T) {
	owner := newRig(t)
	keyring := access.New(owner.box, []byte(secret))
	doomed := func() rig {
		keys := must(keyring.Create(t.Context(), access.Grant{Role: access.Publisher, Buckets: []string{*owner.bucket}}))
		return owner.queueing(t.Context(), func(string) {
			if err := keyring.Revoke(t.Context(), keys.AccessKey); err != nil {
				t.Error(err)
			}
		}).as(keys)
	}
	owner.refused("InvalidAccessKeyId")(doomed().DeleteBucketLifecycle(t.Context(), &sdk.DeleteBucketLifecycleInput{Bucket: owner.bucket}))
	owner.refused("InvalidAccessKeyId")(doomed().DeleteBucketTagging(t.Context(), &sdk.DeleteBucketTaggingInput{Bucket: owner.bucket}))
}

func TestABucketsDeletionStopsWhereItsClientLeaves(t *testing.T) {
	for step := range 3 {
		owner := newRig(t)
		client, leave := context.WithCancel(t.Context())
		steps := 0
		leaver := owner.queueing(client, func(string) {
			if steps == step {
				leave()
			}
			steps++
		})
		owner.refused("ServiceUnavailable")(leaver.DeleteBucket(t.Context(), &sdk.DeleteBucketInput{Bucket: owner.bucket}))
		if _, err := owner.HeadBucket(t.Context(), &sdk.HeadBucketInput{Bucket: owner.bucket}); err != nil {
			t.Errorf("with its client gone at step %d: %v", step, err)
		}
		leave()
	}
}
