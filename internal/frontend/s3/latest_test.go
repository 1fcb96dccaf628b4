package s3_test

import (
	"fmt"
	"strings"
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/api/apitest"
	"harborline.example/tidewater/internal/frontend/s3"
	"harborline.example/tidewater/internal/object"
)

// An overwrittenOnceListed is a box at which each name gets a new version as soon as it has been listed.
type overwrittenOnceListed struct {
	*apitest.Box
	t *testing.T
}

func (o overwrittenOnceListed) List(prefix, after string, most int) []object.Record {
	listed := o.Box.List(prefix, after, most)
	for _, rec := range listed {
		must(o.Publish(o.t.Context(), api.Upload{Name: rec.Name, Body: strings.NewReader("newer")}))
	}
	return listed
}

func TestAKeyThatIsOverwrittenWhileItIsListedHasOneLatestVersion(t *testing.T) {
	r := newRig(t, func(cfg *s3.Config) { cfg.Catalog = overwrittenOnceListed{Box: cfg.Reader.(*apitest.Box), t: t} })
	r.put("totals", "first")
	r.put("totals", "second")
	var marks []bool
	pages := sdk.NewListObjectVersionsPaginator(r.Client, &sdk.ListObjectVersionsInput{Bucket: r.bucket, MaxKeys: new(int32(1))})
	for pages.HasMorePages() {
		for _, version := range must(pages.NextPage(r.ctx)).Versions {
			marks = append(marks, *version.IsLatest)
		}
	}
	if fmt.Sprint(marks) != "[true false]" {
		t.Errorf("its versions are marked %v", marks)
	}
}

func TestASitesHostNameGivesNoOtherBucketsListing(t *testing.T) {
	r := newRig(t, func(cfg *s3.Config) { cfg.Catalog = allHostsASites{Box: cfg.Reader.(*apitest.Box)} })
	r.put("salaries", "private")
	if listed, err := r.ListObjectsV2(r.ctx, &sdk.ListObjectsV2Input{Bucket: r.bucket}); err == nil {
		t.Errorf("it listed %d keys", len(listed.Contents))
	}
	if listed, err := r.ListObjectVersions(r.ctx, &sdk.ListObjectVersionsInput{Bucket: r.bucket}); err == nil {
		t.Errorf("it listed %d versions", len(listed.Versions))
	}
}

type allHostsASites struct{ *apitest.Box }

func (allHostsASites) BucketAt(string) (string, bool) { return "site", true }
