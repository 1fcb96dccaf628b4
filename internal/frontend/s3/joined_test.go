package s3_test

import (
	"errors"
	"io"
	"testing"

	"harborline.example/tidewater/internal/sys/knownbug"
)

// The Go SDK begins every download with such a range, and pins the later ones.
func TestANewReadersBareFirstRangeOfAnOverwrittenNameIsServed(t *testing.T) {
	r := newRig(t)
	r.put("tiles", "aaaa")
	r.put("tiles", "bbbb")
	r.reads(r.part("0-1"), "bb")
}

func TestKnownIssueABareDownloadThatAsksForItsFirstRangeLastJoinsNoVersions(t *testing.T) {
	r := newRig(t)
	r.put("tiles", "aaaa")
	r.reads(r.part("2-"), "aa")
	r.put("tiles", "bbbb")
	var symptom error
	first, err := r.GetObject(r.ctx, r.part("0-1"))
	if err == nil {
		defer first.Body.Close()
		switch got := string(must(io.ReadAll(first.Body))); got {
		case "aa":
		case "bb":
			symptom = errors.New("the first range is of another version than the second")
		default:
			t.Fatalf("it got %q", got)
		}
	}
	knownbug.Expect(t, "s3-first-range-comes-last", symptom)
}
