package s3_test

import (
	"testing"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"

	"harborline.example/tidewater/internal/object"
)

// The box is not asked for the size: the tool may have it from a listing, or from another box.
func TestACopyInPartsThatWasCutForAShorterVersionIsRefused(t *testing.T) {
	for scenario, c := range map[string]struct {
		earlier             string
		released, ofVersion bool
		refused             bool
	}{
		"the source has grown":                {earlier: "oooo", refused: true},
		"the shorter version has gone":        {earlier: "oooo", released: true, refused: true},
		"no version was as long as the parts": {earlier: "ooo"},
		"the start of a named version":        {earlier: "oooo", ofVersion: true},
	} {
		t.Run(scenario, func(t *testing.T) {
			r := newRig(t)
			r.put("copy", "none")
			earlier := r.put("fares", c.earlier)
			r.put("fares", "between")
			newest := r.put("fares", "NNNNNN")
			if c.released {
				must(r.DeleteObject(r.ctx, &sdk.DeleteObjectInput{Bucket: r.bucket, Key: new("fares"), VersionId: earlier.VersionId}))
			}
			source := "clips/fares"
			if c.ofVersion {
				source += "?versionId=" + *newest.VersionId
			}
			out, err := r.copyInHalves("copy", source, func(int) {})
			want := "NNNN"
			if c.refused {
				r.refused("PreconditionFailed")(out, err)
				want = "none"
			}
			r.reads(r.getting("copy"), want)
		})
	}
}

func TestACopyInPartsOfTheStartOfASourceThatMayHaveBeenForgottenIsRefused(t *testing.T) {
	r := newRig(t)
	r.box.ForgottenSizes = map[object.Name]int64{"clips/fares": 4, "clips/times": 4}
	r.put("fares", "NNNNNN")
	r.refused("PreconditionFailed")(r.copyInHalves("copy", "clips/fares", func(int) {}))
	r.put("times", "NNNN")
	must(r.copyInHalves("copy", "clips/times", func(int) {}))
}
