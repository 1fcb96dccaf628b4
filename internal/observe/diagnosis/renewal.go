package diagnosis

import "fmt"

// findFailedRenewal believes only trusted boxes. They all read the same entry of the ledger, so the one that has read furthest decides.
func (d *diagnosing) findFailedRenewal() {
	var latest *Health
	for _, b := range d.View.Boxes {
		if b.Trusted && b.Health != nil && (latest == nil || b.Health.Position > latest.Position) {
			latest = b.Health
		}
	}
	if latest == nil || latest.RenewalFault == "" {
		return
	}
	d.report(notRenewed, Finding{
		Title:  "The boxes can't get or renew the riders' certificate",
		Detail: fmt.Sprintf("They will keep trying. The fault: %.*s.", longestQuote, latest.RenewalFault),
		Advice: "`tidewater certificate` says more, and when it expires. Mend that, and repeat the order to have it tried at once.",
	})
}
