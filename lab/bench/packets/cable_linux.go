package packets

import (
	"fmt"
	"maps"

	"harborline.example/tidewater/internal/devnet/links"
)

func (n *network) SetCable(box string, cable links.Cable) error {
	host, ok := n.byName[box]
	if !ok {
		return fmt.Errorf("no box is named %q", box)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	bad := map[int]links.Cable{}
	if old := n.badCables.Load(); old != nil {
		bad = maps.Clone(*old)
	}
	bad[host] = cable
	n.badCables.Store(&bad)
	return nil
}

// cableBetween is what two hosts' cables do to a packet between them.
func (n *network) cableBetween(from, to int) links.Cable {
	bad := n.badCables.Load()
	if bad == nil {
		return links.Cable{}
	}
	return (*bad)[from].Then((*bad)[to])
}
