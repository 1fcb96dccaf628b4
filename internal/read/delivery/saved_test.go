package delivery_test

import (
	"fmt"
	"testing"

	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/custody/store/storetest"
	"harborline.example/tidewater/internal/read/cache"
)

func TestABoxThatIsKilledAsSoonAsItHasServedANewVersionStillHasIt(t *testing.T) {
	for _, size := range []int{kb, 2 * mb} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			scenario(t, line(3, 1), func(r *rig) {
				r.publish("b/map", size, "a0", "c0")
				newer := r.publish("b/map", size, "a0")
				r.get("c0", newer.Name)
				b := r.boxes["c0"]
				restarted := cache.Open(storetest.Dir(t, b.dir), store.NewBudget(100*mb), b.floor)
				for i := range newer.Chunks() {
					if !restarted.Has(newer, i) {
						t.Errorf("its disk lacks chunk %d", i)
					}
				}
			})
		})
	}
}
