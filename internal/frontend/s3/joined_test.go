package s3_test

import "testing"

// The Go SDK begins every download with such a range, and pins the later ones.
func TestABareFirstRangeOfAnOverwrittenNameIsServedWhateverCameBefore(t *testing.T) {
	r := newRig(t)
	r.put("tiles", "aaaa")
	r.reads(r.part("2-"), "aa")
	r.put("tiles", "bbbb")
	r.reads(r.part("0-1"), "bb")
}
