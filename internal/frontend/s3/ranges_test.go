package s3_test

import (
	"net/http"
	"testing"
	"time"

	sdk "github.com/aws/aws-sdk-go-v2/service/s3"

	"harborline.example/tidewater/internal/object"
)

func (r rig) part(span string) *sdk.GetObjectInput {
	input := r.getting("tiles")
	input.Range = new("bytes=" + span)
	return input
}

// overwritten has a version of "tiles" that has just replaced one of some age.
func overwritten(t *testing.T, age time.Duration) (r rig, old, newest *sdk.PutObjectOutput) {
	r = newRig(t)
	old = r.put("tiles", "aaaa")
	r.box.Pass(age)
	return r, old, r.put("tiles", "bbbb")
}

func TestAnyBoxRefusesABareLaterRangeHoweverLongAgoItsNameWasOverwritten(t *testing.T) {
	r, _, _ := overwritten(t, time.Second)
	r.box.Pass(10 * time.Minute)
	ordinary := at(t, r.box, nil)
	for _, box := range []rig{r, at(t, r.box, []byte(secret)), ordinary} {
		for _, span := range []string{"2-3", "2-", "-1"} {
			box.refused("PreconditionFailed")(box.GetObject(r.ctx, r.part(span)))
		}
	}
	anyVersion := r.part("2-")
	anyVersion.IfMatch = new("*")
	r.refused("PreconditionFailed")(r.GetObject(r.ctx, anyVersion))
}

func TestABareLaterRangeIsRefusedThoughTheEarlierVersionWasErased(t *testing.T) {
	r, old, _ := overwritten(t, time.Minute)
	must(r.DeleteObject(r.ctx, &sdk.DeleteObjectInput{Bucket: r.bucket, Key: new("tiles"), VersionId: old.VersionId}))
	must(r.DeleteObject(r.ctx, &sdk.DeleteObjectInput{Bucket: r.bucket, Key: new("tiles")}))
	r.box.Pass(time.Second)
	r.put("tiles", "cccc")
	r.refused("PreconditionFailed")(r.GetObject(r.ctx, r.part("2-")))
}

func TestAReadThatCannotBeSplicedIsNeverRefusedAfterAnOverwrite(t *testing.T) {
	for _, pinned := range []bool{false, true} {
		r, old, newest := overwritten(t, time.Minute)
		must(0, r.box.Configure(r.ctx, "clips", object.BucketChange{PinnedRanges: &pinned}))
		r.reads(r.getting("tiles"), "bbbb")
		r.reads(r.part("0-1"), "bb")
		rest := r.part("2-")
		rest.IfMatch = newest.ETag
		r.reads(rest, "bb")
		rest.IfMatch = old.ETag
		r.refused("PreconditionFailed")(r.GetObject(r.ctx, rest))
		rest.IfMatch = nil
		rest.VersionId = old.VersionId
		r.reads(rest, "aa")
	}
}

func TestAPlayersRangeIsServedJustAfterAnOverwrite(t *testing.T) {
	r, _, _ := overwritten(t, time.Minute)
	presigned := must(sdk.NewPresignClient(r.Client).PresignGetObject(r.ctx, r.getting("tiles")))
	for _, url := range []string{presigned.URL, r.server.URL + "/clips/tiles"} {
		request := must(http.NewRequestWithContext(r.ctx, http.MethodGet, url, nil))
		request.Header.Set("Range", "bytes=2-")
		answer := must(r.server.Client().Do(request))
		answer.Body.Close()
		if answer.StatusCode != http.StatusPartialContent {
			t.Errorf("%s got %d", url, answer.StatusCode)
		}
	}
}

func TestABucketThatDoesNotPinRangesServesThemJustAfterAnOverwrite(t *testing.T) {
	r, _, _ := overwritten(t, time.Minute)
	must(0, r.box.Configure(r.ctx, "clips", object.BucketChange{PinnedRanges: new(false)}))
	r.reads(r.part("2-"), "bb")
}

func TestABareLaterRangeIsServedUntilItsNameHasASecondVersion(t *testing.T) {
	r := newRig(t)
	r.put("tiles", "aaaa")
	r.reads(r.part("2-"), "aa")
	r.put("tiles", "bbbb")
	r.box.Pass(10 * time.Minute)
	r.refused("PreconditionFailed")(r.GetObject(r.ctx, r.part("2-")))
}

func TestTheFirstPartOfAnObjectIsAllOfIt(t *testing.T) {
	r, _, _ := overwritten(t, time.Minute)
	first := r.getting("tiles")
	first.PartNumber = new(int32(1))
	r.reads(first, "bbbb")
}

func TestABareLaterRangeIsRefusedIfItsNameMayHaveBeenForgotten(t *testing.T) {
	r := newRig(t)
	r.box.ForgottenSizes = map[object.Name]int64{"clips/tiles": 3}
	r.put("tiles", "bbbb")
	r.reads(r.part("3-"), "b")
	r.refused("PreconditionFailed")(r.GetObject(r.ctx, r.part("2-")))
}

func TestABareLaterRangeIsServedWhileEveryVersionHasTheSameBytes(t *testing.T) {
	r := newRig(t)
	r.put("tiles", "aaaa")
	r.erase("tiles", nil)
	r.put("tiles", "aaaa")
	r.reads(r.part("2-"), "aa")
	other := r.put("tiles", "bbbb")
	r.put("tiles", "aaaa")
	r.refused("PreconditionFailed")(r.GetObject(r.ctx, r.part("2-")))
	r.erase("tiles", other.VersionId)
	r.refused("PreconditionFailed")(r.GetObject(r.ctx, r.part("2-")))
}
