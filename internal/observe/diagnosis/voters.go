package diagnosis

// fewestVoters is what a network needs.
const fewestVoters = 3

func (d *diagnosing) findTooFewVoters() {
	if len(d.Voters) == 0 || len(d.Voters) >= fewestVoters {
		return
	}
	d.report(tooFewVoters, Finding{
		Title:  "The ledger has only " + count(len(d.Voters), "voter", "voters"),
		Detail: "A new or recovered network takes no writes until it has three. Any other stops taking them if it loses one.",
		Advice: "Join trusted boxes, with `tidewater invite --trusted`, until three are running in at least two sites.",
	})
}
