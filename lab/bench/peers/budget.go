package peers

import (
	"bytes"
	"fmt"
	"net"
	"net/http"
	"os"
)

// Caches open a connection for each miss, and open-loop clients miss for as long as a cut or an overload
// lasts. These bounds keep that within 20,000 files for any process and 28,000 ports for any address.
const (
	// fetchesPerBox are under way at most: a warm box's misses in a cut as long as a client's patience.
	// Past that, nginx logs "no live upstreams".
	fetchesPerBox = 256
	// originConnections are the origin's share of the lab's files. The clients have 7,000.
	originConnections = 11_000
	// mostIdleConnections are kept in each of a box's pools: several times what its misses keep busy.
	mostIdleConnections = 64
)

// idleConnections leaves the origin room for new ones when both of every box's pools are full.
func idleConnections(boxes int) int {
	return max(warmConnections, min(mostIdleConnections, originConnections/3/boxes))
}

// ration closes a connection that the origin has no file to spare for.
func (o *origin) ration(conn net.Conn, state http.ConnState) {
	switch state {
	case http.StateNew:
		if o.open.Add(1) > originConnections {
			o.turnedAway.Add(1)
			conn.Close()
		}
	case http.StateClosed:
		o.open.Add(-1)
	}
}

// Shortages lists what the origin or a cache ran out of, that machines of their own would have had.
func (n *network) Shortages() (shortages []string) {
	if count := n.origin.turnedAway.Load(); count > 0 {
		shortages = append(shortages, fmt.Sprintf("the origin had no file to spare for %d connections", count))
	}
	complained := map[string]bool{}
	for _, b := range n.boxes {
		log, _ := os.ReadFile(b.Log) // a box with no log has no complaint
		for _, complaint := range []string{"Too many open files", "Cannot assign requested address", "worker_connections are not enough", "No space left on device", "no live upstreams"} {
			if !complained[complaint] && bytes.Contains(log, []byte(complaint)) {
				complained[complaint] = true
				shortages = append(shortages, fmt.Sprintf("%s logged %q", b.Name, complaint))
			}
		}
	}
	return shortages
}
