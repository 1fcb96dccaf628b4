package packets

import (
	"fmt"
	"math"
	"slices"

	"harborline.example/tidewater/internal/devnet/links"
)

// ChooseNAT picks a share of all the sites to stand behind NAT, spread evenly over those that have no trusted box.
// If there are too few of those, it picks them all.
func ChooseNAT(t links.Topology, share float64, isTrusted func(box string) bool) (sites []string) {
	able := slices.DeleteFunc(slices.Clone(t.Sites), func(s links.Site) bool {
		return len(s.Boxes) == 0 || slices.ContainsFunc(s.Boxes, isTrusted)
	})
	wanted := min(len(able), int(math.Round(share*float64(len(t.Sites)))))
	for i := range wanted {
		sites = append(sites, able[i*len(able)/wanted].Name)
	}
	return sites
}

// CheckNAT checks the share that a flag asks for.
func CheckNAT(share float64, tcp TCP) error {
	if !(share >= 0 && share <= 1) {
		return fmt.Errorf("the share of sites behind NAT is from 0 to 1, not %v", share)
	} else if share > 0 && tcp == "" {
		return fmt.Errorf("putting %v of the sites behind NAT needs packet links", share)
	}
	return nil
}
