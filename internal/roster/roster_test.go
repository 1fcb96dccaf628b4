package roster

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
)

func TestReplacingMembersGivesTheSameRosterAsStartingAfresh(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	r := New(nil)
	all := map[Box]Member{}
	for range 200 {
		var without []Box
		var with []Member
		for _, n := range random.Perm(30)[:4] {
			m := Member{Box: Box(fmt.Sprint("box-", n)), Site: Site(fmt.Sprint("site-", random.IntN(5)))}
			without = append(without, m.Box)
			delete(all, m.Box)
			if random.IntN(3) > 0 {
				with = append(with, m)
				all[m.Box] = m
			}
		}
		r = r.Replace(without, with)
		if want := New(slices.Collect(maps.Values(all))); !reflect.DeepEqual(r, want) {
			t.Fatalf("got %v\nand not %v", r.Members(), want.Members())
		}
	}
}
