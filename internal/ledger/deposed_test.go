package ledger_test

import (
	"slices"
	"testing"
	"time"

	"harborline.example/tidewater/internal/roster"
)

// Each leader follows its nearest voter, which follows it. The two pairs have no voter in common.
func TestNewsCrossesBetweenTwoDeposedLeaders(t *testing.T) {
	simulate(t, shape{sites: 10, boxes: 1}, func(n *network) {
		leaderAndNearest := func(at roster.Box) []roster.Box {
			status := n.at(at).Status()
			return []roster.Box{status.Leader, without(status.Voters, status.Leader)[0]}
		}
		old := n.status().Voters
		untold := leaderAndNearest(old[0])
		n.Isolate(untold...)
		witness := without(n.all, old...)[0]
		for _, box := range slices.Concat(untold, without(old, untold...)) {
			if !slices.Contains(untold, box) {
				n.kill(box)
			}
			n.within(5*time.Minute, "a voter is replaced", func() bool {
				status := n.at(witness).Status()
				return status.Fresh && len(status.Voters) == 5 && !slices.Contains(status.Voters, box)
			})
		}
		told := leaderAndNearest(witness)
		news := n.publish(told[0], "maps/news")
		n.seen(10*time.Second, news, told)
		n.kill(without(n.alive(), slices.Concat(told, untold)...)...)
		n.SetCold(true) // as in a large network, where no connection joins them
		time.Sleep(time.Minute)
		n.Heal()
		n.seen(10*time.Second, news, untold)
	})
}
