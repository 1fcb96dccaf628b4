package system

import (
	"harborline.example/tidewater/internal/devnet/links"
	"harborline.example/tidewater/lab/bench/workload"
)

// Links is the shaped network that a system runs on: the stream relay, or packet links.
type Links = links.Controls

// Topology is the network that a workload describes.
func Topology(w *workload.Workload) links.Topology {
	t := links.Topology{RTT: w.RoundTrips()}
	for _, s := range w.Sites {
		t.Sites = append(t.Sites, links.Site{Name: s.Name, Boxes: s.BoxNames(), UplinkMbit: s.UplinkMbit, BoxMbit: s.BoxMbit,
			Loss: s.LossPct / 100, Jitter: s.Jitter, RivalFlows: s.RivalFlows})
	}
	return t
}
