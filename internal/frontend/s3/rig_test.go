package s3_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"

	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/frontend/s3"
	"harborline.example/tidewater/internal/frontend/s3/parts"
)

const secret = "the trusted boxes' secret"

// A rig is a frontend and the AWS SDK. They speak TLS, because only then does the SDK send checksums in trailers.
type rig struct {
	*sdk.Client
	t      *testing.T
	ctx    context.Context
	box    *apitest.Box
	budget *store.Budget
	server *httptest.Server
	bucket *string
}

func newRig(t *testing.T, changes ...func(*s3.Config)) rig {
	r := newRigWithoutBucket(t, changes...)
	must(r.CreateBucket(r.ctx, &sdk.CreateBucketInput{Bucket: r.bucket}))
	return r
}

// newRigWithoutBucket lets each change have a say in what the frontend stands in front of.
func newRigWithoutBucket(t *testing.T, changes ...func(*s3.Config)) rig {
	box := apitest.New()
	budget := store.NewBudget(1 << 20)
	store, err := parts.Open(t.TempDir(), budget, apitest.OnlyFiles{})
	if err != nil {
		t.Fatal(err)
	}
	cfg := s3.Config{Reader: box, Publisher: box, Catalog: box, Settings: box, Buckets: box, Keyring: access.New(box, []byte(secret)), Parts: store}
	for _, change := range changes {
		change(&cfg)
	}
	server := httptest.NewTLSServer(s3.New(cfg))
	t.Cleanup(server.Close)
	return rig{t: t, ctx: t.Context(), box: box, budget: budget, server: server, bucket: new("clips")}.as(access.Root([]byte(secret)))
}

func (r rig) as(keys access.Keys) rig {
	r.Client = sdk.New(sdk.Options{
		BaseEndpoint: &r.server.URL, UsePathStyle: true, Region: keys.Region, HTTPClient: r.server.Client(), Retryer: aws.NopRetryer{},
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenSupported,
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: keys.AccessKey, SecretAccessKey: keys.SecretKey}, nil
		}),
	})
	return r
}

// must is for a call that is only a step on the way.
func must[T any](out T, err error) T {
	if err != nil {
		panic(err)
	}
	return out
}

// refused takes a call's results, and checks its error code.
func (r rig) refused(code string) func(any, error) {
	return func(_ any, err error) {
		r.t.Helper()
		if api, ok := errors.AsType[smithy.APIError](err); !ok || api.ErrorCode() != code {
			r.t.Errorf("got %v, want %s", err, code)
		}
	}
}

func (r rig) putting(key, body string) *sdk.PutObjectInput {
	return &sdk.PutObjectInput{Bucket: r.bucket, Key: &key, Body: strings.NewReader(body)}
}

func (r rig) getting(key string) *sdk.GetObjectInput {
	return &sdk.GetObjectInput{Bucket: r.bucket, Key: &key}
}

func (r rig) put(key, body string) *sdk.PutObjectOutput {
	return must(r.PutObject(r.ctx, r.putting(key, body)))
}

func (r rig) reads(in *sdk.GetObjectInput, want string) *sdk.GetObjectOutput {
	r.t.Helper()
	out := must(r.GetObject(r.ctx, in))
	defer out.Body.Close()
	if got := string(must(io.ReadAll(out.Body))); got != want {
		r.t.Errorf("%s reads as %.40q, want %.40q", *in.Key, got, want)
	}
	return out
}

// plainly makes a request with no SDK, and returns its status.
func (r rig) plainly(method, url, body string) int {
	resp := must(r.server.Client().Do(must(http.NewRequest(method, url, strings.NewReader(body)))))
	resp.Body.Close()
	return resp.StatusCode
}
