package s3_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/auth/access"
)

func TestAKeyKeepsItsConnectionOnlyForWhatItMayDo(t *testing.T) {
	r := newRig(t)
	vouched := func(r rig) bool {
		put := must(sdk.NewPresignClient(r.Client).PresignPutObject(r.ctx, &sdk.PutObjectInput{Bucket: r.bucket, Key: new("k")}))
		client := &apitest.Client{Client: api.ClientOf(r.ctx)}
		request := httptest.NewRequestWithContext(api.WithClient(r.ctx, client), http.MethodPut, put.URL, nil)
		r.server.Config.Handler.ServeHTTP(httptest.NewRecorder(), request)
		return client.Vouched
	}
	stranger := must(access.New(r.box, []byte(secret)).Create(r.ctx, access.Grant{Role: access.Publisher, Buckets: []string{"other"}}))
	if own, others := vouched(r), vouched(r.as(stranger)); !own || others {
		t.Errorf("kept from eviction: with the bucket's key %v, and with another's %v", own, others)
	}
}

func TestAKeysUnreadAnswersCanBeEvicted(t *testing.T) {
	r := newRig(t)
	r.put("k", "makes the bucket")
	head := must(sdk.NewPresignClient(r.Client).PresignHeadBucket(r.ctx, &sdk.HeadBucketInput{Bucket: r.bucket}))
	client := &apitest.Client{Client: api.ClientOf(r.ctx)}
	answer := httptest.NewRecorder()
	r.server.Config.Handler.ServeHTTP(answer, httptest.NewRequestWithContext(api.WithClient(r.ctx, client), http.MethodHead, head.URL, nil))
	if answer.Code != http.StatusOK || client.Vouched {
		t.Errorf("a signed read got %d, and was kept from eviction: %v", answer.Code, client.Vouched)
	}
}
