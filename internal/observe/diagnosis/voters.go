package diagnosis

// fewestVoters is what a network needs.
const fewestVoters = 3

func (d *diagnosing) findTooFewVoters() {
	if len(d.Voters) == 0 || len(d.Voters) >= fewestVoters {
		return
	}
	d.report(tooFewVoters, Finding{
		Title:  "The ledger has only " + count(len(d.Voters), "voter", "voters"),
		Detail: "No version is published or released until it has three.",
		Advice: "Join trusted boxes, with `tidewater invite --trusted`, until three are running in at least two sites.",
	})
}
