package diagnosis

import "slices"

// findUnconfirmedRecovery takes the word of a trusted box, or of the one that is asking, unless it is behind.
func (d *diagnosing) findUnconfirmedRecovery() {
	saysSo := func(b Box) bool {
		return (b.Trusted || b.Name == d.From) && b.Health != nil && b.Health.ErasuresFrozen && (b.Health.Fresh || !d.Fresh)
	}
	if !slices.ContainsFunc(d.View.Boxes, saysSo) {
		return
	}
	d.report(unconfirmed, Finding{
		Title:  "A recovery or a restore has not been confirmed",
		Detail: "No retention rule, expiry, quota or deadline erases anything meanwhile, so the disks may fill.",
		Advice: "Give again any order that may have been lost, and then run: tidewater confirm-recovery",
	})
}
