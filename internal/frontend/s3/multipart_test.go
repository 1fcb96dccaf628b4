package s3_test

import (
	"slices"
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
)

func TestUnfinishedUploadsAreListedByFolderOnPagesOfAnySize(t *testing.T) {
	r := newRig(t)
	for _, key := range []string{"in/a", "in/a", "in/raw/1", "in/raw/2", "in/z", "out"} {
		r.begin(key)
	}
	for _, size := range []int32{1, 2, 1000} {
		var got []string
		in := &sdk.ListMultipartUploadsInput{Bucket: r.bucket, Prefix: new("in/"), Delimiter: new("/"), MaxUploads: &size}
		for pages := sdk.NewListMultipartUploadsPaginator(r.Client, in); pages.HasMorePages(); {
			page := must(pages.NextPage(r.ctx))
			for _, upload := range page.Uploads {
				got = append(got, *upload.Key)
			}
			for _, folder := range page.CommonPrefixes {
				got = append(got, *folder.Prefix)
			}
		}
		slices.Sort(got)
		if !slices.Equal(got, []string{"in/a", "in/a", "in/raw/", "in/z"}) {
			t.Errorf("pages of %d give %q", size, got)
		}
	}
}
