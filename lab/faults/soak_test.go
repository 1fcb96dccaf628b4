//go:build faults

package faults

import (
	"flag"
	"fmt"
	"testing"
	"time"
)

var (
	networks = flag.Int("networks", 14, "how many networks the soak runs side by side")
	storms   = flag.Int("storms", 4, "how many storms of 100 s each of them goes through")
)

func TestSoak(t *testing.T) {
	t.Parallel()
	shapes := [][2]int{{5, 2}, {3, 2}, {4, 2}, {6, 1}, {2, 3}, {3, 3}}
	for i := range *networks {
		sites := shapes[i%len(shapes)][0]
		boxes := shapes[i%len(shapes)][1]
		t.Run(fmt.Sprintf("%d_%dx%d", i, sites, boxes), func(t *testing.T) {
			tr := begin(t, sites, boxes)
			tr.load()
			for range *storms {
				tr.storm(100 * time.Second)
			}
			tr.finish()
		})
	}
}
