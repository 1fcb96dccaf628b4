package devnet

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"slices"
)

// errDeparted says that a box was drained or revoked in an earlier run, and so will never be ready.
var errDeparted = errors.New("the box has left the network")

// hasDeparted asks the trusted boxes whether one that had joined before this start is still in the roster.
func (n *Net) hasDeparted(ctx context.Context, m *member) bool {
	type row struct{ Box string }
	for _, other := range n.local() {
		if other.Ordinary {
			continue
		}
		var status struct {
			Fresh        bool
			Boxes, Asked int
			Members      []row
		}
		body, err := n.fetch(ctx, other.AdminURL+"/v1/status")
		if err == nil && json.Unmarshal(body, &status) == nil && status.Fresh {
			return status.Asked == status.Boxes && !slices.Contains(status.Members, row{m.Name})
		}
	}
	return false
}

// forget stops a box that has departed, and leaves it out from now on.
func (n *Net) forget(m *member) error {
	err := n.Kill(m.Name)
	n.boxes = slices.DeleteFunc(n.boxes, func(other *member) bool { return other == m })
	delete(n.byName, m.Name)
	return err
}

// isFresh reads a box's metrics, which need no token: an ordinary box would refuse the operator's.
func isFresh(metrics []byte) error {
	if bytes.Contains(metrics, []byte("\ntidewater_ledger_fresh 1\n")) {
		return nil
	}
	return errors.New("it has no news from the ledger's leader")
}
