package delivery_test

import (
	"fmt"
	"testing"

	"harborline.example/tidewater/internal/api"
	"harborline.example/tidewater/internal/custody/store"
	"harborline.example/tidewater/internal/custody/store/storetest"
	"harborline.example/tidewater/internal/object"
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

// The box's first read of the name is worth no second copy, and its lead has yet to write the site's.
func TestABoxThatHasServedANewVersionFromASiteMateHasItOnItsOwnDisk(t *testing.T) {
	for name, size := range map[string]int{"small": kb, "long": 300 * kb, "variant": kb} {
		t.Run(name, func(t *testing.T) {
			scenario(t, line(3, 2), func(r *rig) {
				r.publish("b/map", size, "a0")
				stored := r.publish("b/map", size, "a0")
				query := api.Query{Name: stored.Name}
				if name == "variant" {
					r.mu.Lock()
					r.records[stored.Version-1].Previous = 0
					r.records[stored.Version-1].Staged = true
					r.mu.Unlock()
					r.publishBytes(stored.Name, []byte("plain"), object.Encoded{Gzip: stored.Version}, "a0")
					query.Encoding = object.Gzip
				}
				_, other := r.roles("c", stored.Name)
				if got := r.try(other, query); got.err != nil {
					t.Fatal(got.err)
				}
				b := r.boxes[other]
				restarted := cache.Open(storetest.Dir(t, b.dir), store.NewBudget(100*mb), b.floor)
				for i := range stored.Chunks() {
					if !restarted.Has(stored, i) {
						t.Errorf("its disk lacks chunk %d", i)
					}
				}
			})
		})
	}
}
