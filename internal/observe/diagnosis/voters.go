package diagnosis

import "fmt"

// fewestVoters is what a network needs.
const fewestVoters = 3

func (d *diagnosing) findTooFewVoters() {
	d.findHaltedVoters()
	if len(d.Voters) == 0 || len(d.Voters) >= fewestVoters {
		return
	}
	d.report(tooFewVoters, Finding{
		Title:  "The ledger has only " + count(len(d.Voters), "voter", "voters"),
		Detail: "No version is published or erased until it has three.",
		Advice: "Join trusted boxes, with `tidewater invite --trusted`, until three are running in at least two sites.",
	})
}

func (d *diagnosing) findHaltedVoters() {
	for _, b := range d.View.Boxes {
		if b.Trusted && b.Health != nil && b.Health.HaltedBy != "" {
			d.report(noLeader, Finding{
				Title:  fmt.Sprintf("A forced recovery on %s has halted the voters", b.Health.HaltedBy),
				Detail: "No box that it reached votes, or acknowledges anything, until it is in the new epoch.",
				Advice: "Start that box. If it can't start, force a recovery on another: docs/guides/recovery.md.",
			})
			return
		}
	}
}
