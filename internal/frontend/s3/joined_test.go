package s3_test

import (
	"errors"
	"testing"

	"harborline.example/tidewater/internal/sys/knownbug"
)

func TestABareDownloadThatAsksForItsFirstRangeLastJoinsNoVersions(t *testing.T) {
	r := newRig(t)
	r.put("tiles", "aaaa")
	r.reads(r.part("2-"), "aa")
	r.put("tiles", "bbbb")
	var symptom error
	first, err := r.GetObject(r.ctx, r.part("0-1"))
	if err == nil {
		first.Body.Close()
		symptom = errors.New("the first range was served, of another version than the second")
	}
	knownbug.Expect(t, "s3-first-range-comes-last", symptom)
}
