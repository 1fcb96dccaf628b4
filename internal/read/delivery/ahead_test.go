package delivery_test

import (
	"fmt"
	"testing"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
)

func TestTheNextTileAcrossIsInTheSiteBeforeItIsRead(t *testing.T) {
	scenario(t, line(2, 3), func(r *rig) {
		const (
			rows    = 8
			columns = 12
		)
		tile := func(row, column int) object.Name {
			return object.Name(fmt.Sprintf("m/x%d/y%d.png", 300+20*row+column, 500+7*row*row))
		}
		for i := range rows * columns {
			r.publish(tile(i/columns, i%columns), 20_000, "a0")
		}
		late := 0
		for row := range rows {
			for column := range columns {
				if o := r.get("b0", tile(row, column)); row >= rows/2 && column > 0 && o.Source == api.FromRemote {
					late++
				}
				time.Sleep(200 * time.Millisecond)
			}
		}
		if late > 0 {
			t.Errorf("%d tiles were not in the site before their reader", late)
		}
	})
}

func TestASteadyViewersNextRangeIsWholeOnItsBoxBeforeItIsRead(t *testing.T) {
	scenario(t, line(2, 2), func(r *rig) {
		const (
			rangeBytes = 700_000
			ranges     = 16
		)
		clip := r.publish("c/film", ranges*rangeBytes, "a0")
		for n := range int64(ranges) {
			span := object.Span{Offset: n * rangeBytes, Length: rangeBytes}
			if n >= ranges/2 && !r.boxes["b0"].Locator.OnBox(clip, span) {
				t.Errorf("range %d was not whole on the box", n)
			}
			r.play("b0", clip, n, rangeBytes)
			time.Sleep(time.Second)
		}
	})
}
