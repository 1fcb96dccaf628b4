package rules

import "time"

// repeatPrice is what a byte that crosses an uplink twice must save: about what a pull's wasted byte must.
const repeatPrice = 1e-3

// ShouldShortcut reports whether a box should fetch a start itself, and spare its reader the hop to the
// lead. mistaken is the chance that the site has those bytes after all, or is about to.
func ShouldShortcut(trip, hop time.Duration, bytes int64, mistaken float64) bool {
	saved := float64(WaitCost(trip+hop) - WaitCost(trip))
	return (1-mistaken)*saved >= mistaken*repeatPrice*float64(bytes)
}
