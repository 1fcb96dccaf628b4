package delivery_test

import (
	"testing"
	"time"

	"harborline.example/tidewater/internal/object"
)

func TestABoxsFirstViewerGainsByWhatItsSiteMatesHaveLearned(t *testing.T) {
	scenario(t, line(2, 2), func(r *rig) {
		const (
			rangeBytes = object.PieceBytes
			ranges     = 100
		)
		film := r.publish("c/film", ranges*rangeBytes, "a0")
		other := r.publish("d/other", 2*rangeBytes, "a0")
		for n := range int64(ranges) {
			r.play("b0", film, n, rangeBytes)
			time.Sleep(time.Second)
		}
		r.get("b1", r.publish("e/page", kb, "a0").Name)
		time.Sleep(10 * time.Second)
		r.play("b1", other, 0, rangeBytes)
		time.Sleep(time.Second)
		if !r.boxes["b1"].Locator.OnBox(other, object.Span{Offset: rangeBytes, Length: rangeBytes}) {
			t.Error("the next range was not fetched")
		}
	})
}
