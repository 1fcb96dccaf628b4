package box

import "testing"

func TestTheStartAfterAForcedRecoveryNeedsNoOtherBoxButTheNextDoes(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	for _, stop := range n.stops {
		stop()
	}
	must(Recover(n.configs["depot-1"], 0, true))
	n.launch("depot-1")
	n.eventually("it leads", func() bool { return n.shows("depot-1", "ledger_leader 1") })
	n.stops["depot-1"]()
	n.launch("depot-1")
	n.eventually("it waits", func() bool { return n.status("depot-1").WaitingFor == "a box in another site to answer" })
}
