package delivery_test

import (
	"fmt"
	"testing"
	"time"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/read/version"
	"harborline.example/tidewater/internal/roster"
)

func TestHoldersThatRunOnlyInSnatchesGetNoReaderAnOlderVersion(t *testing.T) {
	holders := []roster.Box{"a0", "a1", "c0"}
	for _, stopped := range []time.Duration{4 * time.Second, 7 * time.Second, 15 * time.Second} {
		t.Run(fmt.Sprint(stopped), func(t *testing.T) {
			scenario(t, line(3, 2), func(r *rig) {
				r.publish("b/menu", kb, "b0")
				newest := r.publish("b/menu", kb, holders...)
				time.Sleep(version.VisibleIn)
				for _, box := range holders {
					r.world.SetStalling(box)
					r.world.Pause(box)
					time.AfterFunc(stopped, func() { r.world.Resume(box) })
				}
				o := r.try("b0", api.Query{Name: newest.Name})
				mayRefuse := stopped > version.VisibleIn && refusedFor(o, object.NotNow)
				if o.Record.Version != newest.Version && !mayRefuse {
					t.Errorf("after %v it got version %d, of %d: %v", o.wait, o.Record.Version, newest.Version, o.err)
				}
				time.Sleep(stopped)
			})
		})
	}
}
