package box

import "testing"

func TestVotersThatMoveTogetherFindEachOther(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.join("pier-1", "depot-1", false)
	voters := []string{"depot-1", "quay-1", "mall-1"}
	n.eventually("all three vote", func() bool { return len(n.status("depot-1").Voters) == 3 })
	n.publish("depot-1", "maps/line", []byte("before"))
	n.eventually("the ordinary box knows them", func() bool { return n.shows("pier-1", "boxes 4") })
	for _, box := range voters {
		n.stops[box]()
		n.configure(box) // with new ports
	}
	for _, box := range voters {
		n.launch(box)
	}
	n.publish("depot-1", "maps/line", []byte("after"))
}
