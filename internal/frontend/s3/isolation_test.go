package s3_test

import (
	"io"
	"net/http"
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"

	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/auth/access"
	"harborline.example/tidewater/internal/frontend/s3"
	"harborline.example/tidewater/internal/object"
)

// A browser sends a host's cookies to all of its ports.
func TestAHostNameGivesNoOtherBucketsBytesAtTheS3Port(t *testing.T) {
	r := newRig(t)
	r.put("page.html", "a clip's page")
	for bucket, want := range map[string]int{"clips": http.StatusOK, "shop": http.StatusNotFound} {
		host := bucket + ".example"
		err := r.box.Configure(r.ctx, bucket, object.BucketChange{Hosts: &[]string{host}})
		if err != nil {
			t.Fatal(err)
		}
		request := must(http.NewRequest("GET", r.server.URL+"/clips/page.html", nil))
		request.Host = host + ":9000"
		response := must(r.server.Client().Do(request))
		body := must(io.ReadAll(response.Body))
		response.Body.Close()
		if response.StatusCode != want {
			t.Errorf("at %s, got %d %s", host, response.StatusCode, body)
		}
	}
}

func TestABoxThatMayHaveMissedAFreeingDoesNotDenyAnotherBucketsKey(t *testing.T) {
	r := newRigWithoutBucket(t, func(cfg *s3.Config) {
		err := cfg.Buckets.Configure(t.Context(), "shop", object.BucketChange{Hosts: &[]string{"shop.example"}})
		if err != nil {
			t.Fatal(err)
		}
		cfg.Catalog = cfg.Catalog.(*apitest.Box).CutOff()
	})
	request := must(http.NewRequest("GET", r.server.URL+"/clips/page.html", nil))
	request.Host = "shop.example:9000"
	response := must(r.server.Client().Do(request))
	defer response.Body.Close()
	if response.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("got %d", response.StatusCode)
	}
}

func TestOnlyABucketsPublishersFindItsKeys(t *testing.T) {
	r := newRig(t)
	r.put("merger-plan", "secret")
	keyring := access.New(r.box, []byte(secret))
	for _, grant := range []access.Grant{{Role: access.Observer}, {Role: access.Publisher, Buckets: []string{"clips-2"}}} {
		outsider := r.as(must(keyring.Create(r.ctx, grant)))
		for _, hint := range []*string{new("m"), new("n")} {
			r.refused("AccessDenied")(outsider.ListObjects(r.ctx, &sdk.ListObjectsInput{Bucket: r.bucket, Marker: hint}))
			r.refused("AccessDenied")(outsider.ListObjectsV2(r.ctx, &sdk.ListObjectsV2Input{Bucket: r.bucket, Prefix: hint}))
			r.refused("AccessDenied")(outsider.ListObjectsV2(r.ctx, &sdk.ListObjectsV2Input{Bucket: r.bucket, ContinuationToken: hint}))
			r.refused("AccessDenied")(outsider.ListObjectVersions(r.ctx, &sdk.ListObjectVersionsInput{Bucket: r.bucket, KeyMarker: hint}))
			r.refused("AccessDenied")(outsider.ListMultipartUploads(r.ctx, &sdk.ListMultipartUploadsInput{Bucket: r.bucket, Prefix: hint}))
		}
		page := must(outsider.ListBuckets(r.ctx, &sdk.ListBucketsInput{MaxBuckets: new(int32(1))}))
		if len(page.Buckets) != 0 || page.ContinuationToken != nil {
			t.Errorf("the role %s was told of a bucket: %+v", grant.Role, page)
		}
	}
}
