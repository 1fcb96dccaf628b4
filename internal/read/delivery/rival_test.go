package delivery_test

import (
	"sync/atomic"
	"testing"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/object"
	"harborline.example/tidewater/internal/sys/knownbug"
)

func TestABoxThatIsBehindServesACleanURLThatTwoPagesShare(t *testing.T) {
	var symptom error
	behindUntil(t, new(atomic.Bool), func(r *rig, _ func()) {
		page := r.publish("b/has-rival", kb, "a0")
		o := r.try("c0", api.Query{Name: page.Name, MinPosition: page.Version, ByOtherPath: true})
		switch {
		case refusedFor(o, object.NotNow):
			symptom = o.err
		case o.Record.Version != page.Version:
			t.Errorf("it got version %d (%v), and not %d", o.Record.Version, o.err, page.Version)
		}
	})
	knownbug.Expect(t, "shared-clean-url-is-refused-at-a-late-box", symptom)
}
